package wire

import (
	"keelway.example/oncesig/internal/codec"
	"keelway.example/oncesig/internal/frost"
	"keelway.example/oncesig/internal/ident"
)

// Vote is the last signature that a seat accepted for a name. Its ballot is
// zero if there is none.
type Vote struct {
	Ballot    ident.Ballot
	Signature frost.Signature
}

// Proposal is a ballot's one value for a name.
type Proposal struct {
	Outcome
	Turn Turn
}

// Propose is the second phase of Paxos, for a batch of names.
type Propose struct {
	Ticket    Ticket
	Proposals []Proposal
}

// Type implements Message.
func (*Propose) Type() Type { return TypePropose }

// Fields implements Message.
func (m *Propose) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.List(c, &m.Proposals, MaxBatch, func(p *Proposal, c *codec.Codec) {
		p.fields(c)
		p.Turn.Fields(c)
	})
}

// Accepted answers Propose with a verdict for each proposal.
type Accepted struct {
	Ticket   Ticket
	Verdicts []Verdict
}

// Type implements Message.
func (*Accepted) Type() Type { return TypeAccepted }

// Fields implements Message.
func (m *Accepted) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.List(c, &m.Verdicts, MaxBatch, func(v *Verdict, c *codec.Codec) { codec.Uint(c, v) })
}

// Choice says which proposals of an earlier Propose are known to be chosen.
type Choice struct {
	Ticket Ticket
	Which  Bits
}
