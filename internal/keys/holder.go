// Package keys makes, holds, copies and finds keys (rules 19 and 20), and hands
// them from one epoch to the next (rules 21 to 24).
//
// A [Holder] is a party's side, as a state machine, and package desk a
// coordinator's. docs/key-generation.md describes the protocol and why a label has one key.
package keys

import (
	"bytes"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

const tickEvery = 250 * time.Millisecond

// Config says which party a Holder is.
type Config struct {
	Manifest *manifest.Manifest
	Secret   *secret.Party
	Self     ident.Peer
	Gate     func() *policy.Gate // the current policy, or nil while it may be an old one; called in steps
}

// Holder is a party's keys, and its side of making them.
type Holder struct {
	host   host.Host
	self   ident.Peer
	secret *secret.Party
	gate   func() *policy.Gate
	cells  []ident.Cell // in rising order
	member *dkg.Member
	vault  *Vault
	table  *table

	usable, certain atomic.Bool
	newcomer        bool               // it started with no keys, and may yet get some from other cells
	requests        map[ident.Peer]int // unanswered, for each identity

	shelf
	catchUp
	maker
	listing
	bequest
	inheritance
}

// Open loads a party's keys from d. It blocks. Damage is never fatal: whatever
// is missing is fetched again.
func Open(h host.Host, d host.Disk, cfg Config) *Holder {
	vault := NewVault(d, cfg.Manifest, cfg.Secret, cfg.Self.Cell)
	k := &Holder{
		host: h, self: cfg.Self, secret: cfg.Secret, gate: cfg.Gate, cells: cellsOf(cfg.Manifest),
		member: vault.member, vault: vault, table: newTable(), requests: map[ident.Peer]int{},
		shelf:   shelf{byID: map[ident.Digest]*run{}, coming: map[ident.Digest]bool{}},
		catchUp: catchUp{met: map[ident.Peer]acquaintance{}},
		maker: maker{
			dealing: map[name]*session{}, locked: map[name]*lock{}, locks: map[ident.Digest]*lock{},
		},
		bequest:     bequest{carrying: map[ident.Peer]int{}},
		inheritance: inheritance{retired: cfg.Manifest.Retired, inherited: map[ident.Digest]*run{}},
	}
	if old := cfg.Manifest.Source(); old != nil {
		k.predecessor = NewRoster(old)
	}
	k.table.prefer = func(a, b uint32) bool { return bytes.Compare(k.runs[a].ID[:], k.runs[b].ID[:]) < 0 }
	k.loadClosed()
	k.loadShares()
	k.loadTranscripts()
	k.loadLocks()
	k.newcomer = k.Count() == 0
	h.After(0, k.tick)
	return k
}

// SetManifest takes a later revision. It is a step.
func (k *Holder) SetManifest(m *manifest.Manifest) {
	k.cells, k.retired = cellsOf(m), m.Retired
	k.announce()
	k.advance()
}

// Find returns the party's share of a key, or nil. It is safe in jobs.
func (k *Holder) Find(key ident.Key) *Share { return k.table.find(&key) }

// Group returns the group of a share's key. It is safe in jobs.
func (k *Holder) Group(s *Share) string { return k.table.group(s) }

// Usable reports whether the party has caught up with t-1 peers since it
// started, and so may sign. It is safe in jobs.
func (k *Holder) Usable() bool { return k.usable.Load() }

// Certain reports whether a key that the party lacks does not exist: it has
// caught up with every peer that it can reach, and with t-1 at least. It is safe in jobs.
func (k *Holder) Certain() bool { return k.certain.Load() }

// Count is the number of keys held.
func (k *Holder) Count() int { return int(k.table.count) }

// Bytes is about how much of the disk the keys take.
func (k *Holder) Bytes() int64 { return k.diskBytes }

// LinkUp implements host.Machine.
func (k *Holder) LinkUp(peer ident.Peer) {
	if peer.IsParty() {
		k.addSource(peer)
	}
}

// LinkDown implements host.Machine.
func (k *Holder) LinkDown(peer ident.Peer) {
	k.dropSource(peer)
	k.endSessions(func(s *session) bool { return s.coordinator == peer })
	k.endStocks(func(s *stock) bool { return s.coordinator == peer })
	k.advance()
}

// Receive implements host.Machine.
func (k *Holder) Receive(from ident.Peer, m wire.Message) {
	if from.IsParty() {
		k.receiveFromParty(from, m)
		return
	}
	switch m := m.(type) {
	case *wire.Deal:
		k.takeStep(from, m.Ticket, m, func(r responder) { k.deal(from, m, r) })
	case *wire.Check:
		k.takeStep(from, m.Ticket, m, func(r responder) { k.check(from, m, r) })
	case *wire.Store:
		k.takeStep(from, m.Ticket, m, func(r responder) { k.store(from, m, r) })
	case *wire.Certify:
		k.takeStep(from, m.Ticket, m, func(r responder) { k.certify(m, k.thenDeal(from, m.Then, r)) })
	case *wire.Abandon:
		k.endSessions(func(s *session) bool { return s.coordinator == from && s.ticket == m.Ticket })
	case *wire.KeyQuery:
		k.query(from, m)
	case *wire.Will:
		k.carry(from, m.Ticket, func(c carrier) { k.will(m, c) })
	case *wire.Bequeath:
		k.carry(from, m.Ticket, func(c carrier) { k.bequeath(m, c) })
	case *wire.HeldQuery:
		k.carry(from, m.Ticket, func(c carrier) { k.held(m, c) })
	case *wire.Inherit:
		k.carry(from, m.Ticket, func(c carrier) { k.inherit(m, c) })
	case *wire.Close:
		k.carry(from, m.Ticket, func(c carrier) { k.close(m, c.run()) })
	}
}

func (k *Holder) receiveFromParty(from ident.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.CatalogQuery:
		k.sendCatalog(from, m.From)
	case *wire.Catalog:
		k.readCatalog(from, m)
	case *wire.Fetch:
		k.serve(from, m)
	case *wire.Fetched:
		k.fetched(from, m)
	}
}

// admit counts a request against its sender's quota (rule 15). If it returns
// true, the request must be answered with respond.
func (k *Holder) admit(from ident.Peer, quota int) bool {
	if k.requests[from.Identity()] >= quota {
		return false
	}
	k.requests[from.Identity()]++
	return true
}

func (k *Holder) respond(to ident.Peer, m wire.Message) {
	k.requests[to.Identity()]--
	k.host.Send(to, m)
}

func (k *Holder) tick() {
	k.host.After(tickEvery, k.tick)
	now := k.host.Now()
	k.endSessions(func(s *session) bool { return s.expired(now) })
	k.endStocks(func(s *stock) bool { return s.expired(now) })
	k.save()
	k.sweepLocks()
	k.scrub()
	k.remind()
	k.advance()
}
