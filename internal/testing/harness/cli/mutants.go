package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
		Use:   "mutants [PACKAGE...]",
		Short: "Check that a test catches each planted break of a safety rule; run it in the checkout",
		Long:  "Try every planted break, or those whose tests are in the given directories, such as internal/safety.",
		RunE: func(cmd *cobra.Command, packages []string) error {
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
			if breaks, err = inPackages(breaks, packages); err != nil {
				return err
			}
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
			return tryBreaks(cmd, root, breaks)
		},
	}
	cmd.Flags().IntSliceVar(&rules, "rule", nil, "only the breaks of these rules")
	cmd.Flags().BoolVar(&check, "check", false, "only check that the substitutions still apply")
	cmd.Flags().BoolVar(&table, "table", false, "only print the breaks and their tests, in Markdown")
	cmd.Flags().BoolVar(&outside, "outside", false, "instead, check that bugs outside internal/safety reuse no nonce")
	return cmd
}

// inPackages keeps the breaks whose tests are in the packages, or all if none is given.
func inPackages(breaks []mutants.Break, packages []string) ([]mutants.Break, error) {
	if len(packages) == 0 {
		return breaks, nil
	}
	var kept []mutants.Break
	for _, pkg := range packages {
		before := len(kept)
		for _, b := range breaks {
			if b.Package() == filepath.Clean(pkg) {
				kept = append(kept, b)
			}
		}
		if len(kept) == before {
			return nil, fmt.Errorf("no break names a test in %s", pkg)
		}
	}
	return kept, nil
}

func tryBreaks(cmd *cobra.Command, root string, breaks []mutants.Break) error {
	dir, err := os.MkdirTemp("", "oncesig-mutants-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	trials, err := mutants.Prepare(cmd.Context(), root, dir, breaks)
	if err != nil {
		return err
	}
	return eachPlanted(cmd, trials, "breaks were caught", func(t *mutants.Trial) (string, error) {
		return fmt.Sprintf("%v (%s)", t.Break, t.Break.Test), t.Run(cmd.Context())
	})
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
