package call

import (
	"iter"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// No caller is given a signature until two parties have synced it (rule 30), however it was made
// or found. A party acknowledges each row of a publication that it has synced. If that word does
// not come, the signature is published again and the parties are asked (lodge.go).
const (
	// A keeper forgets a signature once t parties have synced it. For spreadFor that word also waits
	// for the other parties, since a lookup by ID must still find t when some have failed.
	spreadFor = 500 * time.Millisecond
	// listenFor is how long acknowledgements are awaited.
	listenFor = 1500 * time.Millisecond
)

// group is signatures that are replicated together, as a batch's are. Whatever it says holds for
// every row, so an acknowledgement costs the same for any number of them. Once something is
// learned of only some rows, the group is split, and each row has a group of its own.
type group struct {
	rows  []*Request
	parts []group // by row; nil until it is split

	voters, refusers ident.PartySet
	told, nearer     []ident.Peer // learn by themselves that it is chosen; and are to be told at once, since they store it sooner
	widened          bool         // its batch's members were not enough, so every seat is asked
	dropped          bool         // its request has gone on to another ballot
	chosen           bool

	holders ident.PartySet // have synced it
	awaited ident.PartySet // were sent it while on time, and have not replied
	copied  bool           // a party has synced a copy, and so had the holder that sent it
	spread  bool           // it is owed to no more parties
	resent  bool           // to all, since too few had synced it
	given   bool           // its callers know that two parties have it
	kept    bool           // some caller keeps it, until told that it is stored
}

func newGroup(rows ...*Request) *group {
	g := &group{rows: rows}
	for _, r := range rows {
		if r.group != nil {
			panic("call: a request was given a second signature")
		}
		r.group = g
		g.kept = g.kept || r.Call.Keeper != nil
	}
	return g
}

func (g *group) split() {
	if g.parts != nil || len(g.rows) == 1 {
		return
	}
	parts := make([]group, len(g.rows))
	for i, r := range g.rows {
		parts[i] = *g
		parts[i].rows = g.rows[i : i+1]
		r.group = &parts[i]
	}
	g.parts = parts
}

// each yields the groups that now speak for g's rows.
func (g *group) each(yield func(*group) bool) {
	if g.parts == nil {
		yield(g)
		return
	}
	for i := range g.parts {
		if !yield(&g.parts[i]) {
			return
		}
	}
}

// ownGroup is a group of just this request, which must have its signature.
func (r *Request) ownGroup() *group {
	r.group.split()
	return r.group
}

// leaveGroup gives up a proposal that is not known to be chosen.
func (r *Request) leaveGroup() {
	if r.group != nil {
		r.ownGroup().dropped = true
		r.group = nil
	}
}

// holders is the parties that have synced the request's signature, if it has one.
func (r *Request) holders() ident.PartySet {
	if r.group == nil {
		return 0
	}
	return r.group.holders
}

// publication is the rows of some groups, in order, as sent to some parties under one ticket.
type publication struct {
	ticket wire.Ticket
	at     time.Duration
	groups []*group
	owing  []ident.Peer // have yet to acknowledge it
}

// publications is those that may yet be acknowledged.
type publications struct {
	byTicket map[wire.Ticket]*publication
	// Both are oldest first. The overdue are no longer waited for.
	fresh, overdue []*publication
}

// expect awaits some parties' acknowledgements of the groups, and returns the ticket to send them under.
func (t *Table) expect(groups []*group, from ...ident.Peer) wire.Ticket {
	ps := &t.published
	p := &publication{ticket: host.NewTicket(t.Host), at: t.Host.Now(), groups: groups, owing: slices.Clone(from)}
	ps.byTicket[p.ticket] = p
	ps.fresh = append(ps.fresh, p)
	awaited := partiesOf(from) & t.Judge.Unsuspected()
	for _, g := range groups {
		for part := range g.each {
			part.awaited |= awaited
		}
	}
	return p.ticket
}

func partiesOf(peers []ident.Peer) (set ident.PartySet) {
	for _, peer := range peers {
		set = set.With(peer.Party)
	}
	return set
}

// Synced takes a party's acknowledgement.
func (t *Table) Synced(from ident.Peer, m *wire.Synced) {
	p := t.published.byTicket[m.Ticket]
	if p == nil {
		return
	}
	i := slices.Index(p.owing, from)
	if i < 0 {
		return
	}
	p.owing = slices.Delete(p.owing, i, i+1)
	t.credit(p, from.Party, m.Rows)
	if len(p.owing) == 0 {
		delete(t.published.byTicket, p.ticket)
		p.groups = nil
	}
}

// credit stops waiting for a party, which has synced the given rows of a publication.
func (t *Table) credit(p *publication, party ident.Party, synced wire.Bits) {
	for g, has := range p.parts(synced) {
		if g.awaited = g.awaited.Without(party); has && !g.dropped {
			g.holders = g.holders.With(party)
		}
		if g.holders != 0 && !g.chosen { // only what is chosen reaches a disk
			t.choose(g)
		}
		t.review(g)
		// Members that do not hear one another's votes store nothing, and parties that seemed behind
		// were sent nothing, so three lost disks could take every copy of what was given.
		if g.given && !g.resent && g.awaited == 0 && g.holders.Len() < t.Cluster.Threshold {
			g.resent, t.outbox.chosen = true, append(t.outbox.chosen, g)
		}
	}
}

// parts yields the groups that speak for a publication's rows, split so that each is wholly in a set of those or not.
func (p *publication) parts(rows wire.Bits) iter.Seq2[*group, bool] {
	return func(yield func(*group, bool) bool) {
		row := 0
		for _, g := range p.groups {
			if !alike(rows, row, len(g.rows)) {
				g.split()
			}
			for part := range g.each {
				if !yield(part, rows.Has(row)) {
					return
				}
				row += len(part.rows)
			}
		}
	}
}

// alike reports whether all or none of n rows, from the first, are in the set.
func alike(set wire.Bits, first, n int) bool {
	for i := range n {
		if set.Has(first+i) != set.Has(first) {
			return false
		}
	}
	return true
}

// expirePublications gives up on acknowledgements that are late.
func (t *Table) expirePublications(now time.Duration) {
	ps := &t.published
	for len(ps.fresh) > 0 && (len(ps.fresh[0].owing) == 0 || now-ps.fresh[0].at >= spreadFor) {
		p := shift(&ps.fresh)
		for _, peer := range p.owing {
			t.credit(p, peer.Party, nil)
		}
		if len(p.owing) > 0 {
			ps.overdue = append(ps.overdue, p)
		}
	}
	for len(ps.overdue) > 0 && now-ps.overdue[0].at >= listenFor {
		delete(ps.byTicket, shift(&ps.overdue).ticket)
	}
}

// shift removes the first element of a queue.
func shift[T any](queue *[]*T) *T {
	first := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return first
}

// review tells a group's callers whatever its holders now allow.
func (t *Table) review(g *group) {
	if g.parts != nil {
		panic("call: a group that was split still speaks for its rows")
	}
	if !g.given && (g.holders.Len() >= ballot.Copies || g.copied) {
		g.given = true
		for _, r := range g.rows {
			if !r.answered() {
				t.answer(r, r.signature, nil)
			}
		}
	}
	if g.given && g.kept && g.holders.Len() >= t.Cluster.Threshold && g.awaited == 0 && g.spread {
		g.kept = false
		for _, r := range g.rows {
			if r.Call.Keeper != nil && r.Call.Refusal == nil {
				r.Call.Keeper.Stored(r.Call)
			}
		}
	}
}
