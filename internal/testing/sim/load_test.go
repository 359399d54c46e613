package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestRetriesSoonStopBurningNonces(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		var signed []request
		for range 8 {
			signed = append(signed, w.fresh(c1))
			w.mustSign(c1, signed[len(signed)-1])
		}
		w.settle()
		w.mustSign(c2, signed[0])
		spends := tap[*wire.Spend](w)
		for _, r := range signed {
			w.mustSign(c1, r)
			w.mustSign(c2, r)
		}
		w.require(len(*spends) == 0, "retries caused %d spends", len(*spends))
		// The guess is wrong for these, and they are signed all the same.
		for range 4 {
			w.mustSign(c2, w.fresh(c1))
		}
	})
}

func TestACallerThatHasJustConnectedIsNotTakenToBeRepeating(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		for range 4 {
			repeated := w.fresh(c1)
			w.mustSign(c1, repeated)
			w.settle()
			w.mustSign(c2, repeated)
		}
		w.settle()
		inquiries := tap[*wire.Inquiry](w)
		recalled := func() bool {
			return slices.ContainsFunc(*inquiries, func(s sighting[*wire.Inquiry]) bool { return s.m.Questions[0].Purpose == wire.Recall })
		}
		moved := w.newCall(c2, w.fresh(c1))
		moved.Newcomer = true
		w.await(w.deliverCalls(c2, moved)...)
		w.require(moved.Refusal == nil && !recalled(), "it got %v, and was asked about: %v", moved.Refusal, recalled())
		w.mustSign(c2, w.fresh(c1))
		w.require(recalled(), "nor is any other caller")
	})
}

func TestAStandbyCoordinatorLeasesFewLanes(t *testing.T) {
	scenario(t, func(w *world) {
		w.standby = true
		leases := tap[*wire.Lease](w)
		c1, c2 := w.open()
		for range 8 {
			r := w.fresh(c1)
			w.await(w.submit(c1, r)[0], w.submit(c2, r)[0])
			w.mustSign(c2, r)
		}
		w.settle()
		held := map[ident.PanelID]bool{}
		for _, lease := range *leases {
			if lease.from == c2 {
				held[lease.m.Lane] = lease.m.Want > lease.m.Done
			}
		}
		count := 0
		for _, yes := range held {
			if yes {
				count++
			}
		}
		w.require(count >= 1 && count <= 4, "it holds leases in %d lanes", count)
	})
}

// A party that has just started assumes that clients are being served. Unpaced, it would
// spend all its time on blocks. What each takes is drawn at random, so the test adds that up.
func TestSpareRestockingLeavesTheCoresMostlyFree(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		w.restart(w.first(2))
		p := w.restart(w.first(1))
		var madeAt, worked []time.Duration
		w.require(w.runUntil(1900*ms, func() bool {
			s := p.party.Status()
			for uint64(len(madeAt)*w.tuning.BlockSize) < s.GeneratedTotal {
				madeAt = append(madeAt, w.now)
				worked = append(worked, p.worked[host.Refill]+p.worked[host.Background])
			}
			return s.PoolFull && s.Reserve.Whole
		}), "the pool does not fill")
		// Every stretch counts, since in some of them a wait for witnesses looks like rest.
		const blocks = 16
		w.require(len(madeAt) > blocks, "only %d blocks were made", len(madeAt))
		for i, at := range madeAt[blocks:] {
			took := worked[i+blocks] - worked[i]
			w.require(took > 0 && at-madeAt[i] > 2*took, "%d blocks that took %v were made in %v", blocks, took, at-madeAt[i])
		}
	})
}
