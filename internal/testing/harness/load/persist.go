package load

import (
	"container/heap"
	"slices"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// Callers that persist follow docs/use/request-ids.md. They ask the next coordinator after a wait without an answer,
// and at once after "retry". The wait follows their usual time, and doubles with each round of the coordinators, and repeats have a budget.
const (
	firstWait = 120 * time.Millisecond
	// mostOwed is how many repeats for each session may have brought no signature, and each new call pays off a part of one.
	mostOwed, paidByCall = 1, 0.1
)

// persistence is a stream's repeats. The methods in this file need the driver's lock.
type persistence struct {
	owed  float64
	usual time.Duration // that a signature takes
	waits orderHeap     // the pick of each is how many repeats its request had made
}

// persist begins the wait for a new request's answer.
func (s *stream) persist(r *request, now time.Duration) {
	if s.spec.Persists && s.api != workload.SDK {
		s.owed = max(s.owed-paidByCall, 0)
		s.await(r, now)
	}
}

func (s *stream) await(r *request, now time.Duration) {
	r.open++
	heap.Push(&s.waits, order{due: now + max(firstWait, s.usual*3/2)<<(r.repeats/len(s.spec.Via)), request: r, pick: uint32(r.repeats)})
}

// served notes a signature, which is not yet among its request's replies. A repeat is free if it brings the first.
func (s *stream) served(a *attempt, at time.Duration) {
	s.usual += (at - a.sent - s.usual) / 64
	if a.repeat > 0 && len(a.request.replies) == 0 {
		s.owed = max(s.owed-1, 0)
	}
}

// refused goes on to the next coordinator, unless the caller has done so already, or has been round them all.
func (d *Driver) refused(a *attempt, why *client.Refusal) {
	r := a.request
	if s := r.stream; s.spec.Persists && why.Code == client.ErrRetry && a.retry == 0 && a.repeat == r.repeats && (r.repeats+1)%len(s.spec.Via) != 0 {
		d.repeat(r)
	}
}

// repeatOverdue ends the waits that are due.
func (d *Driver) repeatOverdue() {
	for _, s := range d.streams {
		for len(s.waits) > 0 && s.waits[0].due <= d.now() {
			wait := heap.Pop(&s.waits).(order)
			if int(wait.pick) == wait.request.repeats {
				d.repeat(wait.request)
			}
			d.finish(wait.request)
		}
	}
}

// repeat sends an unsigned request to the next coordinator. Without the budget for that, the caller gives up.
func (d *Driver) repeat(r *request) {
	s, now := r.stream, d.now()
	if len(r.replies) > 0 || r.first == nil || r.first.API == workload.SDK || s.owed >= float64(mostOwed*s.sessions) || now >= s.end {
		return
	}
	among := slices.DeleteFunc(slices.Clone(r.first.siblings), func(t *target) bool { return !s.spec.Via.Has(t.Name) })
	s.owed++
	r.repeats++
	r.open++
	d.record.Retries++
	next := among[(slices.Index(among, r.first)+r.repeats)%len(among)]
	d.sendOrPark(next.live(r.session), &attempt{request: r, message: r.message, repeat: r.repeats}, now)
	s.await(r, now)
}
