package freezes

import (
	"errors"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// A courier copies the records to a successor, and is not trusted to. The successor signs only once
// t old parties have endorsed its estate, and one of those has each freeze that was done.
// So they endorse it, and deal keys, only once every new party has signed for the same table as theirs.
// A later freeze is done only once the successor has synced it, so the handover waits for none of those.

var errUntaken = errors.New("it obeys the change, but its epoch has a successor, whose parties must take that too; start them")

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
		last, id := shown[m.Party], taker.Cluster().ID
		shown[m.Party] = carriage{} // without a signature, the courier takes back what it showed
		if freeze.Holds.By(taker, m.Party, m.Digest, m.Signature) {
			shown[m.Party] = carriage{id, m.Digest, k.isLevel(last, id) || k.isLevel(carriage{epoch: id, sum: m.Digest}, id)}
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

func (k *Keeper) isLevel(c carriage, successor ident.ClusterID) bool {
	return c.epoch == successor && (c.level || k.sumToCarry != nil && c.sum == *k.sumToCarry)
}

// carryAgain is for a table that has gained something which a successor may lack.
func (k *Keeper) carryAgain() {
	k.sumToCarry = nil
	clear(k.carried)
}

func (k *Keeper) mustCarry(n news) bool {
	return k.cfg.Revision().Find(n.Epoch) != nil && !k.afterSuccessor.has(wire.RecordName(n.id[:]))
}

// mayMissSuccessor reports whether the party may have signed its estate without a record, and lacks the successor's word for that.
func (k *Keeper) mayMissSuccessor(r *freeze.Record, taken []freeze.Signature) bool {
	latest := k.cfg.Latest()
	if !k.cfg.Succeeded() || k.cfg.Revision().Find(r.Epoch) == nil {
		return false
	}
	var all freeze.Signatures
	copy(all[:], taken)
	return latest.Cluster() == k.cfg.Cluster || freeze.Synced.Signers(latest, r.ID(), &all) < policy.Revokers(latest.Cluster())
}

func (k *Keeper) matches(shown *carriages, successor ident.Cluster) bool {
	for p := range successor.Everyone().All() {
		if !k.isLevel(shown[p], successor.ID) {
			return false
		}
	}
	return true
}
