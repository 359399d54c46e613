package requests

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/names"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// To deny a signature takes the word of every seat (rule 31), and a client needs the leave of only t operators. So a party
// that refuses a request still says, if pressed, what it has done for its ID. And a seat that missed or refused
// a cancel takes it from t other seats, of which one is honest, and so has seen the client's own order.

// maxHearsay bounds the cancels that one party's word is kept for. A coordinator has them told again.
const maxHearsay = 4096

// hearsay is the names that each party says its seat has cancelled.
type hearsay [ident.MaxParties + 1]map[stampedName]bool

type stampedName struct {
	stamp ident.PanelID
	name  results.Name
}

func (h *hearsay) add(from ident.Party, n stampedName) {
	if h[from] == nil || len(h[from]) >= maxHearsay {
		h[from] = map[stampedName]bool{}
	}
	h[from][n] = true
}

func (h *hearsay) count(n stampedName) (parties int) {
	for _, cancelled := range h {
		if cancelled[n] {
			parties++
		}
	}
	return parties
}

// passCancelOn tells the parties that a question names that this seat has cancelled its name.
func (b *Book) passCancelOn(q *wire.Question) {
	b.tell(wire.Orphan{Stamp: q.Stamp, Name: q.Name, Word: wire.Stopped}, b.recipients(q)...)
}

// pressed reports whether the party is to look at a name, though its policies refuse the request.
func pressed(q *wire.Question, row *check.Row) bool {
	return q.Presses && !row.Allowed && row.Verdict.Denies()
}

// dissent is find for such a question. The seat may be nil. It owns to a share or a vote, which shows no part
// of a signature. If there is a result, or one may be coming, it only refuses.
func (b *Book) dissent(s *names.Stamp, row *check.Row) wire.Finding {
	f := b.seatless()
	if s != nil {
		f, _, _ = s.Peek(ident.Incarnation{}, &wire.Question{Purpose: wire.Lookup}, row, b.Host.Now())
	}
	if f.Flying || f.Verdict == wire.Settled || f.Verdict == wire.Unread {
		return wire.Finding{Verdict: row.Verdict}
	}
	if f.Verdict == wire.Held { // which would call for a higher ballot
		f.Verdict, f.Round = wire.Vacant, 0
	}
	f.Dissent = row.Verdict
	return f
}

// seatless is the finding of a party that has no seat in the stamp, unless it has a result.
func (b *Book) seatless() wire.Finding {
	return wire.Finding{Verdict: wire.Closed, Provisional: len(b.unjoined) > 0}
}
