package store

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/keys/transcripts"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	rootFile    = indexDir + "/root"
	rootVersion = 2
	unbounded   = math.MaxInt32 // for a list in a sealed record
)

// root is a checkpoint. It names the index's segments, and says what they cover. It is one sealed
// record, so an old one is only an earlier checkpoint, from which a start reads more of the logs.
type root struct {
	serial   uint64
	segments []index.Ref

	wire.Bookmark // the index has the runs before it
	count, made   int
	revised       bool
	resident      []residence // by position

	logs      []logSize
	standings Standings // what those logs say, but for the runs that are in the index and not resident
	begun     bool      // they have a record
	doubtful  bool      // a log of transcripts has been lost, and it is not yet known with which runs
	readings  []Reading
}

// residence is a run in the index that is resident too.
type residence struct {
	position int
	whole    bool // its shares are in the table
}

type logSize struct {
	name string
	size int64
}

// Reading is how far a party has read another's catalog.
type Reading struct {
	Cell  ident.Cell
	Party ident.Party
	// Each run before the bookmark is confirmed here and in the index, or else is among Open.
	wire.Bookmark
	Open []Listed
}

// Listed is a run in another party's catalog.
type Listed struct {
	wire.CatalogEntry
	Position int
}

func (x *root) fields(c *codec.Codec) {
	version := rootVersion
	codec.Uint(c, &version)
	c.Require(version == rootVersion)
	codec.Uint(c, &x.serial)
	codec.List(c, &x.segments, unbounded, (*index.Ref).Fields)
	x.Fields(c)
	codec.Uint(c, &x.count)
	codec.Uint(c, &x.made)
	c.Bool(&x.revised)
	codec.List(c, &x.resident, unbounded, func(r *residence, c *codec.Codec) {
		codec.Uint(c, &r.position)
		c.Bool(&r.whole)
	})
	codec.List(c, &x.logs, unbounded, func(l *logSize, c *codec.Codec) {
		c.String(&l.name, unbounded)
		codec.Uint(c, &l.size)
	})
	x.standings.fieldsUpTo(unbounded, c)
	c.Bool(&x.begun)
	c.Bool(&x.doubtful)
	codec.List(c, &x.readings, unbounded, (*Reading).fields)
}

func (r *Reading) fields(c *codec.Codec) {
	codec.Uint(c, &r.Cell)
	codec.Uint(c, &r.Party)
	r.Fields(c)
	codec.List(c, &r.Open, unbounded, func(l *Listed, c *codec.Codec) {
		c.Fixed(l.ID[:])
		codec.Uint(c, &l.Keys)
		codec.Uint(c, &l.Position)
	})
}

func (x *root) sizes() sizes {
	all := sizes{}
	for _, l := range x.logs {
		all[l.name] = l.size
	}
	return all
}

// readRoot returns the checkpoint on a disk, its size and its segments.
func readRoot(from transcripts.Source, dir *index.Dir) (x root, size int, set index.Set, _ error) {
	sealed, err := from.Read(rootFile)
	if err != nil {
		return root{}, 0, nil, err
	}
	plain, err := dir.Box.Open(nil, rootFile, nil, sealed)
	if err == nil {
		err = codec.Decode(plain, x.fields)
	}
	set = make(index.Set, len(x.segments))
	for i := 0; i < len(set) && err == nil; i++ {
		set[i], err = dir.Open(x.segments[i])
	}
	return x, len(sealed), set, err
}

func sortedIDs[V any](m map[ident.Digest]V) []ident.Digest {
	return slices.SortedFunc(maps.Keys(m), func(a, b ident.Digest) int { return bytes.Compare(a[:], b[:]) })
}
