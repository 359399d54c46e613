package requests

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// To verify every result at every party would cost more than signing does. So a
// seat stores a result unverified, and beside it all that it knew of the name
// (undo.go). It verifies only when the result is disputed, or a different one is
// published. An invalid result is then undone, as though it had never come.

// maxRivals bounds one coordinator's results that wait to be checked.
const maxRivals = 2 * wire.MaxBatch

// verify checks a signature on cores that signing does not need.
func (b *Book) verify(p *Published, message []byte, then func(valid bool)) {
	var valid bool
	b.host.Work(host.Background, func() {
		key, err := service.SigningKey(p.Key, p.Path)
		valid = err == nil && ed25519.Verify(key[:], message, p.Signature[:])
	}, func() { then(valid) })
}

// stored reads a name's result, and gives nil unless it is p's request's and can be undone.
func (b *Book) stored(asker uint16, p *Published, then func(*results.Record)) {
	reading := b.read(asker, []results.Query{{Stamp: p.Stamp, Name: p.Name}}, func(found []*results.Record) {
		if r := found[0]; r != nil && !r.UndoLost && r.Request == b.fingerprint(p.Digest) {
			then(r)
		} else {
			then(nil)
		}
	})
	if !reading {
		then(nil)
	}
}

// review verifies a stored result of p's request, and undoes it if it is invalid.
// The entry then stays in memory, so that no older record can be undone in its turn.
func (b *Book) review(payer uint16, s *stamp, p Published, stored *results.Record, message []byte, done func()) {
	p.Signature = stored.Result.Signature
	b.verify(&p, message, func(valid bool) {
		if !valid && !s.seat.Dropped() && s.pending.find(p.Name) == nil {
			e := &entry{stamp: s, name: p.Name, digest: p.Digest, payer: s.tallyOf(payer), admitted: true, message: bytes.Clone(message), wary: true}
			if s.restore(e, stored.Undo, &p.Signature) {
				s.pending.add(e)
				e.payer.unsettled += entryBytes + int64(len(message))
			}
		}
		done()
	})
}

// hearDisputes reviews the results that approved questions dispute, and then calls done.
func (b *Book) hearDisputes(asker uint16, questions []wire.Question, w Authorizer, done func()) {
	waiting := 1
	heard := func() {
		if waiting--; waiting == 0 {
			done()
		}
	}
	for i := range questions {
		q := &questions[i]
		s := b.open(q.Stamp)
		if !q.Disputes || s == nil || b.barred[asker] || b.rivals[asker] >= maxRivals || sha256.Sum256(q.Message) != q.MessageHash {
			continue
		}
		known := b.Prints(w, 1, func(int) (*wire.Subject, *ident.Digest) { return &q.Subject, &q.MessageHash })[0]
		p := Published{Stamp: q.Stamp, Name: known.Name(), Digest: known.Digest, Key: q.Key, Path: q.Path}
		if s.pending.find(p.Name) != nil || !s.hasResult(p.Name, nil) || !authorized(w, &q.Subject, p.Digest, q.Tag) {
			continue
		}
		waiting++
		b.rivals[asker]++
		reviewed := func() {
			b.rivals[asker]--
			heard()
		}
		b.stored(asker, &p, func(stored *results.Record) {
			if stored == nil {
				reviewed()
				return
			}
			b.review(asker, s, p, stored, q.Message, reviewed)
		})
	}
	heard()
}

// weighRival lets a result replace an invalid one, at a seat that has the message.
func (b *Book) weighRival(sender uint16, s *stamp, p Published) {
	if b.rivals[sender] >= maxRivals || b.barred[sender] {
		return
	}
	b.rivals[sender]++
	b.stored(sender, &p, func(stored *results.Record) {
		if stored == nil || !stored.Result.HasMessage || stored.Result.Signature == p.Signature {
			b.rivals[sender]--
			return
		}
		b.review(sender, s, p, stored, stored.Result.Message, func() {
			b.rivals[sender]--
			if e := s.pending.find(p.Name); e != nil {
				b.verifyFirst(sender, s, e, p)
			}
		})
	})
}

// verifyFirst settles a name that has had an invalid result, if this one is valid.
func (b *Book) verifyFirst(sender uint16, s *stamp, e *entry, p Published) {
	if b.rivals[sender] >= maxRivals {
		return
	}
	b.rivals[sender]++
	b.verify(&p, e.message, func(valid bool) {
		if b.rivals[sender]--; !valid || e.settled || s.seat.Dropped() {
			return
		}
		record := b.recordOf(&p)
		record.Result.HasMessage, record.Result.Message, e.settled = true, e.message, true
		b.put(sender, s, []results.Record{record})
	})
}
