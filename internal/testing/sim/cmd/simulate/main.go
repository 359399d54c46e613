// Command simulate runs a range of the simulator's seeds, or narrates one.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"keelway.example/oncesig/internal/testing/sim"
)

// everyMarkWithin is a number of seeds in which every mark should be reached.
const everyMarkWithin = 1000

// options are those of every seed.
var options sim.Options

func main() {
	first := flag.Uint64("seed", 1, "the first seed")
	count := flag.Int("count", 1, "how many seeds to run; a single one is narrated")
	workers := flag.Int("workers", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	messages := flag.Bool("messages", false, "narrate every message too")
	flag.Func("binding", "use this binding for every seed, such as bip445", func(name string) error { return options.Binding.UnmarshalText([]byte(name)) })
	flag.Parse()
	if flag.NArg() > 0 || *count < 1 || *workers < 1 {
		flag.Usage()
		os.Exit(2)
	}
	if *count == 1 && !narrate(*first, *messages) || *count > 1 && !survey(*first, *count, *workers) {
		os.Exit(1)
	}
}

func narrate(seed uint64, messages bool) (passed bool) {
	r := sim.Run(seed, sim.Options{Binding: options.Binding, Log: os.Stdout, Messages: messages})
	fmt.Printf("seed %d, %s: %d signatures, trace %016x\n", seed, r.Setting, r.Signatures, r.Trace)
	if r.Err != nil {
		fmt.Println(r.Err)
	}
	return r.Err == nil
}

func survey(first uint64, count, workers int) (passed bool) {
	debug.SetGCPercent(800) // a world is a few megabytes, and short-lived
	start, done := time.Now(), 0
	summary := sim.RunRange(first, count, workers, options, func(r sim.Result) {
		if r.Err != nil {
			fmt.Printf("FAIL seed %d, %s: %v\n", r.Seed, r.Setting, r.Err)
		}
		if done++; done%5000 == 0 {
			fmt.Printf("%d seeds in %v\n", done, time.Since(start).Round(time.Second))
		}
	})
	summary.Print(os.Stdout)
	if unreached := summary.Unreached(); count >= everyMarkWithin && len(unreached) > 0 {
		fmt.Printf("FAIL: no seed reached %q\n", unreached)
		return false
	}
	return len(summary.Failures) == 0
}
