package wire

import (
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
)

// Describe asks a party for the panel behind a stamp.
type Describe struct{ Stamp ident.PanelID }

// Type implements Message.
func (*Describe) Type() Type { return TypeDescribe }

// Fields implements Message.
func (m *Describe) Fields(c *codec.Codec) {
	c.Fixed(m.Stamp[:])
}

// Described answers Describe. Panel is empty if the party has no such seat.
type Described struct {
	Stamp ident.PanelID
	Panel ident.Panel
}

// Type implements Message.
func (*Described) Type() Type { return TypeDescribed }

// Fields implements Message.
func (m *Described) Fields(c *codec.Codec) {
	c.Fixed(m.Stamp[:])
	PanelFields(&m.Panel, c)
}

// Purpose says what a question wants.
type Purpose uint8

// The purposes.
const (
	Recall  Purpose = iota // the result, for a client that holds the request
	Lookup                 // the result and its message, for one that holds only the ID
	Prepare                // a promise, without a spend (rule 11)
	Match                  // the result, under a lookup's tag, for one that brings key and message
	Cancel                 // rule 13, under a cancel's tag
)

// Question is about one name. A Lookup needs no Key or MessageHash, but
// a party that has lost those of its result vouches for it if they are right.
type Question struct {
	Subject
	Purpose     Purpose
	MessageHash ident.Digest
	Turn        Turn
	Tag         ident.Tag
	Approval    ident.Tag // the approver's, for a Recall or a Prepare, or zero (rule 28)
	// Wait lets a seat hold the question while another ballot is at work, until that long after
	// it last heard from that (rule 13). A Prepare is not held: with a Wait it is refused meanwhile.
	Wait time.Duration
	// Disputes says that a stored result is invalid. The party checks that against Message.
	Disputes bool
	Message  []byte
	// PassTo asks a party that has synced the result to send these a Copy, and a seat that has cancelled the name to tell them.
	PassTo []Recipient
	// Whole says that the asker of a Lookup has room for a large message.
	Whole bool
	// Spare lets a party that would have to read its disk answer Spared.
	Spare bool
	// Presses asks a party whose policies refuse the request to say all the same, if it has nothing of the ID.
	Presses bool
	// Closes asks the seat to close the name, as if its stamp had closed, since it can be neither signed nor shown to be unsigned (rule 14).
	Closes bool
	// Orders asks a Lookup's party which of these results a client asked for under the ID.
	Orders []Ordered
}

// Recipient is another party of the cell.
type Recipient struct {
	Party       ident.Party
	Incarnation ident.Incarnation
}

// MaxWhole is how many Whole questions a coordinator may have with one party (rule 33).
const MaxWhole = 64

// MaxQuestions keeps one inquiry, and its findings, messages and all, within MaxMessage.
const MaxQuestions = 96

// Inquiry asks a party about some names without spending a nonce.
type Inquiry struct {
	Ticket    Ticket
	Questions []Question
	// Routine lets findings that all bring synced results wait for the party's next packet.
	Routine bool
}

// Type implements Message.
func (*Inquiry) Type() Type { return TypeInquiry }

// Fields implements Message.
func (m *Inquiry) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Bool(&m.Routine)
	subjectList(c, &m.Questions, MaxQuestions, func(q *Question) *Subject { return &q.Subject }, func(q *Question, c *codec.Codec) {
		codec.Uint(c, &q.Purpose)
		c.Require(q.Purpose <= Cancel)
		c.Fixed(q.MessageHash[:])
		q.Turn.Fields(c)
		c.Fixed(q.Tag[:])
		approved := q.Approval != ident.Tag{}
		if c.Bool(&approved); approved {
			c.Fixed(q.Approval[:])
		}
		codec.Uint(c, &q.Wait)
		c.Bool(&q.Whole)
		c.Bool(&q.Spare)
		c.Bool(&q.Presses)
		c.Bool(&q.Closes)
		codec.List(c, &q.Orders, ident.MaxParties, (*Ordered).fields)
		codec.List(c, &q.PassTo, ident.MaxParties, func(to *Recipient, c *codec.Codec) {
			codec.Uint(c, &to.Party)
			c.Fixed(to.Incarnation[:])
		})
		c.Bool(&q.Disputes)
		if q.Disputes {
			c.Bytes(&q.Message, ident.MaxMessage)
		}
	})
}

// Result is a signature as a party stores it. Only the members that signed
// have the message.
type Result struct {
	Key         ident.Key
	Path        string
	MessageHash ident.Digest
	Signature   frost.Signature
	HasMessage  bool
	Message     []byte
}

// Fields codes the result.
func (r *Result) Fields(c *codec.Codec) {
	c.Fixed(r.Key[:])
	c.Fixed(r.MessageHash[:])
	c.Fixed(r.Signature[:])
	c.String(&r.Path, frost.MaxPath)
	c.Bool(&r.HasMessage)
	c.Bytes(&r.Message, ident.MaxMessage)
}

// Finding answers a Question.
type Finding struct {
	Index   uint16 // of the question in its inquiry
	Verdict Verdict
	Round   uint32  // of the ballot that the seat has promised instead
	Result  *Result // if Settled and the disk still has it
	// Synced says that Result would outlast a power cut (rule 30).
	Synced bool
	// Copied says that the party has only a Copy, so that another party has synced it too.
	Copied bool
	// Large says that Result has a large message, which was not asked for or had no room.
	Large bool
	// Unsigned, with Conflict, says that the seat has only been sent the other
	// message. Other seats may then have signed this one.
	Unsigned bool
	// Provisional, with Closed, says that the party may yet take a result: its seat is
	// only closing, or it has opened a seat that has yet to be told its stamp. With Copied, its seat may be open.
	Provisional bool
	// Copying, with Closed, says that the party has yet to copy what some peer has (rule 30), so it may have had a result.
	Copying bool
	// NameOnly, with Closed, says that the seat is open for other names.
	NameOnly bool
	// Flying says that the seat has admitted a spend, and may yet release a share for it.
	Flying bool
	// Signed says that the seat has released a share, and Voted that it has a vote.
	Signed, Voted bool
	// Deserted, with either, says that the ballot's coordinator has gone.
	Deserted bool
	// Age, with either, is the time since it last did one of those.
	Age time.Duration
	// Past is set if, and only if, the seat has promised the question's ballot.
	Past *Past
	// Order goes with the Result of a Lookup, at a party that signed it.
	Order *Order
	// Attests has the Source of each of the question's Orders that bears this party's stub, and that the asker may read.
	Attests ident.PartySet
	// Dissent, unless zero, is why a party that was pressed still refuses the request.
	Dissent Verdict
}

// Findings answers some of an Inquiry's questions, each once. A party that is not ready
// sends one that is empty.
type Findings struct {
	Ticket   Ticket
	Findings []Finding
}

// Type implements Message.
func (*Findings) Type() Type { return TypeFindings }

// Fields implements Message.
func (m *Findings) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.List(c, &m.Findings, MaxQuestions, (*Finding).fields)
}

// LargeFindings is those that bring large messages, which heartbeats must not wait behind.
type LargeFindings struct{ Findings }

// Type implements Message.
func (*LargeFindings) Type() Type { return TypeLargeFindings }

func (f *Finding) fields(c *codec.Codec) {
	codec.Uint(c, &f.Index)
	codec.Uint(c, &f.Verdict)
	codec.Uint(c, &f.Dissent)
	codec.Uint(c, &f.Round)
	c.Bool(&f.Signed)
	c.Bool(&f.Voted)
	c.Bool(&f.Deserted)
	codec.Uint(c, &f.Age)
	promised := f.Past != nil
	if c.Bool(&promised); promised && c.Reading() {
		f.Past = new(Past)
	}
	if promised {
		f.Past.fields(c)
	}
	c.Bool(&f.Large)
	c.Bool(&f.Flying)
	c.Bool(&f.Synced)
	c.Bool(&f.Copied)
	c.Bool(&f.Unsigned)
	c.Bool(&f.Provisional)
	c.Bool(&f.Copying)
	c.Bool(&f.NameOnly)
	codec.Uint(c, &f.Attests)
	ordered := f.Order != nil
	if c.Bool(&ordered); ordered && c.Reading() {
		f.Order = new(Order)
	}
	if ordered {
		f.Order.Fields(c)
	}
	stored := f.Result != nil
	c.Bool(&stored)
	if stored && c.Reading() {
		f.Result = new(Result)
	}
	if stored {
		f.Result.Fields(c)
	}
}

// Outcome is a verified signature on its way to a stamp's seats.
type Outcome struct {
	Subject
	MessageHash ident.Digest
	Signature   frost.Signature
	Tag         ident.Tag
	// These go only with a proposal. Cancels says that Tag is a cancel's.
	Turn    Turn
	Cancels bool
}

func (o *Outcome) fields(c *codec.Codec) {
	c.Fixed(o.MessageHash[:])
	c.Fixed(o.Signature[:])
	c.Fixed(o.Tag[:])
}

// Reply says how soon a publication is to be acknowledged. It is stored and synced in any case.
type Reply uint8

// The choices.
const (
	AtOnce      Reply = iota // a caller waits, so it is worth a sync and a packet of its own
	Gathered                 // a caller waits, but the sync may await the sums of the same beat
	Piggybacked              // it may share the party's next sync, and then its next packet
	Never
)

// Publish hands signatures to a party for keeping (rule 12). Its rows are the outcomes.
type Publish struct {
	Ticket   Ticket
	Reply    Reply
	Outcomes []Outcome
	// Proposed says that the outcomes have yet to be chosen. The seat answers with [Voted], and acknowledges those that it has stored before.
	Proposed bool
}

// Type implements Message.
func (*Publish) Type() Type { return TypePublish }

// Fields implements Message.
func (m *Publish) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Reply)
	c.Require(m.Reply <= Never)
	c.Bool(&m.Proposed)
	subjectList(c, &m.Outcomes, MaxBatch, func(o *Outcome) *Subject { return &o.Subject }, func(o *Outcome, c *codec.Codec) {
		if o.fields(c); m.Proposed {
			o.Turn.Fields(c)
			c.Bool(&o.Cancels)
		}
	})
}

// Synced answers Publish or Propose with the rows that the party has on its disk (rule 30). A party
// whose write fails sends none.
type Synced struct {
	Ticket Ticket
	Rows   Bits
}

// Type implements Message.
func (*Synced) Type() Type { return TypeSynced }

// Fields implements Message.
func (m *Synced) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Bytes((*[]byte)(&m.Rows), MaxMessage/len(frost.Share{})/8)
}
