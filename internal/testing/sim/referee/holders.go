package referee

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
)

// custody follows which parties have said that they have synced each signature (rule 30).
type custody struct {
	// The IDs in the rows of each batch that has had its shares, each publication and each inquiry.
	batches, publications, inquiries map[spendKey][]*history
}

// holders is the parties that have said so of one ID.
type holders struct {
	own, copied ident.PartySet
	withMessage []ident.Peer // processes that had also signed it
}

func (r *Referee) historyAt(s *wire.Subject) *history {
	return r.historyOf(ident.RequestID{Stamp: ident.Stamp{Panel: s.Stamp}, Name: s.Name})
}

// noteRows takes a message that a party may answer with its word on some signatures.
func (r *Referee) noteRows(from ident.Peer, to capture.Process, message wire.Message) {
	var rows []*history
	switch m := message.(type) {
	case *wire.Inquiry:
		for i := range m.Questions {
			rows = append(rows, r.historyAt(&m.Questions[i].Subject))
		}
		r.inquiries[spendKey{to, from, m.Ticket}] = rows
	case *wire.Publish:
		for _, sums := range m.Sums {
			end := len(rows) + len(sums.Sums)
			for i, h := range r.batches[spendKey{to, from, sums.Ticket}] {
				if sums.Signed.Has(i) && len(rows) < end {
					rows = append(rows, h)
				}
			}
			rows = append(rows, make([]*history, end-len(rows))...)
		}
		for i := range m.Outcomes {
			rows = append(rows, r.historyAt(&m.Outcomes[i].Subject))
		}
		r.publications[spendKey{to, from, m.Ticket}] = rows
		r.spoil(from, rows)
	case *wire.Spend:
		if !r.Threat.Dishonest {
			return
		}
		for i := range m.Items {
			rows = append(rows, r.historyAt(&m.Items[i].Subject))
		}
		r.spoil(from, rows)
	}
}

func (r *Referee) spoil(from ident.Peer, rows []*history) {
	if !r.Threat.Dishonest || r.Threat.Cheat != 0 && r.Threat.Cheat != from.Coordinator {
		return
	}
	for _, h := range rows {
		if h != nil {
			h.spoilt = true
		}
	}
}

// noteWord takes a message in which a party may give that word.
func (r *Referee) noteWord(from capture.Process, to ident.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Synced:
		key := spendKey{from, to, m.Ticket}
		for i, h := range r.publications[key] {
			if h != nil && m.Rows.Has(i) {
				h.hold(from.Peer)
			}
		}
		delete(r.publications, key)
	case *wire.Findings:
		rows := r.inquiries[spendKey{from, to, m.Ticket}]
		for _, f := range m.Findings {
			switch {
			case int(f.Index) >= len(rows):
			case f.Verdict == wire.Closed:
				rows[f.Index].closed = rows[f.Index].closed.With(from.Party)
			case !f.Synced:
			case f.Copied:
				rows[f.Index].copied = rows[f.Index].copied.With(from.Party)
			default:
				rows[f.Index].hold(from.Peer)
			}
		}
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
