package command

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
)

// MessageFlags says which bytes are signed.
type MessageFlags struct{ text, hex, file string }

// AddMessageFlags adds --message, --message-hex and --in.
func AddMessageFlags(cmd *cobra.Command) *MessageFlags {
	m := &MessageFlags{}
	cmd.Flags().StringVarP(&m.text, "message", "m", "", "the message, as `TEXT` with no line end added")
	cmd.Flags().StringVar(&m.file, "in", "", "`FILE` with the message's exact bytes, or - for standard input")
	cmd.Flags().StringVar(&m.hex, "message-hex", "", "the message's bytes, in `HEX`")
	cmd.MarkFlagsMutuallyExclusive("message", "message-hex", "in")
	FreeText(cmd, "message")
	return m
}

// Given reports whether a flag names a message.
func (*MessageFlags) Given(cmd *cobra.Command) bool {
	return slices.ContainsFunc([]string{"message", "message-hex", "in"}, cmd.Flags().Changed)
}

var printedSighash = regexp.MustCompile(`^\x{feff}?\s*(0[xX])?[[:xdigit:]]{64}\s*$`)

// Read returns the message for a key on a curve.
func (m *MessageFlags) Read(cmd *cobra.Command, on client.Curve) ([]byte, error) {
	if cmd.Flags().Changed("message-hex") {
		message, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(m.hex)), "0x"))
		if err != nil {
			return nil, errors.New("--message-hex takes two hex digits for each byte")
		}
		return message, nil
	}
	message, err := m.exact(cmd)
	if on == client.Secp256k1 && printedSighash.Match(message) {
		return nil, errors.New("this looks like a sighash in hex, and no chain takes a signature of its digits; give it with --message-hex")
	}
	return message, err
}

func (m *MessageFlags) exact(cmd *cobra.Command) ([]byte, error) {
	switch {
	case cmd.Flags().Changed("message"):
		return []byte(m.text), nil
	case m.file == "":
		return nil, errors.New("give the message: --message TEXT, --message-hex HEX, --in FILE, or --in - for standard input")
	}
	file, err := OpenInput(cmd, m.file)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	message, err := io.ReadAll(io.LimitReader(file, client.MaxMessage+1))
	if len(message) > client.MaxMessage {
		return nil, fmt.Errorf("%s: a message has at most %d bytes; sign its hash instead", m.file, client.MaxMessage)
	}
	return message, err
}

// OpenInput opens a file, or standard input for "-".
func OpenInput(cmd *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(cmd.InOrStdin()), nil
	}
	return os.Open(path)
}
