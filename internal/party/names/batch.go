package names

import (
	"iter"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Batch is one spend's names, under any stamps. It goes from NewBatch through Admit,
// and Release or GiveUp, to Complete, perhaps more than once, and Dissolve.
//
// A name that the seat has never seen needs no rule: it has no holder, no rival and no
// result. While nothing else touches it that stays so, and the batch stands for its entry.
type Batch struct {
	// ReleasedAt is kept here for whoever awaits the sums.
	ReleasedAt time.Duration
	// Verdicts is by item.
	Verdicts []wire.Verdict
	// Lane is set by Admit.
	Lane *ident.Panel

	columns
	runs   []run
	inRun  []bool   // by item, as are the next two
	left   []*Entry // nil until some item is an entry
	owed   wire.Bits
	unpaid int // items that were released, and have had no sum

	ratified wire.Bits // items that were while in their runs
	waiting

	admittedAt, refereedUntil time.Duration
	released                  bool
}

// columns is the part of a batch that is fixed once it is released, and may then be read in jobs.
type columns struct {
	sender  ident.Peer
	members ident.PartySet
	items   []wire.Item
	rows    []check.Row
	shares  []Share
}

// Share is this party's share of one item, and the group commitment.
type Share struct {
	R     curve.Encoded
	Share frost.Share
}

// run is those of a batch's items that are under one stamp.
type run struct {
	group
	batch  *Batch
	bytes  int64  // of their messages
	stamp  *Stamp // nil unless the run is open
	at     results.Reservation
	live   int // names that are still in it
	placed bool
}

// group is the requests of one message that are under one stamp.
type group struct {
	id    ident.PanelID
	items []uint16 // by position
}

// groups sorts requests by stamp, in the order in which the stamps first come.
func groups(n int, stamp func(int) *ident.PanelID) []group {
	var all []group
	of, sizes, last := make([]uint16, n), []int(nil), 0
	for i := range n {
		if id := stamp(i); len(all) == 0 || all[last].id != *id {
			if last = slices.IndexFunc(all, func(g group) bool { return g.id == *id }); last < 0 {
				last, all, sizes = len(all), append(all, group{id: *id}), append(sizes, 0)
			}
		}
		of[i] = uint16(last)
		sizes[last]++
	}
	room := make([]uint16, n)
	for g, size := range sizes {
		all[g].items, room = room[:0:size], room[size:]
	}
	for i, g := range of {
		all[g].items = append(all[g].items, uint16(i))
	}
	return all
}

// NewBatch suits a job. It keeps the items and their rows.
func NewBatch(sender ident.Peer, members ident.PartySet, items []wire.Item, rows []check.Row) *Batch {
	b := &Batch{
		columns:  columns{sender: sender, members: members, items: items, rows: rows},
		Verdicts: make([]wire.Verdict, len(items)), inRun: make([]bool, len(items)),
	}
	for _, g := range groups(len(items), func(i int) *ident.PanelID { return &items[i].Stamp }) {
		r := run{group: g, batch: b}
		for _, i := range g.items {
			r.bytes += int64(len(items[i].Message))
		}
		b.runs = append(b.runs, r)
	}
	return b
}

func (c *columns) ballot(item int) ident.Ballot {
	return c.items[item].Turn.Ballot(c.sender.Incarnation)
}

func (b *Batch) bid(item int) *bid {
	it := &b.items[item]
	made := &bid{flight{batch: b, ballot: b.ballot(item), try: it.Try}, it.Attempt}
	if it.Turn.Round > 0 { // or a later try would inherit the seats of a takeover
		made.try = ident.Try{}
	}
	return made
}

func (c *columns) kept(item int) wire.Kept {
	attempt := wire.Attempt{Ballot: c.ballot(item), Number: c.items[item].Attempt, Members: c.members, R: c.shares[item].R}
	return wire.Kept{Attempt: attempt, Share: c.shares[item].Share}
}

// Lane is where a batch is to be signed.
type Lane struct {
	ID      ident.PanelID
	Members *ident.Panel
	// RefereeWait is how long the batch keeps other calls out. Safety does not rest on it.
	RefereeWait time.Duration
}

// Admit applies rule 11 to each allowed item, on the given lane, and changes no holder. It
// returns the items admitted, and how many of them are the first ever for their names.
func (b *Batch) Admit(stamps func(ident.PanelID) *Stamp, lane *Lane, now time.Duration) (admitted []int, first int) {
	b.Lane, b.admittedAt, b.refereedUntil = lane.Members, now, now+lane.RefereeWait
	for i := range b.rows {
		b.Verdicts[i] = b.rows[i].Verdict
	}
	for j := range b.runs {
		r := &b.runs[j]
		s := stamps(r.id)
		if s != nil && s.stage == open && !s.Barred[b.sender.Coordinator] && s.seats(lane) {
			first += r.start(s)
		}
		for _, i := range r.items {
			switch {
			case !b.rows[i].Allowed || b.inRun[i] || b.left != nil && b.left[i] != nil:
			case s == nil:
				b.Verdicts[i] = wire.Closed
			case b.admit(s, int(i), s.seats(lane)):
				first++
			}
		}
	}
	admitted = make([]int, 0, len(b.items))
	for i := range b.items {
		if b.inRun[i] || b.left != nil && b.left[i] != nil {
			admitted = append(admitted, i)
		}
	}
	return admitted, first
}

// start takes into the run the allowed names that the stamp has never seen, and counts them.
func (r *run) start(s *Stamp) int {
	b := r.batch
	for _, i := range r.items {
		if b.inRun[i] = b.rows[i].Allowed && !s.Refuses(b.items[i].Client); b.inRun[i] {
			r.live++
		}
	}
	if r.live == 0 {
		return 0
	}
	r.at = s.Table.Reserve(len(r.items), r.name, func(position int) {
		b.inRun[r.items[position]] = false
		r.live--
	})
	if r.live > 0 {
		payer := s.tallyOf(b.sender.Coordinator)
		payer.names, payer.unsettled = payer.names+int64(r.live), payer.unsettled+r.weight()
		r.stamp, s.runs[r.at] = s, r
	}
	return r.live
}

func (r *run) name(position int) *results.Name {
	if !r.has(position) {
		return nil
	}
	return &r.batch.rows[r.items[position]].Name
}

func (r *run) has(position int) bool { return r.batch.inRun[r.items[position]] }

func (r *run) weight() int64 { return r.bytes + int64(len(r.items))*entryBytes }

// leave takes an item out of the run, which ends with its last.
func (r *run) leave(item uint16) {
	r.batch.inRun[item] = false
	if r.live--; r.live == 0 {
		delete(r.stamp.runs, r.at)
		r.stamp.tallyOf(r.batch.sender.Coordinator).unsettled -= r.weight()
		r.stamp = nil
	}
}

// spill makes the entry that a name would have had, had it never been in a run.
func (r *run) spill(position int) *Entry {
	b, item := r.batch, int(r.items[position])
	e := r.stamp.add(b.rows[item].Name, b.rows[item].Digest, &b.items[item].Key, b.sender.Coordinator)
	r.leave(r.items[position])
	if b.follow(item, e); b.released {
		e.flights = nil
		e.keep(b.bid(item), b.kept(item), &b.items[item], &b.rows[item])
	}
	if b.ratified.Has(item) {
		e.ratify()
	}
	return e
}

func (r *run) dissolve() {
	for position := 0; r.stamp != nil; position++ {
		if r.has(position) {
			r.spill(position)
		}
	}
}

// admit is Admit for one item by its entry. It reports whether that is the first admitted for the name.
func (b *Batch) admit(s *Stamp, item int, seated bool) (first bool) {
	if s.stage == open && s.Refuses(b.items[item].Client) {
		if _, _, known := s.Table.Find(b.rows[item].Name); !known {
			b.Verdicts[item] = wire.Withheld
			return false
		}
	}
	e, refusal := s.bind(b.sender.Coordinator, &b.rows[item], &b.items[item].Key)
	if b.Verdicts[item] = refusal.Verdict; e == nil {
		if refusal.Verdict == wire.Unread { // a spend has no use for an orphan's result
			b.Verdicts[item] = wire.Closed
		}
		return false
	}
	bid := b.bid(item)
	verdict, ok := e.admits(bid)
	if b.Verdicts[item] = verdict; !ok || !seated {
		return false
	}
	if e.refereed(bid, b.admittedAt) {
		b.Verdicts[item] = wire.Held
		return false
	}
	first = !e.admitted
	b.follow(item, e)
	return first
}

// follow notes that an admitted item is under way for an entry.
func (b *Batch) follow(item int, e *Entry) {
	if b.left == nil {
		b.left = make([]*Entry, len(b.items))
	}
	b.left[item] = e
	e.flights, e.admitted, e.admittedAt = append(e.flights, b.bid(item).flight), true, b.admittedAt
	e.noteTry(b.bid(item).try)
}

// land ends the batch's flights for an entry.
func (b *Batch) land(e *Entry) {
	e.flights = slices.DeleteFunc(e.flights, func(f flight) bool { return f.batch == b })
	e.spared = e.spared && len(e.flights) > 0
	e.Stamp.Changed(e)
}

// Release keeps each share that was made and whose name the seat still admits, and gives
// it the verdict Released (rule 11). No other may leave. It keeps shares, which is by item.
func (b *Batch) Release(shares []Share, made wire.Bits) (released wire.Bits) {
	for j := range b.runs {
		r := &b.runs[j]
		for position, i := range r.items {
			if b.inRun[i] && (!made.Has(int(i)) || r.stamp.stage != open) {
				r.spill(position)
			}
		}
	}
	b.shares, b.released, released = shares, true, wire.NewBits(len(b.items))
	for i := range b.items {
		ok := b.inRun[i]
		if b.left != nil && b.left[i] != nil {
			ok = made.Has(i) && b.keep(i)
			b.land(b.left[i])
		}
		if ok {
			b.Verdicts[i] = wire.Released
			released.Set(i)
			b.unpaid++
		}
	}
	b.owed = slices.Clone(released)
	return released
}

// keep releases an item whose name is an entry, if the seat still admits it.
func (b *Batch) keep(item int) (ok bool) {
	e, bid := b.left[item], b.bid(item)
	if b.Verdicts[item], ok = e.admits(bid); ok {
		e.keep(bid, b.kept(item), &b.items[item], &b.rows[item])
	}
	return ok
}

// GiveUp ends a batch that releases nothing. Its names stay bound to their messages.
func (b *Batch) GiveUp() {
	for j := range b.runs {
		b.runs[j].dissolve()
	}
	for _, e := range b.left {
		if e != nil {
			b.land(e)
		}
	}
}

// Dissolve makes entries of those names of a released batch, under the stamps that are due,
// that have had no result, and yields those that are now orphans.
func (b *Batch) Dissolve(due func(ident.PanelID) bool) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for j := range b.runs {
			r := &b.runs[j]
			if !due(r.id) {
				continue
			}
			r.dissolve()
			for _, i := range r.items {
				if b.owed.Has(int(i)) && b.left[i].List() && !yield(b.left[i]) {
					return
				}
			}
		}
	}
}

// Paid reports whether every share that was released has had its sum.
func (b *Batch) Paid() bool { return b.unpaid == 0 }

// Complete stores the results that a coordinator's sums stand for.
func (b *Batch) Complete(m *wire.Sums, k *Keeping) {
	sumOf, next := make([]int16, len(b.items)), 0
	for i := range b.items {
		sumOf[i] = noSum
		if !m.Signed.Has(i) || next == len(m.Sums) {
			continue
		}
		if next++; !b.owed.Has(i) {
			continue
		}
		b.owed.Clear(i)
		b.unpaid--
		if b.inRun[i] {
			sumOf[i] = int16(next - 1)
			continue
		}
		s := b.left[i].Stamp
		k.note(s, next-1, k.Rest(s, &Published{Row: b.rows[i], Subject: &b.items[i].Subject, Signature: signature(b.shares[i].R, &m.Sums[next-1])}))
	}
	for j := range b.runs {
		r := &b.runs[j]
		s := r.stamp // which the run lets go of with its last name
		if s == nil || !r.store(&sums{columns: b.columns, positions: r.items, sumOf: sumOf, sums: m.Sums}) {
			continue
		}
		for _, i := range r.items {
			k.note(s, int(sumOf[i]), sumOf[i] != noSum)
		}
	}
}

// store hands the table those of a run's names that have sums, and reports whether the store took any.
func (r *run) store(rows *sums) bool {
	s, bytes := r.stamp, r.bytes
	summed := func(position int) *results.Name {
		if rows.sumOf[r.items[position]] == noSum {
			return nil
		}
		return &rows.rows[r.items[position]].Name
	}
	if !slices.ContainsFunc(r.items, func(i uint16) bool { return rows.sumOf[i] != noSum }) {
		return false
	}
	for _, i := range r.items {
		if rows.sumOf[i] != noSum {
			r.leave(i)
		}
	}
	if s.stage == closed {
		return false
	}
	at := r.at
	if r.placed { // its own positions went with an earlier part
		at = s.Table.Move(len(r.items), summed)
	}
	r.placed, rows.owner = true, s.owners.number(&rows.sender.Incarnation)
	return s.Table.Place(at, rows, bytes)
}

const noSum = -1

// sums is the results of some of a run's names.
type sums struct {
	columns
	positions []uint16
	sumOf     []int16 // by item
	sums      []frost.Share
	owner     uint64
}

// Record implements results.Rows.
func (p *sums) Record(position int, r *results.Record) bool {
	i := p.positions[position]
	if p.sumOf[i] == noSum {
		return false
	}
	it, row, share := &p.items[i], &p.rows[i], &p.shares[i]
	r.Name, r.Request = row.Name, row.Request
	r.Handle, r.Client = row.Handle, results.TagOf(it.Client)
	r.Undo = appendShare(appendBallot(append(r.Undo[:0], hasHolder|hasShare|hasOrder), p.owner, it.Turn), it.Attempt, p.members, &share.Share)
	r.Undo = appendOrder(r.Undo, &wire.Order{Client: it.Client, Stubs: it.Stubs})
	r.Result = wire.Result{
		Key: it.Key, Path: it.Path, MessageHash: row.MessageHash, Signature: signature(share.R, &p.sums[p.sumOf[i]]),
		HasMessage: true, Message: it.Message,
	}
	return true
}

func signature(r curve.Encoded, sum *frost.Share) (s frost.Signature) {
	copy(s[copy(s[:], r[:]):], sum[:])
	return s
}
