package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Two requests are told to retry before any party has seen them. Some parties then restart, or stay
// down. Each coordinator must say all that the seats which are left can know, at the first asking.
func TestARefusedRequestEndsClearlyAfterRestarts(t *testing.T) {
	for _, c := range []struct{ seats, restarted, down int }{
		{7, 3, 0}, {7, 0, 3}, {7, 1, 2}, {5, 1, 0}, {7, 4, 0}, {7, 7, 0}, {7, 2, 2}, {7, 4, 3}, {4, 1, 0}, {4, 0, 1}, {5, 1, 1},
	} {
		for _, via := range []string{"the same", "another", "a new"} {
			t.Run(fmt.Sprintf("%+v at %s coordinator", c, via), func(t *testing.T) {
				scenario(t, func(w *world) {
					c1, c2 := w.open()
					w.heal(w.cluster.Everyone() & (1<<(c.seats+1) - 1))
					w.settle()
					toSign, toCancel := w.fresh(c1), w.fresh(c1)
					w.filter = func(pc parcel) bool { return pc.kind != wire.TypeSpend }
					w.mustRefuse(c1, toSign, service.Retry)
					w.mustRefuse(c1, toCancel, service.Retry)
					w.heal(w.cluster.Everyone())
					for i, p := range w.parties()[:c.restarted+c.down] {
						if w.kill(p); i < c.restarted {
							w.revive(p)
						}
					}
					asked := map[string]*process{"the same": c1, "another": c2, "a new": c2}[via]
					if via == "a new" {
						asked = w.restart(c2)
					}
					w.run(4 * time.Second)
					switch down := w.cluster.Everyone() & (1<<(c.restarted+c.down+1) - 1<<(c.restarted+1)); {
					case c.seats-c.restarted-c.down >= w.cluster.Threshold:
						w.mustSign(asked, toSign)
						if down != 0 {
							w.mustDoubt(asked, cancelOf(toCancel), down)
							w.heal(w.cluster.Everyone())
							w.run(4 * time.Second)
						}
						w.mustRefuse(asked, cancelOf(toCancel), service.NeverSigned)
					case c.restarted == c.seats || down == 0:
						w.mustRefuse(asked, toSign, service.OutcomeUnknown)
						w.mustRefuse(asked, cancelOf(toCancel), service.OutcomeUnknown)
					default:
						w.mustDoubt(asked, toSign, down)
						w.mustDoubt(asked, cancelOf(toCancel), down)
					}
				})
			})
		}
	}
}

// Only four parties have the result, and a coordinator that has just started reaches three of them.
func TestANewCoordinatorDeniesNothingBeforeItHasMetTheParties(t *testing.T) {
	scenario(t, func(w *world) {
		w.withoutStubs()
		c1, c2 := w.open()
		w.heal(set(1, 2, 3, 4))
		w.settle()
		r := w.fresh(c1)
		signature := w.mustSign(c1, r)
		w.heal(w.cluster.Everyone())
		w.settle()
		w.kill(c2)
		w.filter = func(pc parcel) bool { return pc.from().peer.Party != 1 || pc.to.owner.peer.Coordinator != 2 }
		c2 = w.revive(c2)
		w.run(100 * ms)
		early := w.ask(c2, lookupOf(r))
		w.require(!early.final() && !early.inDoubt(), "it got %v", early.Refusal)
		w.filter = nil
		w.run(300 * ms)
		w.require(w.mustSign(c2, lookupOf(r)) == signature, "another signature was found")
		w.kill(w.first(1))
		c2 = w.restart(c2)
		w.settle()
		w.mustDoubt(c2, lookupOf(r), set(1))
	})
}

// One of the four that have the result is slow to read it.
func TestALookupWaitsForThePartyThatItNeeds(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.heal(set(1, 2, 3, 4))
		w.settle()
		r := w.fresh(c1)
		signature := w.mustSign(c1, r)
		w.settle()
		w.filter = func(pc parcel) bool {
			slow := pc.kind == wire.TypeFindings && pc.from().peer.Party == 1
			if slow {
				w.after(300*ms, pc.deliver)
			}
			return !slow
		}
		w.require(w.mustSign(c2, lookupOf(r)) == signature, "another signature was found")
	})
}

// Some parties are forked, and each coordinator sees one side. The SDK prefers the one that did not make the ID.
func TestTheSDKAsksTheStampsCoordinatorBeforeItReportsDoubt(t *testing.T) {
	t.Run("four are forked", func(t *testing.T) { askAcrossAFork(t, set(1, 2, 3, 4), service.Retry) })
	t.Run("all are forked", func(t *testing.T) { askAcrossAFork(t, set(1, 2, 3, 4, 5, 6, 7), service.OutcomeUnknown) })
}

func askAcrossAFork(t *testing.T, forked ident.PartySet, copiesSay service.Code) {
	t.Helper()
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		for _, p := range w.parties() {
			p.side = 1
		}
		c1.side, c2.side = 1, 2
		for p := range forked.All() {
			w.fork(p, w.disks[p].snapshot(), 2)
		}
		w.run(5 * time.Second)
		s := w.newSDK(2, 1)
		w.run(time.Second)
		w.mustRefuse(c2, w.fresh(c1), copiesSay)
		e := s.sign(w.fresh(c1), time.Second)
		w.awaitErrands(e)
		w.require(e.signed() && e.ended-e.began < promise, "it got %v after %v", e.err, e.ended-e.began)

		// A stamp that has really closed is still refused.
		r := w.fresh(c1)
		for _, p := range w.all(func(p *process) bool { return p.side == 1 && p.peer.IsParty() }) {
			w.restart(p)
		}
		e = s.sign(r, 5*time.Second)
		w.awaitErrands(e)
		why, _ := errors.AsType[*service.Refusal](e.err)
		w.require(why != nil && why.Code == service.OutcomeUnknown, "a closed stamp gave %v", e.err)
	})
}
