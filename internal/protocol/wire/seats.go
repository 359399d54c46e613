package wire

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
)

// MaxSpans is the most spans that one withdrawal or survey may name.
const MaxSpans = 4096

// OpenSeat asks a party for a new seat of a stamp or a reserve.
type OpenSeat struct {
	Ticket Ticket
	Kind   ident.Kind
}

// Type implements Message.
func (*OpenSeat) Type() Type { return TypeOpenSeat }

// Fields implements Message.
func (m *OpenSeat) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Kind)
}

// SeatOpened answers OpenSeat.
type SeatOpened struct {
	Ticket Ticket
	Number uint64
}

// Type implements Message.
func (*SeatOpened) Type() Type { return TypeSeatOpened }

// Fields implements Message.
func (m *SeatOpened) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Number)
}

// Join tells a party which panel the seat it opened belongs to.
type Join struct {
	Ticket Ticket
	Panel  ident.Panel
}

// Type implements Message.
func (*Join) Type() Type { return TypeJoin }

// Fields implements Message.
func (m *Join) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	PanelFields(&m.Panel, c)
}

// Joined confirms Join.
type Joined struct{ Ticket Ticket }

// Type implements Message.
func (*Joined) Type() Type { return TypeJoined }

// Fields implements Message.
func (m *Joined) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
}

// ClaimKind says what a claim does with its nonces.
type ClaimKind uint8

// The kinds of claim.
const (
	ClaimSpend ClaimKind = iota + 1
	ClaimDraw
	ClaimMove
)

// Withdrawal is a reserve owner's claim on some of its blocks: a draw into the
// lane Target, or a move to the reserve panel Target (rules 5 and 6).
type Withdrawal struct {
	Ticket Ticket
	Kind   ClaimKind
	Panel  ident.PanelID
	Target ident.PanelID
	Spans  []ident.Span
}

// Type implements Message.
func (*Withdrawal) Type() Type { return TypeWithdrawal }

// Fields implements Message.
func (m *Withdrawal) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Kind)
	c.Fixed(m.Panel[:])
	c.Fixed(m.Target[:])
	codec.List(c, &m.Spans, MaxSpans, SpanFields)
}

// Receipt is a seat's word that it granted a claim (rule 2).
type Receipt struct {
	Ticket Ticket
	Kind   ClaimKind
	Panel  ident.PanelID
	Claim  ident.Digest
	// Granted lists the names that a spend admitted, or the spans that a
	// withdrawal was given; each span of a withdrawal is a claim of its own.
	Granted       Bits
	JournalLength uint64
	MAC           [32]byte
}

// Type implements Message.
func (*Receipt) Type() Type { return TypeReceipt }

// Fields implements Message.
func (m *Receipt) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Kind)
	c.Fixed(m.Panel[:])
	c.Fixed(m.Claim[:])
	m.Granted.fields(c)
	codec.Uint(c, &m.JournalLength)
	c.Fixed(m.MAC[:])
}

// Survey asks a reserve's seat which spans it could still grant.
type Survey struct {
	Ticket Ticket
	Panel  ident.PanelID
	Spans  []ident.Span
}

// Type implements Message.
func (*Survey) Type() Type { return TypeSurvey }

// Fields implements Message.
func (m *Survey) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Fixed(m.Panel[:])
	codec.List(c, &m.Spans, MaxSpans, SpanFields)
}

// Surveyed answers Survey. It is advice: only receipts let a block out.
type Surveyed struct {
	Ticket Ticket
	Seated bool
	Free   Bits
}

// Type implements Message.
func (*Surveyed) Type() Type { return TypeSurveyed }

// Fields implements Message.
func (m *Surveyed) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Bool(&m.Seated)
	m.Free.fields(c)
}
