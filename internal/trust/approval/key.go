package approval

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/subtle"
	"fmt"
	"sync"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Key makes and checks the tags between one client and one node. It is safe
// for concurrent use.
type Key struct{ block cipher.Block }

// Accept returns the key that a party or coordinator, whose approval key is
// own, shares with a client. It costs one X25519, so keep it.
func Accept(cluster ident.ClusterID, own *ecdh.PrivateKey, client secret.ClientKey) (*Key, error) {
	public, err := ecdh.X25519().NewPublicKey(client[:])
	if err != nil {
		return nil, err
	}
	return agree(cluster, own, public, client, own.PublicKey())
}

func agree(cluster ident.ClusterID, own *ecdh.PrivateKey, other *ecdh.PublicKey, client secret.ClientKey, node *ecdh.PublicKey) (*Key, error) {
	shared, err := own.ECDH(other)
	if err != nil {
		return nil, fmt.Errorf("agree on a tag key: %w", manifest.ErrWeakKey)
	}
	defer clear(shared)
	// As in HKDF's first step, the public salt keys the HMAC over the shared point.
	return NewKey((*seal.Key)(&cluster).Derive("approval tag v1", shared, client[:], node.Bytes())), nil
}

// NewKey returns the key that makes tags under a secret which serves nothing else.
func NewKey(secret seal.Key) *Key {
	block, err := aes.NewCipher(secret[:])
	if err != nil {
		panic(err) // any 32 bytes are a key
	}
	return &Key{block}
}

// scratch spares an allocation: what is passed to a cipher.Block escapes.
var scratch = sync.Pool{New: func() any { return new(ident.Tag) }}

// Tag is the AES-256 CBC-MAC of d, a PRF since every digest is two blocks long.
func (k *Key) Tag(d ident.Digest) ident.Tag {
	state, _ := scratch.Get().(*ident.Tag)
	*state = ident.Tag(d[:aes.BlockSize])
	k.block.Encrypt(state[:], state[:])
	subtle.XORBytes(state[:], state[:], d[aes.BlockSize:])
	k.block.Encrypt(state[:], state[:])
	tag := *state
	scratch.Put(state)
	return tag
}

// Verify reports, in constant time, whether tag is that of d.
func (k *Key) Verify(d ident.Digest, tag ident.Tag) bool {
	want := k.Tag(d)
	return subtle.ConstantTimeCompare(want[:], tag[:]) == 1
}

// Format hides the key from package fmt.
func (Key) Format(f fmt.State, verb rune) { seal.Key{}.Format(f, verb) }

// Tagger is a client's side. It is safe for concurrent use.
type Tagger struct {
	secret  *secret.Client
	id      ident.Client
	cluster ident.ClusterID
	parties []*Key
	later   atomic.Pointer[Tagger] // for another epoch
}

// NewTagger agrees on a key with each party of the manifest.
func NewTagger(client *secret.Client, m *manifest.Manifest) *Tagger {
	a := &Tagger{secret: client, id: client.ID(), cluster: m.Cluster().ID}
	for i := range m.Parties {
		a.parties = append(a.parties, a.KeyFor(&m.Parties[i]))
	}
	return a
}

// KeyFor returns the key shared with a node of the manifest, such as a
// coordinator. It costs one X25519, so keep it.
func (a *Tagger) KeyFor(node *manifest.Card) *Key {
	key, err := agree(a.cluster, a.secret.Approval(), node.Approval, a.Public(), node.Approval)
	if err != nil {
		panic(err) // a card with a weak key does not parse
	}
	return key
}

// Client is the ID under which parties know the client.
func (a *Tagger) Client() ident.Client { return a.id }

// Public is the client's public key.
func (a *Tagger) Public() secret.ClientKey { return a.secret.Public() }

// Tags sets the tag of d for each of the n parties.
func (a *Tagger) Tags(d ident.Digest, out *ident.Tags) {
	for i, key := range a.parties {
		out[i] = key.Tag(d)
	}
}
