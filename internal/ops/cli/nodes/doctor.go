package nodes

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/ops/doctor"
)

func init() { command.Register("", newDoctorCmd) }

func newDoctorCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor --config FILE",
		Short: "Name what is wrong with a node or its links",
		Long: `Check a party's or a coordinator's configuration, secret, manifest, policy, disk,
process and links, and suggest a fix for each fault. Run it as the node's user,
whether or not the node is running. It exits with 1 if any check fails.`,
		Args: cobra.NoArgs,
	}
	var options doctor.Options
	path := cmd.Flags().String("config", "", "the node's TOML `file`")
	cmd.Flags().BoolVar(&options.Offline, "offline", false, "check only files and disk, as before a first start")
	cmd.Flags().DurationVar(&options.Timeout, "timeout", 3*time.Second, "how long to wait for each connection")
	wait := cmd.Flags().Duration("wait", 0, "how long to go on checking until nothing fails, as after a start")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if options.Timeout <= 0 {
			return errors.New("--timeout must be above zero")
		}
		deadline := time.Now().Add(*wait)
		findings, failed := doctor.Examine(cmd.Context(), *path, options), 0
		for slices.ContainsFunc(findings, fails) && time.Now().Before(deadline) && cmd.Context().Err() == nil {
			time.Sleep(250 * time.Millisecond)
			findings = doctor.Examine(cmd.Context(), *path, options)
		}
		for _, f := range findings {
			fmt.Fprintf(cmd.OutOrStdout(), "%-4s  %-9s  %s\n", f.Verdict, f.Subject, strings.Map(spaceForControl, f.Detail))
			if f.Fix != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "%17sfix: %s\n", "", f.Fix)
			}
			if fails(f) {
				failed++
			}
		}
		if failed > 0 {
			return fmt.Errorf("%d of %d checks failed", failed, len(findings))
		}
		return nil
	}
	return cmd
}

func fails(f doctor.Finding) bool { return f.Verdict == doctor.Fail }

// spaceForControl keeps a finding on one line, whatever a file or a peer put in it.
func spaceForControl(r rune) rune {
	if unicode.IsControl(r) {
		return ' '
	}
	return r
}
