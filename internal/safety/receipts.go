package safety

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxChannels bounds the cache of receipt keys, which can all be made again.
const maxChannels = 256

// Receipt is another incarnation's word, to this one, that its seat granted a
// claim (rule 2). Only [Incarnation.Verify] makes one that counts.
type Receipt struct {
	issuer  ident.Peer
	claim   ident.Digest
	granted wire.Bits
}

// Verify returns the receipt, or nil unless issuer made it for this incarnation.
func (in *Incarnation) Verify(issuer ident.Peer, m *wire.Receipt) *Receipt {
	if !in.channels.Authentic(issuer, in.self, m) {
		return nil
	}
	return &Receipt{issuer: issuer, claim: m.Claim, granted: slices.Clone(m.Granted)}
}

// Tag authenticates something other than a receipt to another incarnation.
func (in *Incarnation) Tag(to ident.Peer, fields func(*codec.Codec)) ident.Tag {
	sum, _ := in.channels.sum(in.self, to, to, forTag, fields)
	return ident.Tag(sum[:])
}

// Tagged reports whether from made the tag for this incarnation.
func (in *Incarnation) Tagged(from ident.Peer, fields func(*codec.Codec), tag ident.Tag) bool {
	want, ok := in.channels.sum(from, in.self, from, forTag, fields)
	return ok && hmac.Equal(want[:len(tag)], tag[:])
}

// purpose keeps a tag from passing for a receipt.
type purpose byte

const (
	forReceipt purpose = iota + 1
	forTag
)

// Channels is an incarnation's keys for receipts. It never hands them out, so only
// one who chose its seed, as a test of a broken enclave does, can have them.
type Channels struct {
	key  *ecdh.PrivateKey
	macs map[[2]ident.Peer]hash.Hash
	text []byte
}

// NewChannels returns the keys of the incarnation with the given seed.
func NewChannels(seed *seal.Key) *Channels {
	key, err := ecdh.X25519().NewPrivateKey(seed[:])
	if err != nil {
		panic(err) // any 32 bytes are a key
	}
	return &Channels{key: key, macs: map[[2]ident.Peer]hash.Hash{}}
}

// Incarnation is the public key.
func (c *Channels) Incarnation() ident.Incarnation {
	return ident.Incarnation(c.key.PublicKey().Bytes())
}

// Issue authenticates a receipt from issuer, whose keys these are, to recipient.
func (c *Channels) Issue(issuer, recipient ident.Peer, receipt *wire.Receipt) {
	receipt.MAC, _ = c.mac(issuer, recipient, recipient, *receipt)
}

// Authentic reports whether issuer made the receipt for recipient, whose keys these are.
func (c *Channels) Authentic(issuer, recipient ident.Peer, receipt *wire.Receipt) bool {
	want, ok := c.mac(issuer, recipient, issuer, *receipt)
	return ok && hmac.Equal(want[:], receipt.MAC[:])
}

// mac covers every field of the receipt.
func (c *Channels) mac(issuer, recipient, other ident.Peer, receipt wire.Receipt) (sum [32]byte, ok bool) {
	receipt.MAC = sum
	return c.sum(issuer, recipient, other, forReceipt, receipt.Fields)
}

// sum authenticates fields under a key for one direction between two
// incarnations, so that nothing can be turned back on its issuer.
func (c *Channels) sum(issuer, recipient, other ident.Peer, p purpose, fields func(*codec.Codec)) (sum [32]byte, ok bool) {
	channel := [2]ident.Peer{issuer, recipient}
	mac := c.macs[channel]
	if mac == nil {
		public, err := ecdh.X25519().NewPublicKey(other.Incarnation[:])
		if err != nil {
			return sum, false
		}
		shared, err := c.key.ECDH(public)
		if err != nil {
			return sum, false
		}
		key := (*seal.Key)(shared).Derive("receipt", peerBytes(issuer), peerBytes(recipient))
		if len(c.macs) == maxChannels {
			clear(c.macs)
		}
		mac = hmac.New(sha256.New, key[:])
		c.macs[channel] = mac
	}
	c.text = codec.Append(append(c.text[:0], byte(p)), fields)
	mac.Reset()
	mac.Write(c.text)
	return [32]byte(mac.Sum(c.text[:0])), true
}

func peerBytes(p ident.Peer) []byte {
	return append([]byte{byte(p.Cell >> 8), byte(p.Cell), byte(p.Party)}, p.Incarnation[:]...)
}
