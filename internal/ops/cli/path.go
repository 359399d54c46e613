package cli

import (
	"errors"

	"github.com/spf13/cobra"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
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

// of returns the child of key, or key if the flag was not given. It is for checking a
// signature, so it also takes a path whose address is not handed out.
func (p *pathFlag) of(key client.KeyID) (client.KeyID, error) {
	child, err := service.SigningKey(ident.Key(key), pb.Label(string(*p)))
	return client.KeyID(child), err
}
