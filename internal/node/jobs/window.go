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
	// For so long after a strained job, each sound one adds only wary to the window. An overload wastes twice that share of its rows.
	waryFor, wary = 2 * time.Second, 0.04
	// A strain that has been over for overFor may have been a passing fault, so the window doubles until it has regained some of its load.
	overFor, regained = timing.Promise, 0.6
	// A write is slow if it took storeQueue longer than two of the quickest, and rowTime for each of its own rows.
	// Disks stall now and then at any load, so the store has a queue only once all have been slow for slowFor.
	storeQueue, rowTime, slowFor = 40 * time.Millisecond, 100 * time.Microsecond, 100 * time.Millisecond
)

var noRoom = refused(service.Retry, "this gateway has more jobs than it can sign in time; send fewer, or use another")

// window bounds the jobs that have been begun and have not ended, so that an overload is refused before anything is written (rule 15).
// It shrinks by the share of them that were strained: the parties' door refused them, or they queued for the store.
// Their time alone would not do, since a failover to distant parties lengthens it too.
type window struct {
	begin func(*order)

	mu       sync.Mutex
	born     time.Time
	size     float64
	load     int
	strained time.Time
	before   int           // the load when that strain began
	quickest time.Duration // of the writes since the load was last light
	slow     time.Time     // since when all have been, or zero
	waiting  admit.Queue[*order]
}

// enter begins an order now or later, or refuses it. One that is larger than the window takes any room that there is.
func (w *window) enter(o *order) {
	w.mu.Lock()
	w.waiting.Push(ident.Client{}, admit.Entry[*order]{Call: o, Weight: 1, At: time.Since(w.born)})
	w.fill()
}

// leave takes back the room of some jobs, of which so many were not strained.
func (w *window) leave(jobs, sound int) {
	w.mu.Lock()
	growth := 1.0
	if since := time.Since(w.strained); since < overFor || since < waryFor && w.size > regained*float64(w.before) {
		growth = wary
	}
	w.size = min(w.size+growth*float64(sound), float64(max(restingWindow, leap*w.load)))
	w.load -= jobs
	w.fill()
}

// strain notes that some more of the jobs under way are strained. The room that is not in use goes first, and soon.
func (w *window) strain(jobs int) {
	if jobs == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.strained) > overFor {
		w.before = w.load
	}
	w.strained = time.Now()
	spare := max(w.size-float64(w.load), 0)
	w.size = max(w.size-spare*min(4*float64(jobs)/float64(w.load), 1)-float64(jobs)/2, leastWindow)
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

// queued takes the time that so many jobs took to begin, and reports whether the store's distance and disk fail to explain it.
func (w *window) queued(took time.Duration, rows int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if took < w.quickest || w.load <= leastWindow+rows {
		w.quickest = took
	}
	switch {
	case took <= 2*w.quickest+storeQueue+time.Duration(rows)*rowTime:
		w.slow = time.Time{}
	case w.slow.IsZero():
		w.slow = time.Now()
	}
	return !w.slow.IsZero() && time.Since(w.slow) > slowFor
}
