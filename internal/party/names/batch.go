package names

import (
	"iter"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Batch is one spend's names, under any stamps. It goes from NewBatch through Admit, and Release or GiveUp,
// to Vote, Decide and Store, perhaps more than once, and Dissolve.
//
// A name that the seat has never seen needs no rule: it has no promise, no vote and no
// result. While nothing else touches it that stays so, and the batch stands for its entry.
type Batch struct {
	// Verdicts is by item.
	Verdicts []wire.Verdict
	// Lane is set by Admit, and the rest by Release.
	Lane       *ident.Panel
	Pasts      []wire.ItemPast
	ReleasedAt time.Duration

	columns
	runs   []run
	inRun  []bool   // by item, as are the next four
	left   []*Entry // nil until some item is an entry
	stamps []*Stamp
	votes  []cast
	owed   wire.Bits
	unpaid int // items that were released, and are not known to be chosen

	proposals []*Proposal

	admittedAt time.Duration
	released   bool
}

// columns is the part of a batch that is fixed once it is released, and may then be read in jobs.
type columns struct {
	sender  ident.Peer
	members ident.PartySet
	items   []wire.Item
	rows    []check.Row
	points  []curve.Encoded // each item's group commitment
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
		stamps: make([]*Stamp, len(items)), votes: make([]cast, len(items)),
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

// Sender is the coordinator whose batch it is.
func (b *Batch) Sender() ident.Peer { return b.sender }

func (b *Batch) declaration(item int) wire.Declaration {
	return declaration(b.sender.Incarnation, b.items[item].Turn)
}

func (b *Batch) flight(item int) flight { return flight{b, b.declaration(item).Ballot} }

// Lane is where a batch is to be signed.
type Lane struct {
	ID      ident.PanelID
	Members *ident.Panel
	// Patience is how long after another ballot's share or vote a polite one still yields. Safety does not rest on it.
	Patience time.Duration
}

// Admit applies rule 11 to each allowed item, on the given lane, and promises nothing. It
// returns the items admitted, and how many of them are the first ever for their names.
func (b *Batch) Admit(stamps func(ident.PanelID) *Stamp, lane *Lane, now time.Duration) (admitted []int, first int) {
	b.Lane, b.admittedAt = lane.Members, now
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
			switch b.stamps[i] = s; {
			case !b.rows[i].Allowed || b.inRun[i] || b.left != nil && b.left[i] != nil:
			case s == nil:
				b.Verdicts[i] = wire.Closed
			case b.admit(s, int(i), lane):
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
		if b.inRun[i] = b.rows[i].Allowed && s.fits(b.items[i].Turn) && !s.Refuses(b.items[i].Client); b.inRun[i] {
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
		b.sign(item, e)
	}
	if v := b.votes[item]; v.sum != nil {
		e.cast(vote{wire.Vote{Ballot: e.promised, Signature: b.signature(item, v.sum)}, e.digest}, v.at)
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
func (b *Batch) admit(s *Stamp, item int, lane *Lane) (first bool) {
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
	if e.digest != b.rows[item].Digest && !e.closed {
		b.Verdicts[item] = e.show(wire.Conflict, b.rows[item].Digest, b.admittedAt).Verdict
		return false
	}
	d := b.declaration(item)
	verdict, ok := e.signs(b.flight(item))
	if b.Verdicts[item] = verdict; !ok || !s.seats(lane) || !s.fits(b.items[item].Turn) {
		return false
	}
	// A spend that is only under way stops none. Of two that race, one thus gets all its receipts.
	if !e.mayPromise(d) || d.Ballot.Round == wire.PoliteRound && b.admittedAt < e.liveUntil(d.Ballot, lane.Patience) {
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
	e.flights, e.admitted, e.begunAt = append(e.flights, b.flight(item)), true, b.admittedAt
}

// land ends the batch's flights for an entry.
func (b *Batch) land(e *Entry) {
	e.flights = slices.DeleteFunc(e.flights, func(f flight) bool { return f.batch == b })
	e.spared = e.spared && len(e.flights) > 0
	e.Stamp.Changed(e)
}

// Release gives the verdict Released to each share that was made and whose name the seat still signs, and promises
// its ballot (rule 11). No other may leave. It keeps points, which is each item's group commitment.
func (b *Batch) Release(points []curve.Encoded, made wire.Bits, now time.Duration) (released wire.Bits) {
	for j := range b.runs {
		r := &b.runs[j]
		for position, i := range r.items {
			if b.inRun[i] && (!made.Has(int(i)) || r.stamp.stage != open) {
				r.spill(position)
			}
		}
	}
	b.points, b.ReleasedAt, b.released, released = points, now, true, wire.NewBits(len(b.items))
	for i := range b.items {
		ok := b.inRun[i]
		if b.left != nil && b.left[i] != nil {
			ok = made.Has(i) && b.release(i)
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

// release releases an item whose name is an entry, if the seat still signs it.
func (b *Batch) release(item int) (ok bool) {
	e := b.left[item]
	if b.Verdicts[item], ok = e.signs(b.flight(item)); !ok {
		return false
	}
	if past, promised := b.sign(item, e); !promised || past.Declared != nil || past.Vote != (wire.Vote{}) {
		b.Pasts = append(b.Pasts, wire.ItemPast{Item: uint16(item), Outbid: !promised, Past: past})
	}
	return true
}

// sign records an item's share. One that was outbid after its admission leaves all the same, since the other members' do.
func (b *Batch) sign(item int, e *Entry) (_ wire.Past, promised bool) {
	d := b.declaration(item)
	e.sign(d.Ballot, &b.items[item], &b.rows[item], b.ReleasedAt)
	return e.promise(d, e.digest)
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

// Paid reports whether every share that was released is of a signature that was chosen.
func (b *Batch) Paid() bool { return b.unpaid == 0 }
