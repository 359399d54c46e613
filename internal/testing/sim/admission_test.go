package sim

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/policy"
)

// rollBackAll puts every party on the disk that it has now, once something has happened.
func (w *world) rollBackAll(after func()) {
	var disks [ident.MaxParties + 1]*disk
	for p := range w.cluster.Everyone().All() {
		disks[p] = w.snapshot(p)
	}
	after()
	for p := range w.cluster.Everyone().All() {
		w.replace(p, disks[p])
	}
}

// answersTo counts the parties' answers to one request of each kind that could show a frozen or revoked key as live,
// and their refusals that name the gate.
func (w *world) answersTo(via *process) (answers, refusals int) {
	count := func(asked, bare bool, why string) {
		gated := bare && strings.Contains(why, "this coordinator has kept")
		answers, refusals = answers+btoi(asked && !gated), refusals+btoi(asked && gated)
	}
	const ticket = 1 << 40
	keys, states, holdings := tap[*wire.KeyAnswer](w), tap[*wire.FreezeReply](w), tap[*wire.Acknowledgement](w)
	for _, p := range w.parties() {
		via.step(func(via *process) {
			via.Send(p.peer, &wire.KeyQuery{Ticket: ticket, Kind: wire.QueryFindAll})
			via.Send(p.peer, &wire.FreezeCall{Ticket: ticket, Step: wire.FreezeRead})
			via.Send(p.peer, &wire.Challenge{Ticket: ticket})
		})
	}
	w.settle()
	for _, s := range *keys {
		count(s.m.Ticket == ticket, s.m.Verdict == wire.KeyLater && len(s.m.Keys) == 0, s.m.Doubt)
	}
	for _, s := range *states {
		count(s.m.Ticket == ticket, s.m.Verdict == wire.FreezeLater && len(s.m.States) == 0, s.m.Detail)
	}
	return answers + len(*holdings), refusals
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

func TestNoRequestIsServedBeforeWhatItsCoordinatorKnows(t *testing.T) {
	for _, slow := range []wire.Type{wire.TypeFreezeReply, wire.TypePolicyCopy} {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, _ := w.open()
				key := w.confirmed[0]
				var release func()
				w.rollBackAll(func() {
					if slow == wire.TypeFreezeReply {
						w.appointOwner()
						_, no := w.freeze(c1, freeze.Target{Key: key})
						w.require(no == nil, "the freeze gives %v", no)
					} else {
						w.revoke(func(r *policy.Rules) { r.Disabled = append(r.Disabled, key) }, w.cluster.Everyone())
					}
					w.settle()
					release = w.hold(func(pc parcel) bool { return pc.kind == slow && !pc.from().peer.IsParty() })
				})
				w.run(65_000 * ms) // so that the gate alone holds the requests up, and no tally
				w.require(w.first(1).party.Status().Ready && !c1.coordinator.Ready(), "the parties are not ready, or their coordinator is")
				answers, refusals := w.answersTo(c1)
				w.require(answers == 0 && refusals == 2*w.cluster.Parties, "%d requests are answered, and %d refused", answers, refusals)
				said := tap[*wire.StatusReply](w)
				c1.step(func(c *process) { c.Send(w.first(1).peer, &wire.StatusQuery{}) })
				w.settle()
				w.require(len(*said) == 1 && bytes.Contains((*said)[0].m.JSON, []byte("this coordinator has kept")), "the status does not name the gate")
				release()
				w.run(5000 * ms)
				answers, _ = w.answersTo(c1)
				w.require(answers == 3*w.cluster.Parties, "requests are still not answered")
				r := w.fresh(c1)
				r.key = key
				w.mustRefuse(c1, r, service.Denied)
			})
		})
	}
}

func TestACoordinatorThatWithholdsWhatItListsHoldsUpNoOther(t *testing.T) {
	scenario(t, func(w *world) {
		c1, liar := w.open()
		w.appointOwner()
		frozen := w.confirmed[0]
		w.rollBackAll(func() {
			_, no := w.freeze(c1, freeze.Target{Key: frozen})
			w.require(no == nil, "the freeze gives %v", no)
			w.settle()
			w.filter = func(pc parcel) bool {
				m, _ := wire.Decode(pc.encoded)
				reply, is := m.(*wire.FreezeReply)
				return !is || pc.from() != liar || reply.Last.Version > 0 // which only a page of names has
			}
		})
		for p := range set(5, 6, 7).All() {
			w.kill(w.first(p))
		}
		w.run(5000 * ms)
		r := w.fresh(c1)
		r.key = w.confirmed[1]
		w.mustSign(c1, r)
		r = w.fresh(c1)
		r.key = frozen
		w.mustRefuse(c1, r, service.Denied)
	})
}

func TestProofOfALostFreezeStopsAPartyOnlyForItsFirstMinute(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.appointOwner()
		w.rollBackAll(func() {
			_, no := w.freeze(c1, freeze.Target{Key: w.confirmed[0]})
			w.require(no == nil, "the freeze gives %v", no)
			w.settle()
			w.filter = func(pc parcel) bool { return pc.kind != wire.TypeFreezeReply || pc.from().peer.IsParty() }
			w.kill(c2)
		})
		stale := w.startCoordinator(2)
		w.run(50_000 * ms)
		why := w.first(1).party.Status().Reason
		w.require(!stale.coordinator.Ready() && strings.Contains(why, "fewer freezes"), "the parties say %q", why)
		w.run(15_000 * ms)
		r := w.fresh(stale)
		r.key = w.confirmed[1]
		w.mustSign(stale, r)
	})
}
