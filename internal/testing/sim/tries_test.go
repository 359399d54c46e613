package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each scenario here moves a call between coordinators (rule 12), or cancels it (rule 13).

func try(number uint32) ident.Try { return ident.Try{Call: 77, Number: number} }

// mustOffer sends a try, and leaves its signature neither taken nor abandoned.
func (w *world) mustOffer(via *process, r request, number uint32) *call {
	c := w.sendTry(via, r, try(number))
	w.await(c)
	w.require(c.signed(), "try %d was refused: %v", number, c.Refusal)
	return c
}

func (w *world) watchTakeovers() (count func() int) {
	inquiries := tap[*wire.Inquiry](w)
	return func() (n int) {
		for _, s := range *inquiries {
			if s.from.coordinator != nil && slices.ContainsFunc(s.m.Questions, func(q wire.Question) bool { return q.Purpose == wire.Takeover }) {
				n++
			}
		}
		return n
	}
}

func cancelOf(r request) request {
	r.op = service.Cancel
	return r
}

// Without tries this is the case that ends in doubt.
func TestACallOutlivesAMemberAndItsCoordinator(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		replies, takeovers, r := tap[*wire.Shares](w), w.watchTakeovers(), w.fresh(c1)
		w.mustOffer(c1, r, 1)
		w.kill(c1)
		w.kill((*replies)[0].from)
		w.run(10 * ms)
		since := w.now
		second := w.mustOffer(c2, r, 2)
		w.require(w.now-since < 100*ms && takeovers() == 0, "the next try took %v, and %d takeovers", w.now-since, takeovers())
		w.take(second)
		w.settle()
		w.mustSign(c2, lookupOf(r))
	})
}

func TestOnlyATakenTryIsPublished(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		published, r := tap[*wire.Publish](w), w.fresh(c1)
		first := w.mustOffer(c1, r, 1)
		for _, other := range []ident.Try{try(2), {Call: 78, Number: 1}} {
			c1.step(func(p *process) { p.coordinator.Conclude(first.Client, []ident.Try{other}, nil) })
		}
		c1.step(func(p *process) { p.coordinator.Conclude(ident.Client{1}, []ident.Try{try(1)}, nil) })
		w.run(200 * ms)
		w.require(len(*published) == 0, "a signature was published that nobody took")
		second := w.mustOffer(c2, r, 2)
		w.take(second)
		w.settle()
		w.require(w.mustSign(c1, lookupOf(r)) != first.Signature, "the abandoned try's signature was kept")
	})
}

func TestATryThatIsNeverTakenIsDropped(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r := w.fresh(c1)
		first := w.mustOffer(c1, r, 1)
		w.run(1200 * ms)
		w.require(c1.coordinator.Local().InFlight == 0, "the try is still kept")
		w.require(w.mustOffer(c2, r, 2).Signature != first.Signature, "its signature was published")
	})
}

func TestALaterTryAtOneCoordinatorEndsTheEarlier(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.fresh(c1)
		first := w.mustOffer(c1, r, 1)
		second := w.mustOffer(c1, r, 2)
		stale := w.sendTry(c1, r, try(2))
		w.await(stale)
		w.require(!stale.final(), "a try that came twice got %v", stale.Refusal)
		w.take(second)
		w.settle()
		w.require(w.mustSign(c1, r) != first.Signature, "the earlier try's signature was kept")
	})
}

// The repeat must not be given a signature that its owner may yet abandon.
func TestARepeatWaitsForTheTryThatIsTaken(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		takeovers, r := w.watchTakeovers(), w.fresh(c1)
		w.mustOffer(c1, r, 1)
		repeats := append(w.submit(c1, r), w.submit(c2, r)...)
		w.run(40 * ms)
		w.take(w.mustOffer(c2, r, 2))
		since := w.now
		w.await(repeats...)
		w.require(repeats[0].signed() && repeats[1].signed(), "the repeats got %v and %v", repeats[0].Refusal, repeats[1].Refusal)
		w.require(w.now-since < 30*ms && takeovers() == 0, "they waited %v more, with %d takeovers", w.now-since, takeovers())
	})
}

func TestATryThatMeetsALaterOneTakesNothingOver(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		takeovers, r := w.watchTakeovers(), w.fresh(c1)
		second := w.mustOffer(c2, r, 2)
		first := w.sendTry(c1, r, try(1))
		w.await(first)
		w.require(!first.final() && takeovers() == 0, "the earlier try got %v, after %d takeovers", first.Refusal, takeovers())
		w.take(second)
	})
}

func TestAnAbandonedTryTakesNothingOver(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		takeovers, r := w.watchTakeovers(), w.orphan(c1)
		blocked := w.sendTry(c2, r, try(1))
		w.run(20 * ms)
		w.abandon(blocked)
		w.run(time.Second)
		w.require(blocked.answered && !blocked.final() && takeovers() == 0, "it got %v, after %d takeovers", blocked.Refusal, takeovers())
	})
}

// The takeover has returned the first try's signature to another caller.
func TestALaterTryDoesNotInheritATakeover(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r := w.fresh(c1)
		w.loseResults()
		w.mustOffer(c1, r, 1)
		w.mustSign(c2, r)
		w.take(w.mustOffer(c1, r, 2))
	})
}

// Its signature is published at once, so no later try may make another.
func TestATakeoversSpendCarriesNoTry(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, spends := w.fresh(c1), tap[*wire.Spend](w)
		_, outsider, _ := w.stallOneMember(c1, r)
		w.kill(outsider)
		first := w.mustOffer(c2, r, 1)
		w.reached(TakeoverAfresh)
		last := (*spends)[len(*spends)-1].m.Items[0]
		w.require(last.Turn.Round > 0 && last.Try == ident.Try{}, "the spend was %+v", last)
		w.require(w.mustOffer(c2, r, 2).Signature == first.Signature, "the next try got another signature")
	})
}

func TestACallerHandsOverWhatADeadCoordinatorNeverPublished(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, c2 := w.open()
		replies, r := tap[*wire.Shares](w), w.fresh(c1)
		taken := w.mustOffer(c1, r, 1)
		w.takeSilently(taken)
		w.kill(c1)
		w.kill((*replies)[0].from)

		spoiled := *taken
		spoiled.Signature[40]++
		refused := w.handOver(c2, &spoiled)
		w.await(refused)
		w.require(refused.Refusal != nil && refused.Refusal.Code == service.Invalid, "an invalid signature got %v", refused.Refusal)

		w.await(w.handOver(c2, taken))
		w.settle()
		w.heal(0)
		w.heal(w.cluster.Everyone())
		w.settle()
		w.mustSign(c2, r)
	})
}

func TestAFlushSendsEveryResult(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, _ := w.open()
		published, signed := tap[*wire.Publish](w), 0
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
			for _, sums := range s.m.Sums {
				signed += len(sums.Sums)
			}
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

		offered := w.fresh(c1)
		first := w.mustOffer(c1, offered, 1)
		w.require(w.mustSign(c2, cancelOf(offered)) == first.Signature, "the shares gave another signature")
		w.take(w.mustOffer(c2, offered, 2))

		doubtful, member := w.inDoubt(c1)
		w.kill(member)
		w.run(100 * ms)
		w.mustDoubt(c2, cancelOf(doubtful), set(member.peer.Party))
		w.mustDoubt(c2, doubtful, set(member.peer.Party))

		w.heal(w.cluster.Everyone())
		w.mustRefuse(c2, cancelOf(w.closedID(c2)), service.OutcomeUnknown)
	})
}

// The first try's attempt was complete, and its signature is out, before the second's killed it.
func TestADeadAttemptIsNotNeverSigned(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, spends := w.fresh(c1), tap[*wire.Spend](w)
		w.mustOffer(c1, r, 1)
		*spends = nil
		w.hold(func(pc parcel) bool { return isReceiptOf(pc, c1, *spends) && pc.to.owner.peer == (*spends)[0].to })
		w.shortly(wire.TypeSpend, c1.pause)
		w.sendTry(c1, r, try(2))
		w.run(20 * ms)
		w.mustDoubt(c2, cancelOf(r), 0)
	})
}

func TestSeatsThatHaveClosedDoNotCountAsNeverSigned(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		replies := tap[*wire.Shares](w)
		r := w.orphan(c1)
		for _, reply := range *replies {
			w.restart(reply.from)
		}
		w.settle()
		w.mustDoubt(c2, cancelOf(r), 0)
		w.mustDoubt(c2, lookupOf(r), 0)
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
