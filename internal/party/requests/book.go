// Package requests is a party's memory of request names: who holds each, the
// last share released for it, and its result (rules 11 to 14).
package requests

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
	"keelway.example/oncesig/internal/trust/approval"
)

// entryBytes is roughly what an unsettled name costs besides its message.
const entryBytes = 320

// maxSpare bounds the entries that are kept for reuse.
const maxSpare = 1 << 15

// Limits say when a stamp's seat is dropped.
type Limits struct {
	Life   time.Duration
	Memory int64
}

// Book holds the names of every stamp that this incarnation sits in.
type Book struct {
	host   host.Host
	seats  *safety.Seats
	store  *results.Store
	key    seal.Key
	tagger *approval.Key // makes requests' fingerprints
	limits Limits
	stamps map[ident.PanelID]*stamp
	last   *stamp          // found most recently, since a batch's requests mostly share one
	order  []*stamp        // oldest first
	barred map[uint16]bool // coordinators that may add nothing until there is room
	reads  reads
	rivals map[uint16]int // results being checked, by the coordinator that raised the doubt

	spare     []*entry // removed, and wiped
	prints    []Print
	published []Published
	taken     taken
}

type stamp struct {
	seat     *safety.Seat
	openedAt time.Duration
	pending  pending
	tallies  []*tally
	settled  *results.Table // nil until the first result
	lane     ident.PanelID  // the last lane found to sit wholly in the panel
	unstored []results.Record
	owners   owners
}

// entry is a name without a result, or one that has had an invalid result.
type entry struct {
	name     results.Name
	digest   ident.Digest // of the first request seen, for good
	payer    *tally
	admitted bool
	ticket   wire.Ticket // of the last batch admitted
	holder   ident.Ballot
	kept     wire.Kept
	message  []byte // once a share was released, so that the result can be looked up

	admittedAt time.Duration // last
	// wary is set once a result has proved invalid. The next is verified first, and sets settled.
	wary, settled bool
	stamp         *stamp // nil once it is removed, after which it may serve another name
}

// NewBook returns an empty book. The key must outlive restarts: it keys the
// fingerprints under which results are stored.
func NewBook(h host.Host, seats *safety.Seats, store *results.Store, key *seal.Key, limits Limits) *Book {
	return &Book{
		host: h, seats: seats, store: store, key: *key, tagger: approval.NewKey(key.Derive("request fingerprints")), limits: limits,
		stamps: map[ident.PanelID]*stamp{}, barred: map[uint16]bool{}, rivals: map[uint16]int{}, reads: reads{by: map[uint16]int{}},
	}
}

// Begin starts keeping names for a seat that has just joined a stamp.
func (b *Book) Begin(seat *safety.Seat) {
	s := &stamp{seat: seat, openedAt: b.host.Now()}
	b.stamps[seat.ID()], b.order = s, append(b.order, s)
	seat.OnDrop = func() {
		delete(b.stamps, seat.ID())
		b.last = nil
		b.order = slices.DeleteFunc(b.order, func(o *stamp) bool { return o == s })
		if s.settled != nil {
			s.settled.Close()
		}
	}
}

// open returns the stamp, or nil if this incarnation has no seat in it.
func (b *Book) open(id ident.PanelID) *stamp {
	if b.last == nil || b.last.seat.ID() != id {
		b.last = b.stamps[id]
	}
	return b.last
}

// Panel is the panel of an open stamp, or an empty one.
func (b *Book) Panel(id ident.PanelID) ident.Panel {
	if s := b.open(id); s != nil {
		return s.seat.Panel()
	}
	return ident.Panel{}
}

// Expire drops seats, whole, while they are too old or the book is too large
// (rule 14).
func (b *Book) Expire() {
	for len(b.order) > 0 && b.host.Now()-b.order[0].openedAt > b.limits.Life {
		b.seats.Drop(b.order[0].seat)
	}
	b.makeRoom()
}

// Size counts open stamps and their names.
func (b *Book) Size() (stamps, names int) {
	for _, s := range b.order {
		names += s.pending.count
		if s.settled != nil {
			names += s.settled.Len()
		}
	}
	return len(b.order), names
}

// Unfinished reports whether a name that was admitted between two times has a share here and no result.
func (b *Book) Unfinished(from, to time.Duration) bool {
	for _, s := range b.order {
		for _, slot := range s.pending.slots {
			if e := slot.entry; e != nil && e.kept.Members != 0 && !e.settled && e.admittedAt >= from && e.admittedAt <= to {
				return true
			}
		}
	}
	return false
}

// add starts an entry for a name that the stamp has none for.
func (b *Book) add(s *stamp, name results.Name, digest ident.Digest, payer uint16) *entry {
	if len(b.spare) == 0 {
		b.spare = append(b.spare, new(entry))
	}
	e := b.spare[len(b.spare)-1]
	b.spare = b.spare[:len(b.spare)-1]
	e.stamp, e.name, e.digest, e.payer = s, name, digest, s.tallyOf(payer)
	e.payer.unsettled += entryBytes
	s.pending.add(e)
	return e
}

// remove ends an entry. Only a Bid may still refer to it.
func (b *Book) remove(e *entry) {
	e.payer.unsettled -= entryBytes + int64(len(e.message))
	e.stamp.pending.remove(e)
	if *e = (entry{}); len(b.spare) < maxSpare {
		b.spare = append(b.spare, e)
	}
}

// hasResult reports whether a name, whose entry is e if it has one, has a result that stands.
func (s *stamp) hasResult(name results.Name, e *entry) bool {
	if e != nil {
		return e.settled
	}
	return s.settled != nil && s.settled.Has(name)
}
