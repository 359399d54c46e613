package freezes

import (
	"errors"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
)

// A courier copies the records to a successor, and is not trusted to. The successor signs only once
// t old parties have endorsed its estate, and one of those has each freeze that was done.
// So they endorse it, and deal keys, only once every new party has signed for the same table as theirs.

func (k *Keeper) serveCourier(from ident.Peer, m *wire.FreezeCall, reply replier) {
	latest := k.cfg.Latest()
	switch {
	case latest.Predecessor == nil || latest.Retired:
		reply.refuse(wire.FreezeLater, errors.New("it knows of no succession"))
	case m.Step == wire.FreezeFetch:
		k.give(m, reply)
	case m.Step == wire.FreezeSum:
		k.signSum(reply)
	case m.Step == wire.FreezeCarried && k.taker().Party(m.Party) != nil:
		shown, taker := k.carried[from], k.taker()
		shown[m.Party] = carriage{} // without a signature, the courier takes back what it showed
		if freeze.Holds.By(taker, m.Party, m.Digest, m.Signature) {
			shown[m.Party] = carriage{taker.Cluster().ID, m.Digest}
		}
		k.carried[from] = shown
		reply(wire.FreezeReply{})
	default:
		reply.refuse(wire.FreezeDenied, errMalformed)
	}
}

// taker is the epoch that takes this one's keys. It may have a successor of its own by now.
func (k *Keeper) taker() *manifest.Manifest {
	for e := range k.cfg.Latest().Epochs() {
		if e.Predecessor != nil && e.Source().Cluster() == k.cfg.Cluster {
			return e
		}
	}
	return k.cfg.Latest()
}

func (k *Keeper) signSum(reply replier) {
	k.keep(nil, func(err error) {
		if err != nil {
			reply.refuse(wire.FreezeLater, err)
			return
		}
		k.sumUp(func(sum ident.Digest, err error) {
			if err != nil {
				reply.refuse(wire.FreezeLater, err)
				return
			}
			reply(wire.FreezeReply{Digest: sum, Signature: freeze.Holds.Sign(k.cfg.Secret.Identity(), sum)})
		})
	})
}

// Carried reports whether every party of a successor has all that this one has.
func (k *Keeper) Carried(successor ident.Cluster) bool {
	if !k.CaughtUp() {
		return false
	}
	if k.Table.Weight() == 0 {
		return true
	}
	for _, shown := range k.carried {
		if k.matches(&shown, successor) {
			return true
		}
	}
	return false
}

func (k *Keeper) matches(shown *carriages, successor ident.Cluster) bool {
	for p := range successor.Everyone().All() {
		if k.sumToCarry == nil || shown[p] != (carriage{successor.ID, *k.sumToCarry}) {
			return false
		}
	}
	return true
}
