package datagram

import (
	"math"
	"time"

	"keelway.example/oncesig/internal/host/congestion"
)

const (
	// runMemory is the packets over which the pattern of loss is judged.
	runMemory = 128
	// A run of outageRun lost packets is a cut or a paused peer, and says nothing of the pattern.
	outageRun = 2 * maxParity
	// A run counts as longestCovered packets at most, since parity is no cure for bursts.
	longestCovered = 4
	// Loss can be an overflow from overflowLoss, once it has come in overflowRuns runs.
	overflowLoss = 0.08
	overflowRuns = 3
	// overflowFor is how long no loss counts after the last sign of an overflow. For waryFor, none counts
	// that meets even a short queue, since the other links behind that queue recover at their own pace.
	overflowFor = 2 * time.Second
	waryFor     = 20 * time.Second
	// An overflow is recognized within keepEvery.
	keepEvery = time.Second

	// Two groups that parity fails to restore within shockWithin show that the path has changed.
	shockWithin = 100 * time.Millisecond
	// shockFor is the time that the meter takes to learn of it.
	shockFor = 500 * time.Millisecond
)

// fate is what became of some packets.
type fate struct {
	packets, lost int
	runs          int // of lost packets in a row
}

// cover decides how much loss parity is to make up for.
//
// A path that loses by itself takes packets one by one. A full queue takes the end of each
// burst, and parity for that would keep it full. Links that share a queue each see this
// pattern, though none fills its window, and none need know how long the empty path is.
type cover struct {
	random lossMeter
	shared *SharedLoss
	kept   [2]congestion.Tally // its long tally at keptAt, and keepEvery before
	keptAt time.Duration

	pattern       congestion.Tally
	runs          float64
	overflowUntil time.Duration
	waryUntil     time.Duration
	retreatAt     time.Duration // the earliest for the next

	failedAt   time.Duration // when parity was last found to have failed
	failed     fate          // the groups that it was found among
	shock      float64
	shockUntil time.Duration
}

// add takes in the receiver's count of datagrams.
func (c *cover) add(now time.Duration, f fate, queued bool, t *congestion.Trip) {
	if f.lost >= outageRun*max(f.runs, 1) {
		return
	}
	keep := max(0, 1-float64(f.packets)/runMemory)
	c.pattern.Add(keep, f.packets, f.lost)
	c.runs = c.runs*keep + float64(f.runs)
	heavy := f.lost > 0 && c.pattern.Lost >= overflowLoss*c.pattern.Packets && c.runs >= overflowRuns
	inRuns := heavy && c.inRuns()
	behindQueue := heavy && t.Queued() && t.Standing() > congestion.CalmDelay
	if inRuns || behindQueue || heavy && queued && c.wary(now) {
		c.retreat(now)
	}
	if inRuns {
		c.overflowUntil = now + overflowFor
	}
	if inRuns || behindQueue {
		c.waryUntil = now + waryFor
	}
	if queued || c.overflowing(now) {
		f = fate{}
	}
	c.random.add(now, f.packets, min(f.lost, longestCovered*max(f.runs, 1)))
	c.shared.add(f, t.Least())
	if now-c.keptAt >= keepEvery {
		c.kept = [...]congestion.Tally{c.random.long, c.kept[0]}
		c.keptAt = now
	}
}

// wary reports whether the path has overflowed so lately that a short queue explains any loss.
func (c *cover) wary(now time.Duration) bool { return now < c.waryUntil }

// inRuns reports whether loss comes in longer runs than the worst random loss would make.
func (c *cover) inRuns() bool {
	const worst = congestion.MaxSteadyLoss
	lost := c.pattern.Lost
	return lost-c.runs > lost*worst+4*math.Sqrt(lost*worst*(1-worst))
}

// retreat goes back to the parity from before the queue filled, or to less if that has been tried.
func (c *cover) retreat(now time.Duration) {
	if now < c.retreatAt {
		return
	}
	before := c.kept[1]
	if c.wary(now) {
		before = congestion.Tally{Packets: longMemory, Lost: before.Lost / 4}
	}
	c.kept = [...]congestion.Tally{before, before}
	c.random = lossMeter{long: before}
	c.shockUntil = 0
	c.retreatAt = now + overflowFor
}

// overflowing reports whether packets have lately been lost to a full queue.
func (c *cover) overflowing(now time.Duration) bool { return now < c.overflowUntil }

// fail takes in a report of groups that parity did not restore. It comes well before the receiver's count.
// It shows nothing where such reports are usual, as on a path that reorders packets.
func (c *cover) fail(now time.Duration, groups int, among fate, usual bool) (began bool) {
	shocked := now < c.shockUntil
	if shocked || now-c.failedAt <= shockWithin {
		groups++
	} else {
		c.failed = fate{}
	}
	c.failedAt = now
	c.failed = fate{c.failed.packets + among.packets, c.failed.lost + among.lost, c.failed.runs + among.runs}
	began = !shocked && !usual && groups > 1 && c.failed.lost <= 2*c.failed.runs+1
	if began {
		c.shockUntil = now + shockFor
		c.random = lossMeter{long: c.random.long}
	}
	lost := float64(c.failed.lost)
	c.shock = (lost + math.Sqrt(lost)) / float64(c.failed.packets)
	return began
}

// loss is the share of packets that parity should expect to be lost.
func (c *cover) loss(now time.Duration) float64 {
	expected := max(c.random.expected(), c.shared.expected(c.random.long))
	if now < c.shockUntil {
		return max(expected, c.shock)
	}
	return expected
}
