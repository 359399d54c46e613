package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// These scenarios show what a dishonest coordinator can still do.

// inquire has a coordinator put a question of its own making to every party.
func (w *world) inquire(from *process, r request, purpose wire.Purpose, turn wire.Turn) {
	c := w.newCall(from, r)
	subject := wire.Subject{Client: c.Client, Stamp: r.id.Stamp.Panel, Name: r.id.Name, Key: r.key, Path: r.path}
	for _, p := range w.parties() {
		q := wire.Question{Subject: subject, Purpose: purpose, MessageHash: c.MessageHash, Turn: turn, Tag: c.Tags[p.peer.Party-1]}
		from.Send(p.peer, &wire.Inquiry{Ticket: 1, Questions: []wire.Question{q}})
	}
	w.run(100 * ms)
}

func TestAnIDSeizedWithTheHighestBallotCanStillBeCancelled(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.referee.Threat.Dishonest = true
		r := w.fresh(c1)
		w.inquire(c1, r, wire.Prepare, wire.Turn{Round: math.MaxUint32, Serial: math.MaxUint64})
		w.mustRefuse(c2, cancelOf(r), service.NeverSigned)
		w.inquire(c1, r, wire.Prepare, wire.Turn{Round: math.MaxUint32, Serial: math.MaxUint64})
		w.mustRefuse(c2, r, service.Cancelled)
	})
}

func TestAnIDSeizedWithTheHighestBallotIsSignedOnceItsSeizerHasGone(t *testing.T) {
	for _, round := range []uint32{1 << 31, math.MaxUint32 - 1, math.MaxUint32} {
		for seizer := range 2 { // since the owner decides between ballots of one round
			t.Run(fmt.Sprint("round ", round, " by ", seizer), func(t *testing.T) {
				warm(t, func(w *world, _, _ *process) {
					w.referee.Threat.Dishonest = true
					dishonest, honest := w.coordinators()[seizer], w.coordinators()[1-seizer]
					r := w.fresh(dishonest)
					w.inquire(dishonest, r, wire.Prepare, wire.Turn{Round: round, Serial: math.MaxUint64})
					w.kill(dishonest)
					w.mustSign(honest, r)
				})
			})
		}
	}
}

func TestATakeoverInTheLastRoundAdoptsTheSignatureThatWasChosen(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.referee.Threat.Dishonest = true
		r := w.fresh(c1)
		w.loseResults()
		first := w.mustSign(c1, r)
		w.eaten = 0
		w.inquire(c1, r, wire.Prepare, wire.Turn{Round: math.MaxUint32, Serial: math.MaxUint64})
		w.kill(c1)
		w.require(w.mustSign(c2, r) == first, "the request got another signature")
		w.reached(VoteReported)
	})
}

func TestAnInvalidResultDisplacesNoSignatureThatWasGiven(t *testing.T) {
	for name, c := range map[string]struct {
		op     service.Op
		remain ident.PartySet // the others restart
	}{
		"a repeat": {service.Sign, 0}, "a cancel": {service.Cancel, 0}, "a lookup by message": {service.Match, 0},
		"a repeat, with six seats left":   {service.Sign, set(2, 3, 4, 5, 6, 7)},
		"a repeat, with three seats left": {service.Sign, set(2, 3, 4)},
	} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				w.barred |= 1<<wire.TypeSpread | 1<<wire.TypeOrphans
				r, signature, _, _ := w.storedByTwo(c1)
				w.poison(c2, r)
				w.heal(c.remain)
				w.heal(w.cluster.Everyone())
				w.settle()
				asked := r
				asked.op = c.op
				got := w.insistOn(c2, asked)
				w.require(got.signed() && got.Signature == signature, "it got another signature, or %v", got.Refusal)
				w.crashAll(w.cluster.Everyone())
				w.wipe(1)
				w.require(w.mustSign(c2, r) == signature, "another signature was stored")
			})
		})
	}
}

func TestAPartyThatIsCutOffShowsARevokedClientNothing(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.settle()
		w.leaveOneLane(5, 6, 7)
		w.filter = func(pc parcel) bool { return pc.kind != wire.TypePolicyCopy || pc.from().peer.IsParty() } // no coordinator relays them
		w.revoke(func(r *policy.Rules) { r.Clients = nil }, set(1, 2, 3, 4))
		w.settle()
		w.settle()
		replies := tap[*wire.Findings](w)
		w.inquire(c1, r, wire.Recall, wire.Turn{})
		w.require(len(*replies) >= 4, "only %d parties replied", len(*replies))
		for _, s := range *replies {
			shown := slices.ContainsFunc(s.m.Findings, func(f wire.Finding) bool { return f.Result != nil })
			w.require(!shown, "%v gave the coordinator a revoked client's signature", s.from)
		}
	})
}
