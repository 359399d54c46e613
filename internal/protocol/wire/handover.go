package wire

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
)

// The types that hand keys to the next epoch. A handover's runs end with a Certify.
const (
	TypeWill Type = iota + 96
	TypeBequeath
	TypeHeldQuery
	TypeInherit
	TypeClose
	TypeHandoverReply
	TypeVet
)

func init() {
	register[Will](true)
	register[Bequeath](true)
	register[HeldQuery](true)
	register[Inherit](true)
	register[Close](true)
	register[HandoverReply](true)
	register[Vet](true)
}

const maxManifest, maxPolicy = 2 << 20, 4 << 20

// Will shows an old party its successor, which ends its making of keys, and asks what it leaves.
type Will struct {
	Ticket    Ticket
	Successor []byte // the text of a manifest
	Last      bool   // whether to say only that the successor has the party's freezes
	List      bool   // whether to send a page of the catalog
	From      int
	Gone      ident.PartySet // old parties that are lost for good, and need not be heard
	Noted     Tallies        // that the courier's owner has kept
}

// Type implements Message.
func (*Will) Type() Type { return TypeWill }

// Fields implements Message.
func (m *Will) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Bytes(&m.Successor, maxManifest)
	c.Bool(&m.Last)
	c.Bool(&m.List)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.Gone)
	m.Noted.Fields(c)
}

// Vet shows an old party the policy of one new party, which must undo no revocation.
type Vet struct {
	Ticket    Ticket
	Successor []byte
	Party     ident.Party
	Policy    []byte
}

// Type implements Message.
func (*Vet) Type() Type { return TypeVet }

// Fields implements Message.
func (m *Vet) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Bytes(&m.Successor, maxManifest)
	codec.Uint(c, &m.Party)
	c.Bytes(&m.Policy, maxPolicy)
}

// Bequeath asks an old party to deal the keys of some transcripts to its successor.
type Bequeath struct {
	Ticket    Ticket
	Successor []byte
	Serial    uint64
	Dealers   ident.PartySet
	Sources   []ident.Digest
	Enclose   bool // whether to send the transcripts too
	// With Follow, Unlabelled is what another dealer has said. The party follows it where its own keys are tied.
	Follow     bool
	Unlabelled []int
}

// Type implements Message.
func (*Bequeath) Type() Type { return TypeBequeath }

// Fields implements Message.
func (m *Bequeath) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Bytes(&m.Successor, maxManifest)
	codec.Uint(c, &m.Serial)
	codec.Uint(c, &m.Dealers)
	codec.List(c, &m.Sources, dkg.MaxSources, digestFields)
	c.Bool(&m.Enclose)
	c.Bool(&m.Follow)
	dkg.PositionFields(c, &m.Unlabelled, dkg.MaxKeys)
}

// HeldQuery asks a new party which old transcripts' keys it has on disk.
type HeldQuery struct {
	Ticket   Ticket
	Revision uint64 // of the successor's manifest, which the party must have
	Sources  []ident.Digest
	Policy   bool // whether to send the party's policy too
}

// Type implements Message.
func (*HeldQuery) Type() Type { return TypeHeldQuery }

// Fields implements Message.
func (m *HeldQuery) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Revision)
	codec.List(c, &m.Sources, MaxCatalogPage, digestFields)
	c.Bool(&m.Policy)
}

// Inherit asks a new party to check the old parties' dealings, and to store their sum.
type Inherit struct {
	Ticket   Ticket
	Serial   uint64
	Dealers  ident.PartySet
	Sources  []dkg.Record
	Dealings [][]byte
	// Unlabelled is as the dealers gave it. Their signatures cover it.
	Unlabelled []int
}

// Type implements Message.
func (*Inherit) Type() Type { return TypeInherit }

// Fields implements Message.
func (m *Inherit) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Serial)
	codec.Uint(c, &m.Dealers)
	codec.List(c, &m.Sources, dkg.MaxSources, (*dkg.Record).Fields)
	codec.List(c, &m.Dealings, ident.MaxParties, func(d *[]byte, c *codec.Codec) { c.Bytes(d, dkg.MaxTranscript) })
	dkg.PositionFields(c, &m.Unlabelled, dkg.MaxKeys)
}

// Close asks a new party to store that it has all that the old parties left.
type Close struct {
	Ticket Ticket
	Estate dkg.Estate
	Left   []dkg.Endorsement // by old party; zero for some
	// HeldBack is the labels that each of those endorsements covers.
	HeldBack [][]dkg.LabelHash
}

// Type implements Message.
func (*Close) Type() Type { return TypeClose }

// Fields implements Message.
func (m *Close) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	m.Estate.Fields(c)
	codec.List(c, &m.Left, ident.MaxParties, (*dkg.Endorsement).Fields)
	codec.List(c, &m.HeldBack, ident.MaxParties, func(l *[]dkg.LabelHash, c *codec.Codec) { dkg.HeldBackFields(c, l, dkg.MaxHeldBack) })
}

// Lot is an old transcript, as much as is needed to put it in a run.
type Lot struct {
	CatalogEntry
	Group string
}

// Fields codes the lot.
func (l *Lot) Fields(c *codec.Codec) {
	l.fields(c)
	c.String(&l.Group, ident.MaxName)
}

// StoredRun is a run that an old party has stored, and has no certificate for.
type StoredRun struct {
	ID     ident.Digest
	Stored dkg.Endorsement
}

// HandoverReply answers any of the messages above.
type HandoverReply struct {
	RunReply
	Blame ident.Party // a dealer, after an Inherit that failed

	// After a Will, with the Endorsement if every new policy has passed a Vet.
	Estate      dkg.Estate
	Uncertified []StoredRun
	HeldBack    []dkg.LabelHash // the labels of those runs

	Lots []Lot
	More bool

	// After a Bequeath, with the Dealing.
	Sources    []dkg.Record
	Unlabelled []int

	// After a HeldQuery, with a Detail if the party waits for the marks of a new epoch.
	Held   []bool
	Ended  bool // with the keys that the end counts in Estate
	Whole  bool
	Policy []byte
}

// Type implements Message.
func (*HandoverReply) Type() Type { return TypeHandoverReply }

// Fields implements Message.
func (m *HandoverReply) Fields(c *codec.Codec) {
	m.RunReply.Fields(c)
	codec.Uint(c, &m.Blame)
	m.Estate.Fields(c)
	codec.List(c, &m.Uncertified, MaxFetch, func(r *StoredRun, c *codec.Codec) {
		c.Fixed(r.ID[:])
		r.Stored.Fields(c)
	})
	dkg.HeldBackFields(c, &m.HeldBack, dkg.MaxHeldBack)
	codec.List(c, &m.Lots, MaxCatalogPage, (*Lot).Fields)
	c.Bool(&m.More)
	codec.List(c, &m.Sources, dkg.MaxSources, (*dkg.Record).Fields)
	dkg.PositionFields(c, &m.Unlabelled, dkg.MaxKeys)
	codec.List(c, &m.Held, MaxCatalogPage, func(b *bool, c *codec.Codec) { c.Bool(b) })
	c.Bool(&m.Ended)
	c.Bool(&m.Whole)
	c.Bytes(&m.Policy, maxPolicy)
}
