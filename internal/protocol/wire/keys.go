package wire

import (
	"strings"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
)

// The types that make, find and copy keys.
const (
	TypeDeal Type = iota + 64
	TypeCheck
	TypeStore
	TypeCertify
	TypeAbandon
	TypeRunReply
	TypeKeyQuery
	TypeKeyAnswer
	TypeCatalogQuery
	TypeCatalog
	TypeFetch
	TypeFetched
	TypeBallotQuery
	TypeBallots
)

func init() {
	register[Deal](true)
	register[Check](true)
	register[Store](true)
	register[Certify](true)
	register[Abandon](true)
	register[RunReply](true)
	register[KeyQuery](true)
	register[KeyAnswer](true)
	register[CatalogQuery](false)
	register[Catalog](true)
	register[Fetch](false)
	register[Fetched](true)
	register[BallotQuery](true)
	register[Ballots](true)
}

// Limits on the messages below.
const (
	MaxKeyPage     = 10000
	MaxCatalogPage = 4096
	MaxFetch       = 256
	MaxDetail      = 512
)

// What a party allows each coordinator.
const (
	KeyRequestQuota = 512 // unanswered requests
	KeyRunQuota     = 32  // open runs
)

// KeyVerdict is a party's response to a request about keys.
type KeyVerdict uint8

// The verdicts.
const (
	KeyDone   KeyVerdict = iota
	KeyLater             // worth asking again in a moment
	KeyFailed            // something is broken
	KeyDenied
	KeyAlone     // done, but the party cannot confirm the keys yet, or cannot vouch that the labels are free
	KeyClosed    // the party makes no keys, because of a succession
	KeyCrowded   // KeyLater for an import near a cap, or for a party that lacks keys, unless another party has the run unfinished
	KeyFrozen    // KeyDone for reading alone, since the owner has frozen the key or the path
	KeyUnchecked // KeyDone for reading alone, since the party cannot tell whether it is frozen
	KeyDisabled  // KeyDenied, since the operators have disabled the key or the child
)

// QueryKind says what a KeyQuery's Request encodes.
type QueryKind uint8

// The kinds of query.
const (
	QueryList    QueryKind = iota + 1 // service.ListKeys
	QueryFind                         // service.FindKey
	QueryGet                          // service.GetKey
	QueryShares                       // a key ID; needs no client's approval
	QueryVouch                        // service.VouchKeys
	QueryMade                         // service.CreateKeys; the answer has a key for every label, or none
	QueryNoCell                       // a cell's number, and no approval; KeyDone if neither the manifest nor a successor can have it
	QueryFindAll                      // service.FindKeys
	QueryNoKey                        // a key ID, and no approval; KeyDone if there is no such key
	QueryTallies                      // Noted, and no approval; for each kind of tally, KeyFailed if the party falls short of t, and else KeyDone
)

// KeyQuery asks a party about its keys.
type KeyQuery struct {
	Ticket  Ticket
	Kind    QueryKind
	Client  ident.Client
	Tag     ident.Tag
	Request []byte
	// Lowest, unless it is zero, is two cells that both get this question, so that a party needs no word from its twin in the
	// other. A coordinator may lie, so it bears only on this one answer, which is then unsigned and goes to that coordinator.
	Lowest [2]ident.Cell
}

// Type implements Message.
func (*KeyQuery) Type() Type { return TypeKeyQuery }

// Fields implements Message.
func (m *KeyQuery) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Kind)
	c.Fixed(m.Client[:])
	c.Fixed(m.Tag[:])
	c.Bytes(&m.Request, dkg.MaxTranscript)
	codec.Uint(c, &m.Lowest[0])
	codec.Uint(c, &m.Lowest[1])
}

// KeyEntry describes a key.
type KeyEntry struct {
	ID       ident.Key
	Group    string
	Label    string
	Disabled bool
	Frozen   bool
}

// Fields codes what never changes about the key.
func (e *KeyEntry) Fields(c *codec.Codec) {
	c.Fixed(e.ID[:])
	c.String(&e.Group, ident.MaxName)
	c.String(&e.Label, ident.MaxName)
}

// KeyAnswer answers a KeyQuery. KeyDone with no keys means that there are none.
type KeyAnswer struct {
	Ticket  Ticket
	Verdict KeyVerdict
	Keys    []KeyEntry
	// Each is the verdict for each name of a QueryFindAll. Keys then has an entry for each, which is empty if it has no key.
	Each []KeyVerdict
	// Supervised is the places in Keys, of those that were asked for by ID, for which a policy names an approver.
	Supervised []uint16

	More    bool           // the listing goes on
	Shares  []curve.Eighth // verification shares, by party
	Voucher []byte         // the party's signature; empty if one of the keys is not as described
	Tallies Tallies        // the party's own, of keys
	// Doubt, if not empty, is why the party cannot say that a key is absent. Unheard is the peers that it waits for,
	// with its own number for a twin that is out of reach.
	Doubt   string
	Unheard ident.PartySet
}

// Type implements Message.
func (*KeyAnswer) Type() Type { return TypeKeyAnswer }

// Fields implements Message.
func (m *KeyAnswer) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.Uint(c, &m.Verdict)
	codec.List(c, &m.Keys, MaxKeyPage, func(e *KeyEntry, c *codec.Codec) {
		e.Fields(c)
		c.Bool(&e.Disabled)
		c.Bool(&e.Frozen)
	})
	codec.List(c, &m.Each, MaxKeyPage, func(v *KeyVerdict, c *codec.Codec) { codec.Uint(c, v) })
	codec.List(c, &m.Supervised, MaxKeyPage, func(place *uint16, c *codec.Codec) { codec.Uint(c, place) })
	c.Bool(&m.More)
	codec.List(c, &m.Shares, ident.MaxParties, func(p *curve.Eighth, c *codec.Codec) { c.Fixed(p[:]) })
	c.Bytes(&m.Voucher, len(dkg.Endorsement{}))
	m.Tallies.Fields(c)
	c.String(&m.Doubt, MaxDetail)
	codec.Uint(c, &m.Unheard)
}

// CatalogQuery asks a party for a page of its catalog.
type CatalogQuery struct {
	From   int
	Echo   Ticket // if not zero, the answer repeats it, and so shows that it is newer than the query
	Resume bool   // the asker has read that far before, and needs the hash of what it would skip
}

// Type implements Message.
func (*CatalogQuery) Type() Type { return TypeCatalogQuery }

// Fields implements Message.
func (m *CatalogQuery) Fields(c *codec.Codec) {
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.Echo)
	c.Bool(&m.Resume)
}

// CatalogEntry names a certified transcript.
type CatalogEntry struct {
	ID   ident.Digest
	Keys int
}

func (e *CatalogEntry) fields(c *codec.Codec) {
	c.Fixed(e.ID[:])
	codec.Uint(c, &e.Keys)
	c.Require(e.Keys <= dkg.MaxKeys)
}

// Bookmark stands for the start of a party's catalog, up to one of its checkpoints.
type Bookmark struct {
	Position int
	Chain    ident.Digest // hash of the IDs before it, in order
}

// Fields codes the bookmark.
func (b *Bookmark) Fields(c *codec.Codec) {
	codec.Uint(c, &b.Position)
	if b.Position > 0 {
		c.Fixed(b.Chain[:])
	}
}

// Catalog is part of the list of transcripts that one incarnation holds. The
// list only grows, so a peer need only remember how far it has read.
type Catalog struct {
	Edition int // rises when the incarnation loads its keys again, and so begins another list
	Total   int
	From    int
	Entries []CatalogEntry
	State   *KeyState // nil in a mere reminder of the total
}

// Assurance is how far a party can say that it holds every confirmed key.
type Assurance uint8

// The degrees of assurance.
const (
	Unassured Assurance = iota
	Listable            // it has all that t-1 peers list, so it may list keys
	Certain             // it also has all that any linked party lists, so it may call a key unknown
)

// KeyState is what a party says about the catalog as a whole (rule 29).
type KeyState struct {
	Serial     uint64 // rises with each one that the incarnation sends
	Rebuilding bool   // its own disk is about to yield more
	Filled     bool   // it is not of a new cell that has yet to copy the keys
	Full       bool   // its memory has no room for more keys

	Revision uint64     // of its manifest
	Maker    ident.Cell // the cell that makes keys, by that revision
	Second   bool       // its own cell is the next, which must copy each new key
	WholeAt  uint64     // the last revision under which its cell had every key; zero if none
	Whole    bool       // by its own manifest, even while it is catching up and WholeAt is zero
	Ready    bool       // it is whole, and has all that its twin in the second cell lists
	Informed bool       // it has had word from all its peers since it started, if only through others

	// How a cell that is not whole may become so (rule 32).
	Founder  bool // it started with the mark of a new epoch
	Restored bool // its operator has restored a whole backup to it
	// Unchecked says that nothing has shown that backup to be the latest.
	Unchecked bool
	Doubts    bool // that is so, or it has copied its keys from one that doubts
	Refilled  bool // it has copied all from a twin that is whole
	Locked    bool // it has stored a run that it does not list, for want of the certificate
	Waiting   bool // it would be whole but for such a run

	Locks ident.Digest // hash of those runs' IDs; zero unless Locked

	// Every run at a position below Judged is confirmed, but for those in Unconfirmed.
	Judged      int
	Unconfirmed []UnconfirmedRun
	Tied        []ident.Digest // confirmed runs that share a label, with neither behind the other

	Stable  Bookmark // as much of the catalog as its next incarnation will have too
	Skipped Bookmark // in the answer to a query that resumes; its hash is zero if no checkpoint ended there

	// In the answer to a query with an Echo.
	Echo      Ticket
	Assurance Assurance
}

// UnconfirmedRun is a run whose keys a party tells no client of, or that has lost a label.
type UnconfirmedRun struct {
	Position int
	Ballot   Ballot
	OnDisk   bool  // and not void
	Presumed bool  // it came from a backup that does not say whether it was confirmed
	Rank     uint8 // if above zero, it is confirmed after all, but behind a rival
}

func (s *KeyState) fields(c *codec.Codec) {
	codec.Uint(c, &s.Serial)
	c.Bool(&s.Rebuilding)
	c.Bool(&s.Filled)
	c.Bool(&s.Full)
	codec.Uint(c, &s.Revision)
	codec.Uint(c, &s.Maker)
	c.Bool(&s.Second)
	codec.Uint(c, &s.WholeAt)
	c.Bool(&s.Whole)
	c.Bool(&s.Ready)
	c.Bool(&s.Informed)
	c.Bool(&s.Founder)
	c.Bool(&s.Restored)
	c.Bool(&s.Unchecked)
	c.Bool(&s.Doubts)
	c.Bool(&s.Refilled)
	if c.Bool(&s.Locked); s.Locked {
		c.Fixed(s.Locks[:])
	}
	c.Bool(&s.Waiting)
	codec.Uint(c, &s.Judged)
	codec.List(c, &s.Unconfirmed, MaxCatalogPage, func(u *UnconfirmedRun, c *codec.Codec) {
		codec.Uint(c, &u.Position)
		u.Ballot.Fields(c)
		c.Bool(&u.OnDisk)
		c.Bool(&u.Presumed)
		codec.Uint(c, &u.Rank)
	})
	codec.List(c, &s.Tied, MaxFetch, func(id *ident.Digest, c *codec.Codec) { c.Fixed(id[:]) })
	s.Stable.Fields(c)
	s.Skipped.Fields(c)
	codec.Uint(c, &s.Echo)
	codec.Uint(c, &s.Assurance)
	c.Require(s.Assurance <= Certain)
}

// Type implements Message.
func (*Catalog) Type() Type { return TypeCatalog }

// Fields implements Message.
func (m *Catalog) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Edition)
	codec.Uint(c, &m.Total)
	codec.Uint(c, &m.From)
	codec.List(c, &m.Entries, MaxCatalogPage, (*CatalogEntry).fields)
	present := m.State != nil
	if c.Bool(&present); !present {
		return
	}
	if c.Reading() {
		m.State = new(KeyState)
	}
	m.State.fields(c)
}

// Fetch asks a party for certified transcripts.
type Fetch struct {
	Ticket Ticket
	IDs    []ident.Digest
}

// Type implements Message.
func (*Fetch) Type() Type { return TypeFetch }

// Fields implements Message.
func (m *Fetch) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.List(c, &m.IDs, MaxFetch, digestFields)
}

// Fetched carries those of a Fetch's transcripts that the party could read.
type Fetched struct {
	Ticket  Ticket
	Records []dkg.Record
	Freezes ident.Edition // where the sender's log of freezes ends
	Behind  bool          // that log may lack a freeze that has succeeded
}

// Type implements Message.
func (*Fetched) Type() Type { return TypeFetched }

// Fields implements Message.
func (m *Fetched) Fields(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	codec.List(c, &m.Records, MaxFetch, (*dkg.Record).Fields)
	m.Freezes.Fields(c)
	c.Bool(&m.Behind)
}

// Clip cuts text down to what a message's detail holds.
func Clip(text string) string { return strings.ToValidUTF8(text[:min(len(text), MaxDetail)], "") }
