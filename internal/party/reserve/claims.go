package reserve

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	claimPatience = 3 * time.Second
	// drawSlack is how much longer than a round trip a lane counts on a draw.
	drawSlack    = 50 * time.Millisecond
	maxDraws     = 4
	maxDrawPause = 30 * time.Second
)

// claim is a withdrawal that is gathering receipts.
type claim struct {
	panel    ident.Panel
	digest   ident.Digest
	chunks   []*chunk
	grants   []int // for each chunk
	awaited  ident.PartySet
	answered ident.PartySet
	done     func(granted, refused []*chunk)
}

// withdraw claims chunks, which the caller has taken off the list for good.
func (r *Reserve) withdraw(kind wire.ClaimKind, target ident.PanelID, chunks []*chunk, done func(granted, refused []*chunk)) {
	m := &wire.Withdrawal{Ticket: host.NewTicket(r.Host), Kind: kind, Panel: r.id, Target: target, Spans: spansOf(chunks)}
	r.claims[m.Ticket] = &claim{
		panel: r.panel, digest: claimDigest(r.Self, m), awaited: r.reachable(),
		chunks: chunks, grants: make([]int, len(chunks)), done: done,
	}
	for i := range r.panel.Seats {
		r.Host.Send(r.panel.Peer(i), m)
	}
	r.Host.After(claimPatience, func() { r.decide(m.Ticket) })
}

// Receipt takes a seat's receipt, which the caller has authenticated.
func (r *Reserve) Receipt(from ident.Peer, m *wire.Receipt) {
	c := r.claims[m.Ticket]
	if c == nil || m.Claim != c.digest || c.panel.Index(from) < 0 || c.answered.Has(from.Party) {
		return
	}
	c.answered = c.answered.With(from.Party)
	for i := range c.grants {
		if m.Granted.Has(i) {
			c.grants[i]++
		}
	}
	if slices.Min(c.grants) >= r.Cluster.DrawQuorum() || c.answered.Covers(c.awaited) {
		r.decide(m.Ticket)
	}
}

// decide ends a claim, once. Only chunks that a quorum granted come out of it.
func (r *Reserve) decide(ticket wire.Ticket) {
	c := r.claims[ticket]
	if c == nil {
		return
	}
	delete(r.claims, ticket)
	var granted, refused []*chunk
	for i, ch := range c.chunks {
		if c.grants[i] >= r.Cluster.DrawQuorum() {
			granted = append(granted, ch)
		} else {
			refused = append(refused, ch)
		}
	}
	c.done(granted, refused)
}

// NextDraw is the number of pairs that Draw would claim, or 0 if it cannot be called now.
func (r *Reserve) NextDraw() int {
	if len(r.chunks) == 0 || !r.chunks[0].confirmed || r.moving || len(r.claims) >= maxDraws || r.lateDraws > 0 ||
		r.Host.Now() < r.drawAt || !r.whole() {
		return 0
	}
	return r.chunks[0].pairs()
}

// whole reports that the panel can be drawn on and no move is due, so that
// draws never hold a move up.
func (r *Reserve) whole() bool {
	return r.drawable() && (r.Host.Now() < r.moveAt || !r.moveDue())
}

// Draw claims the oldest chunk for a lane, and hands done its blocks, or none.
// If the seats are slow to answer it first calls late, and no draw starts until
// this one ends: they may have just died, and the lane must not wait for them.
func (r *Reserve) Draw(target ident.PanelID, late func(), done func([]*lane.Block)) {
	answered, overdue := false, false
	r.Host.After(r.farthest()+drawSlack, func() {
		if overdue = !answered; overdue {
			r.lateDraws++
			late()
		}
	})
	c := r.chunks[0]
	r.chunks, r.dirty = slices.Delete(r.chunks, 0, 1), true
	r.withdraw(wire.ClaimDraw, target, []*chunk{c}, func(granted, refused []*chunk) {
		if answered = true; overdue {
			r.lateDraws--
		}
		if len(granted) == 0 {
			// Another run got there first, or a seat lies. Ask what is left, and
			// slow down so that refusals cannot burn the reserve quickly.
			r.pause = min(2*r.pause+100*time.Millisecond, maxDrawPause)
			r.drawAt, r.surveyAt = r.Host.Now()+r.pause, 0
			r.remove(refused)
			done(nil)
			return
		}
		r.pause = 0
		r.read(c, done)
	})
}
