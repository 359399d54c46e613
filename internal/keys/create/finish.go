package create

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A stored run is usually finished when its call is repeated. But a client may give its labels up, and one that has its key repeats
// nothing if the certificate is lost with other parties' disks. So each holder of an old lock takes the coordinator's part (rule 38).
// Finishing can move no label, as giving a run up could. An import is left for its client, so that operators can still call it off.

const (
	// finishAgain is longer than a fresh lock keeps a party from fetching the certificate.
	finishAgain = 2 * time.Second
	// FinishAfter is how long a run is left to its coordinator, unless a party waits for it.
	FinishAfter = 5 * time.Second
)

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
	if underWay || !k.store.Locked() || !k.Copier.AllLinked() {
		return
	}
	awaited, makes := k.Copier.LocksAwaited(), k.Copier.Makes()
	locks := slices.DeleteFunc(k.store.MakingLocks(), func(l *store.Lock) bool {
		return !awaited && (!makes || l.Transcript.Imports() || l.Age(now) < FinishAfter)
	})
	if len(locks) == 0 {
		return
	}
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

// reviewImports gives up the locks of imports that are withdrawn, once every peer has been asked for their certificates.
// One that turns up after all is a rival of whatever has taken its labels, and needs every party's vote to pass that.
func (k *Maker) reviewImports() {
	now := k.host.Now()
	withdrawn := func(l *store.Lock) bool { return k.Gate() != nil && Withdrawn(k.Gate(), l) }
	if now < k.reviewAfter || !slices.ContainsFunc(k.store.MakingLocks(), withdrawn) || !k.Copier.AllWhole() {
		return
	}
	k.reviewAfter = now + finishAgain
	k.Copier.Assure(func(a wire.Assurance) {
		for _, l := range k.store.MakingLocks() {
			if a == wire.Certain && withdrawn(l) && k.Copier.AllWhole() {
				k.store.GiveUp(l)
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
