package sim

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
)

// confirmedReserve is how many nonces of its reserve the witnesses confirm for a party that has just started.
// It drains the party at once, so that it neither draws nor makes any.
func (w *world) confirmedReserve(p *process) int {
	w.drain(p)
	w.settle()
	s := p.party.Status()
	w.require(s.Reserve.Whole && s.Reserve.Unconfirmed == 0 && s.DrawnTotal == 0, "the reserve is not at rest: %+v", s)
	return s.Reserve.Nonces
}

// No witness restarts here, so the undrawn part of the old reserve is still good.
func TestAnOldDiskKeepsExactlyItsUndrawnReserve(t *testing.T) {
	scenario(t, func(w *world) {
		w.size(w.tuning.BlockSize, 200)
		w.open()
		had := w.first(1).party.Status().Reserve.Nonces
		old := w.snapshot(1)
		next := w.restart(w.first(1)) // this burns the lanes' stock, and restocking draws on the reserve
		w.fill()
		drawn := int(next.party.Status().DrawnTotal)
		w.require(drawn > 0 && drawn < had, "%d nonces of %d were drawn", drawn, had)
		kept := w.confirmedReserve(w.replace(1, old))
		w.require(kept == had-drawn, "it kept %d nonces of %d, of which %d had been drawn", kept, had, drawn)
	})
}

// The second party's reserve has had to move to a new panel, because of the first one's restart.
func TestACrashKeepsTheWholeReserve(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		for _, number := range []ident.Party{1, 2} {
			had := w.first(number).party.Status().Reserve.Nonces
			next := w.restart(w.first(number))
			kept := w.confirmedReserve(next)
			w.require(had > 0 && kept == had, "party %d kept %d nonces of %d", number, kept, had)
			w.restart(next)
			w.fill()
		}
	})
}
