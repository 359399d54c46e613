package nodes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/ops/oncall"
)

func init() {
	command.Register("", newStatusCmd)
	command.Register("party", newDrainCmd)
}

func newStatusCmd() *cobra.Command {
	var asJSON, safe bool
	var party int
	var gone []int
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the parties, their nonces and the alarms",
		Example: `  oncesig status
  oncesig status --safe-to-restart --party 3 --wait 1m && systemctl restart oncesig-party`,
		Args: cobra.NoArgs,
	}
	conn := command.AddConnectFlags(cmd)
	conn.Public = true
	cmd.Flags().BoolVar(&asJSON, "json", false, "print everything as JSON")
	cmd.Flags().BoolVar(&safe, "safe-to-restart", false, "succeed only if one party can restart with no failed request and no reserve lost")
	cmd.Flags().IntVar(&party, "party", 0, "with --safe-to-restart: the party in question, which may be drained already")
	cmd.Flags().IntSliceVar(&gone, "gone", nil, "with --safe-to-restart: `parties` that are gone for good; the restart then costs the reserves, which are made again")
	cmd.Flags().DurationVar(&wait, "wait", 0, "with --safe-to-restart: how long to wait for that")
	cmd.MarkFlagsMutuallyExclusive("json", "safe-to-restart")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !safe && (party != 0 || wait != 0 || len(gone) > 0) {
			return errors.New("--party, --gone and --wait go with --safe-to-restart")
		}
		c, err := conn.Open()
		if err != nil {
			return err
		}
		defer c.Close()
		if safe {
			return awaitSafeRestart(cmd.Context(), c, cmd.OutOrStdout(), party, slices.Compact(slices.Sorted(slices.Values(gone))), wait)
		}
		cluster, err := oncall.Fetch(cmd.Context(), c)
		if err != nil {
			return err
		}
		if !asJSON {
			return oncall.Print(cmd.OutOrStdout(), cluster)
		}
		out := json.NewEncoder(cmd.OutOrStdout())
		out.SetIndent("", "  ")
		return out.Encode(cluster)
	}
	return cmd
}

func awaitSafeRestart(ctx context.Context, c *client.Client, out io.Writer, party int, gone []int, wait time.Duration) error {
	for deadline := time.Now().Add(wait); ; time.Sleep(200 * time.Millisecond) {
		cluster, err := oncall.Fetch(ctx, c)
		if err != nil {
			return err
		}
		if party < 0 || party > cluster.Parties {
			return fmt.Errorf("--party is 1 to %d", cluster.Parties)
		}
		if slices.ContainsFunc(gone, func(p int) bool { return p < 1 || p > cluster.Parties || p == party }) {
			return fmt.Errorf("--gone takes other parties, from 1 to %d", cluster.Parties)
		}
		reasons := oncall.Obstacles(cluster, party, gone...)
		if len(reasons) == 0 {
			_, err := fmt.Fprintln(out, "safe to restart one party")
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("not safe to restart:\n  %s", strings.Join(reasons, "\n  "))
		}
	}
}

func newDrainCmd() *cobra.Command {
	var cfg config.Party
	return command.WithConfig(&cfg, &cobra.Command{
		Use:   "drain --config FILE",
		Short: "Move a running party's work to the others, before it is stopped",
		Long: `Ask the coordinators to sign without this party, and wait until its work is done and on disk.

The party keeps running, as a witness and as a signer of last resort, until it is stopped.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := oncall.Admin(cfg.Admin).Drain(cmd.Context()); err != nil {
				return err
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "drained: the party can be stopped")
			return err
		},
	})
}
