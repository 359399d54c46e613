package daemon

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/host"
)

// Shares of one core.
const (
	widenAbove  = 0.7
	narrowBelow = 0.45
	// narrowAfter is how many more looks must find the load light than not.
	narrowAfter = 40
)

// fitThreads runs the process on one thread while that is plenty. A request
// passes through five goroutines, and with threads to spare each hand-off wakes
// one, which takes longer than the work handed over.
func fitThreads(ctx context.Context) {
	full, light := runtime.GOMAXPROCS(0), 0
	then, used := time.Now(), cpuTime()
	for ctx.Err() == nil {
		time.Sleep(host.Phase - time.Duration(time.Now().UnixNano())%host.Phase)
		now, total := time.Now(), cpuTime()
		share := float64(total-used) / float64(now.Sub(then))
		then, used = now, total
		switch {
		case share > widenAbove:
			light = 0
			runtime.GOMAXPROCS(full)
		case share > narrowBelow:
			light = max(0, light-1)
		default:
			if light = min(light+1, narrowAfter); light == narrowAfter {
				runtime.GOMAXPROCS(1)
			}
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
