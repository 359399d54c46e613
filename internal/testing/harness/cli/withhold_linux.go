package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/testing/harness/withhold"
)

func init() { register(newWithholdCmd) }

func newWithholdCmd() *cobra.Command {
	var percent, millis int
	cmd := &cobra.Command{
		Use:   "withhold -- COMMAND...",
		Short: "Run a command as on a host with other tenants (needs root)",
		Long: `Run a command as on a host with other tenants (needs root).

Such a host stops one core at a time, and the thread on it, with any lock that it holds. So each thread of the
command and of its descendants is stopped by itself, at random moments. Unlike a workload's withhold_cpu,
which stops whole nodes, this also reaches the harness's callers and links.

  oncesig-harness withhold -- oncesig-harness run workloads/sites/three-down.json`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, argv []string) error {
			if err := errors.Join(within("percent", percent, 1, 90), within("stall-ms", millis, 1, 10_000)); err != nil {
				return err
			}
			r, err := withhold.Run(cmd.Context(), argv, float64(percent)/100, time.Duration(millis)*time.Millisecond)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "withheld %.1f%% of each thread's time, in %d stalls\n", 100*r.Share, r.Stalls)
			switch r.Status {
			case 0:
				return nil
			case 1:
				return errFailed
			}
			return fmt.Errorf("%s failed", argv[0])
		},
	}
	cmd.Flags().IntVar(&percent, "percent", 10, "the part of its time that each thread loses")
	cmd.Flags().IntVar(&millis, "stall-ms", 20, "the longest stall; every shorter one is as likely")
	return cmd
}
