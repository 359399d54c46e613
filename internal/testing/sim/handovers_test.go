package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A signature does not name its ID, so a client can hand over one that was made under another.
func TestNoHandOverGivesAnIDAnothersSignature(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		other := w.ask(c1, w.fresh(c1))
		cancelled, unsent := *other, *other
		cancelled.request.id.Name += " cancelled"
		unsent.request.id.Name += " unsent"
		w.mustRefuse(c1, cancelOf(cancelled.request), service.NeverSigned)
		for _, foreign := range []*call{&cancelled, &unsent} {
			handed := w.handOver(c2, foreign)
			w.await(handed)
			w.mustHaveDoubted(handed)
		}
		w.mustRefuse(c1, cancelOf(cancelled.request), service.NeverSigned)
		w.require(w.mustSign(c1, unsent.request) != other.Signature, "the ID got the other's signature")
	})
}

// Only the members can tell that the signature is this ID's, and one of them will do.
func TestAHandOverReachesEverySeatThroughOneMember(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.stallCopying()
		replies := tap[*wire.Shares](w)
		taken := w.mustOffer(c1, w.fresh(c1), 1)
		w.takeSilently(taken)
		w.kill(c1)
		for _, reply := range (*replies)[:3] {
			w.kill(reply.from)
		}
		w.settle()
		since := w.now
		handed := w.handOver(c2, taken)
		w.await(handed)
		w.require(handed.signed() && w.now-since < 50*ms, "after %v it got %v", w.now-since, handed.Refusal)
		w.kill(c2)
		c2 = w.revive(c2)
		w.run(3 * time.Second)
		w.require(w.mustSign(c2, lookupOf(taken.request)) == taken.Signature, "the lookup got another signature")
	})
}

// The cancel marks the three that did not sign before the result reaches them.
func TestASignatureThatACancelRacedIsStoredByEveryParty(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.stallCopying()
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

// What is handed over reaches only the three parties that do not sign.
func TestAHandOverThatRacesASigningLeavesOneSignature(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		other := w.ask(c1, w.fresh(c1))
		foreign := *other
		foreign.request.id.Name += " and another"
		w.sever(c1, 5, 6, 7)
		w.settle()
		w.referee.Threat.Dishonest = true // as the caller is
		w.filter = func(pc parcel) bool {
			storing := pc.kind == wire.TypePublish || pc.kind == wire.TypeCopy
			return !storing || (pc.from() == c1) == (pc.to.owner.peer.Party <= 4)
		}
		handed := w.handOver(c2, &foreign)
		own := w.mustSign(c1, foreign.request)
		w.await(handed)
		w.require(!handed.signed(), "the other ID's signature was stored")
		w.filter = nil
		w.require(w.mustSign(c2, foreign.request) == own, "the repeat got another signature")
	})
}

// The members store it only after they have been asked whether they have it.
func TestAHandOverThatIsSlowToBeStoredIsNotInDoubt(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		taken := w.takenAndUnpublished(c1)
		w.after(200*ms, w.hold(func(pc parcel) bool { return pc.kind == wire.TypePublish }))
		handed := w.handOver(c2, taken)
		w.await(handed)
		w.require(handed.signed(), "the hand-over got %v", handed.Refusal)
	})
}
