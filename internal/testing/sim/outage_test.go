package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Three parties are killed. One's link closes at once, and the kernel takes longer over the others.
func TestAClosedLinkCountsTowardsAnOutage(t *testing.T) {
	// lastToDead is how long after the deaths a batch last went to any of the three.
	lastToDead := func(fourth func(*world, *process)) (last time.Duration) {
		if r := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
			w.filter = w.acrossSites
			c1, _ := w.open()
			c1.slowness[host.Sign] = -ms // its jobs take no time, so a batch leaves at the moment that it is made
			w.settle()
			w.slowest(c1)
			diedAt := w.now
			w.first(1).pause()
			w.first(6).pause()
			fourth(w, w.first(4))
			w.spies = append(w.spies, func(_ *process, to ident.Peer, m wire.Message) {
				if m.Type() == wire.TypeSpend && set(1, 4, 6).Has(to.Party) {
					last = w.now - diedAt
				}
			})
			w.slowest(c1)
		}); r.Err != nil {
			t.Fatal(r.Err)
		}
		return last
	}
	silent, closed := lastToDead(func(_ *world, p *process) { p.pause() }), lastToDead((*world).kill)
	if closed > silent {
		t.Errorf("batches went to a dead party for %v, but for %v when no link closed", closed, silent)
	}
}
