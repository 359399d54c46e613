package sim

import (
	"testing"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/sim/referee"
)

// This storm once forked every party, made a key and signed with it, and then left only forks from before the key.
func TestAnIDWhoseKeyNoRunningPartyHasEndsOrIsInDoubt(t *testing.T) {
	t.Parallel()
	if err := Run(578537293454, Options{}).Err; err != nil {
		t.Fatal(err)
	}
}

func TestALookupIsInDoubtWhileTheFourthPartyHasAResultButNotItsKey(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.settle()
		for p := range set(5, 6, 7).All() {
			w.kill(w.first(p))
		}
		w.settle()
		r.op = service.Lookup
		for _, verdict := range []wire.Verdict{wire.UnknownKey, wire.Unsure} {
			w.rewrite(set(1), func(m wire.Message) {
				if m, ok := m.(*wire.Findings); ok && len(m.Findings) > 0 {
					m.Findings[0] = wire.Finding{Verdict: verdict}
				}
			})
			c := w.ask(c1, r)
			w.require(c.inDoubt() && c.Refusal.Unheard == set(5, 6, 7), "the lookup got %v", c.Refusal)
		}
	})
}

// Every seat of the ID is open and heard, so this is the one state in which awaitsKey excuses a debt.
func TestDoubtAboutAKeyEndsOnceAPartyWithItIsBack(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		var early [5]*disk
		for p := range set(1, 2, 3, 4).All() {
			early[p] = w.snapshot(p)
		}
		old, known, keeper := w.confirmed[0], len(w.confirmed), w.first(5)
		w.create(c1, "late")
		w.require(w.runUntil(recovery, func() bool { return len(w.confirmed) > known }), "no key was made")
		w.settle()
		for p := range set(5, 6, 7).All() {
			w.kill(w.first(p))
		}
		for p := range set(1, 2, 3, 4).All() {
			w.replace(p, early[p])
		}
		w.run(recovery)
		held, lacked := w.fresh(c1), w.fresh(c1)
		held.key, lacked.key = old, w.labels["late"]
		w.mustRefuse(c1, matchOf(held), service.NotFound)
		c := w.ask(c1, matchOf(lacked))
		w.require(w.referee.Owed(&c.Call, w.calm()) == referee.FinalAnswer && w.awaitsKey(c), "the lookup got %v", c.Refusal)

		w.revive(keeper)
		w.require(!w.awaitsKey(c), "the excuse outlasts the absence")
		w.run(recovery)
		w.mustRefuse(c1, matchOf(lacked), service.NotFound)
		w.mustRefuse(c1, cancelOf(lacked), service.NeverSigned)
	})
}
