package names

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// The members of a spend vote for its signatures by reference, and tell one another. Each thus
// learns what is chosen with no further word from the coordinator (rule 12).

// maxEarly bounds a batch's proposals that are known only from other members' votes.
const maxEarly = 64

// Proposal is the count of the votes on some of a batch's signatures.
type Proposal struct {
	*wire.Propose // nil until it has come
	ticket        wire.Ticket
	items         []uint16 // by row
	heard         ident.PartySet
	votes         [ident.MaxParties + 1]wire.Bits // by party
}

// cast is what was proposed for an item. While that is in its run, it is the seat's vote.
type cast struct {
	sum *frost.Share
	at  time.Duration
}

func (b *Batch) proposal(ticket wire.Ticket) *Proposal {
	if i := slices.IndexFunc(b.proposals, func(p *Proposal) bool { return p.ticket == ticket }); i >= 0 {
		return b.proposals[i]
	}
	b.proposals = append(b.proposals, &Proposal{ticket: ticket})
	return b.proposals[len(b.proposals)-1]
}

// Vote has the seats vote for a proposal, and returns the rows that they voted for. It returns no count unless every
// row is of a share that was released, and is proposed for the first time. Names that have left their runs are put to rest.
func (b *Batch) Vote(m *wire.Propose, now time.Duration, rest func(*Stamp, wire.Turn, *Published) bool) (*Proposal, wire.Bits) {
	items := make([]uint16, 0, len(m.Sums))
	for i := range b.items {
		if m.Items.Has(i) && b.owed.Has(i) && b.votes[i].sum == nil {
			items = append(items, uint16(i))
		}
	}
	if len(items) != len(m.Sums) || len(items) == 0 {
		return nil, nil
	}
	p, voted := b.proposal(m.Ticket), wire.NewBits(len(items))
	if p.Propose != nil {
		return nil, nil
	}
	p.Propose, p.items = m, items
	for row, i := range items {
		b.votes[i] = cast{&m.Sums[row], now}
		if s := b.stamps[i]; b.inRun[i] && s.stage != closed || !b.inRun[i] && rest(s, b.items[i].Turn, b.published(int(i))) {
			voted.Set(row)
		}
	}
	self := b.stamps[items[0]].Self
	p.heard, p.votes[self] = p.heard.With(self), voted
	return p, voted
}

// Heard takes another member's votes. It returns the count, if the proposal has come.
func (b *Batch) Heard(from ident.Peer, m *wire.Voted) *Proposal {
	known := slices.ContainsFunc(b.proposals, func(p *Proposal) bool { return p.ticket == m.Ticket })
	if b.Lane.Index(from) < 0 || !known && len(b.proposals) >= maxEarly {
		return nil
	}
	p := b.proposal(m.Ticket)
	if p.heard, p.votes[from.Party] = p.heard.With(from.Party), m.Rows; p.Propose == nil {
		return nil
	}
	return p
}

func (b *Batch) chosen(item uint16, voters ident.PartySet) bool {
	s := b.stamps[item]
	return b.items[item].Turn.Chosen(voters, s.parties, s.Threshold)
}

func (b *Batch) published(item int) *Published {
	return &Published{Row: b.rows[item], Subject: &b.items[item].Subject, Signature: b.signature(item, b.votes[item].sum)}
}

// Decide ends the count, once every row is chosen or every member has been heard. It then returns the rows that are chosen.
func (b *Batch) Decide(p *Proposal) (chosen wire.Bits, ended bool) {
	chosen = wire.NewBits(len(p.items))
	awaited := p.heard != b.members
	for row, i := range p.items {
		var voters ident.PartySet
		for party := range p.heard.All() {
			if p.votes[party].Has(row) {
				voters = voters.With(party)
			}
		}
		if b.chosen(i, voters) {
			chosen.Set(row)
		} else if awaited {
			return nil, false
		}
	}
	b.proposals = slices.DeleteFunc(b.proposals, func(o *Proposal) bool { return o == p })
	return chosen, true
}

// Store stores the rows of a proposal that are chosen.
func (b *Batch) Store(p *Proposal, chosen wire.Bits, k *Keeping) {
	rowOf := slices.Repeat([]int16{noRow}, len(b.items))
	for row, i := range p.items {
		if !chosen.Has(row) {
			continue
		}
		b.owed.Clear(int(i))
		if b.unpaid--; b.inRun[i] {
			rowOf[i] = int16(row)
		} else {
			k.Keep(b.stamps[i], row, b.published(int(i)))
		}
	}
	for j := range b.runs {
		r := &b.runs[j]
		s := r.stamp // which the run lets go of with its last name
		if s == nil || !r.store(&sums{columns: b.columns, positions: r.items, rowOf: rowOf, sums: p.Sums}) {
			continue
		}
		for _, i := range r.items {
			k.note(s, int(rowOf[i]), rowOf[i] != noRow)
		}
	}
}

// Chosen is one row of a proposal, and the stamp that it is under.
func (b *Batch) Chosen(p *Proposal, row int) (wire.Chosen, *Stamp) {
	i := int(p.items[row])
	it := &b.items[i]
	return wire.Chosen{Subject: it.Subject, Message: it.Message, Signature: b.signature(i, &p.Sums[row]), Stubs: it.Stubs}, b.stamps[i]
}

// Weight is roughly the batch's memory, in bytes.
func (b *Batch) Weight() (bytes int64) {
	for j := range b.runs {
		bytes += b.runs[j].weight()
	}
	return bytes
}

// store hands the table those of a run's names that have sums, and reports whether the store took any.
func (r *run) store(rows *sums) bool {
	s, bytes := r.stamp, r.bytes
	summed := func(position int) *results.Name {
		if rows.rowOf[r.items[position]] == noRow {
			return nil
		}
		return &rows.rows[r.items[position]].Name
	}
	if !slices.ContainsFunc(r.items, func(i uint16) bool { return rows.rowOf[i] != noRow }) {
		return false
	}
	for _, i := range r.items {
		if rows.rowOf[i] != noRow {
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
	r.placed = true
	return s.Table.Place(at, rows, bytes)
}

const noRow = -1

// sums is the results of some of a run's names.
type sums struct {
	columns
	positions []uint16
	rowOf     []int16 // by item
	sums      []frost.Share
}

// Record implements results.Rows.
func (p *sums) Record(position int, r *results.Record) bool {
	i := p.positions[position]
	if p.rowOf[i] == noRow {
		return false
	}
	it, row := &p.items[i], &p.rows[i]
	r.Name, r.Request = row.Name, row.Request
	r.Handle, r.Client = row.Handle, it.Client.Start()
	r.Undo = undo{order: &wire.Order{Client: it.Client, Stubs: it.Stubs}}.append(r.Undo[:0])
	r.Result = wire.Result{
		Key: it.Key, Path: it.Path, MessageHash: row.MessageHash, Signature: p.signature(int(i), &p.sums[p.rowOf[i]]),
		HasMessage: true, Message: it.Message,
	}
	return true
}

func (c *columns) signature(item int, sum *frost.Share) (s frost.Signature) {
	copy(s[copy(s[:], c.points[item][:]):], sum[:])
	return s
}
