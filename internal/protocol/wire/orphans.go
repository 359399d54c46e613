package wire

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
)

// These are sent only between parties.
const (
	TypeOrphans Type = iota + 48
	TypeSpread
)

func init() {
	register[Orphans](true)
	register[Spread](true)
}

// Word is what one seat tells another about a name.
type Word uint8

// The words.
const (
	Look    Word = iota // I have released a share, and have had no result
	Signed              // this is my result
	Stopped             // my seat has cancelled the name
)

// Orphan is a word about one name (rules 13 and 14).
type Orphan struct {
	Stamp     ident.PanelID
	Name      string
	Word      Word
	Signature frost.Signature // with Signed
}

// MaxOrphans bounds one message.
const MaxOrphans = 256

// Orphans is how seats make up for what no coordinator has told them.
type Orphans struct{ List []Orphan }

// Type implements Message.
func (*Orphans) Type() Type { return TypeOrphans }

// Fields implements Message.
func (m *Orphans) Fields(c *codec.Codec) {
	codec.List(c, &m.List, MaxOrphans, func(o *Orphan, c *codec.Codec) {
		c.Fixed(o.Stamp[:])
		c.String(&o.Name, ident.MaxName)
		codec.Uint(c, &o.Word)
		c.Require(o.Word <= Stopped)
		c.Fixed(o.Signature[:])
	})
}

// Chosen is a signature that its signer has stored.
type Chosen struct {
	Subject
	Message   []byte
	Signature frost.Signature
	Stubs     Stubs // which show that the client asked for it
}

// Spread is news that a coordinator may have died before sending. Its signers send it to the other seats, which verify it (rule 30).
type Spread struct{ List []Chosen }

// Type implements Message.
func (*Spread) Type() Type { return TypeSpread }

// Fields implements Message.
func (m *Spread) Fields(c *codec.Codec) {
	subjectList(c, &m.List, MaxQuestions, func(s *Chosen) *Subject { return &s.Subject }, func(s *Chosen, c *codec.Codec) {
		c.Bytes(&s.Message, ident.MaxMessage)
		c.Fixed(s.Signature[:])
		s.Stubs.fields(c)
	})
}
