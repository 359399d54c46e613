package sim

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestOperatorsThatRefuseAClientEndNoFinalAnswer(t *testing.T) {
	for _, operators := range []ident.PartySet{set(7), set(5, 6, 7)} {
		t.Run(operators.String(), func(t *testing.T) {
			revocations(t, func(w *world, edit func(*policy.Rules)) {
				c1, c2 := w.open()
				w.mustCarry(1, c1, c2)
				closed := w.closedID(c1)
				w.revoke(edit, operators)
				w.settle()
				r := w.fresh(c1)
				w.mustRefuse(c1, lookupOf(r), service.NotFound)
				w.mustRefuse(c1, matchOf(r), service.NotFound)
				w.mustRefuse(c1, cancelOf(r), service.NeverSigned)
				w.mustRefuse(c2, r, service.Cancelled)
				for _, call := range []request{closed, cancelOf(closed), matchOf(closed), lookupOf(closed)} {
					w.mustRefuse(c1, call, service.OutcomeUnknown)
				}
			})
		})
	}
}

func TestAnOperatorThatRefusesAClientEndsNoFinalAnswerWhileAPartyWithoutASeatIsAway(t *testing.T) {
	revocations(t, func(w *world, edit func(*policy.Rules)) {
		c1, _ := w.open()
		w.mustCarry(1, c1)
		w.revoke(edit, set(2))
		w.kill(w.first(1))
		w.run(30 * time.Second)
		r := w.fresh(c1)
		w.mustRefuse(c1, matchOf(r), service.NotFound)
		w.mustRefuse(c1, cancelOf(r), service.NeverSigned)
	})
}

// Party 1 is in the lane, and the others are not.
func TestOperatorsThatRefuseAClientKeepNoCrashedCoordinatorsIDInDoubt(t *testing.T) {
	for _, operators := range []ident.PartySet{set(1), set(1, 2, 3), set(7), set(5, 6, 7)} {
		for name, stage := range stages {
			t.Run(fmt.Sprint(operators, name), func(t *testing.T) {
				revocations(t, func(w *world, edit func(*policy.Rules)) {
					c1, c2 := w.open()
					w.mustCarry(1, c1, c2)
					r := w.fresh(c1)
					stage(w, c1, r)
					w.kill(c1)
					w.revoke(edit, operators)
					w.filter = nil
					w.run(100 * ms)
					w.finalAnswers([]request{cancelOf(r)}, 2*time.Second)
					w.finalAnswers([]request{r}, time.Second)
				})
			})
		}
	}
}

func TestAPartyThatRefusesAClientNeitherShowsNorDeniesItsSignature(t *testing.T) {
	for name, sign := range map[string]func(*world, *process, request){
		"a result": func(w *world, via *process, r request) { w.mustSign(via, r) },
		"a share":  func(w *world, via *process, r request) { w.halt(via, r) },
		"a vote":   func(w *world, via *process, r request) { w.haltAfterVote(via, r) },
	} {
		t.Run(name, func(t *testing.T) {
			revocations(t, func(w *world, edit func(*policy.Rules)) {
				c1, _ := w.open()
				w.mustCarry(1, c1)
				replies, r := tap[*wire.Shares](w), w.fresh(c1)
				sign(w, c1, r)
				member := (*replies)[0].from
				w.revoke(edit, set(member.peer.Party))
				w.run(100 * ms)
				findings, call := tap[*wire.Findings](w), w.newCall(c1, matchOf(r))
				pressing := wire.Append(nil, &wire.Inquiry{Questions: []wire.Question{{
					Subject: wire.Subject{Client: call.Client, Stamp: r.id.Stamp.Panel, Name: r.id.Name, Key: r.key},
					Purpose: wire.Match, MessageHash: call.MessageHash, Tag: call.Tags[member.peer.Party-1], Presses: true,
				}}})
				member.step(func(p *process) { p.receive(c1.peer, pressing) })
				w.run(100 * ms)
				f := (*findings)[0].m.Findings[0]
				refuses := f.Verdict.Denies() && f == wire.Finding{Verdict: f.Verdict}
				owns := f.Dissent.Denies() && f == wire.Finding{Verdict: wire.Vacant, Dissent: f.Dissent, Signed: true, Voted: name == "a vote", Age: f.Age}
				w.require(name == "a result" && refuses || name != "a result" && owns, "it said %+v", f)
			})
		})
	}
}

func TestASeatThatMissedACancelTakesItFromTheOthers(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		w.sever(c1, 5, 6, 7)
		w.settle()
		w.mustHaveDoubted(w.ask(c1, cancelOf(r)))
		w.mustRefuse(c2, r, service.Cancelled)
	})
}

func TestThreePartiesCannotCancelANameAtAnotherSeat(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.fresh(c1)
		lie := wire.Append(nil, &wire.Orphans{List: []wire.Orphan{{Stamp: r.id.Stamp.Panel, Name: r.id.Name, Word: wire.Stopped}}})
		for _, liar := range []ident.Party{5, 6, 7, 7} {
			for p := range set(1, 2, 3, 4).All() {
				w.first(p).step(func(p *process) { p.receive(w.first(liar).peer, lie) })
			}
		}
		w.mustRefuse(c1, matchOf(r), service.NotFound)
		w.mustSign(c1, r)
	})
}
