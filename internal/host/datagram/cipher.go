package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"slices"

	"keelway.example/oncesig/internal/crypto/bulk"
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
	id     ID
	hash   *bulk.Hash
	stream *bulk.Stream
	finish cipher.Block
	sum    bulk.Block
}

func newBox(o *offers, from Side) *box {
	key := func(purpose string) *[32]byte { return (*[32]byte)(new(o.derive(purpose, from))) }
	return &box{id: o.id(), hash: bulk.NewHash(key("hash")), stream: bulk.NewStream(key("stream")), finish: must(aes.NewCipher(key("tag")[:]))}
}

// must is for calls that fail only if a constant is wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// tag is valid until the next call. Nobody sees the hash before it is encrypted.
func (b *box) tag(packet []byte) []byte {
	b.sum = b.hash.Sum(packet)
	b.finish.Encrypt(b.sum[:], b.sum[:])
	return b.sum[:]
}

// seal makes a datagram, in place, of the packet that follows sealSize blank bytes.
func (b *box) seal(datagram []byte) {
	packet := datagram[sealSize:]
	copy(datagram, b.id[:])
	copy(datagram[idSize:], b.tag(packet))
	b.stream.XOR(packet, packet, (*bulk.Block)(datagram[idSize:]))
}

// open decrypts into scratch, or into new memory if that is too small.
func (b *box) open(scratch, datagram []byte) (packet []byte, ok bool) {
	if id, ok := IDOf(datagram); !ok || id != b.id {
		return scratch, false
	}
	tag, size := datagram[idSize:sealSize], len(datagram)-sealSize
	packet = slices.Grow(scratch[:0], size)[:size]
	b.stream.XOR(packet, datagram[sealSize:], (*bulk.Block)(tag))
	return packet, subtle.ConstantTimeCompare(tag, b.tag(packet)) == 1
}
