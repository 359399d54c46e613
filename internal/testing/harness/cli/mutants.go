package cli

import (
	"errors"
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
	var check, table, outside bool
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
			bugs, err := mutants.LoadOutside("test/mutants/outside")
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
				return errors.Join(eachPlanted(cmd, bugs.Bug, "bugs outside the core still apply", func(b *mutants.Bug) (string, error) {
					_, err := bugs.Apply(root, b)
					return b.What, err
				}), eachPlanted(cmd, breaks, "breaks still apply", func(b *mutants.Break) (string, error) {
					_, err := b.Apply(root)
					return b.String(), err
				}))
			case outside:
				return tryOutside(cmd, root, bugs)
			}
			return eachPlanted(cmd, breaks, "breaks were caught", func(b *mutants.Break) (string, error) {
				return fmt.Sprintf("%v (%s)", b, b.Test), b.Try(cmd.Context(), root)
			})
		},
	}
	cmd.Flags().IntSliceVar(&rules, "rule", nil, "only the breaks of these rules")
	cmd.Flags().BoolVar(&check, "check", false, "only check that the substitutions still apply")
	cmd.Flags().BoolVar(&table, "table", false, "only print the breaks and their tests, in Markdown")
	cmd.Flags().BoolVar(&outside, "outside", false, "instead, check that bugs outside internal/safety reuse no nonce")
	return cmd
}

func tryOutside(cmd *cobra.Command, root string, bugs *mutants.Outside) error {
	sound, err := bugs.Run(cmd.Context(), root, new(mutants.Bug))
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "with no bug, %d runs used %d nonces and reused %d\n", sound.Runs, sound.Nonces, sound.Reused)
	if sound.Reused > 0 {
		return mutants.ErrReuse
	}
	return eachPlanted(cmd, bugs.Bug, "bugs did as they must", func(b *mutants.Bug) (string, error) {
		tally, err := bugs.Run(cmd.Context(), root, b)
		if err == nil {
			err = b.Judge(tally, sound)
		}
		return fmt.Sprintf("%s (%d nonces, %d reused)", b.What, tally.Nonces, tally.Reused), err
	})
}

func eachPlanted[T any](cmd *cobra.Command, planted []T, outcome string, try func(*T) (string, error)) error {
	var printing sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	good := 0
	for _, b := range planted {
		group.Go(func() error {
			name, err := try(&b)
			printing.Lock()
			defer printing.Unlock()
			if err == nil {
				good++
				fmt.Fprintf(cmd.OutOrStdout(), "ok      %s\n", name)
				return nil
			}
			fmt.Fprintf(cmd.OutOrStdout(), "FAILED  %s: %v\n", name, err)
			return errFailed
		})
	}
	err := group.Wait()
	fmt.Fprintf(cmd.OutOrStdout(), "%d of %d %s\n", good, len(planted), outcome)
	return err
}
