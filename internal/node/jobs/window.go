package jobs

import (
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
)

// restingRate is the jobs a second for which a window at rest has room.
const restingRate = 16_000

var noRoom = refused(service.Retry, "this gateway has more jobs than it can sign in time; send fewer, or use another")

// window is a coordinator's door and limit, for jobs. It stands before the store, so that an overload is refused before anything is written (rule 15).
type window struct {
	begin func(*order)
	floor func() time.Duration // [Parties.Floor]

	mu        sync.Mutex
	born      time.Time
	limit     admit.Limit
	waiting   admit.Queue[*order]
	quickest  time.Duration // of the writes since an order last had the window to itself
	shedUntil time.Duration // the coordinator has just had no room
}

// admission is the window's load just before an order got its room, and just after.
type admission struct{ others, company int }

// enter begins an order now or later, or refuses it. One that is larger than the window takes any room that there is.
func (w *window) enter(o *order) {
	w.mu.Lock()
	now := time.Since(w.born)
	w.limit.Offer(now, len(o.tasks))
	w.waiting.Push(ident.Client{}, admit.Entry[*order]{Call: o, Weight: 1, At: now})
	w.fill()
}

// leave takes back the room of some jobs.
func (w *window) leave(jobs int) {
	w.mu.Lock()
	w.limit.Leave(jobs)
	w.fill()
}

// fill takes the lock over from its caller.
func (w *window) fill() {
	var begun, shed []*order
	now := time.Since(w.born)
	resting := int(restingRate * w.trips().Seconds())
	size := w.limit.Size(now, resting)
	if !w.limit.Pressed(now) && !w.limit.Queued(now) { // with long trips it would grow too slowly after a failover or a stall
		size = max(size, resting)
	}
	for w.waiting.Len() > 0 && w.limit.Held() < size {
		if o := w.waiting.Next(); o.ctx.Err() == nil {
			begun = append(begun, o)
			o.admitted = admission{w.limit.Held(), w.limit.Held() + len(o.tasks)}
			w.limit.Enter(len(o.tasks))
		}
	}
	w.waiting.Shed(now, timing.Burst, func(o *order) { shed = append(shed, o) })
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

// trips is what a job takes however few there are: two writes, a signature and two polls, and their waits for company and for a connection.
func (w *window) trips() time.Duration { return max(3*w.quickest+w.floor()*3, 3*timing.Spacing) }

// overloaded notes that the coordinator has had no room for a job, whose row is thus wasted.
func (w *window) overloaded() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.shedUntil = time.Since(w.born) + timing.Heartbeat
}

// took notes the times of some jobs that have made no detour, and are about to leave.
func (w *window) took(a admission, times service.Times, jobs int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if first := times.In(service.Binding); first < w.quickest || w.quickest == 0 || a.others == 0 {
		w.quickest = first
	}
	now := time.Since(w.born)
	sample := admit.Sample{Weight: jobs, Company: a.company, Took: times.Total() - times.In(service.Room), Trips: w.trips() + times.In(service.Hedged)}
	door := w.waiting.Level(now)
	if now < w.shedUntil { // those that it has refused would have been late
		door, sample.Trips, sample.Took = admit.Shedding, 0, max(sample.Took, timing.Promise*2/3)
	}
	w.limit.Observe(now, sample, door)
}
