package sim

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/protocol/wire"
)

// Half the members have one batch's receipts first, and half the other's. If each
// released that batch, neither would get four shares, and both callers would wait
// for a takeover.
func TestARaceForOneNameNeedsNoTakeover(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(4, c1, c2)
		spends, takeovers := tap[*wire.Spend](w), w.watchTakeovers()
		for range 12 {
			release := w.hold(func(pc parcel) bool {
				return isReceiptOf(pc, []*process{c1, c2}[pc.to.owner.peer.Party%2], *spends)
			})
			r := w.fresh(c1)
			a, b := w.submit(c1, r)[0], w.submit(c2, r)[0]
			w.run(15 * ms)
			release()
			w.await(a, b)
			w.require(a.signed() && b.signed(), "a race was refused: %v, %v", a.Refusal, b.Refusal)
			w.require(takeovers() == 0, "%q was taken over", r.id.Name)
			w.run(100 * ms)
		}
	})
}

// A batch that cannot finish holds up its rival only briefly.
func TestAStuckBatchDoesNotBlockItsRival(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(4, c1, c2)
		spends := tap[*wire.Spend](w)
		w.hold(func(pc parcel) bool { return isReceiptOf(pc, c1, *spends) })
		for range 12 {
			r := w.fresh(c2)
			w.submit(c1, r)
			b := w.submit(c2, r)[0]
			w.require(w.runUntil(80*ms, func() bool { return b.answered }) && b.signed(), "%q waited for a batch that was stuck", r.id.Name)
			w.run(2000 * ms)
		}
	})
}

// isReceiptOf reports whether a message is a receipt for one of a coordinator's batches.
func isReceiptOf(pc parcel, via *process, spends []sighting[*wire.Spend]) bool {
	m, _ := wire.Decode(pc.encoded)
	receipt, ok := m.(*wire.Receipt)
	return ok && slices.ContainsFunc(spends, func(s sighting[*wire.Spend]) bool { return s.from == via && s.m.Ticket == receipt.Ticket })
}
