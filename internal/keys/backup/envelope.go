package backup

import (
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

const (
	magic             = "oncesig backup"
	transcriptVersion = 1
	standingsVersion  = 2 // of the index; adds standings and the successor
	endingVersion     = 3 // adds the end of the handover
	indexVersion      = 4 // adds packs
	maxEnvelope       = 256 << 20
)

// magics begin the files of each curve's clusters, so that a refusal can name the curve.
var magics = []string{ec.Ed25519: magic, ec.Secp256k1: "oncesig bip445"}

// Reasons why a file of a backup does not open.
var (
	ErrDamaged = errors.New("the file is damaged, or is not the one that belongs here")
	ErrVersion = errors.New("the file is damaged, or was written by a newer release")
	ErrCluster = errors.New("the file is damaged, or belongs to another cluster")
)

// envelope is a file that each party can open with its own secret, and nobody
// else. The body's seal covers the header, so any one party notices any damage.
type envelope struct {
	magic   [len(magic)]byte
	version int
	cluster ident.ClusterID
	keys    [][]byte // the file's key under HPKE, for each party
	body    []byte
}

func (e *envelope) header(c *codec.Codec) {
	c.Fixed(e.magic[:])
	codec.Uint(c, &e.version)
	c.Fixed(e.cluster[:])
	codec.List(c, &e.keys, ident.MaxParties, func(key *[]byte, c *codec.Codec) { c.Bytes(key, 256) })
}

func (e *envelope) fields(c *codec.Codec) {
	e.header(c)
	c.Bytes(&e.body, maxEnvelope)
}

func (e *envelope) info(name string) []byte {
	return fmt.Appendf(nil, "%s v%d %x %s", magic, e.version, e.cluster, name)
}

// versionOf is the version in which a file is written.
func versionOf(name string) int {
	if strings.HasPrefix(name, indexName) {
		return indexVersion
	}
	return transcriptVersion
}

// enclose encrypts the contents of the file with the given name.
func enclose(m *manifest.Manifest, name string, version int, plain []byte) ([]byte, error) {
	e := &envelope{magic: [len(magic)]byte([]byte(magics[m.Binding.Curve()])), version: version, cluster: m.Cluster().ID}
	var key seal.Key
	rand.Read(key[:])
	for _, card := range m.Parties {
		public, err := hpke.NewDHKEMPublicKey(card.Encryption)
		if err != nil {
			return nil, err
		}
		wrapped, err := hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), e.info(name), key[:])
		if err != nil {
			return nil, err
		}
		e.keys = append(e.keys, wrapped)
	}
	e.body = seal.NewBox(&key, 0, 0).Seal(nil, magic, codec.Append(nil, e.header), plain)
	return codec.Append(nil, e.fields), nil
}

// disclose undoes enclose. Anyone can make an envelope, so its contents must
// prove themselves.
func disclose(self *secret.Party, name string, file []byte) (_ []byte, version int, _ error) {
	var e envelope
	err := codec.Decode(file, e.fields)
	switch curve := slices.Index(magics, string(e.magic[:])); {
	case curve >= 0 && e.version > versionOf(name):
		return nil, 0, ErrVersion
	case err != nil || curve < 0 || len(e.keys) < int(self.Number):
		return nil, 0, ErrDamaged
	case e.cluster != self.Cluster():
		return nil, 0, fmt.Errorf("%w, whose keys are on %v", ErrCluster, ec.Curve(curve))
	}
	private, err := hpke.NewDHKEMPrivateKey(self.Encryption())
	if err != nil {
		return nil, 0, err
	}
	key, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), e.info(name), e.keys[self.Number-1])
	if err != nil || len(key) != len(seal.Key{}) {
		return nil, 0, ErrDamaged
	}
	plain, err := seal.NewBox((*seal.Key)(key), 0, 0).Open(nil, magic, codec.Append(nil, e.header), e.body)
	if err != nil {
		return nil, 0, ErrDamaged
	}
	return plain, e.version, nil
}
