package daemon

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/host"
)

const (
	// A process is given threads enough to keep each idealLoad busy, and all of
	// them as soon as those it has are busier than widenAbove.
	idealLoad  = 0.27
	widenAbove = 0.6
	// narrowEvery is how many looks at the load lie between two narrowings.
	narrowEvery = 40
)

// fitThreads runs the process on no more threads than its load needs. With
// threads to spare, each hand-off between goroutines wakes one, which on a
// virtual machine takes longer than the work handed over.
func fitThreads(ctx context.Context, least int) {
	full := runtime.GOMAXPROCS(0)
	threads, looks, sum := full, 0, 0.0
	then, used := time.Now(), cpuTime()
	for ctx.Err() == nil {
		time.Sleep(host.Phase - time.Duration(time.Now().UnixNano())%host.Phase)
		now, total := time.Now(), cpuTime()
		load := float64(total-used) / float64(max(now.Sub(then), host.Phase))
		then, used, looks, sum = now, total, looks+1, sum+load
		switch {
		case load > widenAbove*float64(threads):
			threads = full
		case looks == narrowEvery:
			threads = min(max(int(sum/narrowEvery/idealLoad)+1, least), full)
		default:
			continue
		}
		runtime.GOMAXPROCS(threads)
		looks, sum = 0, 0
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
