package sim

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

func disabling(key ident.Key) func(*policy.Rules) {
	return func(r *policy.Rules) { r.Disabled = []ident.Key{key} }
}

// disableAtLastFour keeps the new policies from spreading, so that parties 1 to 3 still accept the key.
func (w *world) disableAtLastFour(key ident.Key) {
	w.eaten = 1 << wire.TypePolicyCopy
	w.revoke(disabling(key), set(4, 5, 6, 7))
}

func TestADenialIsFoundWithoutTryingEveryLane(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.mustCarry(1, c1)
		r := w.fresh(c1)
		w.disableAtLastFour(r.key)
		w.settle()
		spends := tap[*wire.Spend](w)
		w.mustRefuse(c1, r, service.Denied)
		w.require(len(*spends) <= 2*4, "%d spends were sent", len(*spends))
	})
}

func TestACoordinatorThatIsCutOffFromPartiesDeniesNothingThatTheyMayAllow(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		w.revoke(disabling(r.key), set(1, 2, 3))
		w.sever(c1, 6, 7)
		w.settle()
		w.mustRefuse(c1, r, service.Retry)
		w.mustSign(c2, r)

		w.kill(w.first(6))
		w.kill(w.first(7))
		w.settle()
		w.mustRefuse(c1, r, service.Denied)
	})
}

func TestPartiesWithoutASeatCountTowardsADenial(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.mustCarry(1, c1)
		r := w.fresh(c1)
		for p := range set(5, 6, 7).All() {
			w.restart(w.first(p))
		}
		w.settle()
		w.disableAtLastFour(r.key)
		w.settle()
		w.mustRefuse(c1, r, service.Denied)
	})
}

func TestACoordinatorThatIsCutOffSendsItsCallersAwaySoon(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1)
		r := w.fresh(c1)
		w.sever(c1, 4, 5, 6, 7)
		w.mustRefuseWithin(300*ms, c1, r, service.Retry)
		w.mustRefuseWithin(50*ms, c1, r, service.Retry)
		w.mustSign(c2, r)
	})
}

func TestAStalledCoordinatorTurnsNobodyAway(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.mustCarry(1, c1)
		r := w.fresh(c1)
		c1.pause()
		call := w.submit(c1, r)[0]
		w.run(400 * ms)
		c1.resume()
		w.await(call)
		w.require(call.signed(), "it was refused: %v", call.Refusal)
	})
}
