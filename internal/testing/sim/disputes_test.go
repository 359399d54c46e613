package sim

import (
	"testing"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// poison has a coordinator publish an invalid signature of a request to every party.
func (w *world) poison(from *process, r request) {
	w.referee.Threat.Dishonest = true
	c := w.newCall(from, r)
	subject := wire.Subject{Client: c.Client, Stamp: r.id.Stamp.Panel, Name: r.id.Name, Key: r.key, Path: r.path}
	eaten := w.eaten
	w.eaten = 0
	for _, p := range w.parties() {
		o := wire.Outcome{Subject: subject, MessageHash: c.MessageHash, Signature: frost.Signature{1}, Tag: c.Tags[p.peer.Party-1]}
		from.Send(p.peer, &wire.Publish{Outcomes: []wire.Outcome{o}})
	}
	w.eaten = eaten
	w.run(600 * ms)
}

func TestAnInvalidResultBlocksNoRequest(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r := w.fresh(c1)
		w.poison(c1, r)
		w.mustSign(c2, r)
		w.settle()
		r.op = service.Lookup
		w.mustSign(c1, r)
	})
}

func TestAnInvalidResultThatComesFirstIsReplaced(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r := w.fresh(c1)
		release := w.hold(func(pc parcel) bool { return informs(pc) && pc.kind == wire.TypeVoted })
		c := w.submit(c1, r)[0]
		w.shortly(wire.TypeVoted, c1.pause)
		w.run(100 * ms)
		w.poison(c2, r)
		release()
		w.settle()
		w.kill(c1)
		w.require(!c.signed(), "the coordinator had a hand in it")
		w.heal(0) // every stamp closes
		w.heal(w.cluster.Everyone())
		w.settle()
		w.mustSign(c2, lookupOf(r)) // which disputes nothing
		w.mustSign(c2, r)
	})
}
