package command

import (
	"errors"

	"github.com/spf13/cobra"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
)

// PathFlag names a key's child.
type PathFlag string

// AddPathFlag adds --path.
func AddPathFlag(cmd *cobra.Command) *PathFlag {
	p := new(PathFlag)
	cmd.Flags().Var(p, "path", "use the key's derived child at `PATH`")
	return p
}

func (p *PathFlag) String() string { return string(*p) }

// Type names the value in help.
func (p *PathFlag) Type() string { return "string" }

// Set refuses a text that is no path.
func (p *PathFlag) Set(text string) error {
	if no := service.CheckPath(text); no != nil {
		return errors.New(no.Message)
	}
	*p = PathFlag(text)
	return nil
}

// Of returns the child of key, or key if the flag was not given. It is for checking a
// signature, so it also takes a path whose address is not handed out.
func (p *PathFlag) Of(b frost.Binding, key client.KeyID) (client.KeyID, error) {
	child, err := service.SigningKey(b, ident.Key(key), pb.Label(string(*p)))
	return client.KeyID(child), err
}
