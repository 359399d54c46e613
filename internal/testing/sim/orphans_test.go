package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// unpublished has a coordinator return a signature of which no party is told.
func (w *world) unpublished(via *process) (request, [64]byte) {
	w.hold(func(pc parcel) bool { return pc.from() == via && wire.Type(pc.encoded[0]) == wire.TypePublish })
	w.feignStorage(func(from *process) bool { return from == via })
	r := w.fresh(via)
	return r, w.mustSign(via, r)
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

func TestASignatureOutlivesItsCoordinatorAndItsStamp(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, c2 := w.open()
		r, signature := w.unpublished(c1)
		w.kill(c1)
		w.run(6 * time.Second)
		w.mustKeep(c2, r, signature)
	})
}

func TestStoppingEveryPartyLosesNoSignature(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, c2 := w.open()
		r, signature := w.unpublished(c1)
		running := 0
		for _, party := range w.all(func(p *process) bool { return p.peer.IsParty() }) {
			running++
			party.step(func(p *process) {
				p.party.Finish(func() {
					running--
					w.after(0, party.pause)
				})
			})
		}
		w.require(w.runUntil(time.Second, func() bool { return running == 0 }), "%d parties have not finished", running)
		w.mustKeep(c2, r, signature)
	})
}

// Nobody can rebuild the signature meanwhile, nor afterwards without the party that drains.
func TestADrainWaitsForAMemberThatIsAway(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		shares := tap[*wire.Shares](w)
		r, signature := w.unpublished(c1)
		leaving, away := (*shares)[0].from, (*shares)[1].from
		w.kill(c1)
		away.pause()
		drained := w.drain(leaving)
		if w.runUntil(2*time.Second, drained) {
			w.kill(leaving)
		}
		away.resume()
		w.require(w.runUntil(5*time.Second, drained), "the drain has not ended")
		w.settle()
		w.require(w.mustSign(c2, r) == signature, "a retry got another signature")
	})
}
