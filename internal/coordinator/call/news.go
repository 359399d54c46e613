package call

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// The parties that did not make a signature are sent it whole. They may have nothing
// else to wake for, so under load they get several batches' news together.
const (
	// newsBatches is how many, if a caller is waiting for their acknowledgements.
	newsBatches = 4
	// Other news leaves this often, with a heartbeat, and is not acknowledged.
	newsEvery = 2 * host.Phase
	// maxUnsent is the most bytes waiting for a link that one dispatch explains.
	maxUnsent = 512 << 10
)

// news is a group that some parties have yet to be sent.
type news struct {
	*group
	told   []ident.Peer // nil unless a batch has just made it
	toldAt time.Duration
}

// newsQueue is the news that waits for more.
type newsQueue struct {
	list []news // oldest first
	rows int
	// When it may next leave if a caller is waiting, and when it does otherwise.
	awaitedAt, routineAt time.Duration
	outcomes             []wire.Outcome // scratch
}

func (q *newsQueue) add(n news) {
	q.list = append(q.list, n)
	q.rows += len(n.rows)
}

// Publish sends the other parties their news, if that is due.
func (t *Table) Publish() {
	q := &t.news
	now := t.Host.Now()
	full := q.rows >= wire.MaxBatch/2
	switch {
	case len(q.list) == 0:
	case t.spacing == 0:
		t.sendNews(len(q.list), wire.AtOnce)
	case t.newsIsAwaited():
		if now >= q.awaitedAt || full {
			q.awaitedAt = host.Next(now, min(newsBatches*t.spacing, newsEvery))
			t.sendNews(len(q.list), wire.AtOnce)
		}
	case now >= q.routineAt || full:
		q.routineAt = host.Next(now, newsEvery)
		t.sendNews(q.given(), wire.Never)
	}
}

// given counts the oldest news whose callers have their signatures. The rest may yet need acknowledgements.
func (q *newsQueue) given() (n int) {
	for n < len(q.list) && q.list[n].given {
		n++
	}
	return n
}

// newsIsAwaited reports whether a caller keeps some of the news, or has waited too long for the members' acknowledgements.
func (t *Table) newsIsAwaited() bool {
	q := &t.news
	if slices.ContainsFunc(q.list, func(n news) bool { return n.kept }) {
		return true
	}
	given := q.given()
	if given == len(q.list) {
		return false
	}
	late := t.Host.Now() - q.list[given].toldAt - t.spacing
	return !t.steady() || late > 0 && late > t.Judge.Near()
}

// sendNews sends the n oldest.
func (t *Table) sendNews(n int, reply wire.Reply) {
	q := &t.news
	for rest := q.list[:n]; len(rest) > 0; {
		rest = t.sendSome(rest, reply)
	}
	for _, sent := range q.list[:n] {
		q.rows -= len(sent.rows)
	}
	q.list = slices.Delete(q.list, 0, n)
}

// announce sends signatures at once to the parties that are not known to have synced them.
func (t *Table) announce(groups ...*group) {
	rest := make([]news, len(groups))
	for i, g := range groups {
		rest[i].group = g
	}
	for len(rest) > 0 {
		rest = t.sendSome(rest, wire.AtOnce)
	}
}

// sendSome tells every party as much of the news as one message holds, and returns the rest. One without the seat
// ignores it. A party that has likely died, or whose link is behind, is spared what other parties have.
// Otherwise, the less it were used the more it would be sent, and it would never catch up.
func (t *Table) sendSome(all []news, reply wire.Reply) (rest []news) {
	fit := 1
	for rows := len(all[0].rows); fit < len(all) && rows+len(all[fit].rows) <= wire.MaxBatch; fit++ {
		rows += len(all[fit].rows)
	}
	punctual := t.Judge.Punctual()
	for _, l := range t.Links.All() {
		if !l.Alive(t.Host.Now()) {
			continue
		}
		behind := t.Judge.Outage() && !punctual.Has(l.Peer.Party) || t.Host.Path(l.Peer).Unsent > maxUnsent
		var lacking []*group
		for _, n := range all[:fit] {
			if n.isFor(l.Peer, behind) {
				lacking = append(lacking, n.group)
			}
		}
		if lacking != nil {
			t.sendWhole(l.Peer, wire.Publish{Reply: reply}, lacking...)
		}
	}
	for _, n := range all[:fit] {
		for part := range n.each {
			part.spread = true
			t.review(part)
		}
	}
	return all[fit:]
}

func (n news) isFor(to ident.Peer, behind bool) bool {
	if n.told == nil {
		return !n.holders.Has(to.Party)
	}
	return !behind && !slices.Contains(n.told, to)
}

// sendWhole completes a publication with signatures, and all that a party needs to check their requests.
func (t *Table) sendWhole(to ident.Peer, m wire.Publish, groups ...*group) {
	if m.Outcomes = t.news.outcomes[:0]; m.Reply != wire.Never {
		m.Ticket = t.expect(groups, to)
	}
	for _, g := range groups {
		for _, r := range g.rows {
			m.Outcomes = append(m.Outcomes, wire.Outcome{
				Subject: r.subject(), MessageHash: r.Call.MessageHash, Signature: r.signature,
				Tag: r.Call.Tags[to.Party-1], Turn: r.ballot.Turn, Cancels: r.cancels(),
			})
		}
	}
	t.news.outcomes = m.Outcomes
	t.Host.Send(to, &m)
}
