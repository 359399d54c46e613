package sim

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
)

// These scenarios show what one party can do by lying about an ID.

func TestAFalseResultBlocksNoID(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.heal(set(1, 2, 3, 4, 5))
		w.settle()
		toSign, toCancel := w.fresh(c1), w.fresh(c1)
		w.rewrite(set(4), finding(wire.Finding{Verdict: wire.Settled, Result: &wire.Result{Signature: frost.Signature{1}}, Synced: true}))
		w.mustHaveGot(w.insistOn(c2, matchOf(toSign)), service.NotFound)
		w.mustHaveGot(w.insistOn(c2, cancelOf(toCancel)), service.NeverSigned)
		w.require(w.mustSign(c2, toSign) == w.mustSign(c1, toSign), "the repeat got another signature")
	})
}

func TestOneSignerCannotDenyASignature(t *testing.T) {
	known.Bug(t, "lying-signer-denies-signature", faultIn(t, func(w *world, c1, c2 *process) error {
		w.sever(c1, 5, 6, 7)
		w.settle()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.settle()
		w.kill(c1)
		w.rewrite(set(4), finding(wire.Finding{Verdict: wire.Cancelled}))
		w.sever(c2, 1, 2, 3)
		w.settle()
		if c := w.insistOn(c2, cancelOf(r)); c.final() && !c.signed() {
			return fmt.Errorf("with the other signers out of reach: %w", c.Refusal)
		}
		return nil
	}))
}

// The stamp has four seats, and one of them says that an ID was cancelled.
func TestOneLiarCannotCallAnIDCancelled(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.narrow(c1)
		w.rewrite(set(4), func(message wire.Message) {
			finding(wire.Finding{Verdict: wire.Cancelled})(message)
			if m, ok := message.(*wire.Shares); ok {
				for i := range m.Verdicts {
					m.Verdicts[i] = wire.Cancelled
				}
				m.Shares = nil
			}
		})
		w.mustDoubt(c1, r, 0)
		w.filter = nil
		w.mustSign(c1, r)
	})
}

// The stamp has closed, and the liar is one of the two that have the signature.
func TestOneLiarCannotCallAnOutcomeUnknownWhileAHolderIsAway(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.keptByTwo(c1)
		w.kill(w.first(7))
		w.rewrite(set(6), finding(wire.Finding{Verdict: wire.Closed}))
		w.run(40 * time.Second)
		w.mustDoubtEveryCall(c1, r, set(7))
	})
}
