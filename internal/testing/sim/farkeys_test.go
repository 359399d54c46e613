package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestFarPartiesCallAKeyUnknownBesideAnUnfinishedRun(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		everyone := set(1, 2, 3, 4, 5, 6, 7)
		w.filter = func(pc parcel) bool {
			return pc.kind != wire.TypeCertify && (pc.kind != wire.TypeStore || !pc.from().peer.IsParty())
		}
		defer func() { w.filter = nil }()
		w.create(c1, "unfinished")
		for ; c1.lag < 45*ms; w.run(300 * ms) {
			c1.lag += 5 * ms
			for p := range everyone.All() {
				w.first(p).lag = c1.lag
			}
		}
		w.run(3 * time.Second)
		w.mustSign(c1, w.fresh(c1))
		r := w.fresh(c1)
		r.key[0]++
		w.referee.Threat.Tampered = everyone // since it takes every key to exist
		w.mustRefuse(c1, r, service.UnknownKey)
	})
}
