package requests

import (
	"encoding/binary"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Authorizer judges requests by the party's own policy and keys (rule 16).
type Authorizer interface {
	Stater
	// Approved checks the client's tag on that digest.
	Approved(client ident.Client, digest ident.Digest, tag ident.Tag) bool
	// ApprovedLookup checks the client's tag on a request for whatever the ID yielded.
	ApprovedLookup(s *wire.Subject, tag ident.Tag) bool
	// MayUse reports whether the client may use the key, and its child if there is a
	// path, or else why not.
	MayUse(client ident.Client, key ident.Key, path string) (wire.Verdict, bool)
}

// Published is a signature that a coordinator says a request has yielded.
type Published struct {
	Stamp       ident.PanelID
	Name        results.Name
	Digest      ident.Digest // covers the next three
	Key         ident.Key
	Path        string
	MessageHash ident.Digest
	Signature   frost.Signature
}

// Settle records those of a coordinator's outcomes that a client approved.
func (b *Book) Settle(sender uint16, outcomes []wire.Outcome, w Authorizer) {
	prints := b.Prints(w, len(outcomes), func(i int) (*wire.Subject, *ident.Digest) { return &outcomes[i].Subject, &outcomes[i].MessageHash })
	approved := b.published[:0]
	for i := range outcomes {
		o, name, digest := &outcomes[i], prints[i].Name(), prints[i].Digest
		if s := b.open(o.Stamp); s != nil && (authorized(w, &o.Subject, digest, o.Tag) || s.pending.find(name).signed(digest)) {
			approved = append(approved, Published{o.Stamp, name, digest, o.Key, o.Path, o.MessageHash, o.Signature})
		}
	}
	b.record(sender, approved)
	b.published = approved
}

// signed reports whether the seat has released a share for a request.
func (e *entry) signed(digest ident.Digest) bool {
	return e != nil && e.digest == digest && e.kept.Members != 0
}

// Record stores results of approved requests. A name's first result ends all
// bidding for it, and stands unless it proves invalid (rule 14).
func (b *Book) Record(sender uint16, published []Published) {
	b.expect(len(published), func(i int) ident.PanelID { return published[i].Stamp }, func(i int) results.Name { return published[i].Name })
	b.record(sender, published)
}

func (b *Book) record(sender uint16, published []Published) {
	var touched []*stamp
	var undo []byte
	b.taken = append(b.taken[:0], make(taken, 3*len(published)+1)...)
	for i := range published {
		p := &published[i]
		s := b.open(p.Stamp)
		if s == nil {
			continue
		}
		e, earlier := s.pending.find(p.Name), b.taken.slot(published, p)
		switch {
		case e == nil && *earlier != 0, e != nil && (e.settled || e.digest != p.Digest):
		case s.hasResult(p.Name, e):
			b.weighRival(sender, s, *p)
		case e == nil && b.barred[sender]:
		case e != nil && e.wary:
			b.verifyFirst(sender, s, e, *p)
		default:
			record := b.recordOf(p)
			if e != nil {
				if cap(undo)-len(undo) < results.MaxUndo {
					undo = make([]byte, 0, results.MaxUndo+(len(published)-i)*usualUndo)
				}
				start := len(undo)
				undo = s.appendUndo(undo, e, &p.Signature)
				record.Undo = undo[start:len(undo):len(undo)]
				record.Result.HasMessage, record.Result.Message = e.kept.Members != 0, e.message
				b.remove(e)
			}
			if *earlier = i + 1; s.unstored == nil {
				touched, s.unstored = append(touched, s), make([]results.Record, 0, min(len(published)-i, 320))
			}
			s.unstored = append(s.unstored, record)
		}
	}
	for _, s := range touched {
		b.put(sender, s, s.unstored)
		s.unstored = nil
	}
}

// taken is a hash table of the results that one call of record has accepted, by their positions plus one.
type taken []int

// slot returns the place of a result with p's stamp and name, which is zero if there is none yet.
func (t taken) slot(published []Published, p *Published) *int {
	for i := (hashOf(p.Name) ^ binary.LittleEndian.Uint64(p.Stamp[:])) % uint64(len(t)); ; i = (i + 1) % uint64(len(t)) {
		if t[i] == 0 || published[t[i]-1].Name == p.Name && published[t[i]-1].Stamp == p.Stamp {
			return &t[i]
		}
	}
}

func (b *Book) recordOf(p *Published) results.Record {
	return results.Record{
		Name: p.Name, Request: b.fingerprint(p.Digest),
		Result: wire.Result{Key: p.Key, Path: p.Path, MessageHash: p.MessageHash, Signature: p.Signature},
	}
}

func (b *Book) put(sender uint16, s *stamp, records []results.Record) {
	if s.settled == nil {
		s.settled = b.store.Begin(s.seat.ID())
	}
	s.settled.Put(records)
	s.tallyOf(sender).settled += int64(len(records))
}

func authorized(w Authorizer, s *wire.Subject, digest ident.Digest, tag ident.Tag) bool {
	if !w.Approved(s.Client, digest, tag) {
		return false
	}
	_, ok := w.MayUse(s.Client, s.Key, "") // a disabled child's result is kept, and shown to nobody
	return ok
}

// Answer serves an inquiry from a coordinator. It calls done once,
// perhaps after reading the disk.
func (b *Book) Answer(asker ident.Peer, questions []wire.Question, w Authorizer, done func([]wire.Finding)) {
	b.hearDisputes(asker.Coordinator, questions, w, func() { b.answer(asker, questions, w, done) })
}

func (b *Book) answer(asker ident.Peer, questions []wire.Question, w Authorizer, done func([]wire.Finding)) {
	findings := make([]wire.Finding, len(questions))
	var queries []results.Query
	var positions []int
	var digests []ident.Digest
	prints := b.Prints(w, len(questions), func(i int) (*wire.Subject, *ident.Digest) { return &questions[i].Subject, &questions[i].MessageHash })
	for i := range questions {
		q, name := &questions[i], prints[i].Name()
		findings[i] = b.find(asker, q, name, prints[i].Digest, w)
		if v := findings[i].Verdict; v == wire.Settled || v == wire.Closed {
			queries, positions = append(queries, results.Query{Stamp: q.Stamp, Name: name, Bare: q.Purpose != wire.Lookup}), append(positions, i)
			digests = append(digests, prints[i].Digest)
		}
	}
	if len(queries) == 0 {
		done(findings)
		return
	}
	reading := b.read(asker.Coordinator, queries, func(stored []*results.Record) {
		for j, result := range stored {
			if i := positions[j]; result != nil {
				findings[i] = disclose(&questions[i], b.fingerprint(digests[j]), result, w)
			} else if queries[j].Unread {
				findings[i] = wire.Finding{Verdict: wire.Unread}
			}
		}
		done(findings)
	})
	if !reading {
		for _, i := range positions {
			findings[i] = wire.Finding{Verdict: wire.Unread}
		}
		done(findings)
	}
}

func (b *Book) find(asker ident.Peer, q *wire.Question, name results.Name, digest ident.Digest, w Authorizer) wire.Finding {
	if q.Purpose == wire.Lookup {
		if !w.ApprovedLookup(&q.Subject, q.Tag) {
			return wire.Finding{Verdict: wire.Denied}
		}
		return b.Peek(q.Stamp, name, nil)
	}
	if !w.Approved(q.Client, digest, q.Tag) {
		return wire.Finding{Verdict: wire.Denied}
	}
	if verdict, ok := w.MayUse(q.Client, q.Key, q.Path); !ok {
		return wire.Finding{Verdict: verdict}
	}
	if q.Purpose == wire.Recall {
		return b.Peek(q.Stamp, name, &digest)
	}
	return b.Seize(&Bid{Sender: asker.Coordinator, Stamp: q.Stamp, Name: name, Digest: digest, Ballot: q.Turn.Ballot(asker.Incarnation)})
}

// disclose decides what of a stored result the asker may see.
func disclose(q *wire.Question, request results.Fingerprint, stored *results.Record, w Authorizer) wire.Finding {
	result := stored.Result
	if q.Purpose == wire.Lookup {
		if stored.Bare { // nothing says any more whose key it was
			return wire.Finding{Verdict: wire.Settled}
		}
		if verdict, ok := w.MayUse(q.Client, result.Key, result.Path); !ok {
			return wire.Finding{Verdict: verdict}
		}
		return wire.Finding{Verdict: wire.Settled, Result: &result}
	}
	if !stored.Answers(request, &q.Subject, q.MessageHash) {
		return wire.Finding{Verdict: wire.Conflict}
	}
	result = wire.Result{Key: q.Key, Path: q.Path, MessageHash: q.MessageHash, Signature: result.Signature}
	return wire.Finding{Verdict: wire.Settled, Result: &result}
}
