package reserve

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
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
	*safety.Withdrawal
	awaited ident.PartySet
	done    func(*safety.Withdrawal)
}

// withdraw claims chunks, which the caller has taken off the list for good. It
// calls done once they are all granted, or no more receipts are worth waiting for.
func (r *Reserve) withdraw(kind wire.ClaimKind, target ident.PanelID, chunks []*chunk, done func(*safety.Withdrawal)) {
	claimed := make([]*safety.Chunk, len(chunks))
	for i, c := range chunks {
		claimed[i] = &c.Chunk
	}
	w, m := r.Incarnation.Withdraw(host.NewTicket(r.Host), kind, &r.panel, target, claimed)
	r.claims[m.Ticket] = &claim{Withdrawal: w, awaited: r.reachable(), done: done}
	for i := range r.panel.Seats {
		r.Host.Send(r.panel.Peer(i), m)
	}
	r.Host.After(claimPatience, func() { r.decide(m.Ticket) })
}

// Receipt takes a seat's receipt.
func (r *Reserve) Receipt(ticket wire.Ticket, receipt *safety.Receipt) {
	if c := r.claims[ticket]; c != nil {
		if c.Take(receipt); c.Complete() || c.Answered().Covers(c.awaited) {
			r.decide(ticket)
		}
	}
}

// decide ends a claim, once.
func (r *Reserve) decide(ticket wire.Ticket) {
	if c := r.claims[ticket]; c != nil {
		delete(r.claims, ticket)
		c.done(c.Withdrawal)
		c.Erase()
	}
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

// Draw claims the oldest chunk for a lane, and hands done its blocks, or none. If
// the seats or the disk are slow it first calls late, and no draw starts until
// this one ends: they may have just died, and the lane must not wait for them.
func (r *Reserve) Draw(target ident.PanelID, late func(), done func([]*lane.Block)) {
	ended, overdue := false, false
	r.Host.After(r.farthest()+drawSlack, func() {
		if overdue = !ended; overdue {
			r.lateDraws++
			late()
		}
	})
	end := func(blocks []*lane.Block) {
		if ended = true; overdue {
			r.lateDraws--
		}
		done(blocks)
	}
	c := r.chunks[0]
	r.chunks, r.dirty = slices.Delete(r.chunks, 0, 1), true
	r.withdraw(wire.ClaimDraw, target, []*chunk{c}, func(w *safety.Withdrawal) {
		if nonces := w.Drawn(0); nonces != nil {
			r.pause = 0
			r.read(c, nonces, end)
			return
		}
		// Another incarnation got there first, or a seat lies. Ask what is left, and
		// slow down so that refusals cannot burn the reserve quickly.
		r.Host.Log().Info("a draw was not granted, so its nonces are burned", "nonces", c.pairs())
		r.pause = min(2*r.pause+100*time.Millisecond, maxDrawPause)
		r.drawAt, r.surveyAt = r.Host.Now()+r.pause, 0
		r.remove([]*chunk{c})
		end(nil)
	})
}
