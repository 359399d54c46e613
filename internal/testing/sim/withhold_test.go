package sim

import (
	"time"

	"keelway.example/oncesig/internal/testing/harness/workload"
)

// withhold takes a share of every node's CPU for a time, in stalls of up to 20 ms. Nodes that start meanwhile lose it too.
func (w *world) withhold(share float64, lasting time.Duration) {
	end := w.now + lasting
	struck := map[*process]bool{}
	var strike func()
	strike = func() {
		for _, p := range w.processes {
			if !struck[p] {
				struck[p] = true
				w.stallUntil(p, share, end)
			}
		}
		if w.now < end {
			w.after(50*ms, strike)
		}
	}
	strike()
}

func (w *world) stallUntil(p *process, share float64, end time.Duration) {
	run, stall := workload.NextStall(w.rand, share, 20*ms)
	w.after(run, func() {
		if p.dead || w.now >= end {
			return
		}
		p.pause()
		p.busyUntil = max(p.busyUntil, w.now) + stall // its cores get nothing done meanwhile
		w.after(stall, func() {
			p.resume()
			w.stallUntil(p, share, end)
		})
	})
}
