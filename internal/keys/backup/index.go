package backup

import (
	"crypto/ed25519"
	"fmt"
	"io/fs"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/trust/manifest"
)

const indexName = "index"

// index lists a backup's transcripts, so that a missing file is noticed, and says which are
// confirmed. The party that exported last signs it.
type index struct {
	version   int // of its file; the first has no standings
	party     ident.Party
	unix      int64
	ids       []ident.Digest
	standings []standing
	successor []byte // the manifest of a later epoch, if the party had been shown one
	ending    []byte // the certificate of the end of the handover to this epoch, if the backup has one
	signature [ed25519.SignatureSize]byte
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
	if x.version >= indexVersion {
		c.Bytes(&x.ending, dkg.MaxTranscript)
	}
}

func (x *index) fields(c *codec.Codec) {
	x.contents(c)
	c.Fixed(x.signature[:])
}

func (x *index) signed(cluster ident.ClusterID) []byte {
	return codec.Append(append(fmt.Appendf(nil, "oncesig backup index v%d", x.version), cluster[:]...), x.contents)
}

// byID gives the standing of each run.
func (x *index) byID() map[ident.Digest]standing {
	all := map[ident.Digest]standing{}
	for i, s := range x.standings {
		all[x.ids[i]] = s
	}
	return all
}

// newIndex encodes an index of all that an inventory has.
func (o Operator) newIndex(inv *inventory, now time.Time) []byte {
	x := &index{version: indexVersion, party: o.Secret.Number, unix: now.Unix(), ids: inv.ids(), successor: inv.successor, ending: inv.ending}
	for _, id := range x.ids {
		x.standings = append(x.standings, inv.standings[id])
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
