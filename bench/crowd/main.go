//go:build linux

// Command crowd loads a coordinator's front door with many real TLS connections,
// and with callers that misbehave. It starts a cluster of its own on loopback.
//
//	go run ./bench/crowd -oncesig bin/oncesig -api grpc -conns 10000 -rate 30000
//
// Latency counts from the time at which a request was due, so a stalled
// connection hides nothing. bench/crowd/rows.sh runs the usual cases.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"time"
)

// job is what a worker process is told.
type job struct {
	API      string
	Nuisance string // if set, the worker does this instead
	Conns    int
	Rate     float64
	Seconds  int
	Source   int // the last byte of its loopback address
	Target   target
	BadKey   string  // "" for a new unknown key each time
	BadShare float64 // of requests
}

func main() {
	log.SetFlags(0)
	var j job
	var s setup
	worker := flag.Bool("worker", false, "run as one load process; the parent sets this")
	flag.StringVar(&s.binary, "oncesig", "bin/oncesig", "the program to test")
	flag.IntVar(&s.port, "port", 16200, "the first of 40 free ports")
	flag.IntVar(&s.coordinators, "coordinators", 1, "how many; only the SDK uses more than the first")
	flag.IntVar(&s.keys, "keys", 2000, "how many")
	flag.Int64Var(&s.memory, "memory", 0, "the coordinators' memory setting, in MiB; 0 is the default")
	flag.StringVar(&s.profile, "profile", "", "write the first coordinator's CPU profile here, and its heap's beside it; needs `make profile`")
	flag.IntVar(&s.connsPerWorker, "per-worker", 2500, "connections in one load process, all of which stall when it collects garbage")
	flag.StringVar(&j.API, "api", "json", "json, json-h2, grpc, stream or sdk")
	flag.IntVar(&j.Conns, "conns", 10000, "connections, or SDK clients")
	flag.Float64Var(&j.Rate, "rate", 30000, "requests a second")
	flag.IntVar(&j.Seconds, "seconds", 15, "of load")
	nuisance := flag.String("nuisance", "", "disabled-key, unknown-keys, half-grpc, half-grpc-keyed, half-http, half-http-keyed, vouch or strangers")
	flag.Parse()
	run := func() error { return conduct(s, j, *nuisance) }
	if *worker {
		run = work
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func conduct(s setup, j job, nuisance string) error {
	c, err := start(s)
	defer c.stop()
	if err != nil {
		return err
	}
	j.Target = c.target
	var jobs []job
	switch nuisance {
	case "":
	case "disabled-key":
		j.BadKey, j.BadShare, j.Target.Keys = c.target.Keys[0], 0.06, c.target.Keys[1:]
		err = c.disable(j.BadKey)
	case "unknown-keys":
		j.BadShare = 0.05
	default:
		if nuisances[nuisance] == nil {
			return fmt.Errorf("there is no nuisance %q", nuisance)
		}
		jobs = append(jobs, job{Nuisance: nuisance, Seconds: j.Seconds, Target: j.Target, Source: 200})
	}
	if err != nil {
		return err
	}
	n := (j.Conns + s.connsPerWorker - 1) / s.connsPerWorker
	for i := range n {
		part := j
		part.Conns, part.Rate, part.Source = j.Conns/n, j.Rate/float64(n), i+2
		jobs = append(jobs, part)
	}
	workers, err := hire(jobs)
	defer func() {
		for _, w := range workers {
			_ = w.cmd.Process.Kill()
			_ = w.cmd.Wait()
		}
	}()
	if err != nil {
		return err
	}
	before := c.cpu()
	go c.takeProfile(j.Seconds)
	for _, w := range workers {
		fmt.Fprintln(w.in, "{}")
	}
	total := newTally()
	for _, w := range workers {
		var t tally
		if err := w.out.Decode(&t); err != nil {
			return fmt.Errorf("a worker: %w", err)
		}
		total.add(&t)
	}
	fmt.Printf("%s, %d connections, %.0f/s, memory %d, %s: %v; coordinators %.0f us a signature, at most %d MiB\n",
		j.API, j.Conns, j.Rate, s.memory, nuisance, total, float64((c.cpu()-before).Microseconds())/float64(max(total.signed(), 1)), c.peakMemory()>>20)
	c.takeHeap()
	return nil
}

type workerProcess struct {
	cmd *exec.Cmd
	in  io.Writer
	out *json.Decoder
}

// hire starts a process for each job, and waits until all have connected.
func hire(jobs []job) (workers []workerProcess, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for _, j := range jobs {
		cmd := child(self, "-worker")
		cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=6", "GOGC=300")
		in, _ := cmd.StdinPipe() // these fail only after Start
		out, _ := cmd.StdoutPipe()
		if err := cmd.Start(); err != nil {
			return workers, err
		}
		workers = append(workers, workerProcess{cmd, in, json.NewDecoder(bufio.NewReader(out))})
		if err := json.NewEncoder(in).Encode(j); err != nil {
			return workers, err
		}
	}
	for _, w := range workers {
		if err := w.out.Decode(new(struct{})); err != nil {
			return workers, fmt.Errorf("a worker: %w", err)
		}
	}
	time.Sleep(time.Second)
	return workers, nil
}
