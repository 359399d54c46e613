package sim

import (
	"testing"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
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
