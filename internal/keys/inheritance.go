package keys

import (
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxOffers bounds the transcripts of a handover that await a certificate. Unlike
// one that makes keys, such a transcript holds no label, and can be made again.
const maxOffers = 2 * carryQuota

var (
	errFirstEpoch = errors.New("its epoch has no predecessor")
	errRetired    = errors.New("its manifest says that the last epoch is retired")
	errAwaiting   = errors.New("it awaits the keys of the last epoch; run `oncesig succession run`")
)

// inheritance is a new party's side of a handover (rules 22 to 24).
type inheritance struct {
	predecessor *dkg.Roster           // nil in the first epoch
	retired     bool                  // whoever still has the predecessor's secrets is then a thief
	inherited   map[ident.Digest]*run // by the old transcript's ID
	offers      []*lock               // oldest first
	closing     *run
	estate      int  // keys, by the closing
	ended       bool // it has the closing, and has fetched what came before
}

// Awaiting reports whether the party's epoch still waits for its predecessor's keys.
func (k *Holder) Awaiting() bool { return k.predecessor != nil && !k.ended }

// noteHandover records what a run that the party now holds has brought.
func (k *Holder) noteHandover(r *run, s *shareSet) {
	for _, source := range s.sources {
		k.inherited[source] = r
	}
	if len(s.keys) == 0 {
		k.closing, k.estate = r, s.estate
	}
}

// superfluous reports whether a handover's transcript repeats anything that the party
// has. A courier could otherwise fill the disks with sharings of the same keys.
func (k *Holder) superfluous(t *dkg.Transcript) bool {
	if t.Closes() {
		return k.closing != nil
	}
	return slices.ContainsFunc(t.Sources, func(id ident.Digest) bool { return k.inherited[id] != nil && !k.inherited[id].lost })
}

// pruneOffers forgets the offers that are of no more use, and the oldest of too many.
func (k *Holder) pruneOffers() {
	excess := len(k.offers) - maxOffers
	k.offers = slices.DeleteFunc(k.offers, func(l *lock) bool {
		if excess--; excess < 0 && !k.superfluous(l.transcript) {
			return false
		}
		clear(l.keys)
		delete(k.locks, l.transcript.ID)
		return true
	})
}

func (k *Holder) onDisk(r *run) bool {
	if r == nil {
		return false
	}
	_, err := k.durable(r)
	return err == nil
}

func (k *Holder) held(m *wire.HeldQuery, reply carrier) {
	answer := wire.HandoverReply{Ended: k.ended && k.onDisk(k.closing)}
	if k.saveErr != nil {
		reply.run().refuse(wire.KeyFailed, diskError(k.saveErr))
		return
	}
	for _, source := range m.Sources {
		answer.Held = append(answer.Held, k.onDisk(k.inherited[source]))
	}
	reply(answer)
}

// inherit checks the old parties' dealings, and endorses their sum once that is on disk.
func (k *Holder) inherit(m *wire.Inherit, reply carrier) {
	switch {
	case k.predecessor == nil:
		reply.run().refuse(wire.KeyFailed, errFirstEpoch)
		return
	case k.retired:
		reply.run().refuse(wire.KeyFailed, errRetired)
		return
	}
	var t *dkg.Transcript
	var keys []dkg.Key
	var err error
	k.host.Work(host.Background, func() {
		t, keys, err = k.member.Inherit(k.predecessor, m.Serial, m.Dealers, m.Sources, m.Dealings)
	}, func() {
		if err == nil {
			k.offer(&lock{transcript: t, keys: keys}, reply.run())
			return
		}
		k.host.Log().Error("a handover failed", "err", err)
		var blame ident.Party
		if bad, ok := errors.AsType[*dkg.DealerError](err); ok {
			blame = bad.Dealer
		}
		responder(func(r wire.RunReply) { reply(wire.HandoverReply{RunReply: r, Blame: blame}) }).refuse(wire.KeyFailed, err)
	})
}

func (k *Holder) offer(l *lock, reply responder) {
	t := l.transcript
	switch {
	case k.byID[t.ID] != nil:
		clear(l.keys)
		k.whenSaved(k.byID[t.ID], func(r wire.RunReply) {
			if r.Verdict == wire.KeyDone {
				r.ID, r.Endorsement = t.ID, k.member.Endorse(dkg.Stored, t.ID)
			}
			reply(r)
		})
		return
	case !t.Closes() && k.superfluous(t):
		clear(l.keys)
		reply.refuse(wire.KeyLater, errors.New("it has some of those keys already"))
		return
	case k.locks[t.ID] == nil:
		k.pruneOffers()
		k.addLock(l)
	}
	l = k.locks[t.ID]
	l.fetchAfter = k.host.Now() + certifyWait
	k.endorse(l, reply, dkg.Record{})
}

// close endorses the end of the handover, if the party has on disk just the keys
// that t old parties say they left.
func (k *Holder) close(m *wire.Close, reply responder) {
	if k.predecessor == nil {
		reply.refuse(wire.KeyFailed, errFirstEpoch)
		return
	}
	t, witnesses := k.member.Closing(m.Estate), 0
	k.host.Work(host.Background, func() {
		for i, left := range m.Left {
			if k.predecessor.Endorsed(dkg.Left, t.ID, ident.Party(i+1), left) {
				witnesses++
			}
		}
	}, func() {
		if witnesses < k.predecessor.Cluster.Threshold {
			reply.refuse(wire.KeyFailed, fmt.Errorf("only %d old parties say that those are all the keys", witnesses))
			return
		}
		k.sumUp(k.member.Roster, func(own dkg.Estate) {
			if own != m.Estate || k.unsavedBytes > 0 {
				reply.refuse(wire.KeyLater, fmt.Errorf("it has %d keys, which are not yet the %d that were left", own.Keys, m.Estate.Keys))
				return
			}
			k.offer(&lock{transcript: t}, reply)
		})
	})
}
