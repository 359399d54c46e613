package names

import (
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

// Publish takes a result. A name's first ends all bidding for it, and stands unless it
// proves invalid (rule 14). One that no policy allows any more counts only where the
// seat released a share for that very request. A seat that only met another message first
// takes it too, since other seats may have signed this one.
func (s *Stamp) Publish(sender uint16, p *Published) (*Entry, Fate) {
	if s.stage == closed {
		return nil, Ignored
	}
	kept := false
	switch e, settled := s.find(p.Name); {
	case !p.Allowed && (e == nil || e.kept.Members == 0):
	case e != nil && (e.settled || e.digest != p.Digest && (e.kept.Members != 0 || e.wary)):
	case settled:
		return nil, Rival
	case e != nil && e.wary && e.Request == nil: // so it has nothing to verify against
	case e != nil && e.wary:
		return e, Suspect
	case e != nil:
		kept = e.store(p)
	case !s.Barred[sender]:
		s.tallyOf(sender).names++
		kept = s.Table.Put([]results.Record{p.record()})
	}
	if kept {
		return nil, Kept
	}
	return nil, Ignored
}

func (p *Published) record() results.Record {
	return results.Record{
		Name: p.Name, Request: p.Request, Handle: p.Handle, Client: results.TagOf(p.Subject.Client),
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
		record.Undo = s.appendUndo(nil, e, p)
		e.payer.unsettled -= entryBytes + int64(len(record.Result.Message))
		delete(s.entries, e.name)
	}
	defer s.Changed(e)
	return s.Table.Put([]results.Record{record})
}

// Verified stores a signature that has been verified against the entry's Request.
func (e *Entry) Verified(signature frost.Signature) {
	if r := e.Request; !e.settled && e.Stamp.stage != closed {
		row := check.Row{Name: e.name, Digest: e.digest, Request: r.Fingerprint, MessageHash: sha256.Sum256(r.Message)}
		row.Handle = check.Handle(r.Name, e.digest)
		e.store(&Published{Row: row, Subject: &wire.Subject{Client: r.order.Client, Key: r.Key, Path: r.Path}, Signature: signature})
	}
}

// Undoable reports whether a name has a result that has never been verified here.
func (s *Stamp) Undoable(name results.Name) bool {
	e, settled := s.find(name)
	return e == nil && settled
}

// Undo makes a name as it was before its stored result, which has proved invalid, came.
// It leaves out the holder's try, so that only a takeover can succeed the holder.
func (s *Stamp) Undo(payer uint16, row *check.Row, subject *wire.Subject, message []byte, stored *results.Record) *Entry {
	was := Entry{digest: row.Digest}
	if !s.Undoable(row.Name) || !restore(&was, stored, s.owners.at) {
		return nil
	}
	e := s.add(row.Name, was.digest, new(ident.Key), payer)
	e.holder, e.kept, e.admitted, e.wary = was.holder, was.kept, true, true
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
	// Kept gets the rows that the store has, counted from First.
	Kept  wire.Bits
	First int
	// Tables gets the tables that have those rows.
	Tables []*results.Table
}

func (k *Keeping) note(s *Stamp, row int, kept bool) {
	if !kept {
		return
	}
	if k.Kept.Set(k.First + row); !slices.Contains(k.Tables, s.Table) {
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
				k.note(s, int(i), k.Rest(s, new(o.published(i))))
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
	r.Handle, r.Client = row.Handle, results.TagOf(it.Client)
	r.Result = wire.Result{Key: it.Key, Path: it.Path, MessageHash: row.MessageHash, Signature: it.Signature}
	return w.fresh[i]
}
