package wire

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
)

// These ratify the signatures of a whole batch. A [Ratify] question does so for one, at any seat.
const (
	TypeRatifyBatch Type = iota + 50
	TypeBatchRatified
)

func init() {
	register[RatifyBatch](false)
	register[BatchRatified](false)
}

// RatifyBatch tells a member of a spend that callers have taken the signatures of some items,
// so that it is to admit no later try of their calls (rule 12).
type RatifyBatch struct {
	Ticket Ticket // the spend's
	Items  Bits
	// Forward is the members that are to get the reply too, for a publication that waits at each ([Publish.IfRatified]).
	Forward ident.PartySet
}

// Type implements Message.
func (*RatifyBatch) Type() Type { return TypeRatifyBatch }

// Fields implements Message.
func (m *RatifyBatch) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	m.Items.fields(c)
	codec.Uint(c, &m.Forward)
}

// BatchRatified answers RatifyBatch.
type BatchRatified struct {
	RatifyBatch
	Asker ident.Incarnation
	// Ratified is the items of which the member has admitted no later try, and never will.
	Ratified Bits
}

// Type implements Message.
func (*BatchRatified) Type() Type { return TypeBatchRatified }

// Fields implements Message.
func (m *BatchRatified) Fields(c *codec.Codec) {
	m.RatifyBatch.Fields(c)
	c.Fixed(m.Asker[:])
	m.Ratified.fields(c)
}
