package wire

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// Listing says which signed files the sender has (rule 27), and asks for copies.
type Listing struct {
	Has policy.Holding
	// Earlier is the policies that it has of the epoch before, while that is not retired. Party p's is at index p-1.
	Earlier []ident.Edition
	// Ask is set while the sender has had no listing from the recipient.
	Ask            bool
	Wanted         ident.PartySet // policies
	WantedEarlier  ident.PartySet
	WantedManifest ident.Edition
	// Echo, unless it is zero, asks for an empty PolicyCopy that repeats it.
	Echo uint64
	// Freezes is where the sender's log of freezes ends, and FreezeWeight how many its table has had (rule 36).
	Freezes      ident.Edition
	FreezeWeight uint64
}

// Type implements Message.
func (*Listing) Type() Type { return TypeListing }

// Fields implements Message.
func (m *Listing) Fields(c *codec.Codec) {
	m.Has.Fields(c)
	c.Bool(&m.Ask)
	codec.List(c, &m.Earlier, ident.MaxParties, (*ident.Edition).Fields)
	codec.Uint(c, &m.Wanted)
	codec.Uint(c, &m.WantedEarlier)
	m.WantedManifest.Fields(c)
	codec.Uint(c, &m.Echo)
	codec.Uint(c, &m.FreezeWeight)
	if m.FreezeWeight > 0 {
		m.Freezes.Fields(c)
	}
}

// ManifestCopy hands the text of a manifest to a peer that asked for it.
type ManifestCopy struct{ Text []byte }

// Type implements Message.
func (*ManifestCopy) Type() Type { return TypeManifestCopy }

// Fields implements Message.
func (m *ManifestCopy) Fields(c *codec.Codec) { c.Bytes(&m.Text, manifest.MaxBytes) }

// Challenge asks a party to sign, for a command, which files it has synced.
type Challenge struct {
	Ticket Ticket
	Fresh  policy.Challenge
}

// Type implements Message.
func (*Challenge) Type() Type { return TypeChallenge }

// Fields implements Message.
func (m *Challenge) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Fixed(m.Fresh[:])
}

// Acknowledgement answers a Challenge with what [policy.Holding.Acknowledge] returns.
type Acknowledgement struct {
	Ticket Ticket
	Signed []byte
}

// Type implements Message.
func (*Acknowledgement) Type() Type { return TypeAcknowledgement }

// Fields implements Message.
func (m *Acknowledgement) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Bytes(&m.Signed, 16<<10)
}
