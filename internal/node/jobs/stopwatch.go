package jobs

import (
	"sync"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
)

// stopwatch divides a job's time among its stages. A job that is late is answered from another goroutine than its batch's.
type stopwatch struct {
	mu    sync.Mutex
	stage service.Stage
	since time.Time
	times service.Times
}

// enter has the tasks begin a stage.
func enter(stage service.Stage, tasks ...*task) {
	now := time.Now()
	for _, t := range tasks {
		t.watch.lap(now, nil, stage)
	}
}

// lap ends the present stage, whose time the coordinator may have divided further, and returns the times so far.
func (w *stopwatch) lap(now time.Time, inner *service.Times, next service.Stage) service.Times {
	w.mu.Lock()
	defer w.mu.Unlock()
	if inner != nil {
		w.times.Divide(now.Sub(w.since), inner, w.stage)
	} else {
		w.times.Add(w.stage, now.Sub(w.since))
	}
	w.stage, w.since = next, now
	return w.times
}

// atStore reports whether the job is waiting for the store.
func (w *stopwatch) atStore() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.stage == service.Binding || w.stage == service.Storing
}
