package cli

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/testing/harness/mutants"
)

func init() { register(newMutantsCmd) }

func newMutantsCmd() *cobra.Command {
	var check, table bool
	var rules []int
	cmd := &cobra.Command{
		Use:   "mutants",
		Short: "Check that a test catches each planted break of a safety rule; run it in the checkout",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			root, err := os.Getwd()
			if err != nil {
				return err
			}
			breaks, err := mutants.Load("test/mutants")
			if err != nil {
				return err
			}
			for _, rule := range rules {
				if err := within("rule", rule, 1, mutants.Rules); err != nil {
					return err
				}
			}
			breaks = slices.DeleteFunc(breaks, func(b mutants.Break) bool { return rules != nil && !slices.Contains(rules, b.Rule) })
			switch {
			case table:
				fmt.Fprint(cmd.OutOrStdout(), mutants.Table(breaks))
				return nil
			case check:
				return eachBreak(cmd, breaks, "still apply", func(b *mutants.Break) error {
					_, err := b.Apply(root)
					return err
				})
			}
			return eachBreak(cmd, breaks, "were caught", func(b *mutants.Break) error { return b.Try(cmd.Context(), root) })
		},
	}
	cmd.Flags().IntSliceVar(&rules, "rule", nil, "only the breaks of these rules")
	cmd.Flags().BoolVar(&check, "check", false, "only check that the substitutions still apply")
	cmd.Flags().BoolVar(&table, "table", false, "only print the breaks and their tests, in Markdown")
	return cmd
}

func eachBreak(cmd *cobra.Command, breaks []mutants.Break, outcome string, try func(*mutants.Break) error) error {
	var printing sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	good := 0
	for _, b := range breaks {
		group.Go(func() error {
			err := try(&b)
			printing.Lock()
			defer printing.Unlock()
			if err == nil {
				good++
				fmt.Fprintf(cmd.OutOrStdout(), "ok      %v\n", &b)
				return nil
			}
			fmt.Fprintf(cmd.OutOrStdout(), "FAILED  %v (%s): %v\n", &b, b.Test, err)
			return errFailed
		})
	}
	err := group.Wait()
	fmt.Fprintf(cmd.OutOrStdout(), "%d of %d breaks %s\n", good, len(breaks), outcome)
	return err
}
