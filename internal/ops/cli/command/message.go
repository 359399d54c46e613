package command

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
)

// MessageFlags says which bytes are signed.
type MessageFlags struct{ text, file string }

// AddMessageFlags adds --message and --in.
func AddMessageFlags(cmd *cobra.Command) *MessageFlags {
	m := &MessageFlags{}
	cmd.Flags().StringVarP(&m.text, "message", "m", "", "the message, as `TEXT` with no line end added")
	cmd.Flags().StringVar(&m.file, "in", "", "`FILE` with the message's exact bytes, or - for standard input")
	cmd.MarkFlagsMutuallyExclusive("message", "in")
	FreeText(cmd, "message")
	return m
}

// Read returns the message.
func (m *MessageFlags) Read(cmd *cobra.Command) ([]byte, error) {
	switch {
	case cmd.Flags().Changed("message"):
		return []byte(m.text), nil
	case m.file == "":
		return nil, errors.New("give the message: --message TEXT, --in FILE, or --in - for standard input")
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
