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
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type options struct {
	binary, dir, replay  string
	seed                 uint64
	duration, stampLife  time.Duration
	rate, sdkRate, keys  int
	port, pool, examples int
	decks                []string
	faults, trace        *regexp.Regexp
	timed, keep          bool
	remote
}

// heavy reports whether the disks grow too fast to be copied, exported or deleted while the load runs.
func (o options) heavy() bool { return o.sdkRate > 0 }

// hasCells reports whether the cluster has several cells, which come and go.
func (o options) hasCells() bool { return slices.Contains(o.decks, "cells") }

func main() {
	o := options{faults: regexp.MustCompile(""), decks: []string{"nodes"}}
	flag.StringVar(&o.binary, "oncesig", "bin/oncesig", "the `binary` to check")
	flag.Uint64Var(&o.seed, "seed", 1, "chooses the faults and the requests")
	flag.DurationVar(&o.duration, "duration", 4*time.Minute, "start no fault after this time; with -urls, end the load then, or at SIGUSR1 if that is sooner")
	flag.DurationVar(&o.stampLife, "stamp-life", 30*time.Second, "the parties' stamp_life; with -urls, what it is set to")
	flag.IntVar(&o.rate, "rate", 500, "jobs a second")
	flag.IntVar(&o.sdkRate, "sdk-rate", 0, "further signatures a second, through the Go SDK")
	flag.IntVar(&o.keys, "keys", 200, "keys to make at the start")
	flag.IntVar(&o.port, "port", 29000, "the first of 120 loopback ports")
	flag.Func("decks", "the kinds of fault, a `list` of nodes, network, operator, stops, custody and room, or cells alone (default nodes)", func(s string) error {
		o.decks = strings.Split(s, ",")
		return nil
	})
	flag.IntVar(&o.pool, "pool", 200_000, "nonces that each party keeps")
	flag.Func("faults", "play only the faults whose names match this `regexp`", func(s string) (err error) {
		o.faults, err = regexp.Compile(s)
		return err
	})
	flag.BoolVar(&o.timed, "timed", true, "also judge the promises about time, which needs a quiet machine")
	flag.BoolVar(&o.keep, "keep", false, "keep the record, logs and disks even if all is well")
	flag.StringVar(&o.replay, "record", "", "check this saved `file`, and run nothing")
	flag.Func("trace", "in place of the verdict, print the calls that match this `regexp`", func(s string) (err error) {
		o.trace, err = regexp.Compile(s)
		return err
	})
	flag.IntVar(&o.examples, "examples", 5, "failing cases to print for each promise")
	o.flags()
	flag.Parse()
	if err := run(o); err != nil {
		fmt.Fprintln(os.Stderr, "promises:", err)
		os.Exit(1)
	}
}

func run(o options) (err error) {
	defer catch(&err)
	if o.rate < 1 || o.keys < 1 || o.sdkRate < 0 || o.examples < 0 || flag.NArg() > 0 {
		return errors.New("-rate and -keys must be above zero, -sdk-rate and -examples not below, and there are no arguments")
	}
	if o.hasCells() && len(o.decks) > 1 {
		return errors.New("the deck cells is played alone, since the others are judged as faults of a single cell")
	}
	var r *record
	switch {
	case o.exports != nil:
		return judgeExports(os.Stdout, o.exports)
	case o.urls != nil:
		return visit(o)
	case o.replay != "":
		r = must(loadRecord(o.replay))
		if o.faultLog != "" {
			check(r.addFaults(string(must(os.ReadFile(o.faultLog)))))
		}
	default:
		o.binary, o.dir = must(filepath.Abs(o.binary)), must(os.MkdirTemp("", "promises"))
		fmt.Fprintln(os.Stderr, "record, logs and disks:", o.dir)
		r = drive(o)
		check(r.save(filepath.Join(o.dir, "record.gob.gz")))
	}
	if o.trace != nil {
		r.trace(os.Stdout, o.trace)
		return nil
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
	rec := newRecorder(o.seed)
	c := &cluster{options: o, rec: rec}
	defer c.close()
	h := &host{cluster: c, random: rand.New(rand.NewPCG(o.seed, 0))}
	deck := h.deal()
	c.open()
	rec.Start = time.Now()
	l := newLoad(c)
	defer l.close()
	h.load = l

	l.during(func() {
		h.run(interrupted, deck)
		time.Sleep(hold)
	})
	l.sweep(2000)
	l.settle()
	l.visitCells()
	fmt.Fprintf(os.Stderr, "%6.1fs asking again, as the stamps close\n", rec.now().Seconds())
	l.askAfterClosing()
	c.saveAdminPages()
	each(c.Parties, func(p *process) { c.end(p, syscall.SIGTERM) })
	fmt.Fprintf(os.Stderr, "%6.1fs audit\n", rec.now().Seconds())
	secrets := l.needles()
	c.search(secrets)
	c.audit(secrets)
	fmt.Fprintf(os.Stderr, "%6.1fs verdict\n", rec.now().Seconds())
	return rec.finish()
}

// during keeps the clients going while f runs, and waits for their last answers.
func (l *load) during(f func()) {
	loading, stopLoad := context.WithCancel(context.Background())
	defer stopLoad()
	var clients sync.WaitGroup
	clients.Go(func() { l.run(loading) })
	clients.Go(func() { l.runBulk(loading) })
	disk := must(os.Create(filepath.Join(l.cluster.dir, "fsync")))
	defer disk.Close()
	clients.Go(func() { watchWeather(loading, l.cluster.rec, disk) })
	f()
	l.cluster.rec.edit(func(r *record) { r.LoadEnd = time.Since(r.Start) })
	stopLoad()
	clients.Wait()
}

// setupError is a failure of the checker's own files or processes. It unwinds to run, stopping the cluster on the way.
type setupError struct{ error }

// catch, when deferred, turns a setupError back into an error.
func catch(err *error) {
	if p := recover(); p != nil {
		stop, ours := p.(setupError)
		if !ours {
			panic(p)
		}
		*err = stop
	}
}

func check(err error) {
	if err != nil {
		panic(setupError{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// each calls f for all items at once, and waits. A setupError in any unwinds the caller.
func each[T any](items []T, f func(T)) {
	var all sync.WaitGroup
	failures := make([]error, len(items))
	for i, item := range items {
		all.Go(func() {
			defer catch(&failures[i])
			f(item)
		})
	}
	all.Wait()
	check(errors.Join(failures...))
}

// spread calls f for every item, on as many goroutines as there are cores.
func spread[T any](items []T, f func(T)) {
	var next atomic.Int64
	each(make([]struct{}, runtime.GOMAXPROCS(0)), func(struct{}) {
		for i := next.Add(1); i <= int64(len(items)); i = next.Add(1) {
			f(items[i-1])
		}
	})
}
