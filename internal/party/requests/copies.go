package requests

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A copy is a signature that came from another party (rule 30, and package copying). It rests on that
// party's word, and counts for no more than that word would: it changes no seat, and is shown only to a
// caller that brings key and message, whose coordinator verifies it. If that is disputed, the party
// verifies its copies itself, and shows a valid one or answers as though it had none.

// maxVerified bounds the copies that one question has verified.
const maxVerified = 64

// passOn sends this party's own synced result to the parties that a question names. A signature that only one party
// has must reach another before it is given, though no seat may be left to take it, and a lookup's tags store nothing in one.
func (b *Book) passOn(q *wire.Question, row wire.Row) {
	for _, peer := range b.recipients(q) {
		b.Host.Send(peer, &wire.Copy{Stamp: q.Stamp, Rows: []wire.Row{row}})
	}
}

// recipients is the parties that a question names, and that are alive.
func (b *Book) recipients(q *wire.Question) (peers []ident.Peer) {
	for _, to := range q.PassTo {
		if peer := (ident.Peer{Party: to.Party, Cell: b.Checker.Cell, Incarnation: to.Incarnation}); b.Alive(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// reply sends findings. Those to which a copy could add something follow the rest.
func (b *Book) reply(in *inquiry, findings []wire.Finding) {
	var later []wire.Finding
	var queries []results.Query // two for each of those
	now := findings[:0]
	for _, f := range findings {
		q := &in.Questions[f.Index]
		row := &in.Rows[f.Index]
		f.Copying = f.Verdict == wire.Closed && in.copying
		if f.Result != nil && !q.Disputes || !row.Allowed && f.Dissent == 0 || !b.Store.HasCopies(q.Stamp) {
			now = append(now, f)
			continue
		}
		later = append(later, f)
		queries = append(queries, b.Store.CopiesOf(q.Stamp, row.Handle), results.OldCopyOf(q.Stamp, row.Name))
	}
	b.send(in, now)
	if len(later) == 0 {
		return
	}
	b.read(in.asker, queries, func(old []*results.Record) {
		in.Confirm()
		var ready []wire.Finding
		for j, f := range later {
			c := gather(in, f, queries[2*j].Copies, old[2*j+1])
			if signature, ok := b.buried.found[in.Rows[f.Index].Digest]; ok && c.more {
				c.matching = slices.Insert(c.matching, 0, signature)
			}
			c.unread = queries[2*j].Unread || queries[2*j+1].Unread
			if in.Questions[f.Index].Disputes && len(c.matching) > 0 {
				b.verifyCopies(in, f, c)
			} else {
				ready = append(ready, c.amend(in, f))
			}
		}
		b.send(in, ready)
	})
}

// candidates is a party's copies under the name of one question.
type candidates struct {
	matching []frost.Signature // are said to be of its request
	others   bool              // some are said to be of another
	more     bool              // too many were planted to look at them all
	unread   bool
}

// gather takes the first copy of each source, then the second of each and so on, so that one source cannot bury another's.
func gather(in *inquiry, f wire.Finding, copies *results.Copies, old *results.Record) candidates {
	row := &in.Rows[f.Index]
	c := candidates{more: copies.More}
	if old != nil && old.Request == row.Request {
		c.matching = append(c.matching, old.Result.Signature)
	} else if old != nil {
		c.others = true
	}
	type ranked struct {
		rank      int
		signature frost.Signature
	}
	var all []ranked
	var ranks [ident.MaxParties + 1]int
	for _, found := range copies.Found {
		if found.Handle != row.Handle {
			c.others = true
			continue
		}
		ranks[found.Source]++
		all = append(all, ranked{ranks[found.Source], found.Signature})
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	for _, r := range all {
		if len(c.matching) == maxVerified {
			c.more = true
		} else if !slices.Contains(c.matching, r.signature) {
			c.matching = append(c.matching, r.signature)
		}
	}
	return c
}

// verifyCopies answers a question that disputes a result, with the first valid copy if there is one.
func (b *Book) verifyCopies(in *inquiry, f wire.Finding, c candidates) {
	q := &in.Questions[f.Index]
	asker := in.asker.Coordinator
	if b.rivals[asker] >= maxRivals || sha256.Sum256(q.Message) != q.MessageHash {
		b.send(in, []wire.Finding{{Index: f.Index, Verdict: wire.Unread}})
		return
	}
	b.rivals[asker]++
	signer := sync.OnceValues(func() (frost.Child, error) { return b.Binding.ChildOf(curve.Encoded(q.Key), q.Path) })
	verifies := func(s frost.Signature) bool {
		child, err := signer()
		return err == nil && b.Binding.Verify(child.Key, "", q.Message, s)
	}
	var valid []frost.Signature
	b.Host.Work(host.Background, func() {
		if i := slices.IndexFunc(c.matching, verifies); i >= 0 {
			valid = c.matching[i : i+1]
		}
	}, func() {
		b.rivals[asker]--
		c.matching = valid
		if valid == nil && c.more {
			b.unbury(q.Stamp, in.Rows[f.Index], verifies)
		}
		in.Confirm()
		b.send(in, []wire.Finding{c.amend(in, f)})
	})
}

// maxUnburied bounds the signatures that are remembered.
const maxUnburied = 1024

// buried is the search among copies that are too many for one question. An honest peer
// passes a liar's on with its own, so those may come before the true one from every source.
type buried struct {
	searching bool
	found     map[ident.Digest]frost.Signature // by request
}

// unbury verifies all of a request's copies, for its next question. The party does so for one at a time.
func (b *Book) unbury(stamp ident.PanelID, row check.Row, verifies func(frost.Signature) bool) {
	if b.buried.searching {
		return
	}
	b.buried.searching = true
	q := b.Store.CopiesOf(stamp, row.Handle)
	q.Copies.Only = func(r wire.Row) bool { return r.Handle == row.Handle && verifies(r.Signature) }
	b.Store.Get([]results.Query{q}, func([]*results.Record) {
		b.buried.searching = false
		if len(q.Copies.Found) == 0 {
			return
		}
		if b.buried.found == nil || len(b.buried.found) == maxUnburied {
			b.buried.found = map[ident.Digest]frost.Signature{}
		}
		b.buried.found[row.Digest] = q.Copies.Found[0].Signature
	})
}

// amend is what a finding becomes in the light of the party's copies.
func (c *candidates) amend(in *inquiry, f wire.Finding) wire.Finding {
	q := &in.Questions[f.Index]
	row := &in.Rows[f.Index]
	byID := q.Purpose == wire.Lookup
	some := len(c.matching) > 0 || c.others
	switch {
	case !row.Allowed && (f.Dissent == 0 || some):
		return wire.Finding{Index: f.Index, Verdict: row.Verdict}
	case !byID && len(c.matching) > 0:
		result := &wire.Result{Key: q.Key, Path: q.Path, MessageHash: q.MessageHash, Signature: c.matching[0]}
		return wire.Finding{Index: f.Index, Verdict: wire.Settled, Result: result, Synced: true, Copied: true}
	case byID && some && (f.Verdict == wire.Closed || f.Verdict == wire.Vacant && !f.Signed):
		f.Provisional = f.Provisional || f.Verdict == wire.Vacant // its seat may yet be sent the result itself
		f.Verdict = wire.Settled
		f.Copied = true
		f.Copying = false
	case c.unread && f.Result == nil:
		return wire.Finding{Index: f.Index, Verdict: wire.Unread}
	case f.Verdict != wire.Closed:
	case c.more:
		f.Copying = true
	case c.others && !f.Copying:
		f.Verdict = wire.Conflict
	}
	return f
}
