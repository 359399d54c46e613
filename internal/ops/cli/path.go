package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/protocol/service"
)

// pathFlag names a key's child. It is never empty once given, or a script's
// unset variable would stand for the parent.
type pathFlag string

func addPathFlag(cmd *cobra.Command) *pathFlag {
	p := new(pathFlag)
	cmd.Flags().Var(p, "path", "use the key's derived child at `PATH`")
	return p
}

func (p *pathFlag) String() string { return string(*p) }
func (p *pathFlag) Type() string   { return "string" }

func (p *pathFlag) Set(text string) error {
	if no := service.CheckPath(text); no != nil {
		return errors.New(no.Message)
	}
	*p = pathFlag(text)
	return nil
}

// of returns the child of key, or key if the flag was not given.
func (p *pathFlag) of(key client.KeyID) (client.KeyID, error) {
	if *p == "" {
		return key, nil
	}
	return key.Derive(string(*p))
}
