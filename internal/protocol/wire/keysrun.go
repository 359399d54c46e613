package wire

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
)

// Deal starts a run for those of a client's labels that have no key yet.
type Deal struct {
	Ticket  Ticket // of the run, and of all its later messages
	Call    Ticket // the same in each run that one call starts
	Client  ident.Client
	Request []byte // service.CreateKeys, with the labels of all the parts
	Import  []byte // the request's service.Import, if it has one
	Beside  uint32 // as in that
	DryRun  bool   // likewise
	Parts   []DealPart
	// Ahead asks instead for a set of spares: SpareKeys keys with no labels, which a Check completes.
	Ahead bool
	// If no label has a key, the party may give them those of a Spares, from First on.
	Spares Ticket
	First  int
}

// The keys in a set of spares, and the sets of spares that a party keeps for each coordinator.
const (
	SpareKeys  = 100
	SpareQuota = 8
)

// DealPart is the client's approval of a call for the next so many labels.
type DealPart struct {
	Labels int
	Tag    ident.Tag
}

// Type implements Message.
func (*Deal) Type() Type { return TypeDeal }

// Fields implements Message.
func (m *Deal) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Call)
	c.Fixed(m.Client[:])
	c.Bytes(&m.Request, dkg.MaxTranscript)
	c.Bytes(&m.Import, dkg.MaxTranscript)
	codec.Uint(c, &m.Beside)
	c.Bool(&m.DryRun)
	codec.List(c, &m.Parts, dkg.MaxKeys, func(p *DealPart, c *codec.Codec) {
		codec.Uint(c, &p.Labels)
		c.Fixed(p.Tag[:])
	})
	c.Bool(&m.Ahead)
	codec.Uint(c, &m.Spares)
	codec.Uint(c, &m.First)
	c.Require(m.First < SpareKeys)
}

// Check hands a party the dealings of all n. Its own may be left empty.
type Check struct {
	Ticket   Ticket
	Dealings [][]byte
	Imported [][]byte // the outsiders' dealings, in an import; the parties' are then only tokens
}

// Type implements Message.
func (*Check) Type() Type { return TypeCheck }

// Fields implements Message.
func (m *Check) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	dkg.DealingsFields(c, &m.Dealings)
	dkg.DealingsFields(c, &m.Imported)
}

// Store asks a party to commit its labels to a transcript that all n have checked.
type Store struct {
	Ticket Ticket
	// Checked leaves out the transcript of the ticket's own run.
	Checked dkg.Record
	// To finish another run, Witness says that it has stored that transcript.
	Witness ident.Party
	Stored  dkg.Endorsement
}

// Type implements Message.
func (*Store) Type() Type { return TypeStore }

// Fields implements Message.
func (m *Store) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	m.Checked.Fields(c)
	codec.Uint(c, &m.Witness)
	m.Stored.Fields(c)
}

// Certify tells a party that all n have stored a transcript.
type Certify struct {
	Ticket Ticket
	ID     ident.Digest
	Stored []dkg.Endorsement
	// Then is at most one Deal. The party takes it up once the certificate is on
	// disk, and its answer stands for both.
	Then []Deal
}

// Type implements Message.
func (*Certify) Type() Type { return TypeCertify }

// Fields implements Message.
func (m *Certify) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	c.Fixed(m.ID[:])
	codec.List(c, &m.Stored, ident.MaxParties, (*dkg.Endorsement).Fields)
	codec.List(c, &m.Then, 1, (*Deal).Fields)
}

// Abandon lets a party forget a run that it has not stored.
type Abandon struct{ Ticket Ticket }

// Type implements Message.
func (*Abandon) Type() Type { return TypeAbandon }

// Fields implements Message.
func (m *Abandon) Fields(c *codec.Codec) { codec.Uint(c, &m.Ticket) }

// RunReply answers a Deal, Check, Store or Certify.
type RunReply struct {
	Ticket  Ticket
	Step    Type
	Verdict KeyVerdict
	Detail  string

	// After a Check or a Store, with Unfinished, and in place of a Dealing for keys from a set of spares.
	ID          ident.Digest
	Endorsement dkg.Endorsement

	// After a Deal: either Unfinished, a stored transcript that has one of the
	// labels and lacks its certificate; or Keys, the key that the party holds on
	// disk for each label (zero if none), and a Dealing for the other labels.
	Unfinished dkg.Record
	Keys       []ident.Key
	Dealing    []byte
	Revision   uint64 // of the manifest, which goes into the transcript
	// Vouchers are for the keys of each part, if every label has one and the party would vouch for it.
	Vouchers []dkg.Endorsement
	Tallies  Tallies // the party's own, of keys
}

// Type implements Message.
func (*RunReply) Type() Type { return TypeRunReply }

// Fields implements Message.
func (m *RunReply) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Step)
	codec.Uint(c, &m.Verdict)
	c.String(&m.Detail, MaxDetail)
	c.Fixed(m.ID[:])
	m.Endorsement.Fields(c)
	m.Unfinished.Fields(c)
	codec.List(c, &m.Keys, dkg.MaxKeys, func(k *ident.Key, c *codec.Codec) { c.Fixed(k[:]) })
	c.Bytes(&m.Dealing, dkg.MaxTranscript)
	codec.Uint(c, &m.Revision)
	codec.List(c, &m.Vouchers, dkg.MaxKeys, (*dkg.Endorsement).Fields)
	m.Tallies.Fields(c)
}
