// Promises runs a dev cluster under load and faults, records what its clients
// sent and got, and checks the record against what the documents promise. It
// uses only what a user or an operator can. See docs/promises.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"time"
)

type options struct {
	binary, dir, replay        string
	seed                       uint64
	duration                   time.Duration
	rate, port, pool, examples int
	faults                     *regexp.Regexp
	timed, keep                bool
}

func main() {
	o := options{faults: regexp.MustCompile("")}
	flag.StringVar(&o.binary, "oncesig", "bin/oncesig", "the `binary` to check")
	flag.Uint64Var(&o.seed, "seed", 1, "chooses the faults and the requests")
	flag.DurationVar(&o.duration, "duration", 4*time.Minute, "start no fault after this time")
	flag.IntVar(&o.rate, "rate", 500, "jobs a second")
	flag.IntVar(&o.port, "port", 29000, "the first of 50 loopback ports")
	flag.IntVar(&o.pool, "pool", 200_000, "nonces that each party keeps")
	flag.Func("faults", "play only the faults whose names match this `regexp`", func(s string) (err error) {
		o.faults, err = regexp.Compile(s)
		return err
	})
	flag.BoolVar(&o.timed, "timed", true, "also judge the promises about time, which needs a quiet machine")
	flag.BoolVar(&o.keep, "keep", false, "keep the record, logs and disks even if all is well")
	flag.StringVar(&o.replay, "record", "", "check this saved `file`, and run nothing")
	flag.IntVar(&o.examples, "examples", 5, "failing cases to print for each promise")
	flag.Parse()
	if err := run(o); err != nil {
		fmt.Fprintln(os.Stderr, "promises:", err)
		os.Exit(1)
	}
}

func run(o options) (err error) {
	defer func() {
		if p := recover(); p != nil {
			stop, ours := p.(setupError)
			if !ours {
				panic(p)
			}
			err = stop
		}
	}()
	if o.rate < 1 || o.examples < 0 || flag.NArg() > 0 {
		return errors.New("-rate must be above zero, -examples not below, and there are no arguments")
	}
	var r *record
	if o.replay != "" {
		r = must(loadRecord(o.replay))
	} else {
		o.binary, o.dir = must(filepath.Abs(o.binary)), must(os.MkdirTemp("", "promises"))
		fmt.Fprintln(os.Stderr, "record, logs and disks:", o.dir)
		r = drive(o)
		check(r.save(filepath.Join(o.dir, "record.json.gz")))
	}
	if broken := report(os.Stdout, r, o.timed, o.examples); broken != nil {
		return fmt.Errorf("broken: %v", broken)
	}
	if o.keep {
		return nil
	}
	return os.RemoveAll(o.dir)
}

// drive runs the cluster, its clients and its hostile host, and returns what they saw.
func drive(o options) *record {
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	rec := &recorder{record: record{Version: recordVersion, Seed: o.seed}}
	c := &cluster{options: o, rec: rec}
	defer c.close()
	c.open()
	rec.start = time.Now()
	l := newLoad(c)
	defer l.sdk.Close()

	loading, stopLoad := context.WithCancel(context.Background())
	defer stopLoad()
	var clients sync.WaitGroup
	clients.Go(func() { l.run(loading) })
	(&host{c, l, rand.New(rand.NewPCG(o.seed, 0))}).run(interrupted)
	time.Sleep(hold)
	stopLoad()
	clients.Wait()
	l.sweep()
	c.stop(syscall.SIGTERM, allParties()...)
	c.audit()
	return &rec.record
}

// setupError is a failure of the checker's own files or processes. It unwinds to run, stopping the cluster on the way.
type setupError struct{ error }

func check(err error) {
	if err != nil {
		panic(setupError{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// each calls f for all items at once, and waits.
func each[T any](items []T, f func(T)) {
	var all sync.WaitGroup
	for _, item := range items {
		all.Go(func() { f(item) })
	}
	all.Wait()
}
