package sim

import (
	"errors"
	"testing"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
)

// A signature does not name its ID, so a client can hand over one that was made under another.
func TestNoHandOverGivesANeverSignedIDASignature(t *testing.T) {
	known.Bug(t, "hand-over-takes-another-ids-signature", faultIn(t, func(w *world, c1, c2 *process) error {
		other := w.ask(c1, w.fresh(c1))
		r := other.request
		r.id.Name += " and another"
		w.mustRefuse(c1, cancelOf(r), service.NeverSigned)
		w.referee.Threat.Broken = w.cluster.Everyone() // or it would end the run at the first false answer
		foreign := *other
		foreign.request = r
		w.await(w.handOver(c2, &foreign))
		if w.ask(c1, cancelOf(r)).signed() {
			return errors.New("the ID has a signature after never_signed")
		}
		return nil
	}))
}

// The cancel marks the three that did not sign before the result reaches them.
func TestASignatureThatACancelRacedIsStoredByEveryParty(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r, replies := w.fresh(c1), tap[*wire.Shares](w)
		offer := w.mustOffer(c1, r, 1)
		w.mustSign(c2, cancelOf(r))
		w.take(offer)
		w.settle()
		for _, reply := range (*replies)[:3] {
			w.kill(reply.from)
		}
		w.settle()
		w.require(w.mustSign(c2, lookupOf(r)) == offer.Signature, "the lookup got another signature")
	})
}

func TestAHandOverOfASecondSignatureIsNotSentOnToANewID(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		other := w.ask(c1, w.fresh(c1))
		r := other.request
		r.id.Name += " and another"
		signature := w.mustSign(c1, r)
		w.settle()
		w.referee.Threat.Dishonest = true // as the caller is
		foreign := *other
		foreign.request = r
		handed := w.handOver(c2, &foreign)
		w.await(handed)
		w.mustHaveGot(handed, service.Invalid)
		w.require(w.mustSign(c2, r) == signature, "the repeat got another signature")
	})
}

// Two parties store what is handed over, and four others sign.
func TestAHandOverThatRacesASigningLeavesOneSignature(t *testing.T) {
	known.Bug(t, "hand-over-race-gives-two-signatures", faultIn(t, func(w *world, c1, c2 *process) error {
		other := w.ask(c1, w.fresh(c1))
		foreign := *other
		foreign.request.id.Name += " and another"
		w.sever(c1, 5, 6, 7)
		w.settle()
		w.referee.Threat.Broken = w.cluster.Everyone() // or it would end the run at the second signature
		w.filter = func(pc parcel) bool {
			storing := pc.kind == wire.TypePublish || pc.kind == wire.TypeCopy
			return !storing || (pc.from() == c1) == (pc.to.owner.peer.Party <= 4)
		}
		handed := w.handOver(c2, &foreign)
		own := w.mustSign(c1, foreign.request)
		if w.await(handed); handed.signed() && handed.Signature != own {
			return errors.New("the ID has two signatures, each stored by two parties or more")
		}
		return nil
	}))
}
