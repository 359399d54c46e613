package admin

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/policy"
)

func init() { command.Register("policy", newLimitCmd) }

func newLimitCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "limit CLIENT", Short: "Cap a client's keys or freezes", Args: positional(1)}
	keys := cmd.Flags().Int("keys", 0, "it may make keys until there are `N` in all the groups where it may; 0 for no cap")
	freezes := cmd.Flags().Int("freezes", 0, fmt.Sprint("each group that it owns may have `N` freezes, thawed ones included; 0 for ", policy.DefaultMaxFreezes))
	cmd.MarkFlagsOneRequired("keys", "freezes")
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		client, err := rules.Find(args[0])
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("keys") {
			client.MaxKeys = *keys
		}
		if cmd.Flags().Changed("freezes") {
			client.MaxFreezes = *freezes
		}
		return nil
	})
}

func printTenancy(w io.Writer, t policy.Tenancy) {
	if len(t.Read) > 0 {
		fmt.Fprintf(w, "  reads      %q\n", t.Read)
	}
	if len(t.Own) > 0 || t.MaxFreezes > 0 {
		fmt.Fprintf(w, "  owns       %q, with up to %d freezes each\n", t.Own, t.FreezeLimit())
	}
	if t.MaxKeys > 0 {
		fmt.Fprintf(w, "  may have   %d keys\n", t.MaxKeys)
	}
}
