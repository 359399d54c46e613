package wire

import (
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
)

// These messages copy stored signatures between the parties of a cell (rule 30). They speak of
// stamps and rows, and leave it to each party how it files them.
const (
	TypeListStamps Type = iota + 56
	TypeStampList
	TypeFetchRows
)

func init() {
	register[ListStamps](false)
	register[StampList](true)
	register[FetchRows](false)
}

// Handle finds a signature under its stamp. Every party computes the same one, so anyone can
// make two collide: a handle only picks out signatures to verify.
type Handle struct {
	Name    [8]byte // the start of a hash of the request's name
	Request [4]byte // the start of the request's digest
}

// Row is as much of a result as one party copies from another.
type Row struct {
	Handle
	Signature frost.Signature
}

// Summary stands for all of a party's rows under one stamp. Its sum is under a key that only the
// sender and the recipient have, so no third party can make two sets of rows look alike.
type Summary struct{ Rows, Sum uint64 }

func (s *Summary) fields(c *codec.Codec) {
	codec.Uint(c, &s.Rows)
	c.Uint64(&s.Sum)
}

// Position is a place in a party's rows under one stamp, and means something only to that party. Zero is the start.
type Position struct{ File, Offset uint64 }

func (p *Position) fields(c *codec.Codec) {
	codec.Uint(c, &p.File)
	codec.Uint(c, &p.Offset)
}

// Bounds on one message.
const (
	MaxListedStamps = 1024
	MaxRows         = 4096
)

// ListStamps asks a party which stamps it has rows under.
type ListStamps struct {
	Ticket Ticket
	After  uint64 // the Next of its last list, or zero
	// All asks for every stamp. Otherwise it lists those in which this incarnation has had a seat that is now closed.
	All bool
}

// Type implements Message.
func (*ListStamps) Type() Type { return TypeListStamps }

// Fields implements Message.
func (m *ListStamps) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.After)
	c.Bool(&m.All)
}

// ListedStamp is what a party has under one stamp.
type ListedStamp struct {
	Stamp ident.PanelID
	Age   time.Duration // of the newest row
	Summary
	Vouched uint64 // how many of the rows are the party's own, or within what t of its peers vouched for
}

// StampList answers ListStamps.
type StampList struct {
	Ticket Ticket
	Stamps []ListedStamp
	Next   uint64
	More   bool
}

// Type implements Message.
func (*StampList) Type() Type { return TypeStampList }

// Fields implements Message.
func (m *StampList) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.List(c, &m.Stamps, MaxListedStamps, func(s *ListedStamp, c *codec.Codec) {
		c.Fixed(s.Stamp[:])
		codec.Uint(c, &s.Age)
		s.fields(c)
		codec.Uint(c, &s.Vouched)
	})
	codec.Uint(c, &m.Next)
	c.Bool(&m.More)
}

// FetchRows asks a party for some of its rows under a stamp.
type FetchRows struct {
	Ticket Ticket
	Stamp  ident.PanelID
	Have   Summary // if the recipient's is the same, it sends nothing more
	From   Position
	Most   uint32 // about how many rows to look at
	// Of those it sends the ones whose term in a Summary leaves Slice when divided by Slices.
	Slice, Slices uint32
}

// Type implements Message.
func (*FetchRows) Type() Type { return TypeFetchRows }

// Fields implements Message.
func (m *FetchRows) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Fixed(m.Stamp[:])
	m.Have.fields(c)
	m.From.fields(c)
	codec.Uint(c, &m.Most)
	codec.Uint(c, &m.Slice)
	codec.Uint(c, &m.Slices)
}

// Copy is rows that the sender has synced. It answers FetchRows, or else has no ticket
// and brings one signature that a call is waiting to see on a second disk.
type Copy struct {
	Ticket Ticket
	Stamp  ident.PanelID
	Age    time.Duration // of the sender's newest row under the stamp
	Rows   []Row
	Next   Position
	More   bool
}

// Type implements Message.
func (*Copy) Type() Type { return TypeCopy }

// Fields implements Message.
func (m *Copy) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Fixed(m.Stamp[:])
	codec.Uint(c, &m.Age)
	codec.List(c, &m.Rows, MaxRows, func(r *Row, c *codec.Codec) {
		c.Fixed(r.Name[:])
		c.Fixed(r.Request[:])
		c.Fixed(r.Signature[:])
	})
	m.Next.fields(c)
	c.Bool(&m.More)
}
