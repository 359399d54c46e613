package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// storedByTwo has a coordinator give a signature that only two of its signers know to be chosen, and kills that coordinator.
func (w *world) storedByTwo(via *process) (r request, signature [64]byte, holders, others []*process) {
	shares := tap[*wire.Shares](w)
	w.filter = func(pc parcel) bool {
		return !informs(pc) || slices.ContainsFunc((*shares)[:2], func(s sighting[*wire.Shares]) bool { return s.from == pc.to.owner })
	}
	r = w.fresh(via)
	signature = w.mustSign(via, r)
	w.kill(via)
	w.run(50 * ms)
	w.filter = nil
	for _, s := range *shares {
		others = append(others, s.from)
	}
	return r, signature, others[:2], others[2:]
}

// mustKeep restarts every party, which closes every stamp, and asks for a signature by its request and by its ID alone.
func (w *world) mustKeep(via *process, r request, signature [64]byte) {
	parties := w.all(func(p *process) bool { return p.peer.IsParty() })
	for _, p := range parties {
		w.cutPower(p)
	}
	for _, p := range parties {
		w.revive(p)
	}
	w.run(5 * time.Second)
	w.require(w.mustSign(via, r) == signature, "a retry got another signature")
	w.require(w.mustSign(via, request{id: r.id, op: service.Lookup}) == signature, "a lookup got another signature")
}

func TestASignatureOutlivesItsCoordinatorItsStampAndItsFirstDisks(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, c2 := w.open()
		w.barred |= 1 << wire.TypeSpread
		r, signature, holders, _ := w.storedByTwo(c1)
		w.run(6 * time.Second)
		for _, p := range holders {
			w.wipe(p.peer.Party)
		}
		w.mustKeep(c2, r, signature)
	})
}

func TestASignatureOutlivesItsCoordinatorAndAllItsSigners(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, c2 := w.open()
		r, signature, holders, others := w.storedByTwo(c1)
		w.settle()
		for _, p := range slices.Concat(holders, others) {
			w.wipe(p.peer.Party)
		}
		w.settle()
		w.require(w.mustSign(c2, r) == signature, "a retry got another signature")
	})
}

func TestStoppingEveryPartyLosesNoSignature(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, c2 := w.open()
		r, signature, _, _ := w.storedByTwo(c1)
		running := 0
		for _, member := range w.parties() {
			running++
			member.step(func(p *process) {
				p.party.Finish(func() {
					running--
					w.after(0, member.pause)
				})
			})
		}
		w.require(w.runUntil(party.FinishWithin, func() bool { return running == 0 }), "%d parties have not finished", running)
		w.mustKeep(c2, r, signature)
	})
}

func TestASignerFetchesItsResultBeforeItStops(t *testing.T) {
	for name, stop := range map[string]func(*world, *process) (stopped func() bool){
		"drained": (*world).drain,
		"not drained": func(_ *world, member *process) func() bool {
			member.step(func(p *process) { p.party.Finish(func() { p.drained = true }) })
			return func() bool { return member.drained }
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				w.stallCopying()
				c1, c2 := w.open()
				w.barred |= 1 << wire.TypeSpread
				r, signature, holders, others := w.storedByTwo(c1)
				w.require(w.runUntil(2*time.Second, stop(w, others[0])), "it has not stopped")
				for _, p := range slices.Concat(holders, others) {
					w.cutPower(p)
				}
				w.revive(others[0])
				for _, p := range append(holders, others[1]) {
					w.wipe(p.peer.Party)
				}
				w.mustKeep(c2, r, signature)
			})
		})
	}
}
