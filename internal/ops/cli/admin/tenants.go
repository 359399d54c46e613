package admin

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/policy"
)

func init() { command.Register("policy", newLimitCmd) }

func newLimitCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "limit CLIENT", Short: "Cap a client's keys or freezes", Args: positional(1)}
	keys := cmd.Flags().String("keys", "", "it may make keys until there are `N` in all the groups where it may; \"none\" for no cap")
	freezes := cmd.Flags().Int("freezes", 0, fmt.Sprint("each group that it owns may have `N` frozen keys and paths, thawed ones included; at first ", policy.DefaultMaxFreezes))
	cmd.MarkFlagsOneRequired("keys", "freezes")
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		client, err := rules.Find(args[0])
		if err != nil {
			return err
		}
		return rules.Restrict(client, func() error {
			if cmd.Flags().Changed("keys") {
				client.MaxKeys, err = parseCap(*keys)
				if err != nil {
					return err
				}
			}
			if cmd.Flags().Changed("freezes") {
				if *freezes == 0 {
					return errors.New("--freezes cannot be 0; `policy deny-group --own-only` stops a client freezing")
				}
				client.MaxFreezes = *freezes
			}
			return nil
		})
	})
}

// parseCap refuses zero, which a policy takes for no cap, and an operator for no keys.
func parseCap(text string) (int, error) {
	if strings.EqualFold(text, "none") {
		return 0, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n == 0 {
		return 0, errors.New("--keys is a number above 0, or none; `policy deny-group --create-only` stops a client making keys")
	}
	return n, nil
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
