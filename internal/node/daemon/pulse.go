package daemon

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/host/loop"
)

const (
	pulsePeriod = 10 * host.Phase
	// stuckAfter is how long a step may wait for its turn before the node is unready.
	stuckAfter  = time.Second
	stuckReason = "its steps have stopped running"
)

// stuckMachines counts this process's machines whose pulse is late.
var stuckMachines atomic.Int32

// stuck is for callers that must not wait for a step to learn that none runs.
func stuck() bool { return stuckMachines.Load() > 0 }

// startPulse asks for an empty step now and then, until stop is called.
func startPulse(step func(func())) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		defer console.EndOnPanic()
		for range loop.Beats(ctx, pulsePeriod) {
			takePulse(step)
		}
	}()
	return stop
}

func takePulse(step func(func())) {
	late := time.AfterFunc(stuckAfter, func() {
		stuckMachines.Add(1)
		console.LogGoroutines()
	})
	step(func() {})
	if !late.Stop() {
		stuckMachines.Add(-1)
	}
}

// endSoonAfter exits if the node has not stopped in twice stopWait after ctx ends.
// Stopping takes steps and waits for the disk, and either may hang.
func endSoonAfter(ctx context.Context, exit func(status int)) (stopped func()) {
	done := make(chan struct{})
	disarm := context.AfterFunc(ctx, func() {
		select {
		case <-done:
		case <-time.After(2 * stopWait):
			slog.Error("gave up waiting for an orderly stop")
			console.LogGoroutines()
			console.Flush()
			exit(1)
		}
	})
	return func() { disarm(); close(done) }
}
