package load

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

const (
	// Tenth is the step in which misses are counted.
	Tenth = 100 * time.Millisecond
	// The most calls whose stories one machine keeps. Beyond that it keeps a uniform sample.
	maxLateCalls     = 20_000
	maxUnsignedCalls = 2_000
)

// Call is the story of a request that was not signed in time.
type Call struct {
	ID     client.RequestID
	Stream int
	SDK    bool // so that its first try begins with the call
	Due    time.Duration
	Begun  time.Duration // when the harness gave it to its session
	Signed time.Duration // when its first signature came, or zero if none came before it was sent after the load
	// SignedAfterLoad says that it got its signature only when it was sent once more, after the load.
	SignedAfterLoad bool
	Refusal         string // the last that its caller got
	Tries           []Try  // in the order in which they ended
}

// Try is one sending of a request to a coordinator, by a session or by an SDK.
type Try struct {
	Coordinator  uint16 // its number in the manifest
	Began, Ended time.Duration
	Failure      string // empty if a signature came
}

// Misses is the requests that were not signed in time, without those sent with a changed message.
type Misses struct {
	// These count all of them, by the Tenth in which they were due.
	Late, Unsigned Counts
	// These are all of them, or a uniform sample.
	LateCalls, UnsignedCalls []*Call
}

// Counts is a list of counters that grows as needed.
type Counts []int64

func (c *Counts) merge(o Counts) {
	for i, n := range o {
		*at(c, i) += n
	}
}

func (m *Misses) merge(o *Misses) {
	m.Late.merge(o.Late)
	m.Unsigned.merge(o.Unsigned)
	m.LateCalls = append(m.LateCalls, o.LateCalls...)
	m.UnsignedCalls = append(m.UnsignedCalls, o.UnsignedCalls...)
}

// The methods below need the driver's lock.

// noteTry adds a session's attempt to its request's story. An SDK reports its own tries.
func (a *attempt) noteTry(ended time.Duration, failure string) {
	if a.target.API != workload.SDK {
		a.request.tries = append(a.request.tries, Try{a.target.Number, a.sent, ended, failure})
	}
}

// noteSDKTry adds a try to its request's story. One that the SDK had abandoned may end after the request.
func (d *Driver) noteSDKTry(id client.RequestID, try Try) {
	if tries := d.triesOf[id]; tries != nil {
		*tries = append(*tries, try)
	}
}

// noteMiss keeps the story of a request that has ended, unless it was in time.
func (d *Driver) noteMiss(r *request) {
	delete(d.triesOf, r.id)
	signed := never
	if len(r.replies) > 0 {
		signed = slices.MinFunc(r.replies, func(a, b reply) int { return cmp.Compare(a.arrived, b.arrived) }).arrived
	}
	if r.changed || signed-r.due <= d.record.Within {
		return
	}
	misses := &d.record.Misses
	call := &Call{ID: r.id, Stream: r.stream.index, SDK: r.stream.api == workload.SDK, Due: r.due, Begun: r.begun, Refusal: r.refusal, Tries: r.tries}
	if signed == never || r.lastChance {
		call.SignedAfterLoad = signed != never
		*at(&misses.Unsigned, int(r.due/Tenth))++
		d.unsigned++
		d.sample(&misses.UnsignedCalls, maxUnsignedCalls, d.unsigned, call)
		return
	}
	call.Signed = signed
	*at(&misses.Late, int(r.due/Tenth))++
	d.late++
	d.sample(&misses.LateCalls, maxLateCalls, d.late, call)
}

// sample offers the nth call to a reservoir, so that all have the same chance to be in it.
func (d *Driver) sample(kept *[]*Call, room, nth int, call *Call) {
	place := len(*kept)
	if place == room {
		place = rand.IntN(nth)
		if place >= room {
			return
		}
		delete(d.triesOf, (*kept)[place].ID)
	}
	*at(kept, place) = call
	d.triesOf[call.ID] = &call.Tries
}
