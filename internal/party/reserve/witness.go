package reserve

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/protocol/codec"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety/unprotected"
	"keelway.example/oncesig/internal/safety/witness"
)

// claimDigest covers a withdrawal and the incarnation that makes it (rule 5).
func claimDigest(owner ident.Peer, m *wire.Withdrawal) ident.Digest {
	text := append([]byte("oncesig withdrawal v1"), owner.Incarnation[:]...)
	return sha256.Sum256(codec.Append(text, m.Fields))
}

// Witness has this party's seat judge another party's withdrawal, and returns
// the receipt, not yet authenticated. A seat that is gone grants nothing.
func Witness(seats *witness.Seats, owner ident.Peer, m *wire.Withdrawal) *wire.Receipt {
	receipt := &wire.Receipt{Ticket: m.Ticket, Kind: m.Kind, Panel: m.Panel, Claim: claimDigest(owner, m)}
	if seat := seats.Reserve(m.Panel, owner.Party); seat != nil && (m.Kind == wire.ClaimDraw || m.Kind == wire.ClaimMove) {
		receipt.Granted = mark(m.Spans, func(s ident.Span) bool { return s.Block.Party == owner.Party && seat.Grant(s) })
	}
	return receipt
}

// Report answers another party's survey.
func Report(seats *witness.Seats, owner ident.Peer, m *wire.Survey) *wire.Surveyed {
	seat := seats.Reserve(m.Panel, owner.Party)
	if seat == nil {
		return &wire.Surveyed{Ticket: m.Ticket}
	}
	return &wire.Surveyed{Ticket: m.Ticket, Seated: true, Free: mark(m.Spans, seat.Free)}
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
