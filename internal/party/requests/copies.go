package requests

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A signature that only one party has must reach another before it is given (rule 30), though no
// seat may be left to take it, and a lookup's tags store nothing in one. So the coordinator has that
// party pass it on. A copy rests on one party's word, and counts for no more than that word would:
// it changes no seat, is shown only to a caller that brings key and message, and is not passed on again.

// passOn sends this party's own synced result to the parties that a question names, if it is valid.
func (b *Book) passOn(asker uint16, q *wire.Question, signature frost.Signature) {
	if b.rivals[asker] >= maxRivals || sha256.Sum256(q.Message) != q.MessageHash {
		return
	}
	b.rivals[asker]++
	b.verify(host.Background, q.Key, q.Path, q.Message, signature, func(valid bool) {
		if b.rivals[asker]--; !valid {
			return
		}
		for _, to := range q.PassTo {
			if peer := (ident.Peer{Party: to.Party, Cell: b.Checker.Cell, Incarnation: to.Incarnation}); b.Alive(peer) {
				outcome := wire.Outcome{Subject: q.Subject, MessageHash: q.MessageHash, Signature: signature, Tag: to.Tag}
				b.Host.Send(peer, &wire.Copy{Outcome: outcome, Purpose: q.Purpose})
			}
		}
	})
}

// Copy stores a signature that another party passes on, if a client has asked about its ID.
func (b *Book) Copy(from ident.Peer, m *wire.Copy) {
	deed := deeds[m.Purpose]
	if deed == check.Sign {
		deed = check.Store
	}
	row := b.Checker.Check(make([]check.Row, 1), func(int) check.Request {
		return check.Request{Subject: &m.Subject, Deed: deed, MessageHash: &m.MessageHash, Tag: &m.Tag}
	}).Rows[0]
	if !row.Allowed || deed == check.Lookup {
		return
	}
	queries := []results.Query{results.Query{Stamp: m.Stamp, Name: row.Name}.Copy()}
	b.read(from, queries, func(found []*results.Record) {
		if found[0] == nil && !queries[0].Unread {
			b.Store.PutCopy(m.Stamp, results.Record{Name: row.Name, Request: row.Request, Result: wire.Result{Signature: m.Signature}})
		}
	})
}

// reply sends findings. Those to which a copy could add something follow the rest.
func (b *Book) reply(in *inquiry, findings []wire.Finding) {
	var later []wire.Finding
	var queries []results.Query
	now := findings[:0]
	for _, f := range findings {
		if q, row := &in.Questions[f.Index], &in.Rows[f.Index]; (f.Result == nil || q.Disputes) && row.Allowed && b.Store.HasCopies(q.Stamp) {
			later, queries = append(later, f), append(queries, results.Query{Stamp: q.Stamp, Name: row.Name}.Copy())
		} else {
			now = append(now, f)
		}
	}
	if b.send(in, now); len(queries) == 0 {
		return
	}
	b.read(in.asker, queries, func(copies []*results.Record) {
		in.Confirm()
		for j, f := range later {
			if copies[j] != nil {
				later[j] = b.withCopy(in, f, copies[j])
			} else if queries[j].Unread && f.Result == nil {
				later[j] = wire.Finding{Index: f.Index, Verdict: wire.Unread}
			}
		}
		b.send(in, later)
	})
}

// withCopy is what a finding becomes when the party has a copy under the name.
func (b *Book) withCopy(in *inquiry, f wire.Finding, copied *results.Record) wire.Finding {
	q, row := &in.Questions[f.Index], &in.Rows[f.Index]
	switch {
	case !row.Allowed:
		return wire.Finding{Index: f.Index, Verdict: row.Verdict}
	case q.Purpose != wire.Lookup && copied.Request == row.Request:
		result := &wire.Result{Key: q.Key, Path: q.Path, MessageHash: q.MessageHash, Signature: copied.Result.Signature}
		return wire.Finding{Index: f.Index, Verdict: wire.Settled, Result: result, Synced: !copied.Unsynced, Copied: true}
	case q.Purpose != wire.Lookup && f.Verdict == wire.Closed:
		f.Verdict = wire.Conflict
	case q.Purpose == wire.Lookup && (f.Verdict == wire.Closed || f.Verdict == wire.Vacant && f.Kept.Members == 0):
		f.Verdict, f.Copied = wire.Settled, true
	}
	return f
}
