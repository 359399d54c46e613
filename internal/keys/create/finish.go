package create

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A stored run is usually finished when its call is repeated. But its certificate may have been lost with other parties' disks,
// and a client that has its key repeats nothing. So while a party waits for locks, each holder of one takes the coordinator's part.

// finishAgain is longer than a fresh lock keeps a party from fetching the certificate.
const finishAgain = 2 * time.Second

// finishing is one try at a lock's certificate.
type finishing struct {
	number  int // of the try
	id      ident.Digest
	ticket  wire.Ticket
	until   time.Duration
	waiting ident.PartySet
	stored  []dkg.Endorsement
}

// finishLocks begins the next try, if one is due. Locks take turns, since a broken party can leave one that never ends.
func (k *Maker) finishLocks() {
	now := k.host.Now()
	underWay := now < k.finishing.until && k.store.LockOf(k.finishing.id) != nil
	if underWay || !k.store.Locked() || !k.Copier.LocksAwaited() {
		return
	}
	locks := k.store.MakingLocks()
	l := locks[k.finishing.number%len(locks)]
	ticket := host.NewTicket(k.host)
	k.finishing = finishing{
		number:  k.finishing.number + 1,
		id:      l.Transcript.ID,
		ticket:  ticket,
		until:   now + finishAgain,
		waiting: k.member.Cluster.Everyone(),
		stored:  make([]dkg.Endorsement, k.member.Cluster.Parties),
	}
	checked := dkg.Record{Endorsements: l.Checked, Transcript: l.Transcript.Bytes}
	k.commit(&store.Lock{Transcript: l.Transcript, Checked: l.Checked}, nil, func(own wire.RunReply) {
		if own.Verdict != wire.KeyDone {
			return
		}
		own.Ticket = ticket
		k.Stored(k.Self, &own)
		for _, peer := range k.Copier.Peers() {
			if peer.Cell == k.Self.Cell {
				k.host.Send(peer, &wire.Store{Ticket: ticket, Checked: checked, Witness: k.Self.Party, Stored: own.Endorsement})
			}
		}
	})
}

// Stored takes a peer's answer to a Store that this party sent. A false one spoils only that try.
func (k *Maker) Stored(from ident.Peer, m *wire.RunReply) {
	f := &k.finishing
	if m.Ticket != f.ticket || m.Verdict != wire.KeyDone || !f.waiting.Has(from.Party) {
		return
	}
	f.stored[from.Party-1] = m.Endorsement
	f.waiting = f.waiting.Without(from.Party)
	if f.waiting != 0 {
		return
	}
	k.store.Certify(f.id, f.stored, func(err error) {
		if err != nil {
			k.host.Log().Warn("cannot finish a stored key transcript", "err", err)
		}
	})
}
