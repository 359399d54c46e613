package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each scenario here cancels an ID, or looks one up (rule 13).

func cancelOf(r request) request {
	r.op = service.Cancel
	return r
}

func TestAFlushSendsEveryResult(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, _ := w.open()
		published, proposed, signed := tap[*wire.Publish](w), tap[*wire.Propose](w), 0
		var calls []*call
		for range 100 { // enough for results to be held back
			calls = append(calls, w.submit(c1, w.fresh(c1), w.fresh(c1), w.fresh(c1))...)
			w.run(ms)
		}
		w.await(calls...)
		c1.step(func(p *process) { p.coordinator.Flush() })
		w.run(0)
		for _, s := range *published {
			signed += len(s.m.Outcomes)
		}
		for _, s := range *proposed {
			signed += len(s.m.Sums)
		}
		w.require(signed == len(calls)*w.cluster.Parties, "%d copies of %d signatures were sent", signed, len(calls))
	})
}

func TestACancelHasThreeOutcomes(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		unsent := w.fresh(c1)
		w.mustRefuse(c2, cancelOf(unsent), service.NeverSigned)
		w.mustRefuse(c1, unsent, service.Cancelled)
		w.mustRefuse(c1, cancelOf(unsent), service.NeverSigned)
		w.mustRefuse(c1, lookupOf(unsent), service.NotFound)

		stored := w.fresh(c1)
		w.mustSign(c1, stored)
		w.mustSign(c2, cancelOf(stored))
		stored.message += " changed"
		w.mustRefuse(c2, cancelOf(stored), service.Conflict)

		chosen := w.fresh(c1)
		first := w.haltAfterVote(c1, chosen)
		w.mustSign(c2, cancelOf(chosen))
		c1.resume()
		w.await(first)
		w.mustSign(c1, chosen)

		doubtful := w.fresh(c1)
		w.halt(c1, doubtful)
		w.kill(c1)
		w.run(time.Second)
		w.mustRefuse(c2, cancelOf(doubtful), service.OutcomeUnknown)
		w.mustRefuseEveryCall(c2, doubtful, service.OutcomeUnknown)

		w.heal(w.cluster.Everyone())
		w.mustRefuse(c2, cancelOf(w.closedID(c2)), service.OutcomeUnknown)
	})
}

// The first spend was complete, and its coordinator has the signature. The second is stopped.
func TestADeadAttemptIsNotNeverSigned(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r := w.fresh(c1)
		w.eaten = 1<<wire.TypePropose | 1<<wire.TypePublish
		w.mustPutOff(c1, r)
		w.run(time.Second)
		w.stallOneMember(c1, r)
		w.run(time.Second)
		w.mustRefuse(c2, cancelOf(r), service.OutcomeUnknown)
	})
}

func TestSeatsThatHaveClosedDoNotCountAsNeverSigned(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		replies := tap[*wire.Shares](w)
		r := w.fresh(c1)
		w.halt(c1, r)
		w.kill(c1)
		for _, reply := range *replies {
			w.restart(reply.from)
		}
		w.settle()
		w.mustDoubt(c2, lookupOf(r), 0)
		w.mustRefuse(c2, cancelOf(r), service.OutcomeUnknown)
	})
}

// The liar and the three that did not sign are the first four to reply.
func TestOneLiarCannotHideASignature(t *testing.T) {
	for name, lie := range map[string]wire.Verdict{"lookup": wire.Vacant, "cancel": wire.Cancelled} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, _ := w.open()
				replies, r := tap[*wire.Shares](w), w.fresh(c1)
				var members ident.PartySet
				w.shortly(wire.TypeShares, func() {
					w.filter = func(pc parcel) bool { return pc.kind != wire.TypePublish || members.Has(pc.to.owner.peer.Party) }
				})
				w.spies = append(w.spies, func(_ *process, to ident.Peer, m wire.Message) {
					if m.Type() == wire.TypeSpend {
						members = members.With(to.Party)
					}
				})
				signature := w.mustSign(c1, r)
				w.run(300 * ms)
				liar := (*replies)[0].from.peer.Party
				w.rewrite(set(liar), finding(wire.Finding{Verdict: lie}))
				lying := w.filter
				w.filter = func(pc parcel) bool {
					if pc.kind == wire.TypeFindings && members.Without(liar).Has(pc.from().peer.Party) {
						w.after(30*ms, pc.deliver)
						return false
					}
					return lying(pc)
				}
				if lie == wire.Cancelled {
					w.require(w.mustSign(c1, cancelOf(r)) == signature, "the cancel gave another signature")
					return
				}
				w.require(w.mustSign(c1, lookupOf(r)) == signature, "the lookup by ID gave another signature")
				w.require(w.mustSign(c1, matchOf(r)) == signature, "the lookup gave another signature")
			})
		})
	}
}

func TestOneCopyOfAResultServesALookupWithItsMessage(t *testing.T) {
	scenario(t, func(w *world) {
		w.withoutStubs()
		w.stallCopying()
		c1, _ := w.open()
		w.heal(set(1, 2, 3, 4))
		w.settle()
		r, spends := w.fresh(c1), tap[*wire.Spend](w)
		signature := w.mustSign(c1, r)
		w.settle()
		w.heal(set(4, 5, 6, 7))
		w.settle()
		*spends = nil
		w.mustDoubt(c1, lookupOf(r), set(1, 2, 3))
		w.require(w.mustSign(c1, matchOf(r)) == signature, "the lookup gave another signature")
		w.mustRefuse(c1, matchOf(w.fresh(c1)), service.NotFound)
		w.require(len(*spends) == 0, "a lookup spent nonces")
	})
}

// One party's word would let a host that keeps an old policy serve a revoked client (rule 16).
func TestOnePartyCannotReleaseAStoredResult(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.settle()
		w.rewrite(w.cluster.Everyone().Without(1), finding(wire.Finding{Verdict: wire.Denied}))
		denying := w.filter
		w.filter = func(pc parcel) bool {
			if pc.kind == wire.TypeFindings && pc.from().peer.Party != 1 {
				w.after(30*ms, func() { denying(pc) })
				return false
			}
			return true
		}
		for _, again := range []request{r, matchOf(r), lookupOf(r), cancelOf(r)} {
			w.mustRefuse(c1, again, service.Denied)
		}
	})
}
