package results

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A copy is a row that another party has sent, and that nothing here can verify until a caller brings
// its message. The sender may have made it up. So copies go to parts of their own, each from one source,
// where they take the place of no result and of no other copy: a name may have any number.

const (
	// Any copies may keep this part of the room, though new work is refused. More must be vouched for.
	copiesShare = 16
	// A source may have this many parts for each partLife of the retention, which bounds their memory and inodes.
	partsPerLife, leastParts = 32, 1024
	// maxCopyPages bounds what one lookup reads of a part.
	maxCopyPages = 8
)

// copies is the parts of copies.
type copies struct {
	sources [ident.MaxParties + 1]source
}

// source is what one peer has sent.
type source struct {
	parts   []*part       // oldest first
	bytes   int64         // of those that are not vouched for
	leftOut time.Duration // when the newest that there was no room for would expire
}

func (s *Store) addCopies(p *part) {
	p.dropped = [kinds]bool{busyKind: true, detailsKind: true, largeKind: true}
	p.expires = p.made() + s.retention
	s.sources[p.source].parts = append(s.sources[p.source].parts, p)
	h := s.section(p, p.stamp).holding
	if len(h.copies) == 1 || p.expires > h.expiry {
		h.expiry = p.expires
	}
}

func (s *Store) copiesUnder(stamp ident.PanelID) []*section {
	if h := s.holdings[stamp]; h != nil {
		return h.copies
	}
	return nil
}

// expireCopies keeps copies for a grain longer than their sources said, so that peers whose ages differ a little need not be followed.
func (s *Store) expireCopies() {
	var expired []*part
	before := s.age() - s.grain()
	for i := range s.sources {
		for _, p := range s.sources[i].parts {
			h := p.sections[0].holding
			if p.expires <= before && h.expiry <= before && p.finished() {
				expired = append(expired, p)
			} else if p.expires <= before && p.vouched {
				s.weighCopies(h)
			}
		}
	}
	for _, p := range expired {
		s.remove(p)
	}
}

// largestSource is the peer whose copies take most room, and what all peers' take. It counts none that are vouched for.
func (s *Store) largestSource() (largest *source, total int64) {
	largest = &s.sources[0]
	for i := range s.sources {
		total += s.sources[i].bytes
		if s.sources[i].bytes > largest.bytes {
			largest = &s.sources[i]
		}
	}
	return largest, total
}

// anyCopies is the room that they are sure of. It shrinks neither with the journal's growth, nor to nothing when another program fills the disk.
func (s *Store) anyCopies() int64 { return max(s.whole, s.signatureBytes()) / copiesShare }

// looseBytes is the size of the copies that give way to new work.
func (s *Store) looseBytes() int64 {
	_, total := s.largestSource()
	return max(total-s.anyCopies(), 0)
}

// giveUpCopies gives up a part of those. It is the oldest of the largest source, so that one peer's cannot push out another's.
func (s *Store) giveUpCopies() bool {
	largest, _ := s.largestSource()
	i := slices.IndexFunc(largest.parts, func(p *part) bool { return p.finished() && !p.vouched })
	if i < 0 || s.looseBytes() == 0 {
		return false
	}
	largest.leftOut = max(largest.leftOut, largest.parts[i].expires)
	h := largest.parts[i].sections[0].holding
	s.remove(largest.parts[i])
	s.weighCopies(h)
	return true
}

// Wants reports whether signatures of this age have yet to expire.
func (s *Store) Wants(age time.Duration) bool { return age < s.retention }

// Takes reports whether the store has room for more copies from a peer. If not, it notes that signatures of their age are missing.
func (s *Store) Takes(stamp ident.PanelID, from ident.Party, age time.Duration) bool {
	if !s.hasRoom() {
		s.clearRuins()
	}
	largest, total := s.largestSource()
	own := &s.sources[from]
	fair := total < s.anyCopies() || own.bytes < largest.bytes/2 || s.holdings[stamp].allows(rowsIn(s.copiesUnder(stamp)))
	if s.Kept() < s.limit && (fair || s.hasRoom()) && int64(len(own.parts)) < max(int64(s.retention/partLife)*partsPerLife, leastParts) {
		return true
	}
	own.leftOut = max(own.leftOut, s.age()+s.retention-age)
	return false
}

func (s *Store) hasRoom() bool {
	return s.signatureBytes() < s.limit-min(s.limit/detailsShare, s.detailBytes())
}

// LeftOut is the peers with signatures that this run has had no room for, and that have yet to expire.
func (s *Store) LeftOut() (peers ident.PartySet) {
	for i := range s.sources {
		if s.sources[i].leftOut > max(s.age(), 0) {
			peers = peers.With(ident.Party(i))
		}
	}
	return peers
}

// Loose is the peers whose copies the store would give up for new work, so that no other disk may count on them.
func (s *Store) Loose() (peers ident.PartySet) {
	for i := range s.sources {
		if s.sources[i].bytes > 0 && s.looseBytes() > 0 {
			peers = peers.With(ident.Party(i))
		}
	}
	return peers
}

// Outlasts reports whether signatures of this age should be kept for longer than the store's copies under the stamp will be.
// An empty Put under that age then keeps them, so that a peer cannot cut their life short by being the first to send them.
func (s *Store) Outlasts(stamp ident.PanelID, age time.Duration) bool {
	h := s.holdings[stamp]
	return h != nil && len(h.copies) > 0 && s.age()+s.retention-age > h.expiry+s.grain()
}

// Intake stores one peer's copies under one stamp.
type Intake struct{ table *Table }

// Receive begins an intake of rows, the newest of which has an age that the store Wants.
func (s *Store) Receive(stamp ident.PanelID, from ident.Party, age time.Duration) Intake {
	return Intake{&Table{store: s, stamp: stamp, source: from, newest: s.age() - age}}
}

// Put stores rows, and keeps the slice. In a later step, done learns whether they are synced.
func (in Intake) Put(rows []wire.Row, done func(synced bool)) {
	t := in.table
	s := t.store
	b := batch{first: t.count, size: len(rows), rows: &copied{rows, &s.keys}}
	if t.closed || s.Err() != nil || !s.enqueue(t, b) {
		s.host.After(0, func() { done(false) })
		return
	}
	t.count += uint32(len(rows))
	s.await(t.last(), true, func(err error) { s.host.After(0, func() { done(err == nil) }) })
}

// Close ends the intake, once its rows are written.
func (in Intake) Close() { in.table.Close() }

// copied is some rows on their way to the disk.
type copied struct {
	rows []wire.Row
	keys *keys
}

// Record implements Rows.
func (c *copied) Record(position int, r *Record) bool {
	row := &c.rows[position]
	*r = Record{Handle: row.Handle, Result: wire.Result{Signature: row.Signature}, Undo: r.Undo[:0]}
	c.keys.nameCopy(&r.Name, row.Handle)
	return true
}

func (k *keys) nameCopy(name *Name, h wire.Handle) {
	*name = Name{}
	copy(name[:], h.Name[:])
	k.names.Encrypt(name[:], name[:])
}

// Copy is a synced row, and the party that sent it.
type Copy struct {
	wire.Row
	Source ident.Party
}

// Copies is what Get has found under one name.
type Copies struct {
	Found []Copy
	// More says that there were too many to read them all, which takes a liar.
	More bool
	// Only, if set, has them all read, and picks those that count. It is called in jobs.
	Only func(wire.Row) bool
}

// add takes those of a part. Get goes from the newest part to the oldest.
func (c *Copies) add(o Copies) {
	c.Found = slices.Insert(c.Found, 0, o.Found...)
	c.More = c.More || o.More
}

// CopiesOf is the query for the copies under a handle's name, whatever their requests.
func (s *Store) CopiesOf(stamp ident.PanelID, h wire.Handle) Query {
	q := Query{Stamp: stamp, Bare: true, Copies: new(Copies)}
	s.keys.nameCopy(&q.Name, h)
	return q
}

// HasCopies reports whether a query for copies under the stamp, old or new, could find one.
func (s *Store) HasCopies(stamp ident.PanelID) bool {
	return len(s.copiesUnder(stamp)) > 0 || len(s.ownUnder(OldCopyOf(stamp, Name{}).Stamp)) > 0
}

// OldCopyOf is the query for a copy in a log of version 2, which filed it under the complements of its stamp and name.
func OldCopyOf(stamp ident.PanelID, name Name) Query {
	for i := range stamp {
		stamp[i] = ^stamp[i]
	}
	for i := range name {
		name[i] = ^name[i]
	}
	return Query{Stamp: stamp, Name: name, Bare: true}
}

// fetchCopies runs in a job. It reads a name's rows from the first of the given pages of a part.
func (s *Store) fetchCopies(r *pages.Reader, pr *probe, q *Query, offsets []uint32) (c Copies, err error) {
	id := pr.part.partID
	only := q.Copies.Only
	if c.More = only == nil && len(offsets) > maxCopyPages; c.More {
		offsets = offsets[:maxCopyPages]
	}
	for _, offset := range offsets {
		data, readErr := r.Read(s.logs, id.file(s.box, logKind), pr.size, int64(offset), page.MaxBytes)
		if pages.Failure(readErr) != nil {
			err = readErr
		} else if readErr != nil {
			pr.damaged = true
		}
		_, data = id.open(data)
		for i, key := range page.V3.Keys(data) {
			if key == q.Name.Key() && (only == nil || only(page.V3.Row(data, i))) {
				c.Found = append(c.Found, Copy{page.V3.Row(data, i), id.source})
			}
		}
	}
	return c, err
}
