package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/testing/harness/callers"
	"keelway.example/oncesig/internal/testing/harness/roofline"
	"keelway.example/oncesig/internal/testing/harness/trial"
)

func init() { register(newRooflineCmd, newCallerCmd) }

func newRooflineCmd() *cobra.Command {
	var (
		flags      runFlags
		plain      string
		sdkSeconds int
	)
	cmd := &cobra.Command{
		Use:   "roofline WORKLOAD.json",
		Short: "Run a workload, and print what a signature cost beside what the hardware allows",
		Long: `Run a workload, and print what a signature cost beside what the hardware allows.

The command needs an x86 CPU with AVX2, and the build that make build gives.

To see where the time goes, run make profile, and give bin/profile/oncesig-harness the
flag --profile DIR.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			self, selfErr := os.Executable()
			o, err := flags.options(cmd, args[0])
			if err := errors.Join(err, selfErr, within("sdk-seconds", sdkSeconds, 0, 3600)); err != nil {
				return err
			}
			if o.Workload.Cluster.TLS && sdkSeconds > 0 {
				return errors.New("the calls through the SDK are measured without TLS; give --sdk-seconds 0")
			}
			units, err := roofline.Measure(os.TempDir())
			if err != nil {
				return err
			}
			o.Callers = sdkCallers(self, plain, time.Duration(sdkSeconds)*time.Second)
			r, err := trial.Run(cmd.Context(), o)
			if err != nil {
				return err
			}
			err = flags.out.write(cmd, r)
			fmt.Fprintln(cmd.OutOrStdout())
			roofline.Print(cmd.OutOrStdout(), units, r)
			return err
		},
	}
	flags.attach(cmd)
	cmd.Flags().IntVar(&sdkSeconds, "sdk-seconds", 3, "how long each row of calls through the SDK lasts; 0 leaves them out")
	cmd.Flags().StringVar(&plain, "plain", "", "`path` of this program as a plain go build makes it, for one more such row")
	return cmd
}

func sdkCallers(self, plain string, length time.Duration) (list []trial.Caller) {
	if length == 0 {
		return nil
	}
	for _, waiting := range []int{1, 4, 16} {
		list = append(list, trial.Caller{Name: fmt.Sprint(waiting, " waiting for each answer"), Harness: self, Waiting: waiting, Length: length})
	}
	list = append(list, trial.Caller{Name: "the load's rate", Harness: self, Length: length})
	if plain != "" {
		list = append(list, trial.Caller{Name: "the load's rate, plain build", Harness: plain, Length: length})
	}
	return list
}

func newCallerCmd() *cobra.Command {
	return &cobra.Command{
		Use:    callers.Command,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return callers.Serve(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}
