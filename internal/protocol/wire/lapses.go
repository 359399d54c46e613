package wire

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
)

// TypeLapses passes between a seat and a ballot's owner.
const TypeLapses Type = 55

func init() { register[Lapses](false) }

// Lapse is a ballot that declared only some seats. Its owner is the coordinator at one end of the link.
type Lapse struct {
	Stamp  ident.PanelID
	Name   string
	Serial uint64
}

// Lapses asks, from a party, which of some ballots never proposed. From their owner, it says that these never will (rule 12).
type Lapses struct{ List []Lapse }

// Type implements Message.
func (*Lapses) Type() Type { return TypeLapses }

// Fields implements Message.
func (m *Lapses) Fields(c *codec.Codec) {
	codec.List(c, &m.List, MaxQuestions*MaxDeclared, func(l *Lapse, c *codec.Codec) {
		c.Fixed(l.Stamp[:])
		c.String(&l.Name, ident.MaxName)
		codec.Uint(c, &l.Serial)
	})
}
