package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each scenario here is a way for one ID to get two signatures, or none.

func TestTheSameIDThroughAnotherCoordinator(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		for range 8 {
			r := w.fresh(c1)
			a := w.submit(c1, r)[0]
			w.run(w.upTo(4 * ms))
			b := w.submit(c2, r)[0]
			w.await(a, b)
			w.require(a.signed() && b.signed(), "a race was refused: %v, %v", a.Refusal, b.Refusal)
			w.mustSign(c2, r)
			r.message += " changed"
			w.mustRefuse(c2, r, service.Conflict)
			r.op = service.Lookup
			w.mustSign(c2, r)
		}
	})
}

func TestACoordinatorDiesBeforeItPublishes(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.loseResults()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.kill(c1)
		w.mustSign(c2, r)
		w.reached(TakeoverRevived)
	})
}

// The one refusal that remains: three shares cannot show whether a fourth was sent.
func TestAMemberAndTheCoordinatorBothDie(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.loseResults()
		replies, r := tap[*wire.Shares](w), w.fresh(c1)
		w.mustSign(c1, r)
		w.kill(c1)
		w.restart((*replies)[0].from)
		w.settle()
		w.mustDoubt(c2, r, 0)
		w.reached(InDoubtWithAll)
	})
}

// If the taker let go of the slow member's seat, that would complete the first
// attempt after the second had been returned.
func TestADelayedSpendMeetsATakenSeat(t *testing.T) {
	for name, byTakeover := range map[string]bool{"by a takeover": true, "by a spend on the four free seats": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				r := w.fresh(c1)
				w.loseResults()
				slow, outsider, release := w.stallOneMember(c1, r)
				if byTakeover {
					w.kill(outsider)
				}
				w.mustSign(c2, r)
				w.require(w.marks[TakeoverAfresh] > 0 == byTakeover, "there were %d takeovers", w.marks[TakeoverAfresh])
				replies := tap[*wire.Shares](w)
				release()
				w.run(20 * ms)
				w.require(len(*replies) == 1 && sharesIn(replies) == 0, "%d late replies held %d shares", len(*replies), sharesIn(replies))
				c1.resume()
				w.await(slow)
			})
		})
	}
}

// stallOneMember has a coordinator send a request and pause. One member's receipts are held,
// so only the other three release. It returns a party outside the lane too.
func (w *world) stallOneMember(via *process, r request) (_ *call, outsider *process, release func()) {
	spends := tap[*wire.Spend](w)
	release = w.hold(func(pc parcel) bool { return isReceiptOf(pc, via, *spends) && pc.to.owner.peer == (*spends)[0].to })
	w.shortly(wire.TypeSpend, via.pause)
	c := w.submit(via, r)[0]
	w.run(20 * ms)
	return c, w.all(func(p *process) bool {
		return p.peer.IsParty() && !slices.ContainsFunc(*spends, func(s sighting[*wire.Spend]) bool { return s.to == p.peer })
	})[0], release
}

// With the old ballot, a spend still on its way would be admitted after the
// takeover had counted it as dead.
func TestATakeoverNeverReusesABallot(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.eaten = 1<<wire.TypePublish | 1<<wire.TypeShares
		r := w.fresh(c1)
		used := map[ident.Ballot]bool{}
		takeovers := 0
		var last ident.Ballot
		w.spies = append(w.spies, func(from *process, _ ident.Peer, message wire.Message) {
			switch m := message.(type) {
			case *wire.Spend:
				used[m.Items[0].Turn.Ballot(from.peer.Incarnation)] = true
			case *wire.Inquiry:
				if ballot := m.Questions[0].Turn.Ballot(from.peer.Incarnation); m.Questions[0].Purpose == wire.Takeover {
					w.require(!used[ballot], "a takeover has the ballot of an earlier spend")
					if ballot != last {
						takeovers, last = takeovers+1, ballot
					}
				}
			}
		})
		w.mustRefuse(c1, r, service.Retry)
		w.loseResults()
		w.await(append(w.submit(c1, r), w.submit(c2, r)...)...)
		w.mustSign(c1, r)
		w.require(takeovers >= 2, "there were %d takeovers", takeovers)
	})
}

// Both attempts complete, and the first one's shares arrive first. A taker can
// find only the second.
func TestAHedgeAbandonsTheAttemptThatItRaces(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.loseResults()
		release, r := w.hold(func(pc parcel) bool { return pc.kind == wire.TypeShares }), w.fresh(c1)
		first := w.submit(c1, r)[0]
		w.run(20 * ms)
		w.shortly(wire.TypeSpend, release)
		w.await(first)
		w.require(first.signed(), "the hedge was refused: %v", first.Refusal)
		w.run(20 * ms)
		w.kill(c1)
		w.mustSign(c2, r)
		w.reached(Hedged, TakeoverRevived)
	})
}

// A late share of the first attempt must not replace that of the second, or a
// taker would find both dead.
func TestAnAbandonedAttemptCompletesLate(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.loseResults()
		spends, r := tap[*wire.Spend](w), w.fresh(c1)
		release := w.hold(func(pc parcel) bool {
			m, _ := wire.Decode(pc.encoded)
			receipt, ok := m.(*wire.Receipt)
			return ok && len(*spends) > 0 && receipt.Ticket == (*spends)[0].m.Ticket
		})
		w.mustSign(c1, r)
		w.kill(c1)
		release()
		w.run(20 * ms)
		w.mustSign(c2, r)
		w.reached(Hedged, TakeoverRevived)
	})
}

func TestTheSameIDsGoToBothSidesOfASplit(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		before := w.fresh(c1)
		w.divide(set(1, 2, 3, 4))
		w.fork(1, w.snapshot(1).snapshot(), 2)
		w.settle()
		for _, r := range []request{before, w.fresh(c1), w.fresh(c2)} {
			a, b := w.submit(c1, r)[0], w.submit(c2, r)[0]
			w.await(a, b)
			w.require(a.signed() != b.signed(), "the sides answered %v and %v", a.Refusal, b.Refusal)
		}
	})
}

func TestAllSevenAreForked(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r := w.fresh(c2)
		w.divide(w.cluster.Everyone())
		for p := range w.cluster.Everyone().All() {
			w.fork(p, w.snapshot(p).snapshot(), 2)
		}
		w.settle()
		w.mustSign(c1, r)
		w.mustRefuse(c2, r, service.OutcomeUnknown)
		w.mustCarry(8, c1, c2)
	})
}

func TestAResultOutlivesItsStamp(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, c2 := w.open()
		signed, unsent := w.fresh(c1), w.fresh(c1)
		w.mustSign(c1, signed)
		w.settle()
		w.heal(0)
		w.heal(set(4, 5, 6, 7))
		w.settle()
		w.mustSign(c2, signed)
		w.mustDoubt(c2, unsent, set(1, 2, 3))
		w.heal(w.cluster.Everyone())
		w.run(3 * time.Second)
		w.mustRefuse(c2, unsent, service.OutcomeUnknown)
	})
}

func TestThreePartiesRefusePromptly(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.fresh(c1)
		for p := range set(1, 2, 3, 4).All() {
			w.first(p).pause()
		}
		w.mustPutOff(c1, r)
		w.first(1).resume()
		w.demandProgress(recovery)
	})
}
