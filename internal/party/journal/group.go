package journal

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/protocol/codec"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// format is the first byte of an encoded group.
const format = 1

// These limits keep the largest group within one page.
const (
	maxGroupItems    = 32 << 10
	maxGroupReleases = 8 << 10
	maxWeight        = wire.MaxBatch // of one entry
)

// Item is one request of a claim.
type Item struct {
	wire.Subject
	MessageHash ident.Digest
	Admitted    bool
}

// Entry is one claim on a party's nonces (rule 8).
type Entry struct {
	Coordinator ident.Peer
	Lane        ident.PanelID
	Signers     ident.PartySet
	Nonces      ident.Span    // the party's own; item i uses Offset+i
	Blocks      []ident.Block // every signer's, in rising order, used at the same offsets
	Claim       ident.Digest
	Items       []Item
}

// Release says for which items of a claim shares left the party.
type Release struct {
	Claim ident.Digest
	Items wire.Bits
	// Lengths holds, for each signer in rising order, the journal length in its
	// receipt: the place of the same claim in that signer's journal. It is zero
	// where the receipt was unsynced.
	Lengths []uint64
}

// Group is what one write adds to the journal, and one link of its hash chain.
type Group struct {
	Number   uint64       // how many groups came before
	Start    uint64       // how many claims came before
	Previous ident.Digest // hash of the group before; zero for the first
	Run      ident.Incarnation
	UnixMS   int64 // the host's word for the time, which proves nothing
	Entries  []*Entry
	Releases []Release
}

// Append encodes the group after dst.
func (g *Group) Append(dst []byte) []byte { return codec.Append(append(dst, format), g.fields) }

// Hash is the digest that the next group names as Previous.
func Hash(encoded []byte) ident.Digest { return sha256.Sum256(encoded) }

// DecodeGroup parses a group, which keeps references into encoded.
func DecodeGroup(encoded []byte) (*Group, error) {
	if len(encoded) == 0 || encoded[0] != format {
		return nil, codec.ErrMalformed
	}
	g := new(Group)
	if err := codec.Decode(encoded[1:], g.fields); err != nil {
		return nil, err
	}
	return g, nil
}

func (g *Group) fields(c *codec.Codec) {
	codec.Uint(c, &g.Number)
	codec.Uint(c, &g.Start)
	c.Fixed(g.Previous[:])
	c.Fixed(g.Run[:])
	codec.Uint(c, &g.UnixMS)
	codec.List(c, &g.Entries, maxGroupItems, func(e **Entry, c *codec.Codec) {
		if c.Reading() {
			*e = new(Entry)
		}
		(*e).fields(c)
	})
	codec.List(c, &g.Releases, maxGroupReleases, func(r *Release, c *codec.Codec) {
		c.Fixed(r.Claim[:])
		c.Bytes((*[]byte)(&r.Items), wire.MaxBatch/8)
		codec.List(c, &r.Lengths, ident.MaxParties, func(n *uint64, c *codec.Codec) { codec.Uint(c, n) })
	})
}

func (e *Entry) fields(c *codec.Codec) {
	codec.Uint(c, &e.Coordinator.Coordinator)
	c.Fixed(e.Coordinator.Incarnation[:])
	c.Fixed(e.Lane[:])
	codec.Uint(c, &e.Signers)
	wire.SpanFields(&e.Nonces, c)
	c.Fixed(e.Claim[:])
	codec.List(c, &e.Items, wire.MaxBatch, func(it *Item, c *codec.Codec) {
		c.Fixed(it.Client[:])
		c.Fixed(it.Stamp[:])
		c.String(&it.Name, ident.MaxName)
		c.Fixed(it.Key[:])
		c.Fixed(it.MessageHash[:])
		wire.FlagAndPath(&it.Admitted, &it.Path, c)
	})
}

// weight is what the entry counts for against limits on items.
func (e *Entry) weight() int { return max(len(e.Items), 1) }
