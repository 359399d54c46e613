package referee

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
)

// custody follows which parties have said that they have synced each signature (rule 30).
type custody struct {
	// The rows of each batch that has had its shares, each publication and each inquiry.
	batches, publications, inquiries map[spendKey][]row
}

// holders is the parties that have said so of one ID.
type holders struct {
	own, copied ident.PartySet
	withMessage []ident.Peer // processes that had also signed it
}

func (r *Referee) historyAt(s *wire.Subject) *history {
	return r.historyOf(ident.RequestID{Stamp: ident.Stamp{Panel: s.Stamp}, Name: s.Name})
}

func (r *Referee) rowOf(s *wire.Subject, turn wire.Turn) row {
	return row{history: r.historyAt(s), subject: s, turn: turn}
}

// noteRows takes a message that a party may answer with its word on some signatures.
func (r *Referee) noteRows(from ident.Peer, to capture.Process, message wire.Message) {
	var rows []row
	switch m := message.(type) {
	case *wire.Inquiry:
		for i := range m.Questions {
			rows = append(rows, r.rowOf(&m.Questions[i].Subject, m.Questions[i].Turn))
			rows[i].closing = rows[i].closing || m.Questions[i].Closes
		}
		r.inquiries[spendKey{to, from, m.Ticket}] = rows
		return
	case *wire.Propose:
		rows = r.notePublication(from, to, m, m.Ticket)
	case *wire.Publish:
		rows = r.notePublication(from, to, m, m.Ticket)
	case *wire.Spend:
		for i := range m.Items {
			rows = append(rows, r.rowOf(&m.Items[i].Subject, m.Items[i].Turn))
		}
	}
	r.spoil(from, rows)
}

func (r *Referee) notePublication(from ident.Peer, to capture.Process, m wire.Message, ticket wire.Ticket) []row {
	rows, proposed := r.published(from, to, m)
	for _, w := range rows {
		if proposed && w.history != nil {
			w.propose(from, ident.PartySet(0).With(to.Party))
		}
	}
	r.publications[spendKey{to, from, ticket}] = rows
	return rows
}

// published is the signatures that a message brings, and whether they are to be voted on.
func (r *Referee) published(from ident.Peer, to capture.Process, message wire.Message) (rows []row, proposed bool) {
	switch m := message.(type) {
	case *wire.Propose:
		for i, w := range r.batches[spendKey{to, from, m.Spend}] {
			if m.Items.Has(i) && len(rows) < len(m.Sums) {
				w.sum = m.Sums[len(rows)]
				rows = append(rows, w)
			}
		}
		return rows, true
	case *wire.Publish:
		for i := range m.Outcomes {
			o := &m.Outcomes[i]
			w := r.rowOf(&o.Subject, o.Turn)
			w.sum = sumOf(&o.Signature)
			rows = append(rows, w)
		}
		return rows, m.Proposed
	}
	return nil, false
}

func (r *Referee) spoil(from ident.Peer, rows []row) {
	if !r.Threat.Dishonest || r.Threat.Cheat != 0 && r.Threat.Cheat != from.Coordinator {
		return
	}
	for _, w := range rows {
		if w.history != nil {
			w.spoilt = true
		}
	}
}

// noteWord takes a message in which a party may give that word.
func (r *Referee) noteWord(from capture.Process, to ident.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Synced:
		key := spendKey{from, to, m.Ticket}
		for i, w := range r.publications[key] {
			if w.history != nil && m.Rows.Has(i) {
				w.hold(from.Peer)
				r.store(from.Party, w, w.sum)
			}
		}
		delete(r.publications, key)
	case *wire.Findings:
		rows := r.inquiries[spendKey{from, to, m.Ticket}]
		for _, f := range m.Findings {
			if int(f.Index) < len(rows) {
				r.noteFinding(from.Peer, to, rows[f.Index], &f)
			}
		}
	}
}

func (r *Referee) noteFinding(from, asker ident.Peer, w row, f *wire.Finding) {
	if f.Past != nil {
		w.promise(asker)
	}
	if f.Result != nil {
		r.store(from.Party, w, sumOf(&f.Result.Signature))
	}
	switch {
	case f.Verdict == wire.Closed:
		w.closed = w.closed.With(from.Party)
	case !f.Synced:
	case f.Copied:
		w.copied = w.copied.With(from.Party)
	default:
		w.hold(from)
	}
}

func (h *history) hold(p ident.Peer) {
	if !h.own.Has(p.Party) && slices.ContainsFunc(h.signers, func(s release) bool { return s.Peer == p }) {
		h.withMessage = append(h.withMessage, p)
	}
	h.own = h.own.With(p.Party)
}

// whole is the holders that have neither lost their disks nor been broken.
func (r *Referee) whole(h holders) ident.PartySet {
	return (h.own | h.copied) &^ (r.Threat.Tampered | r.Threat.Broken)
}

// Held reports whether some party that is sound, and has its disk still, has said that it synced the ID's signature.
func (r *Referee) Held(id ident.RequestID) bool {
	h := r.historyOf(id)
	return !h.spoilt && r.whole(h.holders) != 0
}

// vouched reports whether t parties had a signature on disks that are whole, and one of them that still runs its message.
func (r *Referee) vouched(before holders) bool {
	whole := before.own &^ r.Threat.Tampered
	return whole.Len() >= r.cluster.Threshold && slices.ContainsFunc(before.withMessage, func(p ident.Peer) bool {
		_, ended := r.ended[p]
		return whole.Has(p.Party) && !ended
	})
}
