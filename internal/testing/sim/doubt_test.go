package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// outcome_unknown has its caller sign under a new ID. So it must not be said while a signature is on its way.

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
