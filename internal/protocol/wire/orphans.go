package wire

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
)

// TypeOrphans is sent only between parties.
const TypeOrphans Type = 48

func init() { register[Orphans](true) }

// Word is what one member of an attempt tells another about it.
type Word uint8

// The words. The first two ask, and the rest answer.
const (
	Look    Word = iota // do you keep a share of it?
	Fence               // if so, let no ballot replace that but by a takeover, and send it
	Keeps               // I do
	Lacks               // I do not, and never shall
	Fenced              // I have, and Value is my share
	Signed              // Value is the sum of its shares
	Stopped             // my seat has cancelled the name; this is about no attempt
)

// Orphan is a word about one attempt, whose share has had no result (rule 12).
type Orphan struct {
	Stamp ident.PanelID
	Name  string
	R     curve.Encoded // which no other attempt has
	Word  Word
	Value frost.Share
}

// MaxOrphans bounds one message.
const MaxOrphans = 256

// Orphans is how the members of attempts rebuild their signatures.
type Orphans struct{ List []Orphan }

// Type implements Message.
func (*Orphans) Type() Type { return TypeOrphans }

// Fields implements Message.
func (m *Orphans) Fields(c *codec.Codec) {
	codec.List(c, &m.List, MaxOrphans, func(o *Orphan, c *codec.Codec) {
		c.Fixed(o.Stamp[:])
		c.String(&o.Name, ident.MaxName)
		c.Fixed(o.R[:])
		codec.Uint(c, &o.Word)
		c.Require(o.Word <= Stopped)
		c.Fixed(o.Value[:])
	})
}
