package call

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestEachRowWaitsForTwoPartiesOwnWord(t *testing.T) {
	const rows = 3
	for acknowledged := range 1 << (3 * rows) {
		r := newRig(t)
		calls := r.calls(rows)
		r.sign(calls...)
		ticket := r.expectProposed("GGPP---")
		var holders [rows]int
		for p := range ident.Party(3) {
			bits := byte(acknowledged>>(rows*p)) & (1<<rows - 1)
			r.acknowledge(p+1, ticket, bits)
			for i, c := range calls {
				holders[i] += int(bits >> i & 1)
				if want := min(holders[i]/2, 1); r.answered[c] != want {
					t.Fatalf("with %09b, row %d has %d holders and %d answers", acknowledged, i, holders[i], r.answered[c])
				}
			}
		}
	}
}

func TestOnlyARecipientAcknowledgesAndOnlyOnce(t *testing.T) {
	r := newRig(t)
	r.sign(r.calls(1)...)
	m := r.expectProposed("GGPP---")
	r.acknowledge(1, m, 1)
	r.acknowledge(1, m, 1)
	r.acknowledge(5, m, 1)
	r.Synced(ident.Peer{Party: 2, Incarnation: ident.Incarnation{1}}, &wire.Synced{Ticket: m, Rows: wire.Bits{1}})
	if len(r.answered) != 0 {
		t.Error("a signature was given that one party has")
	}
}

func TestABatchTakesTwoPromptAcknowledgementsAndReachesEveryParty(t *testing.T) {
	r := newRig(t)
	calls := r.calls(2)
	r.sign(calls...)
	ticket := r.expectProposed("GGPP---")
	for _, member := range lane {
		r.acknowledge(member.Party, ticket, 3)
	}
	r.pass(newsEvery)
	for p, list := range r.expectPublished("----NNN") {
		if got := list[0].Outcomes; len(got) != 2 || got[1].Name != calls[1].ID.Name || got[1].Signature != signature {
			t.Errorf("party %d was sent %+v", p, got)
		}
	}
	if calls[0].Signature != signature || r.Busy() {
		t.Errorf("the call got %v, and the table is still busy: %v", calls[0].Refusal, r.Busy())
	}
}

func TestTheQuickestMembersAcknowledgeAtOnce(t *testing.T) {
	r := newRig(t)
	r.disks[1] = 10 * time.Millisecond
	r.disks[2] = sameSpeed / 2
	r.pass(newsEvery)
	r.sign(r.calls(1)...)
	r.expectProposed("PGGP---")

	r.host.Paths = map[ident.Peer]host.Path{lane[1]: {Delay: time.Millisecond}}
	r.sign(r.calls(1)...)
	r.expectProposed("AAAA---")
}

func TestUnevenTripsHaveEveryMemberAcknowledgeAtOnce(t *testing.T) {
	r := newRig(t)
	r.Links.Find(lane[0]).RoundTrip += 2 * timing.Slack
	r.sign(r.calls(1)...)
	r.expectProposed("AAAA---")
}

func TestCallersThatWaitInTurnWaitForNoOtherSums(t *testing.T) {
	r := newRig(t)
	r.Tell(timing.Spacing / 4)
	r.sign(r.calls(1)...)
	r.expectProposed("AAPP---")
}

func TestALateCallHasEveryMemberAcknowledgeAtOnce(t *testing.T) {
	r := newRig(t)
	requests, items := r.fly(r.calls(1)...)
	r.pass(lateFrom + time.Millisecond)
	r.land(requests, items)
	r.expectProposed("AAAA---")
}

func TestTheOtherPartiesMakeUpForMembersThatDoNotAcknowledge(t *testing.T) {
	r := newRig(t)
	c := r.calls(1)[0]
	r.sign(c)
	r.acknowledge(1, r.expectProposed("GGPP---"), 1)
	r.pass(newsBatches * timing.Spacing)
	for p, list := range r.expectPublished("----AAA") {
		r.acknowledge(p, list[0].Ticket, 1)
	}
	if c.Signature != signature || r.answered[c] != 1 {
		t.Errorf("the call got %d answers: %v", r.answered[c], c.Refusal)
	}
}

func TestAKeeperIsToldOnceEveryPartyHasReplied(t *testing.T) {
	r := newRig(t)
	c := r.calls(1)[0]
	c.Keeper = r
	r.sign(c)
	ticket := r.expectProposed("GGPP---")
	for _, member := range lane {
		r.acknowledge(member.Party, ticket, 1)
	}
	r.pass(newsBatches * timing.Spacing)
	for p, list := range r.expectPublished("----AAA") {
		if r.stored[c] != 0 {
			t.Fatal("it was told before every party had replied")
		}
		r.acknowledge(p, list[0].Ticket, 1)
	}
	if r.answered[c] != 1 || r.stored[c] != 1 {
		t.Errorf("it was answered %d times, and told %d times", r.answered[c], r.stored[c])
	}
}

func TestEveryPartyIsAskedAboutALikelyRepeat(t *testing.T) {
	for name, then := range map[string]func(*rig, *wire.Inquiry){
		"with the next heartbeat": func(r *rig, _ *wire.Inquiry) { r.pass(timing.Heartbeat) },
		"as soon as one has no result": func(r *rig, m *wire.Inquiry) {
			r.Findings(lane[0], &wire.Findings{Ticket: m.Ticket, Findings: []wire.Finding{{Verdict: wire.Vacant}}})
		},
	} {
		r := newRig(t)
		c := r.calls(1)[0]
		again := *c
		r.sign(c)
		r.Submit(0, []*service.Call{&again})
		r.Begin(r.Next())
		r.SendQuestions(true)
		r.Host.Send(lane[0], &wire.Describe{})
		asked := sent[*wire.Inquiry](r)
		if len(asked) != 1 {
			t.Fatalf("%d parties were asked, where one was sent a packet", len(asked))
		}
		then(r, asked[1][0])
		if others := len(sent[*wire.Inquiry](r)); others != 6 {
			t.Errorf("%s, %d others were asked", name, others)
		}
	}
}
