// Command gate runs every check that a commit must pass, side by side. With -campaign
// it runs the longer checks that a release needs. Run it as root, at the checkout's top.
//
// A job that keeps real time gets cores and a network namespace of its own. The others
// run at the lowest priority, on whatever those leave idle.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"
)

func main() {
	campaign := flag.Bool("campaign", false, "run the campaign in place of the gate")
	list := flag.Bool("list", false, "build, and then only print the jobs")
	var chosen selection
	flag.BoolVar(&chosen.realTime, "real-time", false, "run only the jobs that keep real time")
	flag.Func("only", "run only the jobs whose names match this `regexp`", func(s string) (err error) {
		chosen.names, err = regexp.Compile(s)
		return err
	})
	flag.Parse()
	if flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	stages := gateStages
	if *campaign {
		stages = campaignStages
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, stages, chosen, *list)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "gate:", err)
		os.Exit(1)
	}
}

// selection is the jobs that the user asked for.
type selection struct {
	names    *regexp.Regexp
	realTime bool
}

func (s selection) of(all []*job) []*job {
	var kept []*job
	for _, j := range all {
		if (s.names == nil || s.names.MatchString(j.name)) && (j.realTime || !s.realTime) {
			kept = append(kept, j)
		}
	}
	return kept
}

// stages plans the checks, once all that they need is built. Each stage begins when the last has ended.
type stages func(*builds) ([][]*job, error)

func run(ctx context.Context, plan stages, chosen selection, list bool) error {
	if os.Geteuid() != 0 {
		return errors.New("it needs root, to give each job a network namespace")
	}
	r, err := newRunner(os.Stdout)
	if err != nil {
		return err
	}
	built, err := newBuilds(ctx)
	if err != nil {
		return err
	}
	if !r.run(ctx, built.jobs()) {
		return r.finish()
	}
	if err := built.listTests(ctx); err != nil {
		return err
	}
	all, err := plan(built)
	if err != nil {
		return err
	}
	count := 0
	for _, stage := range all {
		jobs := chosen.of(stage)
		count += len(jobs)
		if !list {
			r.run(ctx, jobs)
			continue
		}
		for _, j := range jobs {
			fmt.Printf("%s: %q\n", j.name, j.commands)
		}
	}
	if count == 0 {
		return errors.New("no job has such a name; -list prints them")
	}
	return r.finish()
}
