package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// lookUpAfterThreeDie signs some IDs, raced by another message or not, and looks each up at the last four parties.
func lookUpAfterThreeDie(t *testing.T, raced bool) error {
	return faultIn(t, func(w *world, c1, c2 *process) error {
		w.stallCopying()
		var signed []request
		for range 100 {
			r := w.fresh(c1)
			calls := w.submit(c1, r)
			if rival := r; raced {
				rival.message += " otherwise"
				calls = append(calls, w.submit(c2, rival)...)
			}
			if w.await(calls...); slices.ContainsFunc(calls, (*call).signed) {
				signed = append(signed, r)
			}
		}
		w.require(len(signed) > 0, "nothing was signed")
		w.run(5 * time.Second)
		for p := range set(1, 4, 6).All() {
			w.kill(w.first(p))
		}
		w.settle()
		for _, r := range signed {
			if c := w.ask(c1, lookupOf(r)); !c.signed() {
				return fmt.Errorf("%q: %w", r.id.Name, c.Refusal)
			}
		}
		return nil
	})
}

func TestAResultReachesEveryParty(t *testing.T) {
	if err := lookUpAfterThreeDie(t, false); err != nil {
		t.Error(err)
	}
}

func TestARacedResultReachesEveryParty(t *testing.T) {
	if err := lookUpAfterThreeDie(t, true); err != nil {
		t.Error(err)
	}
}
