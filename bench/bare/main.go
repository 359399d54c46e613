// Bare times the work that the rules require from a batch to its verified signatures,
// on one core, with no message, wake, table or disk. A cluster can cost no less.
//
//	GOEXPERIMENT=simd go run ./bench/bare -batch 68 -bytes 250
package main

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"
)

var (
	batchSize   = flag.Int("batch", 68, "requests in a batch, up to 1024")
	messageSize = flag.Int("bytes", 250, "size of a message")
	keyCount    = flag.Int("keys", 60_000, "keys, which are drawn by Zipf's law")
	derived     = flag.Bool("derived", false, "sign each request with a new child")
	rounds      = flag.Int("rounds", 200, "batches to time")
)

// stopwatch keeps what each stage cost in each round, in V for a signature.
type stopwatch struct {
	verify time.Duration // in this round
	stages []string
	costs  map[string][]float64
}

// calibrate times V afresh, since a machine's speed drifts.
func (w *stopwatch) calibrate() {
	const times = 16
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	message := make([]byte, 250)
	signature := ed25519.Sign(private, message)
	start := time.Now()
	for range times {
		ed25519.Verify(ed25519.PublicKey(private[ed25519.SeedSize:]), message, signature)
	}
	w.verify = time.Since(start) / times
}

// time runs a stage that serves so many signatures.
func (w *stopwatch) time(stage string, signatures int, run func()) {
	start := time.Now()
	run()
	each := time.Since(start).Seconds() / float64(signatures)
	if w.costs[stage] == nil {
		w.stages = append(w.stages, stage)
	}
	w.costs[stage] = append(w.costs[stage], each/w.verify.Seconds())
}

func (w *stopwatch) print() {
	total := 0.0
	for _, stage := range w.stages {
		costs := slices.Sorted(slices.Values(w.costs[stage]))
		median := costs[len(costs)/2]
		fmt.Printf("%-52s %6.3f V\n", stage, median)
		total += median
	}
	fmt.Printf("%-52s %6.3f V\n", "all", total)
}

func main() {
	flag.Parse()
	if *batchSize < 1 || *batchSize > blockSize || *keyCount < 1 || *messageSize < 0 || *rounds < 1 {
		log.Fatal("a flag is out of range: see -help")
	}
	watch := &stopwatch{costs: map[string][]float64{}}
	c := newCluster()
	for range *rounds {
		b := c.newBatch()
		watch.calibrate()
		b.run(watch)
		b.audit()
	}
	watch.print()
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
