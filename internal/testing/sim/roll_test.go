package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each party in turn is restarted, and the next is killed as the coordinator opens a stamp that seats the newcomer.
// An opening that waited for that one would leave callers with a stamp whose seats are running out.
func TestStampsKeepUpWithAQuickRoll(t *testing.T) {
	for name, moment := range map[string]wire.Type{"before it has a seat": wire.TypeOpenSeat, "before it has joined": wire.TypeJoin} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				w.kill(c2)
				down := w.first(1)
				w.kill(down)
				var calls []*call
				for turn := range 14 {
					old, _ := c1.coordinator.Stamp()
					back, next := w.revive(down), w.first(ident.Party((turn+1)%7+1))
					w.spies = []func(*process, ident.Peer, wire.Message){func(from *process, to ident.Peer, m wire.Message) {
						if from == c1 && to == back.peer && m.Type() == moment {
							w.after(0, func() { w.kill(next) })
						}
					}}
					w.require(w.runUntil(time.Second, func() bool { return next.dead }), "no stamp was opened for %v", back)
					down = next
					since := w.now
					w.runUntil(time.Second, func() bool {
						stamp, ok := c1.coordinator.Stamp()
						return ok && stamp != old
					})
					w.require(w.now-since < 50*ms, "the opening took %v", w.now-since)
					w.run(100 * ms)
					calls = append(calls, w.submit(c1, w.fresh(c1))...)
				}
				w.await(calls...)
				for _, c := range calls {
					w.require(c.signed(), "%q got %v", c.ID.Name, c.Refusal)
				}
			})
		})
	}
}
