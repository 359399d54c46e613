package wire

import (
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
)

// Beat goes both ways on every link several times a second.
type Beat struct {
	// Sent is the sender's clock. Echo is the last Sent that it received, and
	// Held how long ago that was; from these each side learns the round trip.
	Sent, Echo, Held time.Duration
	// Next is the longest that the sender will wait before its next beat.
	Next time.Duration
	// Lanes is the version of the party's lane list that the sender has.
	Lanes uint64
	// Felt is, from a coordinator, how long its callers wait. From a party to a coordinator,
	// it is what the quicker of the coordinators say. Zero is no word.
	Felt time.Duration
	// Ready says that a party will serve spends and inquiries, or that a coordinator has traffic.
	Ready bool
	// Resting says that a coordinator has no call at stake, and so needs few beats.
	Resting bool
	// Crowded says that calls wait for room at a coordinator.
	Crowded bool
	// AsksAbout is the mark of an earlier run of the party, whose records its journal must have, or zero.
	AsksAbout uint32
	// Tallied is, from a coordinator, the mark of the party's tallies that it has.
	Tallied uint64

	// The rest is from parties only.
	Leaving       bool // it asks to be used only as a last resort
	Hung          bool // its journal syncs nothing; to coordinators only
	Full          bool // it has no room for the recipient's new requests; to coordinators only
	JournalStart  uint64
	JournalAfter  uint32 // the mark of the run that wrote the end of the journal with which it started
	JournalAsked  uint32 // the recipient's last AsksAbout
	JournalLacks  bool   // that run never had that journal
	JournalLength uint64
	KeyRuns       uint64         // the confirmed runs that it has recorded; to coordinators only
	Tallies       Tallies        // its own, to a coordinator that lacks them
	Policy        uint64         // version of its own policy
	GivenPolicy   uint64         // version that its host last gave it, which a peer's copy may have replaced
	Delay         time.Duration  // its recent time from spend to receipt
	DiskDelay     time.Duration  // its recent time for one sync of the journal
	Rate          uint32         // the requests that it has lately claimed in a second
	Senders       uint16         // the coordinators that have just sent it batches or questions
	Awaited       ident.PartySet // whose receipts hold up the recipient's batches
	Uncopied      ident.PartySet // whose signatures it has yet to copy
	Reach         []Reach
	NoRoomFor     [][3]byte // the starts of the IDs of clients whose new names it refuses; to coordinators only
}

// MaxNoRoomFor bounds that list.
const MaxNoRoomFor = 64

// Reach is a party's round trip to a peer that it hears from.
type Reach struct {
	Party        ident.Party
	Run          uint32 // the start of the peer's incarnation, to tell clones apart
	RoundTrip    time.Duration
	Distance     time.Duration // the shortest of recent round trips
	Lag          time.Duration // how overdue the peer is
	Repair       time.Duration // what loss and queues add to a slow message
	LossPermille uint16
}

// Type implements Message.
func (*Beat) Type() Type { return TypeBeat }

// Fields implements Message.
func (m *Beat) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Sent)
	codec.Uint(c, &m.Echo)
	codec.Uint(c, &m.Held)
	codec.Uint(c, &m.Next)
	codec.Uint(c, &m.Lanes)
	codec.Uint(c, &m.Felt)
	c.Bool(&m.Ready)
	c.Bool(&m.Resting)
	c.Bool(&m.Crowded)
	codec.Uint(c, &m.AsksAbout)
	codec.Uint(c, &m.Tallied)
	c.Bool(&m.Leaving)
	c.Bool(&m.Hung)
	c.Bool(&m.Full)
	codec.Uint(c, &m.JournalStart)
	codec.Uint(c, &m.JournalAfter)
	codec.Uint(c, &m.JournalAsked)
	c.Bool(&m.JournalLacks)
	codec.Uint(c, &m.JournalLength)
	codec.Uint(c, &m.KeyRuns)
	m.Tallies.Fields(c)
	codec.Uint(c, &m.Policy)
	codec.Uint(c, &m.GivenPolicy)
	codec.Uint(c, &m.Delay)
	codec.Uint(c, &m.DiskDelay)
	codec.Uint(c, &m.Rate)
	codec.Uint(c, &m.Senders)
	codec.Uint(c, &m.Awaited)
	codec.Uint(c, &m.Uncopied)
	codec.List(c, &m.Reach, 4*ident.MaxParties, func(r *Reach, c *codec.Codec) {
		codec.Uint(c, &r.Party)
		codec.Uint(c, &r.Run)
		codec.Uint(c, &r.RoundTrip)
		codec.Uint(c, &r.Distance)
		codec.Uint(c, &r.Lag)
		codec.Uint(c, &r.Repair)
		codec.Uint(c, &r.LossPermille)
	})
	codec.List(c, &m.NoRoomFor, MaxNoRoomFor, func(client *[3]byte, c *codec.Codec) { c.Fixed(client[:]) })
}

// PolicyCopy hands a party's signed policy to a peer that asked for it.
type PolicyCopy struct {
	Party  ident.Party // plus ident.MaxParties, if it is of the epoch before
	Signed []byte
	// Echo is a Listing's, in place of a policy. It waits behind the copies that were sent before it.
	Echo uint64
	// Carried says that Signed is the sender's policy.Earlier.Carried, for which nobody asks, and Grown that it has ever gained a right.
	Carried, Grown bool
}

// Type implements Message.
func (*PolicyCopy) Type() Type { return TypePolicyCopy }

// Fields implements Message.
func (m *PolicyCopy) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Party)
	c.Bytes(&m.Signed, MaxMessage)
	codec.Uint(c, &m.Echo)
	c.Bool(&m.Carried)
	c.Bool(&m.Grown)
}

// StatusQuery asks a party how it is.
type StatusQuery struct{ Ticket Ticket }

// Type implements Message.
func (*StatusQuery) Type() Type { return TypeStatusQuery }

// Fields implements Message.
func (m *StatusQuery) Fields(c *codec.Codec) { codec.Uint(c, &m.Ticket) }

// StatusReply carries a status.Party as JSON.
type StatusReply struct {
	Ticket Ticket
	JSON   []byte
}

// Type implements Message.
func (*StatusReply) Type() Type { return TypeStatusReply }

// Fields implements Message.
func (m *StatusReply) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Bytes(&m.JSON, 1<<20)
}
