package sim

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
)

func TestACellIsHungOnlyWhileTooFewDisksAnswer(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		hangs := func() bool {
			for range 20 {
				w.ask(c1, w.fresh(c1))
				if w.run(500 * ms); c1.coordinator.Hung() {
					return true
				}
			}
			return false
		}
		w.hangDisks(1, 2, 3)
		w.require(!hangs() && c1.coordinator.KeyRuns() > 0, "four sound parties are taken for unfit")
		w.hangDisks(4, 5, 6, 7)
		w.require(hangs(), "seven hung disks go unnoticed")
		w.run(recovery)
		w.require(c1.coordinator.Hung(), "they are forgotten once no request comes")
		for _, p := range w.parties() {
			w.restart(p)
		}
		w.settle()
		w.require(!c1.coordinator.Hung(), "the cell stays hung")
	})
}

func TestACellIsCrampedOnlyWhileTooFewPartiesHaveRoom(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		resize := func(quota int64) {
			w.tuning.ResultsQuota = quota
			for _, p := range w.parties() {
				w.restart(p)
				w.settle()
			}
		}
		resize(64 << 10)
		for i, refused := 0, false; !refused; i++ {
			w.require(i < 1000, "the room does not fill")
			calls := w.submit(c1, w.fresh(c1))
			w.await(calls...)
			refused = calls[0].Refusal != nil
			w.run(50 * ms)
		}
		w.run(500 * ms)
		w.require(c1.coordinator.Cramped(), "its only client is refused, and that goes unnoticed")
		w.require(c1.coordinator.NoRoomFor(w.fixture.Client.ID()) && !c1.coordinator.NoRoomFor(ident.Client{1}), "it cannot tell which client")
		resize(1 << 30)
		w.require(!c1.coordinator.Cramped(), "the cell stays cramped")
	})
}
