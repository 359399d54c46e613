package names

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Published is a signature that a coordinator says a request has yielded.
type Published struct {
	check.Row
	Subject   *wire.Subject
	Signature frost.Signature
}

// Fate is what became of a result that was published.
type Fate uint8

// The fates.
const (
	Ignored Fate = iota
	Kept         // it is with the store
	Rival        // the name has a result, which may be another
	Suspect      // the name has had an invalid result, so this one counts only once verified
)

// takes reports whether the seat would take a result for a message. One that only met another first does,
// since other seats may have signed this one.
func (e *Entry) takes(digest ident.Digest) bool {
	return !e.closed && (digest == e.digest && (e.Request != nil || !e.wary) || !e.signed && !e.wary)
}

// consider says what would become of a result, and returns the name's entry, if it has one. A result that
// no policy allows any more counts only where the seat released a share for that very request.
func (s *Stamp) consider(sender uint16, p *Published) (*Entry, Fate) {
	if s.stage == closed {
		return nil, Ignored
	}
	switch e, settled := s.find(p.Name); {
	case !p.Allowed && (e == nil || !e.signed), e != nil && (e.settled || !e.takes(p.Digest)):
		return nil, Ignored
	case settled:
		return nil, Rival
	case e == nil && s.Barred[sender]:
		return nil, Ignored
	case e != nil && e.wary:
		return e, Suspect
	default:
		return e, Kept
	}
}

// Publish takes a signature that has been chosen. A name's first ends all bidding for it, and stands unless it proves invalid (rule 14).
func (s *Stamp) Publish(sender uint16, p *Published) (*Entry, Fate) {
	e, fate := s.consider(sender, p)
	if fate != Kept {
		return e, fate
	}
	if e == nil {
		s.tallyOf(sender).names++
	}
	if e == nil && s.Table.Put([]results.Record{p.record()}) || e != nil && e.store(p) {
		return nil, Kept
	}
	return nil, Ignored
}

func (p *Published) record() results.Record {
	return results.Record{
		Name: p.Name, Request: p.Request, Handle: p.Handle, Client: p.Subject.Client.Start(),
		Result: wire.Result{Key: p.Subject.Key, Path: p.Subject.Path, MessageHash: p.MessageHash, Signature: p.Signature},
	}
}

// store gives an entry its result. A wary one stays in memory, so that no older record can be undone in its turn.
// It reports whether the store took the record.
func (e *Entry) store(p *Published) bool {
	s, record := e.Stamp, p.record()
	if e.Request != nil {
		record.Result.HasMessage, record.Result.Message = true, e.Request.Message
	}
	if e.settled = true; !e.wary {
		record.Undo = e.undo(p).append(nil)
		e.charge(-e.bytes)
		delete(s.entries, e.name)
	}
	defer s.Changed(e)
	return s.Table.Put([]results.Record{record})
}

func (e *Entry) undo(result *Published) undo {
	switch {
	case e.digest != result.Digest:
		return undo{digest: &e.digest}
	case e.signed:
		return undo{order: &e.Request.order}
	}
	return undo{}
}

// Verified stores a signature that has been verified against the entry's Request.
func (e *Entry) Verified(signature frost.Signature) {
	if r := e.Request; !e.settled && !e.closed && e.Stamp.stage != closed {
		row := check.Row{Name: e.name, Digest: e.digest, Request: r.Fingerprint, MessageHash: sha256.Sum256(r.Message)}
		row.Handle = check.Handle(r.Name, e.digest)
		e.store(&Published{Row: row, Subject: &wire.Subject{Client: r.order.Client, Key: r.Key, Path: r.Path}, Signature: signature})
	}
}

// Settled reports whether a name has a result.
func (s *Stamp) Settled(name results.Name) bool {
	_, settled := s.find(name)
	return settled
}

// Undoable reports whether a name has a result that has never been verified here.
func (s *Stamp) Undoable(name results.Name) bool {
	e, settled := s.find(name)
	return e == nil && settled
}

// Undo takes back a name's stored result, which has proved invalid.
func (s *Stamp) Undo(payer uint16, row *check.Row, subject *wire.Subject, message []byte, stored *results.Record) *Entry {
	was, ok := undoOf(stored)
	if !ok || !s.Undoable(row.Name) {
		return nil
	}
	e := s.add(row.Name, *cmp.Or(was.digest, &row.Digest), new(ident.Key), payer)
	e.signed, e.admitted, e.wary, e.orphan.left = was.order != nil, true, true, asks
	if e.digest == row.Digest {
		e.key = subject.Key
		e.remember(subject, message, row)
	}
	return e
}

// Outcomes is a publication of whole results, which are mostly for names that this seat has never seen.
type Outcomes struct {
	outcomes []wire.Outcome
	rows     []check.Row
	groups   []group
}

// NewOutcomes suits a job. It keeps the outcomes and their rows.
func NewOutcomes(outcomes []wire.Outcome, rows []check.Row) *Outcomes {
	return &Outcomes{outcomes, rows, groups(len(outcomes), func(i int) *ident.PanelID { return &outcomes[i].Stamp })}
}

// Keeping is the party's side of one publication.
type Keeping struct {
	// Rest takes the results that need [Stamp.Publish], and reports whether the store then has each.
	Rest func(*Stamp, *Published) bool
	// Kept gets the rows that the store has.
	Kept wire.Bits
	// Tables gets the tables that have those rows.
	Tables []*results.Table
}

// Keep is for one result that needs [Stamp.Publish].
func (k *Keeping) Keep(s *Stamp, row int, p *Published) { k.note(s, row, k.Rest(s, p)) }

func (k *Keeping) note(s *Stamp, row int, kept bool) {
	if !kept {
		return
	}
	if k.Kept.Set(row); !slices.Contains(k.Tables, s.Table) {
		k.Tables = append(k.Tables, s.Table)
	}
}

// Store stores, as they came, the allowed results of new names.
func (o *Outcomes) Store(sender uint16, stamps func(ident.PanelID) *Stamp, k *Keeping) {
	fresh := make([]bool, len(o.outcomes))
	for _, g := range o.groups {
		s := stamps(g.id)
		if s == nil {
			continue
		}
		placed := !s.Barred[sender] && s.storeNew(sender, &whole{o, g.items, fresh})
		for _, i := range g.items {
			if fresh[i] {
				k.note(s, int(i), placed)
			} else {
				k.Keep(s, int(i), new(o.published(i)))
			}
		}
	}
}

// Each yields the outcomes that are under stamps in which the party has a seat.
func (o *Outcomes) Each(stamps func(ident.PanelID) *Stamp, each func(row int, s *Stamp, p *Published)) {
	for _, g := range o.groups {
		if s := stamps(g.id); s != nil {
			for _, i := range g.items {
				each(int(i), s, new(o.published(i)))
			}
		}
	}
}

func (o *Outcomes) published(i uint16) Published {
	it := &o.outcomes[i]
	return Published{Row: o.rows[i], Subject: &it.Subject, Signature: it.Signature}
}

// whole is those of a publication's results that are under one stamp.
type whole struct {
	*Outcomes
	positions []uint16
	fresh     []bool // by outcome
}

// storeNew marks the results that are fresh, and reports whether the store took them.
func (s *Stamp) storeNew(sender uint16, w *whole) bool {
	count := 0
	for _, i := range w.positions {
		if w.fresh[i] = w.rows[i].Allowed; w.fresh[i] {
			count++
		}
	}
	if count == 0 {
		return false
	}
	at := s.Table.Reserve(len(w.positions), w.name, func(position int) {
		w.fresh[w.positions[position]] = false
		count--
	})
	s.tallyOf(sender).names += int64(count)
	return count > 0 && s.Table.Place(at, w, 0)
}

func (w *whole) name(position int) *results.Name {
	if i := w.positions[position]; w.fresh[i] {
		return &w.rows[i].Name
	}
	return nil
}

// Record implements results.Rows.
func (w *whole) Record(position int, r *results.Record) bool {
	i := w.positions[position]
	it, row := &w.outcomes[i], &w.rows[i]
	r.Name, r.Request, r.Undo = row.Name, row.Request, r.Undo[:0]
	r.Handle, r.Client = row.Handle, it.Client.Start()
	r.Result = wire.Result{Key: it.Key, Path: it.Path, MessageHash: row.MessageHash, Signature: it.Signature}
	return w.fresh[i]
}
