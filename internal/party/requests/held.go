package requests

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/party/names"
)

// A question about a name that is under way waits for its result (rule 13).
const (
	maxWait = 2 * time.Second
	// These bound one coordinator's, in all and about one name, since each change of a name has
	// all of its questions looked at again. Any more are unread, but lookups are answered as they stand.
	maxHeld      = 16384
	maxHeldOnOne = 32
	// holdGrain lets questions whose waits end at about the same time share a timer.
	holdGrain = 4 * time.Millisecond
)

// holding is the questions that wait.
type holding struct {
	on    map[*names.Entry][]*held
	by    map[uint16]int  // coordinator
	all   []*held         // including some that are over
	woken []*inquiry      // those with questions to look at again
	alarm []time.Duration // when timers are set to go off, latest first
}

type held struct {
	in       *inquiry // nil once it is over
	question int
	entry    *names.Entry
	until    time.Duration
}

// hold keeps a question until its entry changes or the time comes, if there is room.
func (b *Book) hold(in *inquiry, question int, e *names.Entry, until time.Duration) bool {
	h := &b.holding
	own := 0
	for _, q := range h.on[e] {
		if q.in.asker.Coordinator == in.asker.Coordinator {
			own++
		}
	}
	if own >= maxHeldOnOne || h.by[in.asker.Coordinator] >= maxHeld {
		return false
	}
	h.by[in.asker.Coordinator]++
	q := &held{in, question, e, (until + holdGrain - 1) / holdGrain * holdGrain}
	h.on[e], h.all = append(h.on[e], q), append(h.all, q)
	b.remind(q.until)
	return true
}

// remind makes sure of a timer by the given time. Most questions are answered long before
// their wait is over, so one timer serves many, and seldom wakes the party.
func (b *Book) remind(at time.Duration) {
	h := &b.holding
	if n := len(h.alarm); n > 0 && h.alarm[n-1] <= at {
		return
	}
	h.alarm = append(h.alarm, at)
	b.Host.After(at-b.Host.Now(), func() {
		h.alarm = slices.DeleteFunc(h.alarm, func(o time.Duration) bool { return o == at })
		next := time.Duration(0)
		for _, q := range h.all {
			if q.in != nil && q.until <= max(at, b.Host.Now()) {
				h.changed(q.entry)
			} else if q.in != nil && (next == 0 || q.until < next) {
				next = q.until
			}
		}
		h.all = slices.DeleteFunc(h.all, func(q *held) bool { return q.in == nil })
		if b.wake(); next != 0 {
			b.remind(next)
		}
	})
}

// changed has the questions about an entry looked at again, by the next call of wake.
func (h *holding) changed(e *names.Entry) {
	for _, q := range h.on[e] {
		if len(q.in.ready) == 0 {
			h.woken = append(h.woken, q.in)
		}
		q.in.ready = append(q.in.ready, q.question)
		h.by[q.in.asker.Coordinator]--
		q.in, q.entry = nil, nil
	}
	delete(h.on, e)
}

// wake ends every step in which an entry may have changed.
func (b *Book) wake() {
	for h := &b.holding; len(h.woken) > 0; {
		woken := h.woken
		h.woken = nil
		for _, in := range woken {
			b.serve(in)
		}
	}
}
