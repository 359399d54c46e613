package wire

import (
	"cmp"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
)

// MaxBallots is the most runs in one message about ballots.
const MaxBallots = 256

// Ballot says when all n parties last signed for a run (rule 29). Round zero is the run's own certificate.
type Ballot struct {
	Revision uint64 // of the manifest
	Round    uint64
}

// Compare orders ballots by revision, and then by round.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Revision, other.Revision), cmp.Compare(b.Round, other.Round))
}

// Next is the ballot that a party may sign under a revision, for a run that has b.
func (b Ballot) Next(revision uint64) Ballot {
	if b.Revision < revision {
		return Ballot{Revision: revision, Round: 1}
	}
	return Ballot{Revision: b.Revision, Round: b.Round + 1}
}

// Fields codes the ballot.
func (b *Ballot) Fields(c *codec.Codec) {
	codec.Uint(c, &b.Revision)
	codec.Uint(c, &b.Round)
}

// RunBallot is a ballot of one run.
type RunBallot struct {
	Run    ident.Digest
	Ballot Ballot
}

// Fields codes the pair.
func (b *RunBallot) Fields(c *codec.Codec) {
	c.Fixed(b.Run[:])
	b.Ballot.Fields(c)
}

// SignedBallot is a ballot of one run, with one party's signature or with every party's in order.
type SignedBallot struct {
	RunBallot
	Signatures []dkg.Endorsement
}

// Fields codes the ballot and its signatures.
func (b *SignedBallot) Fields(c *codec.Codec) {
	b.RunBallot.Fields(c)
	codec.List(c, &b.Signatures, ident.MaxParties, (*dkg.Endorsement).Fields)
}

// BallotQuery names runs that a party cannot settle yet, each with the ballot that it has.
type BallotQuery struct {
	Runs []RunBallot
}

// Type implements Message.
func (*BallotQuery) Type() Type { return TypeBallotQuery }

// Fields implements Message.
func (m *BallotQuery) Fields(c *codec.Codec) {
	codec.List(c, &m.Runs, MaxBallots, (*RunBallot).Fields)
}

// Ballots answers a BallotQuery.
type Ballots struct {
	Higher   []SignedBallot // each with every party's signature
	Votes    []SignedBallot // each with the sender's, for the next ballot
	Arrivals []Arrival
}

// Arrival says of a run that ties with a rival whether the sender's operator had it first.
type Arrival struct {
	Run   ident.Digest
	First bool
}

// Type implements Message.
func (*Ballots) Type() Type { return TypeBallots }

// Fields implements Message.
func (m *Ballots) Fields(c *codec.Codec) {
	codec.List(c, &m.Higher, MaxBallots, (*SignedBallot).Fields)
	codec.List(c, &m.Votes, MaxBallots, (*SignedBallot).Fields)
	codec.List(c, &m.Arrivals, MaxBallots, func(a *Arrival, c *codec.Codec) {
		c.Fixed(a.Run[:])
		c.Bool(&a.First)
	})
}
