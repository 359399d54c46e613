package call

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestTheCoordinatorCountsVotesOnceAMemberIsLate(t *testing.T) {
	r := newRig(t)
	c := r.calls(1)[0]
	r.sign(c)
	r.expectProposed("GGPP---")
	r.pass(2 * timing.Heartbeat)
	proposed := r.expectPublished("???????")
	r.vote(1, proposed[1][0].Ticket, 0)
	for p := ident.Party(2); p <= 5; p++ {
		r.expectPublished("-------")
		r.vote(p, proposed[p][0].Ticket, 1)
		r.vote(p, proposed[p][0].Ticket, 1)
	}
	published := r.expectPublished("AAAAAAA")
	if r.acknowledge(1, published[1][0].Ticket, 1); r.answered[c] != 0 {
		t.Fatalf("with one copy it was answered %d times", r.answered[c])
	}
	if r.acknowledge(7, published[7][0].Ticket, 1); c.Signature != signature {
		t.Errorf("it got %v", c.Refusal)
	}
}

func TestAHedgesSignatureIsDroppedOnceTheFirstIsProposed(t *testing.T) {
	r := newRig(t)
	c := r.calls(1)[0]
	requests, items := r.fly(c)
	r.land(requests, items)
	ticket := r.expectProposed("GGPP---")
	hedge := NewParcel(2, lane, 1)
	hedge.Put(0, requests[0], items[0].Turn, nil, frost.Signature{1}, nil)
	r.Signed(hedge)
	r.expectProposed("-------")
	r.acknowledge(1, ticket, 1)
	if r.acknowledge(2, ticket, 1); c.Signature != signature {
		t.Errorf("it got another signature, or %v", c.Refusal)
	}
}

func TestAShareThatWasOutbidIsNoPromise(t *testing.T) {
	r := newRig(t)
	requests, items := r.fly(r.calls(1)...)
	r.land(requests, items, nil, nil, nil, &wire.ItemPast{Outbid: true})
	r.expectProposed("-------")
	if asked := sent[*wire.Inquiry](r); len(asked) != 7 || asked[1][0].Questions[0].Purpose != wire.Prepare {
		t.Errorf("the seats were asked %v", asked)
	}
}

func TestASpendsPromisesAreForItsOwnBallot(t *testing.T) {
	r := newRig(t)
	requests, items := r.fly(r.calls(1)...)
	r.Hedge(requests[0])
	r.Fly(r.Due()[0], &Launch{Ticket: 2, Members: partiesOf(lane), Trips: timing.Promise})
	r.land(requests, items)
	r.expectProposed("-------")
}

// The request has gone on to a ballot that may adopt another signature, when the first's acknowledgements come.
func TestAProposalThatWasGivenUpGivesNothing(t *testing.T) {
	r := newRig(t)
	c := r.calls(1)[0]
	requests, items := r.fly(c)
	r.land(requests, items)
	ticket := r.expectProposed("GGPP---")
	r.pass(2 * timing.Straggler)
	r.takeOver(r.Due()[0])
	requests[0].hold(frost.Signature{1})
	r.acknowledge(1, ticket, 1)
	if r.acknowledge(2, ticket, 1); r.answered[c] != 0 {
		t.Error("a signature was given on the word for another")
	}
}

// Members learn from one another that a signature is chosen, and so may never learn it.
func TestASignatureThatFewHaveSyncedIsSentAgainToTheRest(t *testing.T) {
	for synced, want := range map[ident.Party]string{2: "--AAAAA", 4: "-------"} {
		r := newRig(t)
		r.sign(r.calls(1)...)
		ticket := r.expectProposed("GGPP---")
		for p := range synced {
			r.acknowledge(p+1, ticket, 1)
		}
		r.pass(spreadFor / 2)
		sent[*wire.Publish](r) // the routine news
		r.pass(spreadFor)
		r.expectPublished(want)
		r.pass(2 * listenFor)
		r.expectPublished("-------")
	}
}

// A member that has heard too few votes says so, and then no acknowledgement is overdue.
func TestASignatureThatTwoMembersDeclinedIsSentToTheRest(t *testing.T) {
	r := newRig(t)
	r.sign(r.calls(1)...)
	ticket := r.expectProposed("GGPP---")
	r.acknowledge(1, ticket, 1)
	r.acknowledge(2, ticket, 1)
	r.acknowledge(3, ticket, 0)
	r.expectPublished("-------")
	r.acknowledge(4, ticket, 0)
	r.expectPublished("--AAAAA")
}
