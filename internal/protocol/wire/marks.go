package wire

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/trust/mark"
)

// The types by which parties witness job stores (rule 40).
const (
	TypeShowMarks Type = iota + 40
	TypeMarksKept
	TypeFetchMarks
	TypeMarkCopy
)

func init() {
	register[ShowMarks](false)
	register[MarksKept](false)
	register[FetchMarks](false)
	register[MarkCopy](true)
}

// The most marks that a gateway shows at once, that a party keeps for one store and for one coordinator, and that one copy holds.
// A store that is no longer used leaves one or two.
const (
	MaxShownMarks   = 8
	MaxStoreMarks   = 256
	MaxAccountMarks = 2048
	MaxCopiedMarks  = 64
)

// ShowMarks gives a party a gateway's latest marks, and asks for those of that store which it has taken since a place in its list.
type ShowMarks struct {
	Ticket   Ticket
	Store    mark.Store
	Password mark.Password
	After    uint64
	Marks    []mark.Signed
}

// Type implements Message.
func (*ShowMarks) Type() Type { return TypeShowMarks }

// Fields implements Message.
func (m *ShowMarks) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Fixed(m.Store[:])
	c.Fixed(m.Password[:])
	codec.Uint(c, &m.After)
	codec.List(c, &m.Marks, MaxShownMarks, (*mark.Signed).Fields)
}

// Keeping is how far a party has got with the marks that it was shown.
type Keeping uint8

// The stages.
const (
	MarksRefused  Keeping = iota // it is busy or unready
	MarksOverflow                // it has as many of this coordinator's, or of this store's, as it keeps
	MarksHeld                    // in RAM, since its disk is late; another reply follows
	MarksSynced
)

// MarksKept answers ShowMarks.
type MarksKept struct {
	Ticket  Ticket
	Keeping Keeping
	// Marks are those that were asked for, up to a place. A second reply has them again, since the first may be lost.
	Marks []mark.Tagged
	Upto  uint64
}

// Type implements Message.
func (*MarksKept) Type() Type { return TypeMarksKept }

// Fields implements Message.
func (m *MarksKept) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Keeping)
	codec.List(c, &m.Marks, MaxStoreMarks, (*mark.Tagged).Fields)
	codec.Uint(c, &m.Upto)
}

// FetchMarks asks a party for the marks of all stores that it has taken since a place in its list.
type FetchMarks struct {
	Ticket Ticket
	After  uint64
}

// Type implements Message.
func (*FetchMarks) Type() Type { return TypeFetchMarks }

// Fields implements Message.
func (m *FetchMarks) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.After)
}

// MarkAccount is whose quota a mark counts against.
type MarkAccount struct {
	Coordinator uint16
	Carried     bool // from an earlier epoch
}

// KeptMark is an entry of a party's list.
type KeptMark struct {
	Store   mark.Store
	Account MarkAccount
	mark.Signed
}

// Fields codes the entry.
func (k *KeptMark) Fields(c *codec.Codec) {
	c.Fixed(k.Store[:])
	codec.Uint(c, &k.Account.Coordinator)
	c.Bool(&k.Account.Carried)
	k.Signed.Fields(c)
}

// MarkCopy answers FetchMarks. A coordinator also sends an earlier epoch's on to a later one's parties, who answer with MarksKept if it has a ticket.
type MarkCopy struct {
	Ticket      Ticket
	After, Upto uint64
	More        bool
	Marks       []KeptMark
}

// Type implements Message.
func (*MarkCopy) Type() Type { return TypeMarkCopy }

// Fields implements Message.
func (m *MarkCopy) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.After)
	codec.Uint(c, &m.Upto)
	c.Bool(&m.More)
	codec.List(c, &m.Marks, MaxCopiedMarks, (*KeptMark).Fields)
}
