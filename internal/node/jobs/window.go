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
	// Few jobs should take longer than aim, which leaves them time to get here and back. Whatever the distance, they have leeway for work and queues.
	aim, leeway = timing.Promise * 2 / 3, timing.Promise / 3
	// A millisecond over that counts as much as lateness under it, and a window of jobs adds evenShare whatever its size.
	lateness, evenShare = 4, 32
)

var noRoom = refused(service.Retry, "this gateway has more jobs than it can sign in time; send fewer, or use another")

// window bounds the jobs that have been begun and have not ended, so that an overload is refused before anything is written (rule 15).
// It shrinks when the parties' door refuses them, or when queues make them late. A machine that is short of cores
// queues them a little at every step, so all count together. Distance and slow disks do not, since to refuse jobs would not mend those.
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

// admission is the window's load just before an order got its room, and just after.
type admission struct{ others, load int }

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
			o.admitted = admission{w.load, w.load + len(o.tasks)}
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

// took notes that some jobs have just ended. By Little's law, a window of such jobs moves the size to what would
// have been in time. One stall takes only its own jobs' room, and a small window gains on a large one.
func (w *window) took(a admission, times service.Times, floor time.Duration, jobs int) {
	took, first := max(times.Total()-times.In(service.Room), 1), times.In(service.Binding)
	w.mu.Lock()
	if first < w.quickest || a.others < leastWindow/4 {
		w.quickest = first
	}
	// Each of the two writes may have to wait for half of another.
	allowed := max(aim, 3*w.quickest+floor+times.In(service.Hedged)+leeway)
	if w.waiting.Level(time.Since(w.born)) == admit.Calm {
		allowed += timing.Leniency
	}
	growth, least := float64(allowed-took)/float64(max(took, allowed/2)), float64(leastWindow)
	if growth < 0 { // the jobs that are late together show one size, which the window need not pass by much
		growth *= lateness
		least = max(least, min(w.size, 0.75*float64(a.load)*float64(allowed)/float64(took)))
	}
	growth += evenShare / w.size
	if since := time.Since(w.refusedAt); since < overFor || since < waryFor && w.size > regained*float64(w.before) {
		growth = min(growth, wary)
	}
	w.size = min(max(w.size+growth*float64(jobs), least), float64(max(restingWindow, leap*w.load)))
	w.fill()
}
