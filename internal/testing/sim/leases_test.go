package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A coordinator that starts needs 70 blocks from each of four parties, 23 MB in all.
func TestIdleLanesAreLeasedAtAPace(t *testing.T) {
	underLoad(t, func(w *world) {
		w.size(ident.MaxBlockSize, 0)
		w.boot(1)
		w.fill()
		leased := tap[*wire.Leased](w)
		w.restart(w.coordinators()[0])
		lanes := func() int {
			seen := map[ident.PanelID]bool{}
			for _, s := range *leased {
				seen[s.m.Lane] = true
			}
			return len(seen)
		}
		w.run(time.Second)
		blocks := len(*leased) / w.cluster.Threshold
		w.require(blocks <= 24, "%d blocks of each member were leased in the first second", blocks)
		w.run(3 * time.Second)
		w.require(lanes() == 35, "only %d lanes have a block after four seconds", lanes())
	})
}

// Three parties fall silent, and the one lane that is left has no commitments at the coordinator.
func TestARequestWaitsForLeasesRatherThanGoToASilentLane(t *testing.T) {
	if r := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
		c1, _ := w.open()
		release := w.hold(func(pc parcel) bool { return pc.kind == wire.TypeLeased && pc.from().peer.Party == 7 })
		c1 = w.restart(c1)
		w.settle()
		r := w.fresh(c1)
		for p := range set(1, 4, 6).All() {
			w.first(p).pause()
		}
		w.run(200 * ms)
		spends := tap[*wire.Spend](w)
		call := w.submit(c1, r)[0]
		w.run(50 * ms)
		release()
		w.await(call)
		w.require(call.signed(), "it was refused: %v", call.Refusal)
		w.require(len(*spends) == w.cluster.Threshold, "%d spends were sent for one request", len(*spends))
	}); r.Err != nil {
		t.Error(r.Err)
	}
}
