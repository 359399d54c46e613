package wire

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/freeze"
)

// The types that freeze keys (rule 36).
const (
	TypeFreezeCall Type = iota + 136
	TypeFreezeReply
)

func init() {
	register[FreezeCall](true)
	register[FreezeReply](true)
}

// The most in one message.
const (
	MaxFreezeRecords = 256
	MaxFreezeNames   = 1 << 14 // which is more than a coordinator's memo has
)

// FreezeStep is what a FreezeCall asks for.
type FreezeStep uint8

// The steps, with the fields that each takes and gives.
const (
	FreezeRead        FreezeStep = iota // Client, Tag, Request and Challenge; States
	FreezeCertify                       // the same; Signature
	FreezeStore                         // Records, and for a single one maybe Taken; for a single one, Signature
	FreezeFetch                         // After; Records, Last and More
	FreezeSum                           // nothing; Digest and Signature
	FreezeCarried                       // the Party of a successor, with its sum's Digest and Signature; nothing
	FreezeVouch                         // a revision, in After; nothing, if no freeze has passed the party's cell over up to that one
	FreezeCopy                          // After, and in Records some names from that page; the first few of those Records
	FreezeVouchToFill                   // as FreezeVouch, from a removed cell that has seen no other get the keys, or a new one that was restored
	FreezeNames                         // as FreezeFetch, between a party and a coordinator, with a RecordName in place of each record
	FreezeClaims                        // a group in Request, and a count in After; Last, and the subjects that are claimed or reserved: in Records if they are more, or else Unnamed
)

// RecordName stands for an encoded record of freezes.
func RecordName(record []byte) string {
	sum := sha256.Sum256(record)
	return string(sum[:16])
}

// FewRecordsBytes is about the most of a coordinator's copy that one message carries, since signing shares its link.
const FewRecordsBytes = 16 << 10

// FirstFewRecords returns those for one such message.
func FirstFewRecords(records [][]byte) [][]byte {
	count := 0
	for bytes := 0; count < min(len(records), MaxFreezeRecords) && bytes < FewRecordsBytes; count++ {
		bytes += len(records[count])
	}
	return records[:count]
}

// FreezeCall asks a party to take one step.
type FreezeCall struct {
	Ticket Ticket
	Step   FreezeStep

	Client  ident.Client
	Tag     ident.Tag
	Request []byte // a freeze.Query or a freeze.Change
	Records [][]byte
	Taken   []freeze.Signature // by party of a successor: that it has synced the one record
	After   ident.Edition      // a place in the party's log, or zero for its start
	Waiting bool               // nothing is signed over the link until its log is read, so a page may have MaxFreezeNames

	Party     ident.Party
	Digest    ident.Digest
	Signature freeze.Signature
	Challenge freeze.Mark
}

// Type implements Message.
func (*FreezeCall) Type() Type { return TypeFreezeCall }

// Fields implements Message.
func (m *FreezeCall) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Step)
	c.Fixed(m.Client[:])
	c.Fixed(m.Tag[:])
	c.Bytes(&m.Request, freeze.MaxBytes)
	freezeRecords(c, &m.Records, MaxFreezeRecords)
	codec.List(c, &m.Taken, ident.MaxParties, func(s *freeze.Signature, c *codec.Codec) { c.Fixed(s[:]) })
	m.After.Fields(c)
	c.Bool(&m.Waiting)
	codec.Uint(c, &m.Party)
	c.Fixed(m.Digest[:])
	c.Fixed(m.Signature[:])
	c.Fixed(m.Challenge[:])
}

// FreezeQuota is the most that one node's unanswered calls may cost at a party (rule 33).
const FreezeQuota = 3 << 20

// Cost is the bytes that a party holds until it has answered the call.
func (m *FreezeCall) Cost() int {
	cost := 4<<10 + 2*len(m.Request)
	for _, r := range m.Records {
		cost += 2 * len(r)
	}
	if m.Step == FreezeFetch {
		cost += 2 << 20
	}
	return cost
}

func freezeRecords(c *codec.Codec, records *[][]byte, most int) {
	codec.List(c, records, most, func(r *[]byte, c *codec.Codec) { c.Bytes(r, freeze.MaxBytes) })
}

// FreezeVerdict is how a step ended.
type FreezeVerdict uint8

// The verdicts.
const (
	FreezeDone FreezeVerdict = iota
	FreezeLater
	FreezeDenied
	FreezeNoKey
	FreezeOvertaken // a thaw, by a later freeze
)

// FreezeReply answers a FreezeCall.
type FreezeReply struct {
	Ticket  Ticket
	Verdict FreezeVerdict
	Detail  string
	Lacked  []byte // with a refusal: a big-endian number, with a bit for each target whose key the party lacks

	States    freeze.States
	Reasons   []string // none, or one for each state; the signature leaves them out
	Digest    ident.Digest
	Signature freeze.Signature
	Records   [][]byte
	Last      ident.Edition // the place of the last of them
	More      bool
	Unnamed   int
	Clock     int64            // with States: the party's, in Unix milliseconds
	Timed     freeze.Signature // for that, if there was a challenge
}

// Type implements Message.
func (*FreezeReply) Type() Type { return TypeFreezeReply }

// Fields implements Message.
func (m *FreezeReply) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Verdict)
	c.String(&m.Detail, MaxDetail)
	c.Bytes(&m.Lacked, (freeze.MaxItems+7)/8)
	m.States.Fields(c)
	codec.List(c, &m.Reasons, freeze.MaxItems, freeze.ReasonFields)
	c.Fixed(m.Digest[:])
	c.Fixed(m.Signature[:])
	freezeRecords(c, &m.Records, MaxFreezeNames)
	m.Last.Fields(c)
	c.Bool(&m.More)
	codec.Uint(c, &m.Unnamed)
	c.Require(m.Unnamed <= MaxFreezeNames)
	codec.Uint(c, &m.Clock)
	c.Fixed(m.Timed[:])
}
