package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
)

// timed signs one request, whose stages must add up to its time.
func (w *world) timed(via *process, meanwhile func()) service.Times {
	began, took := w.now, time.Duration(0)
	c := w.submit(via, w.fresh(via))[0]
	c.then = func(*call) { took = w.now - began }
	meanwhile()
	w.await(c)
	w.require(c.signed() && (took-c.Times.Total()).Abs() < took/20+ms, "it got %v after %v, and its stages are %v", c.Refusal, took, c.Times)
	return c.Times
}

func TestASlowRequestNamesItsStageAndItsSlowestParty(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.mustCarry(1, c1)
		usual := w.timed(c1, func() {})
		w.require(usual.Slowest == 0 && usual.In(service.Hedged) == 0 && usual.In(service.Signing) > 0 && usual.In(service.Voting) > 0, "a quick one has %v", usual)

		w.killAll(5, 6, 7)
		w.run(2 * time.Second)
		for _, slow := range []ident.Party{2, 4} {
			p := w.first(slow)
			p.pause()
			got := w.timed(c1, func() { w.after(200*ms, p.resume) })
			w.require(got.Slowest == slow && got.Total() >= 200*ms, "party %d was paused, and the request has %v", slow, got)
			w.run(2 * time.Second)
		}
	})
}

func TestSlowDisksAreNotBlamedOnAQueueOrASoundParty(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.killAll(5, 6, 7)
		w.run(2 * time.Second)
		for p := range set(2, 3, 4).All() {
			w.first(p).slowness[host.IO] = 300 * ms
		}
		w.mustCarry(3, c1)
		slow := 0
		for range 10 {
			if got := w.timed(c1, func() {}); got.Total() > 150*ms {
				slow++
				w.require(got.In(service.Queued) < got.Total()/4 && got.Slowest > 1, "the request has %v", got)
			}
		}
		w.require(slow > 0, "no request was slow")
	})
}
