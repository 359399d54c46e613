package wire

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
)

// MaxBatch is the most requests in one message.
const MaxBatch = ident.MaxBlockSize

// Subject says who asks about which name and key.
type Subject struct {
	Client ident.Client
	Stamp  ident.PanelID
	Name   string
	Key    ident.Key
	Path   string // of Key's child, if that is to sign (rule 25)
}

// Item is one request of a spend.
type Item struct {
	Subject
	Turn    Turn
	Message []byte
	Stubs   Stubs
}

// Spend asks a lane's members to sign a batch (rule 8). Item i uses the pair at
// Offset+i in each member's block.
type Spend struct {
	Ticket      Ticket
	Lane        ident.PanelID
	Blocks      []ident.Block // in the order of the lane's seats
	Offset      uint32
	Items       []Item
	Commitments []frost.Commitment // as frost.Binding.Combine returns them
	// Fingerprints has one for each item. A member only compares them with its own (rule 17).
	Fingerprints []frost.Fingerprint
	// Backlog says that a failure has held these requests up, so that more will follow at once.
	Backlog bool

	// The rest is the recipient's own.
	LeaseTags []ident.Tag // one for each block
	Tags      []ident.Tag // one for each item
	Approvals []ident.Tag // none, or one for each item (rule 28)

	frozen []byte
}

// Type implements Message.
func (*Spend) Type() Type { return TypeSpend }

// Fields implements Message.
func (m *Spend) Fields(c *codec.Codec) {
	if m.frozen != nil {
		c.Fixed(m.frozen)
	} else {
		m.body(c)
	}
	codec.List(c, &m.LeaseTags, ident.MaxParties, tagFields)
	codec.List(c, &m.Tags, MaxBatch, tagFields)
	codec.List(c, &m.Approvals, MaxBatch, tagFields)
}

func (m *Spend) body(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Fixed(m.Lane[:])
	codec.List(c, &m.Blocks, ident.MaxParties, BlockFields)
	codec.Uint(c, &m.Offset)
	c.Bool(&m.Backlog)
	subjectList(c, &m.Items, MaxBatch, func(it *Item) *Subject { return &it.Subject }, func(it *Item, c *codec.Codec) {
		it.Turn.Fields(c)
		c.Bytes(&it.Message, ident.MaxMessage)
		it.Stubs.fields(c)
	})
	commitmentList(c, &m.Commitments, MaxBatch*ident.MaxParties)
	codec.List(c, &m.Fingerprints, MaxBatch, func(f *frost.Fingerprint, c *codec.Codec) { c.Fixed(f[:]) })
}

// Forecast works out the batch's Fingerprints from the rest of it, and from the
// SHA-256 of each item's message. It suits a job.
func (m *Spend) Forecast(binding frost.Binding, messageHashes []ident.Digest) *frost.Forecast {
	signers := make([]uint8, len(m.Blocks))
	for i, block := range m.Blocks {
		signers[i] = uint8(block.Party)
	}
	width := binding.Width(len(signers))
	orders := make([]frost.Order, len(m.Items))
	for i := range min(len(orders), len(m.Commitments)/max(width, 1)) {
		it := &m.Items[i]
		orders[i] = frost.Order{
			Key: curve.Encoded(it.Key), Path: it.Path, Message: it.Message, MessageHash: messageHashes[i],
			Commitments: m.Commitments[i*width:][:width],
		}
	}
	forecast := binding.Forecast(signers, orders)
	m.Fingerprints = forecast.Fingerprints()
	return forecast
}

// Fingerprint is Forecast for a sender that has not hashed the messages, and verifies nothing.
func (m *Spend) Fingerprint(binding frost.Binding) {
	hashes := make([]ident.Digest, len(m.Items))
	for i := range hashes {
		hashes[i] = sha256.Sum256(m.Items[i].Message)
	}
	m.Forecast(binding, hashes)
}

// Freeze encodes what all the recipients share, once, into buf. Only the recipient's own
// fields may change afterwards, and buf not at all while m is being sent.
func (m *Spend) Freeze(buf *[]byte) {
	*buf = codec.Append((*buf)[:0], m.body)
	m.frozen = *buf
}

// Verdict is what a party made of one request.
type Verdict uint8

// The verdicts.
const (
	Withheld   Verdict = iota // no share, through no fault of the request
	Released                  // a share follows
	Promised                  // the seat has promised the question's ballot
	Held                      // the seat has promised another ballot, or yields to one
	Settled                   // the name has a result
	Vacant                    // the seat is open and has promised no other ballot
	Conflict                  // the name is bound to another key or message
	Closed                    // no seat of that stamp, and no result
	Denied                    // not approved, or against policy
	UnknownKey                // the party is up to date and has no such key
	Unsure                    // the party is catching up
	Unread                    // the party did not look, since it is busy or unready or a read failed; it counts as silence
	Cancelled                 // the name is cancelled, and has no result here
	Disabled                  // the key is disabled
	Unapproved                // the policy names an approver, whose tag is missing or wrong (rule 28)
	Outlived                  // the party has every key of its epoch and not this one, which the epoch's successor may have
	Frozen                    // the group's owner has frozen the key or the path (rule 36)
	Spared                    // the party lets the client use the key, and did not look, since others were to
)

// Denies reports whether the verdict is that of a party whose policies refuse the request.
func (v Verdict) Denies() bool { return v == Denied || v == Disabled || v == Unapproved || v == Frozen }

// Fault is why a whole batch yielded nothing.
type Fault uint8

// The faults.
const (
	NoFault       Fault = iota
	FaultLane           // the member has no such lane
	FaultNonces         // the nonces are spent, burned or not this coordinator's
	FaultBusy           // over quota, or not ready
	FaultInvalid        // the batch is malformed
	FaultJournal        // the claim could not be recorded
	FaultReceipts       // a receipt is missing, or is for another claim
)

// Points are those of a signature that a coordinator has verified.
type Points struct {
	R, Key curve.Eighth
	Signer ident.Key // that it verifies under: Key, or its child
}

// Shares answers Spend.
type Shares struct {
	Ticket   Ticket
	Fault    Fault
	Block    ident.Block // the sender's own nonces
	Offset   uint32
	Verdicts []Verdict      // one for each item; may be absent after a fault
	Shares   []frost.Share  // one for each Released verdict
	Keys     []curve.Eighth // likewise, from the lane's first member only
	Pasts    []ItemPast     // of the released items that have any; the other shares come with a bare promise (rule 11)
}

// Type implements Message.
func (*Shares) Type() Type { return TypeShares }

// Fields implements Message.
func (m *Shares) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Fault)
	BlockFields(&m.Block, c)
	codec.Uint(c, &m.Offset)
	codec.List(c, &m.Verdicts, MaxBatch, func(v *Verdict, c *codec.Codec) { codec.Uint(c, v) })
	codec.List(c, &m.Shares, MaxBatch, shareFields)
	pointList(c, &m.Keys, MaxBatch, 1, func(i int) *curve.Eighth { return &m.Keys[i] })
	codec.List(c, &m.Pasts, MaxBatch, (*ItemPast).fields)
}

func shareFields(s *frost.Share, c *codec.Codec) { c.Fixed(s[:]) }
