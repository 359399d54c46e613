package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"

	"keelway.example/oncesig/internal/crypto/seal"
)

const (
	idSize   = 8
	tagSize  = aes.BlockSize
	sealSize = idSize + tagSize
)

// ID names a session. It starts every datagram, and is all that is not encrypted.
type ID [idSize]byte

// IDOf returns the session that a datagram claims to belong to.
func IDOf(datagram []byte) (ID, bool) {
	if len(datagram) < sealSize {
		return ID{}, false
	}
	return ID(datagram), true
}

// Side is one end of a connection.
type Side uint8

// The sides.
const (
	Dialer Side = iota
	Listener
)

// Other is the opposite end.
func (s Side) Other() Side { return 1 - s }

// offers are the secrets that the two sides sent each other over TLS. Every key
// rests on both, so neither side can be led into an old session.
type offers [2]seal.Key

func (o *offers) derive(purpose string, from Side) seal.Key {
	return o[Dialer].Derive("oncesig datagram v1 "+purpose, o[Listener][:], []byte{byte(from)})
}

func (o *offers) id() ID {
	key := o.derive("id", Dialer)
	return ID(key[:])
}

// box seals one direction with GCM-SIV as Gueron and Lindell first gave it, with
// independent keys: the tag is a block cipher applied to a universal hash of the
// packet, and is also the IV. No nonce is chosen, so two clones of a process that
// reach the same packet number reveal only whether their packets are equal.
type box struct {
	tagger
	id     ID
	stream cipher.AEAD
	marker *marker
}

func newBox(o *offers, from Side) *box {
	return &box{
		tagger: newTagger(o.derive("hash", from), o.derive("tag", from)), id: o.id(), marker: newMarker(o[from]),
		stream: must(cipher.NewGCMWithNonceSize(newBlock(o.derive("stream", from)), tagSize)),
	}
}

// tagger is a keyed function that takes no nonce.
type tagger struct {
	hash      cipher.AEAD
	finish    cipher.Block
	sum, zero [tagSize]byte
}

func newTagger(hash, finish seal.Key) tagger {
	return tagger{hash: must(cipher.NewGCM(newBlock(hash))), finish: newBlock(finish)}
}

func newBlock(key seal.Key) cipher.Block { return must(aes.NewCipher(key[:])) }

// must is for calls that fail only if a constant is wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// tag is valid until the next call. GMAC under a fixed nonce is GHASH plus a
// constant, and nobody sees it before it is encrypted.
func (b *tagger) tag(packet []byte) []byte {
	sum := b.hash.Seal(b.sum[:0], b.zero[:b.hash.NonceSize()], nil, packet)
	b.finish.Encrypt(sum, sum)
	return sum
}

// crypt is counter mode. It goes through GCM, whose tag it drops, because
// cipher.NewCTR allocates. dst needs room for that tag.
func (b *box) crypt(dst, iv, src []byte) []byte {
	return b.stream.Seal(dst[:0], iv, src, nil)[:len(src)]
}

// seal makes a datagram, in place, of the packet that follows sealSize blank
// bytes. It needs tagSize bytes of spare capacity.
func (b *box) seal(datagram []byte) {
	packet := datagram[sealSize:]
	copy(datagram, b.id[:])
	copy(datagram[idSize:], b.tag(packet))
	b.crypt(packet, datagram[idSize:sealSize], packet)
}

// open decrypts into scratch, or into new memory if that is too small.
func (b *box) open(scratch, datagram []byte) (packet []byte, ok bool) {
	if id, ok := IDOf(datagram); !ok || id != b.id {
		return scratch, false
	}
	tag := datagram[idSize:sealSize]
	packet = b.crypt(scratch, tag, datagram[sealSize:])
	return packet, subtle.ConstantTimeCompare(tag, b.tag(packet)) == 1
}
