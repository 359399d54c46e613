package wire

import (
	"math/bits"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
)

// PanelFields codes a panel.
func PanelFields(p *ident.Panel, c *codec.Codec) {
	codec.Uint(c, &p.Kind)
	codec.Uint(c, &p.Cell)
	codec.Uint(c, &p.Owner)
	codec.List(c, &p.Seats, ident.MaxParties, func(s *ident.Seat, c *codec.Codec) {
		codec.Uint(c, &s.Party)
		c.Require(s.Party <= ident.MaxParties)
		c.Fixed(s.Incarnation[:])
		codec.Uint(c, &s.Number)
	})
}

// BlockFields codes a block's name.
func BlockFields(b *ident.Block, c *codec.Codec) {
	codec.Uint(c, &b.Party)
	c.Fixed(b.Birth[:])
	codec.Uint(c, &b.Index)
}

// SpanFields codes a span of serials.
func SpanFields(s *ident.Span, c *codec.Codec) {
	BlockFields(&s.Block, c)
	codec.Uint(c, &s.Offset)
	codec.Uint(c, &s.Count)
}

// CommitmentFields codes a nonce commitment.
func CommitmentFields(m *frost.Commitment, c *codec.Codec) {
	c.Fixed(m.D[:])
	c.Fixed(m.E[:])
}

func ballotFields(b *ident.Ballot, c *codec.Codec) {
	codec.Uint(c, &b.Round)
	codec.Uint(c, &b.Serial)
	c.Fixed(b.Owner[:])
}

func digestFields(d *ident.Digest, c *codec.Codec) { c.Fixed(d[:]) }

func tagFields(t *ident.Tag, c *codec.Codec) { c.Fixed(t[:]) }

// Ticket pairs a reply with its request. Senders choose it at random.
type Ticket uint64

// Bits is a set of small numbers.
type Bits []byte

// NewBits returns an empty set with room for 0 to n-1.
func NewBits(n int) Bits { return make(Bits, (n+7)/8) }

// Set adds i, which must be in range.
func (b Bits) Set(i int) { b[i/8] |= 1 << (i % 8) }

// Clear removes i, which must be in range.
func (b Bits) Clear(i int) { b[i/8] &^= 1 << (i % 8) }

// Has reports whether i is in the set.
func (b Bits) Has(i int) bool { return i/8 < len(b) && b[i/8]>>(i%8)&1 == 1 }

// Len counts the members.
func (b Bits) Len() (n int) {
	for _, eight := range b {
		n += bits.OnesCount8(eight)
	}
	return n
}

// Covers reports whether the set has all of another.
func (b Bits) Covers(other Bits) bool {
	for i, eight := range other {
		if eight != 0 && (i >= len(b) || eight&^b[i] != 0) {
			return false
		}
	}
	return true
}

func (b *Bits) fields(c *codec.Codec) { c.Bytes((*[]byte)(b), MaxSpans/8) }
