// Package window decides how much may be with the parties at once, so that an
// overload waits at the door, where it can be shed, and no work is done too late.
//
// By Little's law, a batch that took some time with some weight in flight shows
// what weight would have been on time. The window moves to that.
package window

import (
	"math"
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
)

// Sizes, in weight: one for each request, and one more for each KiB.
const (
	least, first, most = 32, 512, 32768
	// restingRate is the requests a second that a calm window lets cross the network
	// on top of first, so that a far coordinator takes up load as fast as a near one.
	restingRate = 30000
	// bonus is the share that a window keeps on top of its fit, for each time that
	// it could double before it reached the usual size.
	bonus, usual = 0.07, 4096
	// It gives up the share excess for each time that it has doubled beyond large. The coordinator that
	// is first in each beat meets the least queue, and its window would otherwise be several times the last one's.
	large, excess = 2048, 0.12
	// While calls wait for room, at most the share lump of a window leaves at once, and paceGain
	// windows in a round. The gain lets it fill, so that it can grow.
	lump     = 0.25
	paceGain = 1.15
)

// Least is what a small batch weighs, since its packets, wakes and syncs cost about as much as so many
// requests. The smallest window then has one batch in flight, which takes all the calls that have come since the last.
const Least = least

// Batch is the window's record of one batch.
type Batch struct {
	SentAt  time.Duration
	Weight  int
	network time.Duration
	company int           // the weight in flight, its own included
	stalled time.Duration // as the window had it
	excused time.Duration
}

// Window is one coordinator's allowance in one cell.
type Window struct {
	size         float64
	tried        int // the size that batches have last called for
	load         int
	pressedAt    time.Duration // when an overload last showed
	crowdedUntil time.Duration
	network      time.Duration // of the last batch
	stalled      time.Duration // for how long this process has not run, in all
	// After a stall no more than held may be in flight, for a while.
	held   int
	heldAt time.Duration
	// floor is the time that batches take however few there are, where the network does not explain it.
	floor              time.Duration
	latency, deviation time.Duration
	aim                time.Duration // the time that the last batch should have taken
	ahead              float64       // of the pace, at sentAt
	sentAt             time.Duration
	signed, hedged     presence.Fading
}

// New returns a window with nothing in flight.
func New() Window {
	recent := presence.Fading{HalfLife: 2 * timing.Promise}
	return Window{size: first, pressedAt: -timing.Calm, signed: recent, hedged: recent}
}

// Size is the weight that may be in flight.
func (w *Window) Size() int { return int(w.size) }

// Room is the weight that may still be sent. It is negative after the window has shrunk.
func (w *Window) Room() int {
	room := w.Size() - w.load
	if w.held > 0 {
		room = min(room, w.held-w.load)
	}
	return forBatch(room)
}

// Excuse has Observe leave this process's stalls out of a batch's time.
func (w *Window) Excuse(b *Batch) { b.excused = w.stalled - b.stalled }

// forBatch is no room unless most of a batch fits.
func forBatch(room int) int {
	if room < least/2 {
		return min(room, 0)
	}
	return room
}

// Relax gives the window its resting size once an overload is past. Room is also taken by
// questions, which unlike batches would never show that there is more.
func (w *Window) Relax(now time.Duration) {
	if now-w.pressedAt >= timing.Calm {
		w.size = max(w.size, w.resting())
	}
}

func (w *Window) resting() float64 {
	return first + restingRate*min(w.network, timing.LongestTrip).Seconds()
}

// Untried is the part of a resting window that is best left empty while several clients are calling. No
// batch has shown that the parties can bear it, and one client's flood would make the others' calls late too.
func (w *Window) Untried() int {
	return max(0, w.Size()-max(w.tried, w.Size()*2/3))
}

// Stalled notes that this process did not run for some time. No smaller window would have shortened that.
func (w *Window) Stalled(by time.Duration) { w.stalled += by }

// Crowded notes that calls wait for room. The window is then what makes the parties' queue, and aims
// at a shorter one. At other times that would only leave it less room for a leap.
func (w *Window) Crowded(now time.Duration) { w.crowdedUntil = now + timing.Burst }

// Paced is the part of Room that may be sent now while calls wait for it. Answers come in lumps. If each
// lump were replaced at once, the whole window would travel together, and the parties idle in between.
func (w *Window) Paced(now time.Duration) int {
	return min(w.Room(), forBatch(int(w.lump()-w.unpaced(now))))
}

func (w *Window) lump() float64 { return max(w.size*lump, least) }

// unpaced is the weight that has been sent ahead of an even pace.
func (w *Window) unpaced(now time.Duration) float64 {
	round := max(min(w.latency, w.aim), 1)
	return max(0, w.ahead-paceGain*w.size*float64(now-w.sentAt)/float64(round))
}

// Latency is the time that batches have lately taken.
func (w *Window) Latency() time.Duration { return w.latency }

// Longest is a time that few of them have exceeded.
func (w *Window) Longest() time.Duration { return w.latency + 4*w.deviation }

// Send counts a batch on a lane whose trips take the given time. End must follow.
func (w *Window) Send(now, network time.Duration, weight int) Batch {
	return w.Scout(now, network, max(weight, Least))
}

// Scout is Send for one of many small batches that go out only while there is no overload, and must leave the load its room.
func (w *Window) Scout(now, network time.Duration, weight int) Batch {
	w.load, w.network = w.load+weight, network
	if w.Relax(now); now-w.pressedAt < timing.Calm && w.Size()-w.load < w.Size()/8 {
		w.pressedAt = now // the overload is not over
	}
	w.ahead = min(w.unpaced(now)+float64(weight), w.lump())
	w.sentAt = now
	return Batch{SentAt: now, Weight: weight, network: network, company: w.load, stalled: w.stalled}
}

// End frees a batch's room.
func (w *Window) End(b Batch) { w.load -= b.Weight }

// Signed notes a batch that yielded signatures.
func (w *Window) Signed(b Batch, now time.Duration) { w.signed.Add(now, float64(b.Weight)) }

// Hedged notes a batch that is to be sent again.
func (w *Window) Hedged(b Batch, now time.Duration) { w.hedged.Add(now, float64(b.Weight)) }

// MayHedge allows as many hedges as a failover takes. The parties still work on an
// abandoned batch, so where load is why it was late, more would make all batches late.
func (w *Window) MayHedge(now time.Duration) bool {
	return w.hedged.Value(now) < first+w.signed.Value(now)/2
}

// Observe learns from a batch that has been answered, or has been awaited in vain
// until now. With queued, a member says that it has more work than it can do.
func (w *Window) Observe(b Batch, now time.Duration, queued bool) {
	if now-w.heldAt > timing.Promise {
		w.held = 0
	}
	took := max(now-b.SentAt, 1)
	w.deviation += ((took - w.latency).Abs() - w.deviation) / 4
	w.latency += (took - w.latency) / 8
	if took < timing.Hopeless {
		took = max(took-b.excused, min(took, max(b.network, w.floor, 1)))
	}
	if w.floor = min(w.floor, took); w.size == least && b.company <= least && !queued {
		w.floor = took
	}
	base := max(b.network, w.floor)
	allowed := min(base+timing.QueueTarget, timing.Hopeless)
	short := min(base+timing.OverloadQueue, allowed)
	if b.company > usual { // or it would keep all that it has, while crowded windows gave way
		allowed = short
	}
	w.aim = allowed
	if now < w.crowdedUntil {
		w.aim = short
	}
	fit, full := float64(b.company)*float64(w.aim)/float64(took), float64(b.company) > w.size/2
	before := w.size
	switch {
	case b.SentAt < w.heldAt: // it waited for a party to wake
	case took > allowed:
		if full || queued || took >= timing.Hopeless { // otherwise the delay is not this window's doing
			w.shrink(b, fit, now)
		}
	case full && took < base+timing.QueueTarget/4: // with no queue, the fit is far too modest
		w.size = min(w.size+float64(b.Weight), most)
	case now-w.pressedAt >= timing.Calm && (now >= w.crowdedUntil || fit > w.size):
		w.size = max(w.size, min(fit, w.size+2*float64(b.Weight), most))
	case full || fit > w.size:
		w.approach(b, min(fit, 2*w.size))
	}
	if w.size != before {
		w.tried = w.Size()
	}
}

// Hold is for while no batch can end. More would only stand between the
// parties and the calls that can still be in time when they wake. It is no overload: a longer route looks the same at first.
func (w *Window) Hold(now time.Duration) {
	if w.load >= first {
		w.held, w.heldAt = w.load, now
	}
}

// Reopen is for a failover that finds no call waiting for room. A window that a past overload or stall
// had shrunk would fit neither the longer trips nor the callers that move here.
func (w *Window) Reopen(now time.Duration) { w.pressedAt = min(w.pressedAt, now-timing.Calm) }

// Refused learns from a batch that a party had no room for.
func (w *Window) Refused(b Batch, now time.Duration) {
	w.shrink(b, float64(b.company)/2, now)
	w.tried = w.Size()
}

func (w *Window) shrink(b Batch, fit float64, now time.Duration) {
	if now-w.pressedAt >= timing.Calm {
		w.size = min(w.size, float64(max(w.load, b.company)))
	}
	w.pressedAt = now
	w.approach(b, min(fit, w.size))
}

// approach moves by one batch's part of a round, since single batches say very
// different things. The bonus is worth more to a small window, so that the
// coordinators' shares even out.
func (w *Window) approach(b Batch, fit float64) {
	fit *= 1 + bonus*math.Log2(usual/w.size) - excess*max(0, math.Log2(w.size/large))
	w.size += (fit - w.size) * float64(b.Weight) / float64(b.company)
	w.size = min(max(w.size, least), most)
}
