package wire

import (
	"crypto/ed25519"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
)

// TallyOf is what a tally counts.
type TallyOf uint8

// Those things.
const (
	OfKeys    TallyOf = iota // confirmed runs
	OfFreezes                // the weight of the table
	TallyKinds
)

func (of TallyOf) String() string {
	if of == OfFreezes {
		return "freezes"
	}
	return "keys"
}

// Tally is a party's word for what its disk has synced. It falls only if that disk is lost or goes back (rule 41).
type Tally struct {
	Of    TallyOf
	Cell  ident.Cell
	Party ident.Party
	Count uint64
	// Keys counts those of the runs, for a successor, since a handover regroups runs.
	Keys uint64
	// Last is the run that came last, unless that is inherited. New runs can make up the count of lost
	// ones, but an older disk or backup lacks the latest. So restoring and copying keep it last.
	Last      ident.Digest
	Signature [ed25519.SignatureSize]byte // zero in a note of release 0.7.0 or before
	// Unsure says that its party may have lacked keys. Such a tally can show a loss, but checks no restore. It is not signed.
	Unsure bool
}

func (t *Tally) statement(c *codec.Codec) {
	codec.Uint(c, &t.Of)
	codec.Uint(c, &t.Cell)
	codec.Uint(c, &t.Party)
	c.Require(t.Party <= ident.MaxParties)
	codec.Uint(c, &t.Count)
	codec.Uint(c, &t.Keys)
	c.Fixed(t.Last[:])
}

func (t *Tally) text(epoch ident.ClusterID) []byte {
	return codec.Append(slices.Concat([]byte("oncesig tally v1\x00"), epoch[:]), t.statement)
}

// Sign signs the tally with its party's identity key.
func (t *Tally) Sign(epoch ident.ClusterID, identity ed25519.PrivateKey) {
	copy(t.Signature[:], ed25519.Sign(identity, t.text(epoch)))
}

// SignedIn reports whether its party of an epoch has signed it.
func (t *Tally) SignedIn(epoch *manifest.Manifest) bool {
	card := epoch.Party(t.Party)
	return card != nil && ed25519.Verify(card.Identity, t.text(epoch.Cluster().ID), t.Signature[:])
}

// MaxTallies is the most in one message: for two epochs, a coordinator's own of each party and kind, and a few from files.
const MaxTallies = 2 * ident.MaxParties * int(TallyKinds) * 4

// Tallies is some of them.
type Tallies []Tally

// Fields codes them.
func (all *Tallies) Fields(c *codec.Codec) {
	codec.List(c, (*[]Tally)(all), MaxTallies, func(t *Tally, c *codec.Codec) {
		t.statement(c)
		c.Fixed(t.Signature[:])
		c.Bool(&t.Unsure)
	})
}

// Mark changes with each of a party's own.
func (all Tallies) Mark() (sum uint64) {
	for _, t := range all {
		if sum += 2 * (t.Count + t.Keys); t.Unsure {
			sum++
		}
	}
	return sum
}

// Noted is the tallies that a coordinator has kept of an epoch, and of the one whose keys that took.
type Noted struct {
	Tallies
	Blind bool // there may be more, in a note that it has yet to read
}

// Fields codes them.
func (n *Noted) Fields(c *codec.Codec) {
	n.Tallies.Fields(c)
	c.Bool(&n.Blind)
}
