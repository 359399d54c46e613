package jobs

import (
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	// With no strain, the window has room for a leap to restingWindow, or to so many times its load.
	leastWindow, restingWindow, leap = 128, 2048, 8
	// For so long after the parties have refused a job, each new one adds only wary to the window. An overload wastes twice that share of its rows.
	waryFor, wary = 2 * time.Second, 0.04
	// Refusals that have been over for overFor may have been a passing fault, so the window doubles until it has regained some of its load.
	overFor, regained = timing.Promise, 0.6
	// On average a write should take at most storeQueue longer than two of the quickest, and rowTime for each of its own rows.
	storeQueue, rowTime = 45 * time.Millisecond, 100 * time.Microsecond
)

var noRoom = refused(service.Retry, "this gateway has more jobs than it can sign in time; send fewer, or use another")

// window bounds the jobs that have been begun and have not ended, so that an overload is refused before anything is written (rule 15).
// It shrinks when the parties' door refuses them, or when they queue for the store.
// Their whole time would not do, since a failover to distant parties lengthens it too.
type window struct {
	begin func(*order)

	mu      sync.Mutex
	born    time.Time
	size    float64
	load    int
	waiting admit.Queue[*order]

	refusedAt time.Time
	before    int // the load when those refusals began

	quickest time.Duration // of the writes since the load was last light
}

// enter begins an order now or later, or refuses it. One that is larger than the window takes any room that there is.
func (w *window) enter(o *order) {
	w.mu.Lock()
	w.waiting.Push(ident.Client{}, admit.Entry[*order]{Call: o, Weight: 1, At: time.Since(w.born)})
	w.fill()
}

// leave takes back the room of some jobs.
func (w *window) leave(jobs int) {
	w.mu.Lock()
	w.load -= jobs
	w.fill()
}

// refused notes that the parties had no room for a job. The room that is not in use goes first, and soon.
func (w *window) refused() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.refusedAt) > overFor {
		w.before = w.load
	}
	w.refusedAt = time.Now()
	spare := max(w.size-float64(w.load), 0)
	w.size = max(w.size-spare*min(4/float64(w.load), 1)-0.5, leastWindow)
}

// fill takes the lock over from its caller.
func (w *window) fill() {
	var begun, shed []*order
	for w.waiting.Len() > 0 && float64(w.load) < w.size {
		if o := w.waiting.Next(); o.ctx.Err() == nil {
			begun = append(begun, o)
			w.load += len(o.tasks)
		}
	}
	w.waiting.Shed(time.Since(w.born), timing.Burst, func(o *order) { shed = append(shed, o) })
	w.mu.Unlock()
	for _, o := range begun {
		w.begin(o)
	}
	for _, o := range shed {
		for i := range o.tasks {
			o.answer(&o.tasks[i], noRoom)
		}
	}
}

// wrote takes the time that so many jobs took to begin. By Little's law, a window of such
// jobs moves the size to what would have been in time. One stall of a disk takes only its own jobs' room.
func (w *window) wrote(took time.Duration, rows int) {
	w.mu.Lock()
	if took < w.quickest || w.load <= leastWindow+rows {
		w.quickest = took
	}
	allowed := 2*w.quickest + storeQueue + time.Duration(rows)*rowTime
	growth := float64(allowed-took) / float64(max(took, allowed/2))
	if since := time.Since(w.refusedAt); since < overFor || since < waryFor && w.size > regained*float64(w.before) {
		growth = min(growth, wary)
	}
	w.size = min(max(w.size+growth*float64(rows), leastWindow), float64(max(restingWindow, leap*w.load)))
	w.fill()
}
