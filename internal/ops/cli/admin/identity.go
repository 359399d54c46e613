package admin

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

func init() {
	command.Register("party", newPartyInitCmd)
	command.Register("party", newPartyPinCmd)
	command.Register("coordinator", newCoordinatorInitCmd)
	command.Register("", func() *cobra.Command { return command.Group("client", "Make a client's secret") })
	command.Register("client", newClientInitCmd)
}

// freshFile is one of the files that an init command writes.
type freshFile struct {
	name, advice string
	save         func(path string) error
}

// writeFresh writes all the files or none, since a card is of no use without
// its secret, nor a secret without its admin key.
func writeFresh(cmd *cobra.Command, dir string, files ...freshFile) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, f := range files {
		if _, err := os.Lstat(filepath.Join(dir, f.name)); err == nil {
			return fmt.Errorf("%s: %w, and is never overwritten; choose another --dir", filepath.Join(dir, f.name), fs.ErrExist)
		}
	}
	for i, f := range files {
		if err := f.save(filepath.Join(dir, f.name)); err != nil {
			for _, written := range files[:i] {
				os.Remove(filepath.Join(dir, written.name))
			}
			return err
		}
	}
	for _, f := range files {
		fmt.Fprintf(cmd.OutOrStdout(), "wrote %s: %s\n", filepath.Join(dir, f.name), f.advice)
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
	dir := cmd.Flags().String("dir", ".", "where to write the files")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *number < 1 || *number > ident.MaxParties {
			return fmt.Errorf("--number must be the party's number, from 1 to %d", ident.MaxParties)
		}
		party, admin, err := secret.NewOperator(rand.Reader, ident.Party(*number))
		if err != nil {
			return err
		}
		return writeFresh(cmd, *dir,
			freshFile{"party.secret", "SECRET; the party runs on it once it is pinned", party.Save},
			freshFile{"admin.key", "SECRET; keep it off the party's host", admin.Save},
			freshFile{fmt.Sprintf("party%d.card", *number), cardAdvice, party.Card().Save})
	}
	return cmd
}

func newPartyPinCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pin --cluster ID",
		Short: "Tie a party's secret to one cluster, for good",
		Long: `Tie a party's secret to one cluster, for good. A party does not start before this.

The ID is the one that "oncesig manifest show" prints. First confirm it with every
other operator, by a path that does not go through whoever assembled the manifest.

Pinning also makes the file SECRET.first-start, which tells the party that the cluster
is new. Move it to "first-start" in the party's data directory, and keep no copy.`,
		Args: cobra.NoArgs,
	}
	manifestPath, loadEarlier := manifestFileFlag(cmd), earlierFlag(cmd)
	secretPath := cmd.Flags().String("secret", "party.secret", "the party's secret `file`")
	confirmed := cmd.Flags().String("cluster", "", "the cluster `ID` that all operators confirmed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var id ident.ClusterID
		if textfile.Hex(*confirmed).Into(id[:], "") != nil {
			return fmt.Errorf("--cluster must be the %d hex digits that `oncesig manifest show` prints; confirm them with every other operator", 2*len(id))
		}
		m, err := manifest.Load(*manifestPath)
		earlier, earlierErr := loadEarlier()
		if err := cmp.Or(err, earlierErr); err != nil {
			return err
		}
		if m.Cluster().ID != id {
			return fmt.Errorf("%s is not of the cluster that --cluster names; compare copies with the other operators before you pin", *manifestPath)
		}
		party, err := secret.PinFile(*secretPath, m, earlier...)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "party %d is pinned to cluster %x\nkeep a copy of %s offline: without it this party's shares are lost\n",
			party.Number, id, *secretPath)
		if mark, err := os.Stat(secret.FirstStartPath(*secretPath)); err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "move %s to %s in the party's data directory, and keep no copy: it says that the cluster is new\n",
				mark.Name(), store.FirstStart)
		}
		return nil
	}
	return cmd
}

func newCoordinatorInitCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "init --number N", Short: "Make a coordinator's secret and its public card", Args: cobra.NoArgs}
	number := cmd.Flags().Uint16("number", 0, "a number from 1 up that no other coordinator has")
	dir := cmd.Flags().String("dir", ".", "where to write the files")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		coordinator, err := secret.NewCoordinator(rand.Reader, *number)
		if err != nil {
			return fmt.Errorf("--number: %w", err)
		}
		return writeFresh(cmd, *dir,
			freshFile{"coordinator.secret", "SECRET; the coordinator runs on it", coordinator.Save},
			freshFile{fmt.Sprintf("coordinator%d.card", *number), cardAdvice, coordinator.Card().Save})
	}
	return cmd
}

func newClientInitCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "init", Short: "Make a client's secret and its public card", Args: cobra.NoArgs}
	dir := cmd.Flags().String("dir", ".", "where to write the files")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		client, err := secret.NewClient(rand.Reader)
		if err != nil {
			return err
		}
		return writeFresh(cmd, *dir,
			freshFile{"client.secret", "SECRET; whoever holds it can have messages signed", client.Save},
			freshFile{"client.card", fmt.Sprintf("public; send it to every operator, as client %v", client.ID()), client.Public().Save})
	}
	return cmd
}
