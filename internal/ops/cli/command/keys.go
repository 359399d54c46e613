package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/secp"
)

// MaxNewKeys is the most keys that one `keys create` makes.
const MaxNewKeys = 10_000_000

// labelMark goes before a label that would be read as a key's ID.
const labelMark = "label:"

// FindKey takes a key's ID, or else its label. 64 hex digits are always an ID: whoever may make
// keys chooses their labels, and could otherwise stand in for a derived or a foreign key.
func FindKey(ctx context.Context, c *client.Client, group, arg string) (client.Key, error) {
	if strings.TrimSpace(arg) == "" {
		return client.Key{}, errors.New("the key is empty; give its ID or label")
	}
	if id, err := client.ParseKeyID(arg); err == nil {
		key, err := c.GetKey(ctx, id)
		return key, hintAtLabel(err)
	}
	key, err := c.FindKey(ctx, group, unmarked(arg))
	if errors.Is(err, client.ErrUnknownKey) {
		err = fmt.Errorf("%w, and that is not a key ID of 64 hex digits", err)
	}
	return key, err
}

// hintAtLabel tells someone whose ID is of no key how to give a label that looks like one.
func hintAtLabel(err error) error {
	if errors.Is(err, client.ErrUnknownKey) {
		return fmt.Errorf("%w\nIf those digits are a label, put %q before them", err, labelMark)
	}
	return err
}

// unmarked takes one mark off a label that needs it, and leaves every other label as it is.
func unmarked(label string) string {
	digits := label
	for strings.HasPrefix(digits, labelMark) {
		digits = digits[len(labelMark):]
	}
	if _, err := client.ParseKeyID(digits); err != nil {
		return label
	}
	return strings.TrimPrefix(label, labelMark)
}

// PossibleKey is false for fifteen in sixteen IDs with a wrong digit, or on secp256k1 for half.
func PossibleKey(on client.Curve, id client.KeyID) bool {
	if on == client.Secp256k1 {
		_, ok := secp.Lift(curve.Encoded(id))
		return ok
	}
	_, err := curve.Decode(curve.Encoded(id))
	return err == nil
}

// CountLabels returns the labels prefix1, prefix2 and so on.
func CountLabels(prefix string, count int) ([]string, error) {
	if count < 1 || count > MaxNewKeys {
		return nil, fmt.Errorf("--count is 1 to %d", MaxNewKeys)
	}
	labels := make([]string, count)
	for i := range labels {
		labels[i] = fmt.Sprint(prefix, i+1)
	}
	return labels, nil
}

// ShowProgress draws a bar on out if the keys are many. The caller adds those that are done, and ends the bar.
func ShowProgress(out io.Writer, doing string, keys int) (add func(more int), end func()) {
	const worthABar = 100
	if keys < worthABar {
		return func(int) {}, func() {}
	}
	bar := progressbar.NewOptions(keys,
		progressbar.OptionSetWriter(out), progressbar.OptionSetDescription(doing), progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetRenderBlankState(true))
	return func(more int) { _ = bar.Add(more) }, func() { fmt.Fprintln(out) }
}

// CreateKeysWithBar creates keys, and shows progress on out if they are many.
func CreateKeysWithBar(ctx context.Context, c *client.Client, out io.Writer, group string, labels []string) ([]client.Key, error) {
	progress, end := ShowProgress(out, "creating keys", len(labels))
	keys, err := c.CreateKeys(ctx, group, labels, progress)
	end()
	if errors.Is(err, client.ErrRetry) {
		return nil, fmt.Errorf("%w\nRun the same command again: keys made so far are kept, and none is made twice", err)
	}
	return keys, err
}
