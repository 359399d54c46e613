package nodes

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/status"
)

func init() {
	command.Register("", newStatusCmd)
	command.Register("party", newDrainCmd)
}

func newStatusCmd() *cobra.Command {
	var asJSON, safe bool
	var r restart
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the parties, their nonces and the alarms",
		Long: `Show the parties, their nonces and the alarms.

Below each cell's table it names any broken link, and says why no key can be made, if
none can. During a succession it shows the epoch that gets new request IDs, and then the
other. The main columns are:

  - INCARNATION: This life of the party's process. A fork has a row for each copy in
    reach.
  - KEYS: How many keys it holds. All parties should show the same number.
  - LANES: The sets of four parties in which it can sign. That is 20 with all seven up.
  - POOL, LASTS: Its nonces, and how long they would last without refill.
  - RESERVE: How many of those nonces are on disk. If some parties that witness them are
    missing, it also says how many are left.
  - KEEPS: How much of the retention its room would hold, if the last minute's load went on.
  - POLICY: The version of its own policy that it obeys.
  - STATE: ready, or why it is not. It also says whose signatures the party has yet to
    copy.

It exits with 1, after its report, if a cell that should take new request IDs cannot sign,
or if every job fails at the gateway that it asked.`,
		Example: `  oncesig status
  oncesig status --safe-to-restart --party 3 --wait 5m &&
    sudo -u oncesig oncesig party drain --config /etc/oncesig/party.toml &&
    systemctl restart oncesig-party`,
		Args: cobra.NoArgs,
	}
	conn := command.AddConnectFlags(cmd)
	conn.Public = true
	cmd.Flags().BoolVar(&asJSON, "json", false, "print everything as JSON")
	cmd.Flags().BoolVar(&safe, "safe-to-restart", false, "succeed only if one party can restart with no failed request and no reserve lost")
	cmd.Flags().IntVar(&r.party, "party", 0, "with --safe-to-restart: the party in question, which may be drained already")
	cmd.Flags().StringVar(&r.disk, "disk", "", `with --party: "kept" if it will start on its old disk, or "lost" if that is beyond recovery (default: you may replace it)`)
	cmd.Flags().IntSliceVar(&r.gone, "gone", nil, "with --safe-to-restart: `parties` that are gone for good; the restart then costs the reserves, which are made again")
	cmd.Flags().IntVar(&r.epoch, "epoch", 0, "with --safe-to-restart, during a succession: the party's epoch (default: judge every epoch)")
	cmd.Flags().DurationVar(&wait, "wait", 0, "with --safe-to-restart: how long to wait for that")
	cmd.MarkFlagsMutuallyExclusive("json", "safe-to-restart")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !safe && (r.party != 0 || r.epoch != 0 || wait != 0 || len(r.gone) > 0) {
			return errors.New("--epoch, --party, --gone and --wait go with --safe-to-restart")
		}
		if r.disk != "" && (r.party == 0 || r.disk != "kept" && r.disk != "lost") {
			return errors.New(`--disk is "kept" or "lost", and goes with --party`)
		}
		c, err := conn.Open()
		if err != nil {
			return err
		}
		defer c.Close()
		if safe {
			r.gone = slices.Compact(slices.Sorted(slices.Values(r.gone)))
			fetch := func() (*status.Cluster, error) { return oncall.Fetch(cmd.Context(), c) }
			return r.await(cmd.Context(), fetch, cmd.OutOrStdout(), wait)
		}
		cluster, err := oncall.Fetch(cmd.Context(), c)
		if err != nil {
			return err
		}
		if !asJSON {
			return cmp.Or(oncall.Print(cmd.OutOrStdout(), cluster), checkSigning(cluster))
		}
		out := json.NewEncoder(cmd.OutOrStdout())
		out.SetIndent("", "  ")
		return cmp.Or(out.Encode(cluster), checkSigning(cluster))
	}
	return cmd
}

// checkSigning is an error if a cell that should take new request IDs cannot, or no job can be signed.
func checkSigning(cluster *status.Cluster) error {
	for _, cell := range cluster.Cells {
		if !cell.Removed && !cell.Coordinator.Ready {
			return fmt.Errorf("cell %d cannot sign; the report says why", cell.Coordinator.Cell)
		}
	}
	if cluster.JobsFailing != "" {
		return errors.New("every job fails at this gateway; the report says why")
	}
	return nil
}

// restart is which party an operator would restart. Zero stands for any.
type restart struct {
	epoch, party int
	gone         []int
	disk         string
}

// obstacles judges each epoch that the party may be of.
func (r restart) obstacles(cluster *status.Cluster) (reasons []string, _ error) {
	epochs := slices.DeleteFunc(cluster.Epochs(), func(c *status.Cluster) bool { return r.epoch != 0 && c.Epoch != r.epoch })
	switch {
	case len(epochs) == 0:
		return nil, fmt.Errorf("this coordinator serves no epoch %d", r.epoch)
	case len(epochs) > 1 && (r.party != 0 || len(r.gone) > 0):
		return nil, errors.New("a succession is under way, so say with --epoch which parties --party and --gone mean")
	}
	if unseen := oncall.UnseenEpochs(cluster); r.epoch == 0 && len(unseen) > 0 {
		reasons = append(reasons, fmt.Sprintf("this coordinator cannot judge epochs %v; name your party's epoch with --epoch, and ask a coordinator that serves it", unseen))
	}
	for _, c := range epochs {
		if r.party < 0 || r.party > c.Parties {
			return nil, fmt.Errorf("--party is 1 to %d", c.Parties)
		}
		if slices.ContainsFunc(r.gone, func(p int) bool { return p < 1 || p > c.Parties || p == r.party }) {
			return nil, fmt.Errorf("--gone takes other parties, from 1 to %d", c.Parties)
		}
		found := oncall.Obstacles(c, oncall.Restart{Party: r.party, Gone: r.gone, DiskSettled: r.disk != ""})
		if len(found) > 0 && len(epochs) > 1 {
			reasons = append(reasons, fmt.Sprintf("in epoch %d (if your party is of another, name that with --epoch):", c.Epoch))
		}
		reasons = append(reasons, found...)
	}
	return reasons, nil
}

func (r restart) await(ctx context.Context, fetch func() (*status.Cluster, error), out io.Writer, wait time.Duration) error {
	reached := false
	for deadline := time.Now().Add(wait); ; time.Sleep(200 * time.Millisecond) {
		cluster, err := fetch()
		// A wait of hours must outlast a coordinator's restart, but a wrong URL should fail at once.
		if err != nil && reached && ctx.Err() == nil && time.Now().Before(deadline) {
			continue
		}
		if err != nil {
			return err
		}
		reached = true
		reasons, err := r.obstacles(cluster)
		if err != nil {
			return err
		}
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
			if running, err := oncall.Admin(cfg.Admin).Party(cmd.Context()); err == nil && running.Cell != int(cfg.Cell) {
				return fmt.Errorf("a party of cell %d answers at %s; give each node its own admin address", running.Cell, cfg.Admin)
			}
			if err := oncall.Admin(cfg.Admin).Drain(cmd.Context()); err != nil {
				return err
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "drained: the party can be stopped")
			return err
		},
	})
}
