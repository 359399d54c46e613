package requests

import (
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/ident"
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

// Settle stores the signatures that a coordinator publishes. A name's first
// result stands, and ends all bidding for it (rule 14).
func (b *Book) Settle(sender uint16, outcomes []wire.Outcome, w Authorizer) {
	var touched []*stamp
	seen := b.seen
	defer clear(seen)
	prints := b.Prints(w, len(outcomes), func(i int) (*wire.Subject, *ident.Digest) { return &outcomes[i].Subject, &outcomes[i].MessageHash })
	for i := range outcomes {
		o := &outcomes[i]
		s := b.open(o.Stamp)
		if s == nil {
			continue
		}
		name, digest := prints[i].Name(), prints[i].Digest
		e := s.pending[name]
		signed := e != nil && e.digest == digest && e.kept.Members != 0
		if !signed && !entitled(w, &o.Subject, digest, o.Tag) || e == nil && (b.barred[sender] || s.isSettled(name) || seen[results.Query{Stamp: o.Stamp, Name: name}]) {
			continue
		}
		seen[results.Query{Stamp: o.Stamp, Name: name}] = true
		result := wire.Result{Key: o.Key, Path: o.Path, MessageHash: o.MessageHash, Signature: o.Signature}
		if signed {
			result.HasMessage, result.Message = true, e.message
		}
		if e != nil {
			e.payer.unsettled -= entryBytes + int64(len(e.message))
			delete(s.pending, name)
		}
		if s.unstored == nil {
			touched = append(touched, s)
			s.unstored = make([]results.Record, 0, min(len(outcomes)-i, 320))
		}
		s.unstored = append(s.unstored, results.Record{Name: name, Request: results.Fingerprint(digest[:]), Result: result})
	}
	for _, s := range touched {
		if s.settled == nil {
			s.settled = b.store.Begin(s.seat.ID())
		}
		s.settled.Put(s.unstored)
		s.tallyOf(sender).settled += int64(len(s.unstored))
		s.unstored = nil
	}
}

func entitled(w Authorizer, s *wire.Subject, digest ident.Digest, tag ident.Tag) bool {
	if !w.Approved(s.Client, digest, tag) {
		return false
	}
	_, ok := w.MayUse(s.Client, s.Key, "") // a disabled child's result is kept, and shown to nobody
	return ok
}

// Answer serves an inquiry from a coordinator. It calls done once,
// perhaps after reading the disk.
func (b *Book) Answer(asker ident.Peer, questions []wire.Question, w Authorizer, done func([]wire.Finding)) {
	findings := make([]wire.Finding, len(questions))
	var queries []results.Query
	var positions []int
	var digests []ident.Digest
	prints := b.Prints(w, len(questions), func(i int) (*wire.Subject, *ident.Digest) { return &questions[i].Subject, &questions[i].MessageHash })
	for i := range questions {
		q, name := &questions[i], prints[i].Name()
		findings[i] = b.find(asker, q, name, prints[i].Digest, w)
		if v := findings[i].Verdict; v == wire.Settled || v == wire.Closed {
			queries, positions = append(queries, results.Query{Stamp: q.Stamp, Name: name}), append(positions, i)
			digests = append(digests, prints[i].Digest)
		}
	}
	if len(queries) == 0 {
		done(findings)
		return
	}
	b.store.Get(queries, func(stored []*results.Record) {
		for j, result := range stored {
			if i := positions[j]; result != nil {
				findings[i] = disclose(&questions[i], digests[j], result, w)
			}
		}
		done(findings)
	})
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
func disclose(q *wire.Question, digest ident.Digest, stored *results.Record, w Authorizer) wire.Finding {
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
	if !stored.Answers(digest, &q.Subject, q.MessageHash) {
		return wire.Finding{Verdict: wire.Conflict}
	}
	result = wire.Result{Key: q.Key, Path: q.Path, MessageHash: q.MessageHash, Signature: result.Signature}
	return wire.Finding{Verdict: wire.Settled, Result: &result}
}
