package cli

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/testing/harness/mutants"
	"keelway.example/oncesig/internal/testing/harness/report"
	"keelway.example/oncesig/internal/testing/harness/trial"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

func init() { register(newRacesCmd) }

const safetyWorkloads = "workloads/safety"

// races runs safety workloads on the real build and on broken ones.
type races struct {
	cmd     *cobra.Command
	factor  scale
	binary  product
	senders clients
	bound   binding
	breaks  []mutants.Break
}

func newRacesCmd() *cobra.Command {
	r := &races{cmd: &cobra.Command{
		Use:   "races [NAME...]",
		Short: "Show that each safety workload passes on the real build and fails on a broken one; run it in the checkout",
		Long: `Run the named workloads of ` + safetyWorkloads + `, or all, on the real build and then on each
planted break that names them. Only the checks of "always" count here; "run" also judges the times.`,
	}}
	r.factor.attach(r.cmd)
	r.binary.attach(r.cmd)
	r.senders.attach(r.cmd)
	r.bound.attach(r.cmd)
	r.cmd.RunE = func(_ *cobra.Command, names []string) (err error) {
		if err := r.senders.check(); err != nil {
			return err
		}
		if r.breaks, err = mutants.Load("test/mutants"); err != nil {
			return err
		}
		if len(names) == 0 {
			files, _ := filepath.Glob(filepath.Join(safetyWorkloads, "*.json")) // the pattern is well formed
			for _, file := range files {
				names = append(names, strings.TrimSuffix(filepath.Base(file), ".json"))
			}
		}
		var verdict error
		for _, name := range names {
			if err := r.show(name); errors.Is(err, errFailed) {
				verdict = err
			} else if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		return verdict
	}
	return r.cmd
}

func (r *races) show(name string) error {
	matching := slices.DeleteFunc(slices.Clone(r.breaks), func(b mutants.Break) bool { return b.Workloads[name] == "" })
	if len(matching) == 0 {
		return errors.New("no planted break names this workload")
	}
	binary, err := r.binary.find()
	if err != nil {
		return err
	}
	sound, err := r.run(name, trial.Options{Binary: binary})
	if err != nil {
		return err
	}
	// A crash is a failure too, and no check's.
	passed := len(sound.Failures) == len(slices.DeleteFunc(slices.Clone(sound.Checks), func(c report.Check) bool {
		return c.Passed || slices.Contains(workload.Checks, workload.Check(c.Name))
	}))
	verdict := r.print(passed, name+", real build", sound, workload.Checks...)
	for _, b := range matching {
		broken, err := r.runBroken(name, &b)
		if err != nil {
			return err
		}
		check := workload.Check(b.Workloads[name])
		caught := slices.ContainsFunc(broken.Checks, func(c report.Check) bool { return c.Name == string(check) && !c.Passed })
		verdict = errors.Join(verdict, r.print(caught, fmt.Sprintf("%s, with a break of %v", name, &b), broken, check))
	}
	return verdict
}

func (r *races) runBroken(name string, b *mutants.Break) (*report.Report, error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "oncesig-broken-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if err := b.Build(r.cmd.Context(), root, dir); err != nil {
		return nil, err
	}
	return r.run(name, trial.Options{Binary: filepath.Join(dir, "oncesig"), Harness: filepath.Join(dir, "oncesig-harness")})
}

func (r *races) run(name string, o trial.Options) (_ *report.Report, err error) {
	if o.Workload, err = r.factor.load(filepath.Join(safetyWorkloads, name+".json")); err != nil {
		return nil, err
	}
	if o.Binding, err = r.bound.parse(); err != nil {
		return nil, err
	}
	keys := &o.Workload.Cluster.Keys
	*keys = workload.Count(math.Ceil(float64(*keys) * min(float64(r.factor), 1)))
	o.Scale, o.Cells, o.API, o.Connections, o.Progress = float64(r.factor), 1, r.senders.api, r.senders.connections, r.cmd.ErrOrStderr()
	return trial.Run(r.cmd.Context(), o)
}

func (r *races) print(good bool, what string, result *report.Report, checks ...workload.Check) error {
	out := r.cmd.OutOrStdout()
	fmt.Fprintf(out, "%-7s %s: %.0f signatures/s\n", map[bool]string{true: "ok", false: "FAILED"}[good], what, result.Rate)
	for _, c := range result.Checks {
		if slices.Contains(checks, workload.Check(c.Name)) || !c.Passed {
			fmt.Fprintf(out, "        %s %s: %s\n", map[bool]string{true: "held  ", false: "failed"}[c.Passed], c.Name, c.Detail)
		}
	}
	if good {
		return nil
	}
	fmt.Fprintln(out, strings.Join(result.Failures, "\n"))
	return errFailed
}
