package sim

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/trust/policy"
)

func (w *world) freshChild(via *process, path string) request {
	r := w.fresh(via)
	r.path = path
	return r
}

func TestAnIDIsBoundToItsPath(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r := w.freshChild(c1, "alice")
		first := w.mustSign(c1, r)
		w.require(w.mustSign(c2, r) == first, "a retry got another signature")
		for _, path := range []string{"bob", ""} {
			other := r
			other.path = path
			w.mustRefuse(c2, other, service.Conflict)
		}
		r.op = service.Lookup
		found := w.ask(c2, r)
		w.require(found.signed() && found.Key == r.key && found.Path == "alice", "a lookup gave path %q: %v", found.Path, found.Refusal)
	})
}

func TestFourPartiesServeANewChildAndATakeoverFindsItsSignature(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		for _, p := range []ident.Party{2, 4, 6} {
			w.kill(w.first(p))
		}
		w.settle()
		w.mustSign(c1, w.freshChild(c1, "bob"))
		w.heal(w.cluster.Everyone())
		w.settle()
		w.loseResults()
		r := w.freshChild(c1, "alice")
		first := w.mustSign(c1, r)
		w.kill(c1)
		w.require(w.mustSign(c2, r) == first, "the takeover gave another signature")
		w.reached(VoteReported)
	})
}

func TestACoordinatorCannotChangeAPath(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.mustSign(c1, w.fresh(c1))
		replies := tap[*wire.Shares](w)
		c := w.newCall(c1, w.freshChild(c1, "alice"))
		c.Path, c.asked = "mallory", w.referee.Ask(&c.Call)
		c1.step(func(p *process) { p.coordinator.Submit([]*service.Call{&c.Call}) })
		w.await(c)
		w.require(!c.signed() && sharesIn(replies) == 0, "shares were given for a path that no client approved")
	})
}

func TestDisablingAChildOrItsParentDeniesIt(t *testing.T) {
	for name, path := range map[string]string{"child": "alice", "parent": ""} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, _ := w.open()
				w.referee.Threat.Denying = true
				signed := w.freshChild(c1, "alice")
				w.mustSign(c1, signed)
				amended := *w.fixture
				amended.Policies = slices.Clone(amended.Policies)
				for p := range w.cluster.Everyone().All() {
					err := amended.Amend(p, func(r *policy.Rules) { r.Disabled = []ident.Key{solver.Child(signed.key, path)} })
					w.require(err == nil, "%v", err)
					w.first(p).step(func(run *process) { run.party.SetPolicy(amended.Policies[p-1]) })
				}
				w.settle()
				again, sibling := w.freshChild(c1, "alice"), w.freshChild(c1, "bob")
				again.key, sibling.key = signed.key, signed.key
				w.mustRefuse(c1, again, service.Denied)
				w.mustRefuse(c1, signed, service.Denied)
				signed.op = service.Lookup
				w.mustRefuse(c1, signed, service.Denied)
				w.require(w.ask(c1, sibling).signed() == (path != ""), "the child's sibling fared wrongly")
			})
		})
	}
}
