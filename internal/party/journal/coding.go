package journal

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/event"
	"keelway.example/oncesig/internal/protocol/wire"
)

// The first byte of an encoded group is its format.
const (
	formatV1 = 1
	formatV2 = 2
	formatV3 = 3 // format 2 and then a successor; only a group that has one uses it
	formatV4 = 4 // format 2 and then events; likewise
)

// Append encodes the group after dst, as the journal stores it.
func (g *Group) Append(dst []byte) []byte {
	if g.V1 {
		return codec.Append(append(dst, formatV1), g.fieldsV1)
	}
	if g.HandsOver() {
		return codec.Append(append(dst, formatV3), g.fieldsV3)
	}
	if len(g.Events) > 0 {
		return codec.Append(append(dst, formatV4), g.fieldsV4)
	}
	return codec.Append(append(dst, formatV2), g.fields)
}

// Hash is the digest that the next group names as Previous.
func Hash(encoded []byte) ident.Digest { return sha256.Sum256(encoded) }

// DecodeGroup parses a group, which keeps references into encoded.
func DecodeGroup(encoded []byte) (*Group, error) {
	if len(encoded) == 0 || encoded[0] < formatV1 || encoded[0] > formatV4 {
		return nil, codec.ErrMalformed
	}
	g := &Group{V1: encoded[0] == formatV1}
	fields := g.fields
	switch encoded[0] {
	case formatV1:
		fields = g.fieldsV1
	case formatV3:
		fields = g.fieldsV3
	case formatV4:
		fields = g.fieldsV4
	}
	if err := codec.Decode(encoded[1:], fields); err != nil {
		return nil, err
	}
	return g, nil
}

// A stored group stands alone, so that damage to one costs no other.
func (g *Group) fields(c *codec.Codec) {
	c.Fixed(g.Previous[:])
	new(glossary).group(g, c)
}

func (g *Group) fieldsV3(c *codec.Codec) {
	g.fields(c)
	g.successor(c)
}

func (g *Group) successor(c *codec.Codec) {
	c.Fixed(g.Successor[:])
	c.Require(g.HandsOver())
}

func (g *Group) fieldsV4(c *codec.Codec) {
	g.fields(c)
	g.events(c)
}

func (g *Group) events(c *codec.Codec) {
	codec.List(c, &g.Events, maxGroupEvents, (*event.Event).Fields)
	c.Require(len(g.Events) > 0)
}

// A packed group starts with 0 for format 2, or else with one of these.
const (
	packedV1 = 1
	packedV3 = 2
	packedV4 = 3
)

// Packer codes a run of groups in fewer bytes than the journal can, since each
// may refer to those before it. One Packer writes them and another reads them,
// in the same order. The zero value is ready.
type Packer struct {
	glossary
	encoded []byte
	last    ident.Digest
}

// Code codes the next group, and returns its hash.
func (p *Packer) Code(g *Group, c *codec.Codec) ident.Digest {
	if p.keys == nil {
		p.keys = new(terms[ident.Key])
	}
	follows := g.Previous == p.last
	format := flag(packedV1, g.V1) | flag(packedV3, g.HandsOver()) | flag(packedV4, len(g.Events) > 0)
	codec.Uint(c, &format)
	c.Require(format <= packedV4)
	g.V1 = format == packedV1
	if c.Bool(&follows); follows {
		g.Previous = p.last
	} else {
		c.Fixed(g.Previous[:])
	}
	if p.group(g, c); format == packedV3 {
		g.successor(c)
	}
	if format == packedV4 {
		g.events(c)
	}
	p.encoded = g.Append(p.encoded[:0])
	p.last = Hash(p.encoded)
	return p.last
}

// maxTerms bounds the memory of a Packer.
const maxTerms = 1 << 20

// terms codes a value in full the first time, and by its number after that.
type terms[T comparable] struct {
	numbers map[T]int // when writing
	values  []T       // when reading
}

// code codes *p, whose bytes are raw.
func (t *terms[T]) code(c *codec.Codec, p *T, raw []byte) {
	if len(t.numbers)+len(t.values) == maxTerms {
		*t = terms[T]{}
	}
	number := t.numbers[*p]
	codec.Uint(c, &number)
	switch {
	case number == 0 && c.Reading():
		c.Fixed(raw)
		t.values = append(t.values, *p)
	case number == 0:
		c.Fixed(raw)
		if t.numbers == nil {
			t.numbers = map[T]int{}
		}
		t.numbers[*p] = len(t.numbers) + 1
	case c.Reading() && number <= len(t.values):
		*p = t.values[number-1]
	default:
		c.Require(false)
	}
}

// glossary holds the values that tend to repeat.
type glossary struct {
	panels  terms[ident.PanelID]
	runs    terms[ident.Incarnation]
	clients terms[ident.Client]
	keys    *terms[ident.Key] // nil where too few repeat to pay for the search
}

// group codes all but Previous.
func (y *glossary) group(g *Group, c *codec.Codec) {
	codec.Uint(c, &g.Number)
	codec.Uint(c, &g.Start)
	y.runs.code(c, &g.Run, g.Run[:])
	codec.Uint(c, &g.UnixMS)
	g.lists(c, y.entry)
}

func (g *Group) lists(c *codec.Codec, entry func(*Entry, *codec.Codec)) {
	codec.List(c, &g.Entries, maxGroupItems, func(e **Entry, c *codec.Codec) {
		if c.Reading() {
			*e = new(Entry)
		}
		entry(*e, c)
	})
	codec.List(c, &g.Releases, maxGroupReleases, func(r *Release, c *codec.Codec) {
		c.Fixed(r.Claim[:])
		c.Bytes((*[]byte)(&r.Items), wire.MaxBatch/8)
		codec.List(c, &r.Lengths, ident.MaxParties, func(n *uint64, c *codec.Codec) { codec.Uint(c, n) })
	})
}

func (y *glossary) entry(e *Entry, c *codec.Codec) {
	codec.Uint(c, &e.Coordinator.Coordinator)
	y.runs.code(c, &e.Coordinator.Incarnation, e.Coordinator.Incarnation[:])
	y.panels.code(c, &e.Lane, e.Lane[:])
	codec.Uint(c, &e.Signers)
	y.block(&e.Nonces.Block, c)
	codec.Uint(c, &e.Nonces.Offset)
	codec.Uint(c, &e.Nonces.Count)
	codec.List(c, &e.Blocks, ident.MaxParties, y.block)
	c.Fixed(e.Claim[:])
	before := new(Item)
	codec.List(c, &e.Items, wire.MaxBatch, func(it *Item, c *codec.Codec) {
		y.item(it, before, c)
		before = it
	})
}

func (y *glossary) block(b *ident.Block, c *codec.Codec) {
	codec.Uint(c, &b.Party)
	y.panels.code(c, &b.Birth, b.Birth[:])
	codec.Uint(c, &b.Index)
}

// The flags that start an item.
const (
	admitted = 1 << iota
	otherClient
	otherStamp
	hasPath
	flagsEnd
)

func flag(bit uint8, set bool) uint8 {
	if set {
		return bit
	}
	return 0
}

func (y *glossary) item(it, before *Item, c *codec.Codec) {
	flags := flag(admitted, it.Admitted) | flag(otherClient, it.Client != before.Client) |
		flag(otherStamp, it.Stamp != before.Stamp) | flag(hasPath, it.Path != "")
	if codec.Uint(c, &flags); c.Reading() {
		c.Require(flags < flagsEnd)
		it.Admitted, it.Client, it.Stamp = flags&admitted != 0, before.Client, before.Stamp
	}
	if flags&otherClient != 0 {
		y.clients.code(c, &it.Client, it.Client[:])
	}
	if flags&otherStamp != 0 {
		y.panels.code(c, &it.Stamp, it.Stamp[:])
	}
	c.String(&it.Name, ident.MaxName)
	if y.keys != nil {
		y.keys.code(c, &it.Key, it.Key[:])
	} else {
		c.Fixed(it.Key[:])
	}
	if flags&hasPath != 0 {
		c.String(&it.Path, frost.MaxPath)
	}
	c.Fixed(it.MessageHash[:])
}

func (g *Group) fieldsV1(c *codec.Codec) {
	codec.Uint(c, &g.Number)
	codec.Uint(c, &g.Start)
	c.Fixed(g.Previous[:])
	c.Fixed(g.Run[:])
	codec.Uint(c, &g.UnixMS)
	g.lists(c, (*Entry).fieldsV1)
}

func (e *Entry) fieldsV1(c *codec.Codec) {
	codec.Uint(c, &e.Coordinator.Coordinator)
	c.Fixed(e.Coordinator.Incarnation[:])
	c.Fixed(e.Lane[:])
	codec.Uint(c, &e.Signers)
	codec.Uint(c, &e.Nonces.Block.Party)
	c.Fixed(e.Nonces.Block.Birth[:])
	codec.Uint(c, &e.Nonces.Block.Index)
	codec.Uint(c, &e.Nonces.Offset)
	codec.Uint(c, &e.Nonces.Count)
	c.Fixed(e.Claim[:])
	codec.List(c, &e.Items, wire.MaxBatch, func(it *Item, c *codec.Codec) {
		c.Fixed(it.Client[:])
		c.Fixed(it.Stamp[:])
		c.String(&it.Name, ident.MaxName)
		c.Fixed(it.Key[:])
		c.Fixed(it.MessageHash[:])
		c.Bool(&it.Admitted)
	})
}
