package backup

import (
	"crypto/ed25519"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/trust/manifest"
)

const indexName = "index"

// index lists a backup's files, so that a missing one is noticed, and says which runs are
// confirmed. The party that exported last signs it.
type index struct {
	version     int // of its file; the first has no standings
	party       ident.Party
	unix        int64
	ids         []ident.Digest // of the runs that have files of their own
	standings   []standing
	successor   []byte // the manifest of a later epoch, if the party had been shown one
	ending      []byte // the certificate of the end of the handover to this epoch, if the backup has one
	packs       []listedPack
	last        ident.Digest // the confirmed run that came last; 0.7.0 and earlier name none, or any
	inherited   int          // keys, at the last count
	freezes     uint64       // that the backup is known to have held
	freezeFiles []ident.Digest
	signature   [ed25519.SignatureSize]byte
}

// listedPack is an index's line for a pack. Its length does not depend on how many runs have the same standing.
type listedPack struct {
	id        ident.Digest
	standings []stretch
	marks     []mark
}

// stretch is some runs in a row that have one standing.
type stretch struct {
	standing standing
	runs     int
}

func (p *listedPack) fields(c *codec.Codec) {
	c.Fixed(p.id[:])
	runs := 0
	codec.List(c, &p.standings, packEntries, func(s *stretch, c *codec.Codec) {
		codec.Uint(c, &s.standing)
		codec.Uint(c, &s.runs)
		c.Require(s.standing <= mostJunior && s.runs <= packEntries-runs)
		runs += s.runs
	})
	codec.List(c, &p.marks, ident.MaxParties, func(m *mark, c *codec.Codec) { c.Fixed(m[:]) })
}

func listPack(f *file) listedPack {
	p := listedPack{id: f.id, marks: f.marks}
	for i, s := range f.standings {
		if i == 0 || s != f.standings[i-1] {
			p.standings = append(p.standings, stretch{standing: s})
		}
		p.standings[len(p.standings)-1].runs++
	}
	return p
}

func (p *listedPack) eachStanding() (all []standing) {
	for _, s := range p.standings {
		all = append(all, slices.Repeat([]standing{s.standing}, s.runs)...)
	}
	return all
}

func (x *index) contents(c *codec.Codec) {
	const most = maxEnvelope / len(ident.Digest{})
	codec.Uint(c, &x.party)
	codec.Uint(c, &x.unix)
	codec.List(c, &x.ids, most, func(id *ident.Digest, c *codec.Codec) { c.Fixed(id[:]) })
	if x.version >= standingsVersion {
		codec.List(c, &x.standings, most, func(s *standing, c *codec.Codec) {
			codec.Uint(c, s)
			c.Require(*s <= mostJunior)
		})
		c.Require(len(x.standings) == len(x.ids))
		c.Bytes(&x.successor, manifest.MaxBytes)
	}
	if x.version >= endingVersion {
		c.Bytes(&x.ending, dkg.MaxTranscript)
	}
	if x.version >= indexVersion {
		codec.List(c, &x.packs, most, (*listedPack).fields)
		c.Fixed(x.last[:])
		codec.Uint(c, &x.inherited)
		codec.Uint(c, &x.freezes)
		codec.List(c, &x.freezeFiles, most, func(id *ident.Digest, c *codec.Codec) { c.Fixed(id[:]) })
	}
}

func (x *index) fields(c *codec.Codec) {
	x.contents(c)
	c.Fixed(x.signature[:])
}

func (x *index) signed(cluster ident.ClusterID) []byte {
	return codec.Append(append(fmt.Appendf(nil, "oncesig backup index v%d", x.version), cluster[:]...), x.contents)
}

// newIndex encodes an index of some files, and of all else that an inventory has.
func (o Operator) newIndex(inv *inventory, files []*file, now time.Time) []byte {
	x := &index{
		version: indexVersion, party: o.Secret.Number, unix: now.Unix(),
		successor: inv.successor, ending: inv.ending, inherited: inv.inherited, last: inv.last,
		freezes: inv.freezes, freezeFiles: inv.freezeFiles,
	}
	for _, f := range files {
		if f.packed {
			x.packs = append(x.packs, listPack(f))
			continue
		}
		x.ids = append(x.ids, f.id)
		x.standings = append(x.standings, f.standings[0])
	}
	copy(x.signature[:], ed25519.Sign(o.Secret.Identity(), x.signed(o.Secret.Cluster())))
	return codec.Append(nil, x.fields)
}

func (o Operator) readIndex(backup fs.FS, name string) (*index, error) {
	plain, version, err := o.readFile(backup, name)
	if err != nil {
		return nil, err
	}
	x := &index{version: version}
	if codec.Decode(plain, x.fields) != nil || o.Manifest.Party(x.party) == nil ||
		!ed25519.Verify(o.Manifest.Party(x.party).Identity, x.signed(o.Secret.Cluster()), x.signature[:]) {
		return nil, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	return x, nil
}
