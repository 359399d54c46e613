package sim

import (
	"testing"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// poison has a coordinator publish an invalid signature of a request to every party.
func (w *world) poison(from *process, r request) {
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

// The referee sees to it that the retry's signature is the first one.
func TestAnInvalidResultErasesNoShare(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.loseResults()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.poison(c1, r)
		w.kill(c1)
		w.eaten = 0
		w.mustSign(c2, r)
		w.reached(TakeoverRevived)
		w.settle()
		w.heal(0)
		w.heal(w.cluster.Everyone())
		w.settle()
		w.mustSign(c2, r)
	})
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
		release := w.hold(func(pc parcel) bool { return pc.kind == wire.TypePublish && pc.from() == c1 })
		w.feignStorage(func(from *process) bool { return from == c1 })
		w.mustSign(c1, r)
		w.poison(c2, r)
		release()
		w.settle()
		w.heal(0) // every stamp closes, and every share that was kept is gone
		w.heal(w.cluster.Everyone())
		w.settle()
		w.mustSign(c2, lookupOf(r)) // which disputes nothing
		w.mustSign(c2, r)
	})
}
