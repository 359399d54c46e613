package sim

import (
	"testing"
	"time"
)

func (w *world) drain(member *process) (drained func() bool) {
	done := false
	member.step(func(p *process) { p.party.Drain(func() { done = true }) })
	return func() bool { return done }
}

// Only its members can tell another coordinator how a request's last attempt ended.
func TestADrainWaitsForTheRetryOfAnUnfinishedRequest(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, member := w.lapsed(c1)
		drained := w.drain(member)
		if w.runUntil(5*time.Second, drained) {
			w.kill(member)
			w.settle()
		}
		w.mustSign(c2, r)
		w.require(w.runUntil(time.Second, drained), "the drain has not ended")
	})
}

func TestADrainEndsThoughARequestIsNeverRetried(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		_, member := w.lapsed(c1)
		w.require(w.runUntil(11*time.Second, w.drain(member)), "the drain has not ended")
	})
}
