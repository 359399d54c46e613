package admin

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/secret"
)

func init() {
	command.Register("party", newPartyInitCmd)
	command.Register("party", newPartyPinCmd)
	command.Register("coordinator", newCoordinatorInitCmd)
	command.Register("", func() *cobra.Command { return command.Group("client", "Make a client's secret") })
	command.Register("client", newClientInitCmd)
}

// The files in an operator's working directory. All but the last are in its party's too.
const manifestName, policyName, secretName, adminName = "manifest.toml", "policy.toml", "party.secret", "admin.key"

// freshFile is one of the files that an init command writes.
type freshFile struct {
	path, advice string
	save         func(path string) error
}

// freshFlags say where an init command writes.
type freshFlags struct{ dir, card string }

func addFreshFlags(cmd *cobra.Command) *freshFlags {
	f := new(freshFlags)
	cmd.Flags().StringVar(&f.dir, "dir", ".", "where to write the files")
	cmd.Flags().StringVar(&f.card, "card", "", "also write the public card to this new `file`, as in a shared folder")
	return f
}

// write writes all the files or none, since a card is of no use without
// its secret, nor a secret without its admin key. The last is the card.
func (flags *freshFlags) write(cmd *cobra.Command, files ...freshFile) error {
	if err := os.MkdirAll(flags.dir, 0o700); err != nil {
		return err
	}
	for i := range files {
		files[i].path = filepath.Join(flags.dir, files[i].path)
	}
	if card := files[len(files)-1]; flags.card != "" && filepath.Clean(flags.card) != card.path {
		files = append(files, freshFile{flags.card, "a copy of the card", card.save})
	}
	for _, f := range files {
		if _, err := os.Lstat(f.path); err == nil {
			return fmt.Errorf("%s: %w, and is never overwritten; choose another --dir or --card", f.path, fs.ErrExist)
		}
	}
	for i, f := range files {
		if err := f.save(f.path); err != nil {
			for _, written := range files[:i] {
				os.Remove(written.path)
			}
			return err
		}
	}
	for _, f := range files {
		fmt.Fprintf(cmd.OutOrStdout(), "wrote %s: %s\n", f.path, f.advice)
	}
	return nil
}

const cardAdvice = "public; send it to whoever assembles the manifest"

func newPartyInitCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init --number N",
		Short: "Make a party's secret, its operator's admin key and its public card",
		Args:  cobra.NoArgs,
	}
	number := cmd.Flags().Int("number", 0, "the party's number, from 1 to n, as agreed with the other operators")
	fresh := addFreshFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *number < 1 || *number > ident.MaxParties {
			return fmt.Errorf("--number must be the party's number, from 1 to %d", ident.MaxParties)
		}
		party, admin, err := secret.NewOperator(rand.Reader, ident.Party(*number))
		if err != nil {
			return err
		}
		return fresh.write(cmd,
			freshFile{secretName, "SECRET; the party runs on it once it is pinned", party.Save},
			freshFile{adminName, "SECRET; keep it off the party's host", admin.Save},
			freshFile{fmt.Sprintf("party%d.card", *number), cardAdvice, party.Card().Save})
	}
	return cmd
}

func newCoordinatorInitCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "init --number N", Short: "Make a coordinator's secret and its public card", Args: cobra.NoArgs}
	number := cmd.Flags().Uint16("number", 0, "a number from 1 up that no other coordinator has")
	fresh := addFreshFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		coordinator, err := secret.NewCoordinator(rand.Reader, *number)
		if err != nil {
			return fmt.Errorf("--number: %w", err)
		}
		return fresh.write(cmd,
			freshFile{"coordinator.secret", "SECRET; the coordinator runs on it", coordinator.Save},
			freshFile{fmt.Sprintf("coordinator%d.card", *number), cardAdvice, coordinator.Card().Save})
	}
	return cmd
}

func newClientInitCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "init", Short: "Make a client's secret and its public card", Args: cobra.NoArgs}
	fresh := addFreshFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		client, err := secret.NewClient(rand.Reader)
		if err != nil {
			return err
		}
		return fresh.write(cmd,
			freshFile{"client.secret", "SECRET; whoever holds it can have messages signed", client.Save},
			freshFile{"client.card", fmt.Sprintf("public; send it to every operator, as client %v", client.ID()), client.Public().Save})
	}
	return cmd
}
