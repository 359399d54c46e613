package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestASeatThatMetAnotherMessageKeepsTheResult(t *testing.T) {
	for name, raced := range map[string]bool{"alone": false, "raced": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				r := w.fresh(c1)
				var odd ident.Party = 1
				if raced {
					changed, reached := r, false
					changed.message += " changed"
					w.filter = func(pc parcel) bool {
						if pc.from() != c2 {
							return true
						}
						if pc.kind == wire.TypeSpend && !reached {
							odd, reached = pc.to.owner.peer.Party, true
							return true
						}
						return !reached && pc.kind != wire.TypeInquiry || pc.kind == wire.TypeInquiry && !prepares(pc)
					}
					w.submit(c2, changed)
					w.run(100 * ms)
					w.require(reached, "no spend was sent")
					w.kill(c2)
					w.filter = nil
				}
				signature := w.mustSign(c1, r)
				w.run(5 * time.Second)
				up := set(odd)
				for p := range w.cluster.Everyone().All() {
					if up.Len() < 4 {
						up = up.With(p)
					}
				}
				w.heal(up)
				w.settle()
				w.mustSign(c1, lookupOf(r))
				w.require(w.mustSign(c1, matchOf(r)) == signature && w.mustSign(c1, r) == signature, "another signature")
			})
		})
	}
}

// prepares reports whether an inquiry asks for a promise, which binds a seat as a spend does.
func prepares(pc parcel) bool {
	m, _ := wire.Decode(pc.encoded)
	return m.(*wire.Inquiry).Questions[0].Purpose == wire.Prepare
}
