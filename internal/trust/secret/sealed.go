package secret

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"time"
)

// The variables that hold shell commands by which a party's secret is kept sealed on disk, such as
// calls of a KMS's client. Each command reads its standard input and writes to its standard output.
const (
	SealVariable   = "ONCESIG_PARTY_SEAL"
	UnsealVariable = "ONCESIG_PARTY_UNSEAL"
)

// commandLimit leaves a person the time to touch a token or to type a passphrase.
const commandLimit = 2 * time.Minute

// encoded matches hex and base64. A command that fails may quote its input, which must not reach a log.
var encoded = regexp.MustCompile(`[A-Za-z0-9+]{16,}[A-Za-z0-9+/_=-]*`)

// sealed returns what is written to disk for a party's secret. It has checked that this can be unsealed.
func (p *Party) sealed() ([]byte, error) {
	text := p.encode()
	seal, seals := os.LookupEnv(SealVariable)
	unseal, unseals := os.LookupEnv(UnsealVariable)
	switch {
	case !seals && !unseals:
		return text, nil
	case seal == "" || unseal == "":
		return nil, fmt.Errorf("to write a sealed secret, set both %s and %s to commands; to write it in the clear, unset both", SealVariable, UnsealVariable)
	}
	stored, err := filter(SealVariable, text)
	if err != nil {
		return nil, err
	}
	if len(stored) > partyFormat.MaxBytes || bytes.Contains(stored, []byte(p.text(partyFormat).Root)) {
		return nil, fmt.Errorf("the command in %s must print the secret sealed, in %d bytes at most", SealVariable, partyFormat.MaxBytes)
	}
	back, err := unsealParty(stored)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(back.encode(), text) {
		return nil, fmt.Errorf("the command in %s gives back another secret than the one that was just sealed", UnsealVariable)
	}
	return stored, nil
}

func unsealParty(stored []byte) (*Party, error) {
	if os.Getenv(UnsealVariable) == "" {
		p, err := parseParty(stored)
		if err != nil && !errors.Is(err, ErrDamaged) {
			err = fmt.Errorf("%w; if it is sealed, set %s", err, UnsealVariable)
		}
		return p, err
	}
	text, err := filter(UnsealVariable, stored)
	if err != nil {
		return nil, err
	}
	defer clear(text)
	p, err := parseParty(text)
	if err != nil {
		return nil, fmt.Errorf("the command in %s printed no whole party's secret", UnsealVariable)
	}
	return p, nil
}

// filter passes text through the command in a variable. Printing nothing counts as failure, since the shell reports only a pipeline's last command.
func filter(variable string, text []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandLimit)
	defer cancel()
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", os.Getenv(variable))
	cmd.Stdin = bytes.NewReader(text)
	cmd.Stderr = &complaint
	cmd.WaitDelay = time.Second
	out, err := cmd.Output()
	outcome := "printed nothing"
	switch {
	case ctx.Err() != nil:
		outcome = fmt.Sprint("took over ", commandLimit)
	case err != nil:
		outcome = fmt.Sprintf("failed (%v)", err)
	case len(bytes.TrimSpace(out)) > 0:
		return out, nil
	}
	said := strings.Join(strings.Fields(encoded.ReplaceAllString(complaint.String(), "[redacted]")), " ")
	return nil, fmt.Errorf("the command in %s %s: %.500s", variable, outcome, said)
}
