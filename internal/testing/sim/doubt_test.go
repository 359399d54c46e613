package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
	"keelway.example/oncesig/internal/trust/policy"
)

// outcome_unknown has its caller sign under a new ID. So it must not be said while a signature is on its way.

// takenAndUnpublished leaves a signature with its caller alone: its coordinator and a member are dead.
func (w *world) takenAndUnpublished(via *process) *call {
	replies := tap[*wire.Shares](w)
	taken := w.mustOffer(via, w.fresh(via), 1)
	w.takeSilently(taken)
	w.kill(via)
	w.restart((*replies)[0].from)
	w.settle()
	return taken
}

// The member's death leaves a stamp of seven in doubt, and closes one of four.
func TestARepeatIsToldToRetryWhileAHandOverMayCome(t *testing.T) {
	for name, up := range map[string]ident.PartySet{"seven seats": set(1, 2, 3, 4, 5, 6, 7), "four seats": set(1, 2, 3, 4)} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				w.heal(up)
				w.run(25 * time.Second) // for a stamp of just those
				taken := w.takenAndUnpublished(c1)
				w.mustRefuse(c2, taken.request, service.Retry)
				w.run(6 * time.Second)
				w.mustRefuse(c2, taken.request, service.Retry)
				w.await(w.handOver(c2, taken))
				w.settle()
				w.require(w.mustSign(c2, taken.request) == taken.Signature, "the repeat got another signature")
			})
		})
	}
}

// Its caller forgets the signature on that answer. A busy coordinator holds other news back for a few batches.
func TestAHandOverIsPublishedBeforeItIsAnswered(t *testing.T) {
	overSeeds(t, 10, func(t *testing.T, w *world) {
		c1, c2 := w.open()
		taken := w.takenAndUnpublished(c1)
		for range 300 {
			w.submit(c2, w.fresh(c2))
			w.run(ms)
		}
		news := tap[*wire.Publish](w)
		handed := w.handOver(c2, taken)
		w.await(handed)
		told := slices.ContainsFunc(*news, func(p sighting[*wire.Publish]) bool {
			return slices.ContainsFunc(p.m.Outcomes, func(o wire.Outcome) bool { return o.Signature == taken.Signature })
		})
		w.require(handed.signed() && told, "the hand-over got %v, and the parties had been told: %v", handed.Refusal, told)
	})
}

// A repeat's takeover has shut it out, and it knows that it took nothing.
func TestTheOwnersNextTryIsInDoubtAfterATakeover(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		replies, r := tap[*wire.Shares](w), w.fresh(c1)
		w.mustOffer(c1, r, 1)
		w.kill(c1)
		w.restart((*replies)[0].from)
		w.settle()
		w.mustRefuse(c2, r, service.Retry)
		next := w.sendTry(c2, r, try(2))
		w.await(next)
		w.mustHaveDoubted(next)
	})
}

// A changed message asks first, when the original has reached one of the four seats.
func TestAChangedMessageIsNotInDoubtWhileTheOriginalIsOnItsWay(t *testing.T) {
	for name, delay := range map[string]time.Duration{"it arrives": 60 * ms, "it comes too late": 500 * ms} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				w.heal(set(1, 2, 3, 4))
				w.settle()
				earlier := w.fresh(c1)
				w.mustSign(c1, earlier)
				w.mustSign(c2, earlier) // from now on it takes the other's IDs for repeats
				w.run(25 * time.Second) // and no longer thinks that callers are fleeing an outage
				earlier = w.fresh(c1)
				w.mustSign(c1, earlier)
				w.mustSign(c2, earlier)
				r := w.fresh(c1)
				changed := r
				changed.message += " changed"
				w.filter = func(pc parcel) bool {
					if pc.kind != wire.TypeSpend || pc.from() != c1 || pc.to.owner.peer.Party == 1 {
						return true
					}
					w.after(delay, pc.deliver)
					return false
				}
				original := w.submit(c1, r)[0]
				w.run(20 * ms)
				rival := w.ask(c2, changed)
				w.await(original)
				w.filter = nil
				w.settle()
				signed := w.ask(c1, r).signed()
				w.require(signed == (delay < 100*ms), "the original was signed: %v", signed)
				if signed {
					w.mustHaveGot(rival, service.Conflict)
				} else {
					w.mustHaveDoubted(rival)
				}
			})
		})
	}
}

// Each was told to retry, and has been sent again. To check them all would put off the ones that count.
func TestHandOversThatRanOutOfTimeAreNotChecked(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		taken := w.mustOffer(c1, w.fresh(c1), 1)
		w.takeSilently(taken)
		w.kill(c1)
		c2.slowness[host.Background] = 400 * ms
		for range 100 {
			for range 64 {
				w.handOver(c2, taken)
			}
			w.run(20 * ms)
		}
		w.run(time.Second)
		last := w.handOver(c2, taken)
		w.await(last)
		w.require(last.signed(), "a hand-over that came after the crowd got %v", last.Refusal)
	})
}

// A site is down, so stamps have four seats. Repeats race their first calls from another site, some with another message.
func TestNoRaceLeavesASignedIDInDoubt(t *testing.T) {
	overSeeds(t, 10, func(t *testing.T, w *world) {
		w.size(64, 8)
		w.boot(maxCoordinators)
		w.fill()
		w.heal(set(4, 5, 6, 7))
		w.filter = w.acrossSites
		w.run(25 * time.Second)
		sdks := []*sdk{w.newSDK(2, 3), w.newSDK(3, 2)}
		w.run(time.Second)
		var races [][2]*errand
		for i := range 150 {
			r, ok := sdks[i%2].newRequest()
			w.require(ok, "an SDK has no stamp")
			first := sdks[i%2].sign(r, 2*time.Second)
			if w.run(w.upTo(60 * ms)); w.chance(0.3) {
				r.message += " changed"
			}
			races = append(races, [2]*errand{first, sdks[1-i%2].sign(r, 2*time.Second)})
		}
		unknown := func(e *errand) bool {
			no, _ := errors.AsType[*service.Refusal](e.err)
			return no != nil && (no.Code == service.OutcomeUnknown || no.InDoubt)
		}
		doubtful, signed := 0, 0
		for _, race := range races {
			if w.awaitErrands(race[:]...); unknown(race[0]) || unknown(race[1]) {
				if doubtful++; w.ask(w.coordinators()[0], race[0].request).signed() || w.ask(w.coordinators()[0], race[1].request).signed() {
					signed++
				}
			}
		}
		t.Logf("%d IDs were called unknown, and %d of them were signed", doubtful, signed)
		w.require(signed == 0, "a signed ID was called unknown")
	})
}

func TestAHandOverIsTakenHoweverLateItComes(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		taken := w.takenAndUnpublished(c1)
		for since := w.now; w.now-since < longAbsence && !w.failed(); w.run(5 * time.Second) {
			w.mustDoubtWithin(400*ms, c2, taken.request, 0)
		}
		handed := w.handOver(c2, taken)
		w.await(handed)
		w.require(handed.signed(), "the hand-over got %v", handed.Refusal)
		w.require(w.mustSign(c2, taken.request) == taken.Signature, "the repeat got another signature")
	})
}

// No party hears of the signature, so its caller is not given it.
func TestAnIDOutlastsItsCoordinatorAndOneSigner(t *testing.T) {
	known.Bug(t, "unsigned-id-ends-in-doubt", faultIn(t, func(w *world, c1, c2 *process) error {
		replies, r := tap[*wire.Shares](w), w.fresh(c1)
		w.eaten = 1 << wire.TypePublish
		w.mustRefuse(c1, r, service.Retry)
		w.kill(c1)
		w.restart((*replies)[0].from)
		w.eaten = 0
		w.run(3 * time.Second)
		if c := w.insistOn(c2, r); !c.signed() {
			return fmt.Errorf("with six seats left: %w", c.Refusal)
		}
		return nil
	}))
}

func TestALookupByIDNeedsOnlyOneSigner(t *testing.T) {
	for name, message := range map[string]string{"short": "pay", "large": strings.Repeat("pay", 5000)} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, _ *process) {
				w.stallCopying()
				w.heal(set(1, 2, 3, 4))
				w.settle()
				r := w.fresh(c1)
				r.message, r.path = message, "child"
				signature := w.mustSign(c1, r)
				w.settle()
				w.heal(w.cluster.Everyone())
				for p := range set(2, 3, 4).All() {
					w.replace(p, w.snapshots[p][0])
				}
				w.run(3 * time.Second)
				c := w.ask(c1, lookupOf(r))
				w.require(c.signed() && c.Signature == signature && string(c.Message) == message, "it got %v", c.Refusal)
			})
		})
	}
}

// Three liars show a true signature of the cluster's, with its true stubs, and attest it.
func TestNoLookupGivesAnotherIDsSignature(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		other, replies := w.fresh(c1), tap[*wire.Findings](w)
		w.mustSign(c1, other)
		w.settle()
		w.mustSign(c1, lookupOf(other))
		w.settle()
		i := slices.IndexFunc(*replies, func(s sighting[*wire.Findings]) bool { return s.m.Findings[0].Order != nil })
		lie := (*replies)[i].m.Findings[0]
		lie.Attests = set(1, 2, 3)
		w.rewrite(set(1, 2, 3), finding(lie))
		w.mustDoubt(c1, lookupOf(w.fresh(c1)), 0)
	})
}

// Until a new seat has been told its stamp, its party cannot rule out that it is the ID's.
func TestAClosedIDIsNotInDoubtWhileAnotherStampOpens(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r, joins := w.closedID(c1), tap[*wire.Join](w)
		release := w.hold(func(pc parcel) bool { return pc.kind == wire.TypeJoin })
		w.require(w.runUntil(30*time.Second, func() bool {
			return slices.ContainsFunc(*joins, func(s sighting[*wire.Join]) bool { return s.m.Panel.Kind == ident.KindStamp })
		}), "no stamp was opened")
		w.after(70*ms, release)
		w.mustRefuse(c1, lookupOf(r), service.OutcomeUnknown)
	})
}

// withoutStubs has every result shown as those of 0.6.0 are, so that a lookup by ID takes t holders.
func (w *world) withoutStubs() {
	w.censor = func(message wire.Message) {
		if m, ok := message.(*wire.Findings); ok {
			for i := range m.Findings {
				m.Findings[i].Order = nil
			}
		}
	}
}

func TestALookupOfOneSignersResultIsDeniedWhileFourOthersDisableItsKey(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.signedByFour(c1, set(1, 2, 3, 4))
		w.heal(w.cluster.Everyone())
		for p := range set(2, 3, 4).All() {
			w.replace(p, w.snapshots[p][0])
		}
		w.run(3 * time.Second)
		w.revoke(func(r *policy.Rules) { r.Disabled = w.confirmed }, set(4, 5, 6, 7))
		w.eaten = 1 << wire.TypePolicyCopy // so that the signer does not hear of it
		w.mustRefuse(c1, lookupOf(r), service.Denied)
	})
}
