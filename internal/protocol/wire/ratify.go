package wire

import "keelway.example/oncesig/internal/base/codec"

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
}

// Type implements Message.
func (*RatifyBatch) Type() Type { return TypeRatifyBatch }

// Fields implements Message.
func (m *RatifyBatch) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	m.Items.fields(c)
}

// BatchRatified answers RatifyBatch.
type BatchRatified struct {
	RatifyBatch
	// Ratified is the items of which the member has admitted no later try, and never will.
	Ratified Bits
}

// Type implements Message.
func (*BatchRatified) Type() Type { return TypeBatchRatified }

// Fields implements Message.
func (m *BatchRatified) Fields(c *codec.Codec) {
	m.RatifyBatch.Fields(c)
	m.Ratified.fields(c)
}
