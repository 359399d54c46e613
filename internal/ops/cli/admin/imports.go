package admin

import (
	"errors"

	"github.com/spf13/cobra"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/policy"
)

func init() { command.Register("policy", newAllowImportCmd) }

func newAllowImportCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "allow-import GROUP ID...",
		Short: "Let one list of keys be imported into a group",
		Long: `Let one list of keys be imported into a group. ID is what 'oncesig keys deal' printed.

Get it from the keys' old holders themselves. Whoever dealt the keys can sign with
them for ever, whatever the policies say, and the parties will vouch for them.`,
		Args: positional(2),
	}
	withdraw := cmd.Flags().Bool("withdraw", false, "stop allowing it; keys that have been imported stay")
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		if args[0] == policy.AnyGroup {
			return errors.New("an import goes into one group; name it")
		}
		return setListed(&rules.Imports, args[1:], !*withdraw, func(arg string) (policy.Import, error) {
			allowed := policy.Import{Group: pb.Label(args[0])}
			if textfile.Hex(arg).Into(allowed.ID[:], "") != nil {
				return allowed, errors.New("an import's ID is the 64 hex digits that `oncesig keys deal` prints")
			}
			return allowed, nil
		})
	})
}
