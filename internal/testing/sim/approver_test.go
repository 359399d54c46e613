package sim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/hostile"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// guarded is a world whose client needs an approver, and whose secret a thief holds. The referee
// hears only of what the approver approved, so it fails the test for a single share of anything else.
type guarded struct {
	*world
	approver *approval.Tagger
}

// guard has the fewest operators that bind name the approver.
func (w *world) guard() guarded {
	second := fixture.Seeded(200).Client
	w.revoke(func(r *policy.Rules) {
		r.Clients[0].Approvers = []policy.Approver{{Group: policy.AnyGroup, Key: second.Public()}}
	}, set(4, 5, 6, 7))
	w.settle()
	return guarded{w, approval.NewTagger(second, w.fixture.Manifest)}
}

func (g guarded) digest(r request) ident.Digest {
	return approval.Sign(g.cluster.ID, r.id, r.key, r.path, sha256.Sum256([]byte(r.message)))
}

func tagsBy(tagger *approval.Tagger, digest ident.Digest) *ident.Tags {
	tags := new(ident.Tags)
	tagger.Tags(digest, tags)
	return tags
}

func (g guarded) approve(r request) *ident.Tags {
	g.newCall(nil, r) // which tells the referee
	return tagsBy(g.approver, approval.Second(g.tagger.Client(), g.digest(r)))
}

// send makes the client's true tags for anything.
func (g guarded) send(via *process, r request, second *ident.Tags, sending uint32) *call {
	r.forged = true // which keeps it from the referee
	c := g.newCall(via, r)
	c.Tags, c.Approval, c.Sending = *tagsBy(g.tagger, g.digest(r)), second, sending
	g.await(g.deliverCalls(via, c)...)
	return c
}

func (g guarded) mustDeny(what string, c *call) {
	g.require(c.Refusal != nil && c.Refusal.Code == service.Denied, "%s got %v", what, c.Refusal)
}

// variants are the requests that a thief might pass off for r.
func (g guarded) variants(r request) []request {
	v := slices.Repeat([]request{r}, 4)
	v[0].message += "0"
	v[1].id.Name += "-again"
	v[2].key = g.confirmed[(slices.Index(g.confirmed, r.key)+1)%len(g.confirmed)]
	v[3].path = "child"
	return v
}

func TestAThiefSignsNothingThatTheApproverDidNot(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		g, r := w.guard(), w.fresh(c1)
		for _, second := range []*ident.Tags{
			nil,
			tagsBy(w.tagger, approval.Second(w.tagger.Client(), g.digest(r))), // the thief's own
			tagsBy(g.approver, approval.Second(ident.Client{1}, g.digest(r))), // for another client
			tagsBy(g.approver, g.digest(r)),                                   // the approver's own request
		} {
			g.mustDeny("a first try", g.send(c1, r, second, 1))
			g.mustDeny("a later try", g.send(c2, r, second, 2))
			g.mustDeny("a retry", g.send(c2, r, second, 0))
		}
		second := g.approve(r)
		for _, other := range g.variants(r) {
			g.mustDeny("another request", g.send(c1, other, second, 0))
		}
		signed := g.send(c1, r, second, 0)
		w.require(signed.signed(), "the refusals spoiled the ID: %v", signed.Refusal)

		w.settle()
		w.require(w.mustSign(c2, lookupOf(r)) == signed.Signature, "a lookup needs no approval, and finds the signature")
	})
}

func TestAnApprovedJobIsSignedUnderEachOfItsIDsAndNothingElseIs(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		g, r, mark := w.guard(), w.fresh(c1), approval.JobMark("payout")
		second := tagsBy(g.approver, approval.Second(w.tagger.Client(), approval.Job(g.cluster.ID, mark, r.key, r.path, sha256.Sum256([]byte(r.message)))))
		for i, via := range []*process{c1, c2} {
			prefix := fmt.Sprint(approval.JobPrefix, "/", i)
			r.id.Name = prefix + mark
			others := append(g.variants(r), r, r)
			others[len(others)-1].id.Name = prefix + approval.JobMark("another")
			others[len(others)-2].id.Name = prefix
			for _, other := range others {
				g.mustDeny("a first try", g.send(via, other, second, 1))
				g.mustDeny("a later try", g.send(via, other, second, 2))
			}
			g.mustDeny("no approval", g.send(via, r, nil, 0))
			g.newCall(nil, r) // which tells the referee
			signed := g.send(via, r, second, 0)
			w.require(signed.signed(), "the job got %v", signed.Refusal)
		}
	})
}

// A signature is chosen, and only a promise shows it.
func TestATakeoverNeedsTheApprovalToo(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		g, r := w.guard(), w.fresh(c1)
		second, takeovers := g.approve(r), w.watchTakeovers()
		w.loseResults()
		first := g.send(c1, r, second, 0)
		w.require(first.signed(), "an approved request got %v", first.Refusal)
		w.kill(c1)
		w.eaten = 0

		findings := tap[*wire.Findings](w)
		c2.step(func(p *process) {
			question := wire.Question{Purpose: wire.Prepare, Turn: wire.Turn{Round: 1 << 20}, MessageHash: first.MessageHash}
			question.Subject = wire.Subject{Client: first.Client, Stamp: r.id.Stamp.Panel, Name: r.id.Name, Key: r.key}
			for party := range w.cluster.Everyone().All() {
				question.Tag = first.Tags[party-1]
				p.Send(w.first(party).peer, &wire.Inquiry{Ticket: 1 << 40, Questions: []wire.Question{question}})
			}
		})
		w.require(w.runUntil(recovery, func() bool { return len(*findings) == w.cluster.Parties }), "not every party answered")
		for _, s := range *findings {
			w.require(s.m.Findings[0].Verdict == wire.Unapproved, "%v answered a takeover without the approval with %v", s.from, s.m.Findings[0].Verdict)
		}
		before := takeovers()
		again := g.send(c2, r, second, 0)
		w.require(again.Signature == first.Signature && takeovers() > before, "a takeover with the approval got %v", again.Refusal)
	})
}

func TestAThiefsOwnCoordinatorGetsNoShareWithoutTheApprover(t *testing.T) {
	scenario(t, func(w *world) {
		w.attackers.cheat, w.attackers.tricks = 2, hostile.CoordinatorConfig{Tricks: hostile.AllTricks, Rate: 0.3}
		honest, thiefs := w.open()
		g := w.guard()
		for range 10 {
			r := w.fresh(honest)
			g.send(thiefs, r, nil, 0)
			second := g.approve(r)
			for _, other := range append(g.variants(r), r) {
				g.send(thiefs, other, second, 0)
			}
		}
		w.require(thiefs.cheat.Played > 0, "no trick was played")
		w.kill(thiefs)
		w.settle()
		r := w.fresh(honest)
		w.require(g.send(honest, r, g.approve(r), 0).signed(), "an approved request was refused")
	})
}
