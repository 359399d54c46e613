package names

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A caller that takes a signature sends no later try, but a copy of its memory may. So the seats
// keep that promise for it: each that ratifies a try admits no later one, and says whether it has (rule 12).

// noteTry remembers a try that the seat has admitted.
func (e *Entry) noteTry(try ident.Try) {
	r := &e.retried
	if try.Number > 1 {
		r.AnyCall = r.AnyCall || r.Number != 0 && r.Call != try.Call
		r.Try = ident.Try{Call: try.Call, Number: max(r.Number, try.Number)}
	}
}

// mistakes reports whether the seat could never ratify a try, since it no longer tells the later tries of
// earlier calls from those of this one. The call must then take the name over, which needs no ratifying.
func (e *Entry) mistakes(try ident.Try) bool { return e.retried.AnyCall && e.retried.Follows(try) }

// ratify shuts every try out. A takeover has done so already, and is left to finish.
func (e *Entry) ratify() {
	if e.holder.Round == 0 {
		e.fence()
	}
}

// Ratify answers a [wire.Ratify] question. A seat that admits the request no more, for whatever cause, ratifies as well as any.
func (s *Stamp) Ratify(sender uint16, q *wire.Question, row *check.Row, now time.Duration) wire.Finding {
	bound, f := s.bind(sender, row, &q.Key)
	if f.Verdict == wire.Settled || bound == nil && f.Verdict == wire.Withheld {
		return f
	}
	e, _ := s.find(row.Name)
	if e == nil {
		f.Ratification = new(wire.Ratification)
		return f
	}
	switch {
	case s.stage != open:
		f = wire.Finding{Verdict: wire.Closed, Provisional: true}
	case bound == nil:
	case e.stopped():
		f.Verdict = wire.Cancelled
	default:
		before := e.holder
		if e.ratify(); e.holder != before { // once only, or repeated hand-overs would put an orphan's rebuilding off
			e.admittedAt = now // so that a repeat waits for the result
		}
		f.Verdict, f.Round = wire.Held, e.holder.Round
	}
	if f.Ratification = new(wire.Ratification); e.digest == row.Digest {
		f.Kept, f.Age = e.showKept(now)
		signed := q.Instead != nil && e.kept.Members != 0 && e.kept.R == curve.Encoded(q.Instead[:])
		*f.Ratification = wire.Ratification{Retried: e.retried, KeptTry: e.keptTry, Signed: signed}
	}
	return f
}

// Ratify is [Stamp.Ratify] for those of the items that were released. It returns the ones that no later try has followed.
func (b *Batch) Ratify(items wire.Bits) wire.Bits {
	ratified := wire.NewBits(len(b.items))
	if b.ratified == nil {
		b.ratified = wire.NewBits(len(b.items))
	}
	for i := range b.items {
		switch {
		case !items.Has(i) || !b.owed.Has(i):
		case b.inRun[i]:
			b.ratified.Set(i)
			ratified.Set(i)
		default:
			e := b.left[i]
			if e.ratify(); !e.settled && !e.retried.Follows(b.items[i].Try) {
				ratified.Set(i)
			}
		}
	}
	return ratified
}
