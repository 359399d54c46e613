package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// These scenarios show what one party can do by lying about an ID.

func TestAFalseResultBlocksNoID(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.heal(set(1, 2, 3, 4, 5))
		w.settle()
		toSign, toCancel := w.fresh(c1), w.fresh(c1)
		lie := finding(wire.Finding{Verdict: wire.Settled, Result: &wire.Result{Signature: frost.Signature{1}}, Synced: true})
		w.rewrite(set(4), lie)
		w.mustDoubt(c2, matchOf(toSign), set(6, 7))
		w.mustDoubt(c2, cancelOf(toCancel), set(6, 7))
		w.require(w.mustSign(c2, toSign) == w.mustSign(c1, toSign), "the repeat got another signature")
		w.healParty(6, true)
		w.healParty(7, true)
		w.run(4 * time.Second)
		w.mustHaveGot(w.insistOn(c2, matchOf(toCancel)), service.NotFound)
		w.mustHaveGot(w.insistOn(c2, cancelOf(toCancel)), service.NeverSigned)
	})
}

// Parties 1 to 4 sign. Those of them that do not lie are then out of reach.
func TestSignersCannotDenyASignature(t *testing.T) {
	for _, liars := range []ident.PartySet{set(4), set(2, 3, 4)} {
		t.Run(liars.String(), func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				w.sever(c1, 5, 6, 7)
				w.settle()
				r := w.fresh(c1)
				signature := w.mustSign(c1, r)
				w.settle()
				w.kill(c1)
				honest := set(1, 2, 3, 4) &^ liars
				w.rewrite(liars, finding(wire.Finding{Verdict: wire.Cancelled}))
				w.sever(c2, slices.Collect(honest.All())...)
				w.settle()
				for _, asked := range []request{cancelOf(r), r, lookupOf(r), matchOf(r)} {
					w.mustDoubt(c2, asked, honest)
				}
				w.cuts = nil
				w.run(3 * time.Second)
				w.require(w.mustSign(c2, cancelOf(r)) == signature, "the cancel got another signature")
			})
		})
	}
}

func TestNoIDIsCalledUnsignedUntilEverySeatIsHeard(t *testing.T) {
	for name, lose := range map[string]func(*world, *process){
		"paused": func(_ *world, p *process) { p.pause() },
		"killed": (*world).kill,
	} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				r := w.fresh(c1)
				lose(w, w.first(7))
				w.settle()
				for _, asked := range []request{lookupOf(r), matchOf(r), cancelOf(r), r} {
					began := w.now
					w.mustDoubt(c2, asked, set(7))
					w.require(w.now-began < 250*ms, "call %d took %v", asked.op, w.now-began)
				}
				w.mustSign(c2, w.fresh(c1))

				w.run(30 * time.Second) // so that the stamp for new IDs has no seat at party 7
				w.mustRefuse(c2, cancelOf(w.fresh(c1)), service.NeverSigned)

				w.heal(w.cluster.Everyone())
				w.run(4 * time.Second)
				w.mustRefuse(c2, lookupOf(r), service.NotFound)
				w.mustRefuse(c2, cancelOf(r), service.NeverSigned)
				w.mustRefuse(c2, r, service.Cancelled)
			})
		})
	}
}

// The stamp has four seats, so no lane is left without the liar.
func TestOneLiarCannotCallASignedIDAConflict(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.narrow(c1)
		signature := w.mustSign(c1, r)
		w.rewrite(set(4), finding(wire.Finding{Verdict: wire.Conflict}))
		w.sever(c2, 1, 2, 3)
		w.settle()
		w.mustDoubt(c2, r, set(1, 2, 3))
		w.cuts = nil
		w.run(3 * time.Second)
		w.require(w.mustSign(c2, r) == signature, "the repeat got another signature")
	})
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

func TestALookupAwaitsNoPartyWithoutASeat(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		w.kill(w.first(7))
		for far := w.first(6); far.lag < 175*ms; w.run(300 * ms) {
			far.lag += 25 * ms
		}
		w.run(31 * time.Second) // so that the stamp for new IDs has no seat at party 7
		w.mustRefuse(c1, lookupOf(w.fresh(c1)), service.NotFound)
	})
}

func TestAFarSeatIsHeard(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.fresh(c1)
		for far := w.first(7); far.lag < 325*ms; w.run(300 * ms) {
			far.lag += 25 * ms
		}
		w.run(3 * time.Second)
		w.mustRefuse(c1, lookupOf(r), service.NotFound)
		w.mustRefuse(c1, cancelOf(r), service.NeverSigned)
	})
}
