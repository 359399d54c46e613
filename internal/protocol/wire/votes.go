package wire

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
)

// These carry the vote on a batch's signatures (rule 12).
const (
	TypePropose Type = iota + 46
	TypeVoted
)

func init() {
	register[Propose](false)
	register[Voted](false)
}

// PoliteRound is the round whose spends yield to a live ballot. Only a stamp's opener uses the round below it.
const PoliteRound = 1

// Turn is a ballot without its owner, who is the message's sender.
type Turn struct {
	Round  uint32
	Serial uint64
	// Seats is the t or more seats that the ballot declares, or empty for all of the stamp's.
	Seats ident.PartySet
}

// Ballot completes the turn.
func (t Turn) Ballot(owner ident.Incarnation) ident.Ballot {
	return ident.Ballot{Round: t.Round, Serial: t.Serial, Owner: owner}
}

// Declared is those of a stamp's seats whose votes count for the ballot.
func (t Turn) Declared(stamp ident.PartySet) ident.PartySet {
	if t.Seats == 0 {
		return stamp
	}
	return t.Seats
}

// Chosen reports whether so many have voted that every t of the declared seats include one. One vote is never
// enough, since it may be a memory clone's, whose twin would deny it.
func (t Turn) Chosen(voters, stamp ident.PartySet, threshold int) bool {
	declared := t.Declared(stamp)
	return (declared&^voters).Len() < threshold && (declared&voters).Len() > 1
}

// Fields codes the turn.
func (t *Turn) Fields(c *codec.Codec) {
	codec.Uint(c, &t.Round)
	codec.Uint(c, &t.Serial)
	codec.Uint(c, &t.Seats)
}

// Vote is the signature that a seat last voted for. Its ballot is zero if there is none.
type Vote struct {
	Ballot    ident.Ballot
	Signature frost.Signature
}

// Declaration is a ballot that declared only some seats.
type Declaration struct {
	Ballot ident.Ballot
	Seats  ident.PartySet
}

// MaxDeclared is the most declarations that a seat keeps for one name. It then promises only ballots of the whole stamp.
const MaxDeclared = 16

// Past is what a seat tells a ballot that it promises (rule 11).
type Past struct {
	Vote     Vote
	Declared []Declaration // of the other ballots that it has promised
}

func (p *Past) fields(c *codec.Codec) {
	voted := p.Vote.Ballot != ident.Ballot{}
	if c.Bool(&voted); voted {
		ballotFields(&p.Vote.Ballot, c)
		c.Fixed(p.Vote.Signature[:])
		c.Require(p.Vote.Ballot != ident.Ballot{})
	}
	codec.List(c, &p.Declared, MaxDeclared, func(d *Declaration, c *codec.Codec) {
		ballotFields(&d.Ballot, c)
		codec.Uint(c, &d.Seats)
	})
}

// ItemPast is the past of one item of a spend.
type ItemPast struct {
	Item uint16
	// Outbid says that the share comes with no promise, since the seat has made a higher one after it admitted the item.
	Outbid bool
	Past
}

func (p *ItemPast) fields(c *codec.Codec) {
	codec.Uint(c, &p.Item)
	c.Bool(&p.Outbid)
	p.Past.fields(c)
}

// Propose asks a spend's members to vote for some of its signatures, each under its item's ballot. They tell
// one another, store what is chosen, and answer with [Synced]. Its rows are the sums.
type Propose struct {
	Ticket Ticket
	Spend  Ticket
	Items  Bits
	Sums   []frost.Share // of all the shares, for each of those items; the members know the rest
	Reply  Reply
	// Tell has the coordinator told too. It always is of a refusal.
	Tell bool
}

// Type implements Message.
func (*Propose) Type() Type { return TypePropose }

// Fields implements Message.
func (m *Propose) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Spend)
	m.Items.fields(c)
	codec.List(c, &m.Sums, MaxBatch, shareFields)
	codec.Uint(c, &m.Reply)
	c.Require(m.Reply <= Never)
	c.Bool(&m.Tell)
}

// Voted says which rows of a proposal a seat has voted for. It has refused the others.
type Voted struct {
	Ticket Ticket
	Rows   Bits
	// The other members find a [Propose]'s batch by these.
	Spend Ticket
	Owner ident.Incarnation
}

// Type implements Message.
func (*Voted) Type() Type { return TypeVoted }

// Fields implements Message.
func (m *Voted) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	m.Rows.fields(c)
	codec.Uint(c, &m.Spend)
	c.Fixed(m.Owner[:])
}
