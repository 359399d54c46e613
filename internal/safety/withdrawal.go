package safety

import (
	"crypto/sha256"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety/unprotected"
)

// Withdrawal is an owner's claim on chunks of its reserve: a draw into a lane, or
// a move to another panel (rules 5 and 6).
type Withdrawal struct {
	_        noCopy
	in       *Incarnation
	kind     wire.ClaimKind
	panel    ident.Panel
	target   ident.PanelID
	digest   ident.Digest
	chunks   []Chunk
	grants   []int // for each chunk
	answered ident.PartySet
}

// withdrawalDigest covers a withdrawal and the incarnation that makes it.
func withdrawalDigest(owner ident.Peer, m *wire.Withdrawal) ident.Digest {
	text := append([]byte("oncesig withdrawal v1"), owner.Incarnation[:]...)
	return sha256.Sum256(codec.Append(text, m.Fields))
}

// Withdraw begins a claim on chunks, and returns the message for the panel's seats.
func (in *Incarnation) Withdraw(ticket wire.Ticket, kind wire.ClaimKind, panel *ident.Panel, target ident.PanelID, chunks []*Chunk) (*Withdrawal, *wire.Withdrawal) {
	w := &Withdrawal{in: in, kind: kind, panel: clonePanel(panel), target: target, chunks: make([]Chunk, len(chunks)), grants: make([]int, len(chunks))}
	m := &wire.Withdrawal{Ticket: ticket, Kind: kind, Panel: panel.ID(), Target: target}
	for i, c := range chunks {
		w.chunks[i], m.Spans = *c, append(m.Spans, c.Span())
	}
	w.digest = withdrawalDigest(in.self, m)
	return w, m
}

// Take counts a receipt, if it is a seat's first for this claim.
func (w *Withdrawal) Take(r *Receipt) {
	if r.claim != w.digest || w.panel.Index(r.issuer) < 0 || w.answered.Has(r.issuer.Party) {
		return
	}
	w.answered = w.answered.With(r.issuer.Party)
	for i := range w.grants {
		if r.granted.Has(i) {
			w.grants[i]++
		}
	}
}

// Answered is the parties whose receipts have been counted.
func (w *Withdrawal) Answered() ident.PartySet { return w.answered }

// Complete reports whether a quorum has granted every chunk.
func (w *Withdrawal) Complete() bool {
	return !slices.ContainsFunc(w.grants, func(n int) bool { return n < w.in.cluster.DrawQuorum() })
}

// frees reports whether chunk i was in the panel's gift, and a quorum has granted it.
func (w *Withdrawal) frees(i int, kind wire.ClaimKind) bool {
	return w.kind == kind && w.panel.Kind == ident.KindReserve && w.panel.Valid(w.in.cluster) &&
		w.grants[i] >= w.in.cluster.DrawQuorum() && w.in.mint.inCustody(&w.chunks[i], w.panel.ID())
}

// Drawn returns chunk i's blocks, which belong to the lane that the claim named,
// or nothing unless it was granted.
func (w *Withdrawal) Drawn(i int) (blocks []*Block) {
	if !w.frees(i, wire.ClaimDraw) {
		return nil
	}
	c := &w.chunks[i]
	for k := range c.Blocks {
		blocks = append(blocks, &Block{id: c.block(k), lane: w.target, size: int(c.BlockSize), nonces: w.in.mint.nonces(c.block(k), &c.Fresh)})
	}
	return blocks
}

// Moved returns chunk i's custody in the panel that the claim named, if it was
// granted. Its serials stay as they are.
func (w *Withdrawal) Moved(i int) (custody ident.Tag, ok bool) {
	if !w.frees(i, wire.ClaimMove) {
		return custody, false
	}
	return w.in.mint.custody(&w.chunks[i], w.target), true
}

// Erase forgets the chunks' secrets.
func (w *Withdrawal) Erase() { clear(w.chunks) }

// Witness has this incarnation's seat judge another party's withdrawal. A seat
// that is gone grants nothing.
func (in *Incarnation) Witness(owner ident.Peer, m *wire.Withdrawal) *wire.Receipt {
	receipt := &wire.Receipt{Ticket: m.Ticket, Kind: m.Kind, Panel: m.Panel, Claim: withdrawalDigest(owner, m)}
	if seat := in.seats.reserve(m.Panel, owner.Party); seat != nil && (m.Kind == wire.ClaimDraw || m.Kind == wire.ClaimMove) {
		receipt.Granted = mark(m.Spans, func(s ident.Span) bool { return s.Block.Party == owner.Party && seat.grant(s) })
	}
	in.channels.Issue(in.self, owner, receipt)
	return receipt
}

// Survey says which spans Witness would grant. It is advice, and binds nobody.
func (in *Incarnation) Survey(owner ident.Peer, m *wire.Survey) *wire.Surveyed {
	seat := in.seats.reserve(m.Panel, owner.Party)
	if seat == nil {
		return &wire.Surveyed{Ticket: m.Ticket}
	}
	return &wire.Surveyed{Ticket: m.Ticket, Seated: true, Free: mark(m.Spans, seat.free)}
}

func mark(spans []ident.Span, ok func(ident.Span) bool) wire.Bits {
	bits := wire.NewBits(len(spans))
	for i, span := range spans {
		if ok(span) || unprotected.NoDrawWitnesses { // the constant false, except in the control experiment
			bits.Set(i)
		}
	}
	return bits
}
