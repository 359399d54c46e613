package sim

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
)

// Each scenario here is about rule 30: a party that comes back with an old or empty disk copies the signatures that it lacks.

// stallCopying keeps parties from fetching what they lack, until the result is called. A sole copy is still passed on.
// A test of how else a result is spread calls it first, or copying could make up for a fault there.
func (w *world) stallCopying() (resume func()) {
	w.barred |= 1 << wire.TypeFetchRows
	return func() { w.barred &^= 1 << wire.TypeFetchRows }
}

func copyingFrom(p *process) []int { return p.party.Status().Storage.CopyingFrom }

// replaceInTurn gives each party the disk that it had before anything was signed, and waits for it to copy.
func (w *world) replaceInTurn(parties ident.PartySet, between func()) {
	for p := range parties.All() {
		run := w.replace(p, w.snapshots[p][0])
		between()
		w.require(w.runUntil(mending, func() bool { return len(copyingFrom(run)) == 0 }), "%v is still copying", run)
		w.settle()
	}
}

func TestSevenDisksReplacedInTurnLoseNoSignature(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		var requests []request
		var signatures [][64]byte
		old := w.fresh(c1)
		sign := func(r request) {
			if c := w.insistOn(c1, r); c.signed() {
				requests = append(requests, r)
				signatures = append(signatures, c.Signature)
			}
		}
		w.replaceInTurn(w.cluster.Everyone(), func() {
			sign(w.fresh(c1))
			if len(requests) < 6 { // the first stamp has ever fewer seats
				old.id.Name += "+"
				sign(old)
			}
		})
		w.require(len(requests) >= 10, "only %d were signed", len(requests))
		w.crashAll(set(1, 3, 5, 7))
		for i, r := range requests {
			for _, asked := range []request{r, matchOf(r), cancelOf(r)} {
				w.require(w.mustSign(c2, asked) == signatures[i], "%q has another signature", r.id.Name)
			}
		}
		w.heal(w.cluster.Everyone())
		w.settle()
		w.mustRefuse(c2, lookupOf(requests[0]), service.MessageNeeded)
		w.mustRefuse(c2, changed(requests[0]), service.Conflict)
	})
}

// spoilRows has three parties send wrong signatures under the right names, sooner than the others send theirs.
func (w *world) spoilRows() {
	w.rewrite(set(1, 2, 3), func(message wire.Message) {
		if m, ok := message.(*wire.Copy); ok {
			for i := range m.Rows {
				m.Rows[i].Signature[40]++
			}
		}
	})
}

func TestLiarsCopiesHideNoSignature(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		signature := w.mustSign(c1, r)
		w.settle()
		w.spoilRows()
		w.replaceInTurn(set(4, 5, 6, 7), func() {})
		w.require(w.first(7).party.Status().Storage.CopiedTotal > 2*2+1, "no wrong signature was copied")
		w.heal(set(4, 5, 6, 7))
		w.settle()
		for _, asked := range []request{r, matchOf(r), cancelOf(r)} {
			w.require(w.mustSign(c2, asked) == signature, "it has another signature")
		}
	})
}

// A liar has seen the name in a spend, and sends every other party a made-up signature for it.
func TestAMadeUpCopyStopsNoRequest(t *testing.T) {
	for _, op := range []service.Op{service.Sign, service.Cancel} {
		t.Run(map[service.Op]string{service.Sign: "to sign", service.Cancel: "to cancel"}[op], func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				r := w.fresh(c1)
				w.referee.Threat.Broken = set(1)
				row := wire.Row{Handle: w.handleOf(r), Signature: [64]byte{1}}
				for p := range w.cluster.Everyone().Without(1).All() {
					w.send(w.first(1), w.first(p).peer, &wire.Copy{Stamp: r.id.Stamp.Panel, Rows: []wire.Row{row}})
				}
				w.settle()
				findings := tap[*wire.Findings](w)
				w.ask(c2, matchOf(r))
				w.require(slices.ContainsFunc(*findings, func(s sighting[*wire.Findings]) bool { return s.m.Findings[0].Copied }), "no copy was planted")
				if op == service.Cancel {
					w.mustHaveGot(w.insistOn(c2, cancelOf(r)), service.NeverSigned)
				} else {
					w.require(w.mustSign(c2, r) == w.mustSign(c1, r), "it has two signatures")
				}
			})
		})
	}
}

func TestADrainWaitsForAPeerThatIsCopyingFromIt(t *testing.T) {
	warm(t, func(w *world, _, _ *process) {
		resume := w.stallCopying()
		w.wipe(1)
		var refusal error
		w.first(2).step(func(p *process) { p.party.Drain(func(err error) { refusal = err }) })
		w.run(party.DrainWithin + time.Second)
		w.require(refusal != nil && strings.Contains(refusal.Error(), "copying"), "the drain ended with %v", refusal)
		resume()
		w.require(w.runUntil(party.DrainWithin, w.drain(w.first(2))), "the drain has not ended")
		w.require(!slices.Contains(copyingFrom(w.first(1)), 2), "the drain ended before the copying")
	})
}

// Party 1 has lost the signature of one request, and cannot know that there was none for the other.
func TestNoIDIsCalledLostWhileAPartyIsCopying(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.fresh(c1)
		w.mustSign(c1, w.fresh(c1))
		w.crashAll(w.cluster.Everyone())
		resume := w.stallCopying()
		w.wipe(1)
		w.mustDoubt(c1, r, set(1))
		resume()
		w.run(20 * time.Second)
		w.mustRefuse(c1, r, service.OutcomeUnknown)
	})
}

func (w *world) handleOf(r request) wire.Handle {
	return check.Handle(r.id.Name, approval.Sign(w.cluster.ID, r.id, r.key, r.path, sha256.Sum256([]byte(r.message))))
}
