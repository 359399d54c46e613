package sim

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// A clone whose host keeps the new policy from it is shut out as stale.
func TestAQuarantinedCloneSignsNothingUntilItIsLifted(t *testing.T) {
	t.Run("told", func(t *testing.T) { quarantineClone(t, true) })
	t.Run("not told", func(t *testing.T) { quarantineClone(t, false) })
}

func quarantineClone(t *testing.T, told bool) {
	t.Helper()
	scenario(t, func(w *world) {
		c1, _ := w.open()
		original, clone := w.first(1), w.fork(1, w.snapshot(1).snapshot(), 0)
		for p := range set(5, 6, 7).All() {
			w.kill(w.first(p))
		}
		w.settle()
		amended := *w.fixture
		amended.Policies = slices.Clone(amended.Policies)
		install := func(at *process, runs ...policy.Run) {
			w.require(amended.Amend(1, func(r *policy.Rules) { r.Quarantined = runs }) == nil, "the policy cannot be amended")
			at.step(func(p *process) { p.party.SetPolicy(amended.Policies[0]) })
			w.settle()
		}
		w.filter = func(pc parcel) bool { return told || pc.kind != wire.TypePolicyCopy || pc.to.owner != clone }
		install(original, policy.Run(clone.peer.Incarnation[:]))
		replies := tap[*wire.Shares](w)
		w.mustCarry(4, c1)
		r := w.fresh(c1)
		w.kill(original)
		w.settle()
		if next, ok := w.newRequest(c1, r.key); ok {
			r = next
		}
		w.mustRefuse(c1, r, service.Retry, service.OutcomeUnknown)
		w.require(!slices.ContainsFunc(*replies, func(s sighting[*wire.Shares]) bool {
			return s.from == clone && len(s.m.Shares) > 0
		}), "the clone released a share")
		install(clone)
		w.mustCarry(4, c1)
	})
}
