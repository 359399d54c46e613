package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
)

// The parties that are up have nobody to copy the key from, and to call it unknown would be untrue (rule 31).
func TestAnIDIsInDoubtWhileOnlyAbsentPartiesHaveItsKey(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		rolledBack, keepers := set(1, 2, 3, 4), set(5, 6, 7)
		var early [5]*disk
		for p := range rolledBack.All() {
			early[p] = w.snapshot(p)
		}
		known := len(w.confirmed)
		w.create(c1, "late")
		w.require(w.runUntil(recovery, func() bool { return len(w.confirmed) > known }), "no key was made")
		signed := w.fresh(c1)
		signed.key = w.labels["late"]
		w.mustSign(c1, signed)
		w.settle()

		w.heal(rolledBack)
		for p := range rolledBack.All() {
			w.replace(p, early[p])
		}
		w.run(10 * time.Second)
		unsigned := w.fresh(c1)
		unsigned.key = signed.key
		for _, r := range []request{signed, matchOf(signed), cancelOf(signed), unsigned} {
			got := w.ask(c1, r).Refusal
			inDoubt := got != nil && got.Code == service.Retry && got.InDoubt && got.Unheard == keepers
			w.require(inDoubt, "call %v about %q got %#v", r.op, r.id.Name, got)
		}

		w.heal(w.cluster.Everyone())
		w.run(recovery)
		w.mustSign(c1, signed)
		w.mustSign(c1, unsigned)
	})
}
