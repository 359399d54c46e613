package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// excerptLines is how much of a failed job's log is printed.
const excerptLines = 60

// routineLine is what a verbose test prints when nothing is wrong.
var routineLine = regexp.MustCompile(`^\s*(=== (RUN|PAUSE|CONT|NAME)|--- (PASS|SKIP)|ok\s|\?\s|PASS$)`)

func (o outcome) String() string {
	verdict := "ok  "
	if o.err != nil {
		verdict = "FAIL"
	}
	return fmt.Sprintf("%s %4.0f s %5.0f CPU-s  %s, after %.0f s", verdict, o.wall.Seconds(), o.cpu.Seconds(), o.name, o.ended.Seconds())
}

// report tells of a failure as soon as it is known.
func (r *runner) report(o outcome) {
	if o.err == nil {
		return
	}
	fmt.Fprintf(r.out, "%v: %v\n", o, o.err)
	for _, verdict := range o.verdicts {
		if strings.HasPrefix(verdict, "FAIL") {
			fmt.Fprintf(r.out, "--- %s\n", verdict)
		}
	}
	text, _ := os.ReadFile(o.log) // if it could not be made, o.err says so
	lines := slices.DeleteFunc(strings.Split(string(text), "\n"), routineLine.MatchString)
	for _, line := range lines[max(len(lines)-excerptLines, 0):] {
		fmt.Fprintf(r.out, "  | %.400s\n", line)
	}
}

func (r *runner) failures() []outcome {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.outcomes), func(o outcome) bool { return o.err == nil })
}

// finish prints each job's time and verdict, the slowest last and then those that failed.
// It also writes tests.txt among the logs, which has every test's verdict in every job.
func (r *runner) finish() error {
	slices.SortFunc(r.outcomes, func(a, b outcome) int { return cmp.Compare(a.wall, b.wall) })
	var cpu time.Duration
	var tests []string
	for _, o := range r.outcomes {
		cpu += o.cpu
		for _, verdict := range o.verdicts {
			tests = append(tests, o.name+"\t"+verdict+"\n")
		}
		if o.err == nil {
			fmt.Fprintln(r.out, o)
		}
	}
	failed := r.failures()
	for _, o := range failed {
		fmt.Fprintf(r.out, "%v (%s)\n", o, o.log)
	}
	slices.Sort(tests)
	if err := os.WriteFile(filepath.Join(r.logs, "tests.txt"), []byte(strings.Join(tests, "")), 0o600); err != nil {
		return err
	}
	fmt.Fprintf(r.out, "\n%d runs of Go tests. It took %.0f s, and %.0f CPU-s on %d cores. The logs are in %s.\n",
		len(tests), time.Since(r.start).Seconds(), cpu.Seconds(), len(r.cores), r.logs)
	fmt.Fprintf(r.out, "jobs: %d passed, %d failed\n", len(r.outcomes)-len(failed), len(failed))
	if len(failed) > 0 {
		return fmt.Errorf("%d of %d jobs failed", len(failed), len(r.outcomes))
	}
	return nil
}
