package requests

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/names"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// To verify every result at every party would cost more than signing does. So a
// seat stores a result unverified, and verifies only when the result is disputed, or a different
// one is published. An invalid result is then undone. Once the seat is gone, a copy stands in for it.

// maxRivals bounds one coordinator's results that wait to be checked.
const maxRivals = 2 * wire.MaxBatch

// verify checks a signature outside the step.
func (b *Book) verify(class host.Class, key ident.Key, path string, message []byte, signature frost.Signature, then func(valid bool)) {
	var valid bool
	b.Host.Work(class, func() { valid = b.Binding.Verify(key, path, message, signature) }, func() {
		then(valid)
		b.wake()
	})
}

// stored reads a name's result, and gives nil unless it is p's request's and can be undone.
func (b *Book) stored(asker uint16, stamp ident.PanelID, p *names.Published, then func(*results.Record)) {
	b.read(ident.Peer{Coordinator: asker}, []results.Query{{Stamp: stamp, Name: p.Name}}, func(found []*results.Record) {
		if r := found[0]; r != nil && !r.UndoLost && r.Request == p.Request {
			then(r)
		} else {
			then(nil)
		}
	})
}

// review verifies a stored result of p's request, and undoes it if it is invalid.
func (b *Book) review(payer uint16, s *names.Stamp, p *names.Published, stored *results.Record, message []byte, done func()) {
	b.verify(host.Background, p.Subject.Key, p.Subject.Path, message, stored.Result.Signature, func(valid bool) {
		if !valid {
			if e := s.Undo(payer, &p.Row, p.Subject, message, stored); e != nil && e.List() {
				b.orphans.list = append(b.orphans.list, e)
			}
		}
		done()
	})
}

// hearDispute reports whether it has taken a question up, to review the result that it disputes and then serve it.
func (b *Book) hearDispute(in *inquiry, i int) bool {
	q, row, asker := &in.Questions[i], &in.Rows[i], in.asker.Coordinator
	s := b.seat(q.Stamp)
	if !q.Disputes || !row.Allowed || q.Purpose == wire.Lookup || b.barred[asker] || b.rivals[asker] >= maxRivals ||
		sha256.Sum256(q.Message) != q.MessageHash || s == nil || !s.Undoable(row.Name) {
		return false
	}
	b.rivals[asker]++
	p := &names.Published{Row: *row, Subject: &q.Subject}
	reviewed := func() {
		b.rivals[asker]--
		in.ready = append(in.ready, i)
		b.serve(in)
		b.wake()
	}
	b.stored(asker, q.Stamp, p, func(stored *results.Record) {
		if stored == nil {
			reviewed()
		} else {
			b.review(asker, s, p, stored, q.Message, reviewed)
		}
	})
	return true
}

func bare(s *names.Stamp, p *names.Published) results.Query {
	return results.Query{Stamp: s.ID(), Name: p.Name, Bare: true}
}

// matches reports whether a record, which may be nil, is of the published signature and its request.
func matches(stored *results.Record, p *names.Published) bool {
	return stored != nil && stored.Result.Signature == p.Signature && stored.Request == p.Request
}

// weighRival lets a result replace an invalid one, at a seat that has the message.
func (b *Book) weighRival(sender uint16, s *names.Stamp, p *names.Published) {
	if b.rivals[sender] >= maxRivals || b.barred[sender] {
		return
	}
	b.rivals[sender]++
	// Nearly all are copies, which the signature alone shows at a third of the cost.
	b.read(ident.Peer{Coordinator: sender}, []results.Query{bare(s, p)}, func(found []*results.Record) {
		if found[0] == nil || matches(found[0], p) {
			b.rivals[sender]--
		} else {
			b.reviewRival(sender, s, p)
		}
	})
}

func (b *Book) reviewRival(sender uint16, s *names.Stamp, p *names.Published) {
	b.stored(sender, s.ID(), p, func(stored *results.Record) {
		if stored == nil || !stored.Result.HasMessage {
			b.rivals[sender]--
			return
		}
		b.review(sender, s, p, stored, stored.Result.Message, func() {
			if b.rivals[sender]--; !s.Undoable(p.Name) {
				b.publish(sender, s, p)
			}
		})
	})
}

// verifyFirst settles a name that has had an invalid result, if this one is valid.
func (b *Book) verifyFirst(sender uint16, e *names.Entry, signature frost.Signature) {
	if b.rivals[sender] >= maxRivals {
		return
	}
	b.rivals[sender]++
	b.verify(host.Background, e.Request.Key, e.Request.Path, e.Request.Message, signature, func(valid bool) {
		if b.rivals[sender]--; valid {
			e.Verified(signature)
		}
	})
}
