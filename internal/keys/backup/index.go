package backup

import (
	"crypto/ed25519"
	"fmt"
	"io/fs"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
)

const indexName = "index"

// index lists a backup's transcripts, so that a missing file is noticed. The
// party that exported last signs it.
type index struct {
	party     ident.Party
	unix      int64
	ids       []ident.Digest
	signature [ed25519.SignatureSize]byte
}

func (x *index) contents(c *codec.Codec) {
	codec.Uint(c, &x.party)
	codec.Uint(c, &x.unix)
	codec.List(c, &x.ids, maxEnvelope/len(ident.Digest{}), func(id *ident.Digest, c *codec.Codec) { c.Fixed(id[:]) })
}

func (x *index) fields(c *codec.Codec) {
	x.contents(c)
	c.Fixed(x.signature[:])
}

func (x *index) signed(cluster ident.ClusterID) []byte {
	return codec.Append(append([]byte("oncesig backup index v1"), cluster[:]...), x.contents)
}

func (o Operator) newIndex(ids []ident.Digest, now time.Time) []byte {
	x := &index{party: o.Secret.Number, unix: now.Unix(), ids: ids}
	copy(x.signature[:], ed25519.Sign(o.Secret.Identity(), x.signed(o.Secret.Cluster())))
	return codec.Append(nil, x.fields)
}

func (o Operator) readIndex(backup fs.FS) (*index, error) {
	plain, err := o.readFile(backup, indexName)
	if err != nil {
		return nil, err
	}
	x := new(index)
	if codec.Decode(plain, x.fields) != nil || o.Manifest.Party(x.party) == nil ||
		!ed25519.Verify(o.Manifest.Party(x.party).Identity, x.signed(o.Secret.Cluster()), x.signature[:]) {
		return nil, fmt.Errorf("%s: %w", indexName, ErrDamaged)
	}
	return x, nil
}
