package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/crypto/bulk"
	"keelway.example/oncesig/internal/protocol/ident"
)

const (
	plainVersion = 1
	quickVersion = 2

	// Overhead is how much longer a sealed record is than its plaintext: the
	// format's version and the synthetic IV.
	Overhead = 1 + aes.BlockSize
)

// Reasons why a record does not open. ErrVersion is also an ErrOpen, since a
// flipped bit in the version looks the same as a newer format.
var (
	ErrOpen    = errors.New("the record is damaged, or was sealed for another place")
	ErrVersion = fmt.Errorf("%w, or by a newer release", ErrOpen)
)

// Box seals the records of one party in one cell. It is safe for concurrent use.
type Box struct{ plain, quick mode }

// mode is one version of the format, with keys of its own. A record's IV is a
// PRF of its identity and its plaintext, and is the counter that encrypts that.
type mode struct {
	version byte
	macs    sync.Pool // of *sivMAC
	// hash, if there is one, shortens the plaintext for the PRF, as in GCM-SIV.
	hash  *bulk.Hash
	crypt func(dst, src []byte, counter *bulk.Block)
}

type sivMAC struct {
	hash    hash.Hash
	scratch []byte
}

// NewBox returns a box whose records open under no other key, party or cell.
func NewBox(k *Key, party ident.Party, cell ident.Cell) *Box {
	key := func(label string, version byte) *[32]byte {
		place := binary.BigEndian.AppendUint16([]byte{version, byte(party)}, uint16(cell))
		return (*[32]byte)(new(k.Derive(label, place)))
	}
	block, err := aes.NewCipher(key("seal cipher", plainVersion)[:])
	if err != nil {
		panic(err) // the key has a valid size
	}
	b := &Box{
		plain: mode{version: plainVersion, crypt: func(dst, src []byte, counter *bulk.Block) { cipher.NewCTR(block, counter[:]).XORKeyStream(dst, src) }},
		quick: mode{version: quickVersion, hash: bulk.NewHash(key("seal hash", quickVersion)), crypt: bulk.NewStream(key("seal cipher", quickVersion)).XOR},
	}
	for _, m := range []*mode{&b.plain, &b.quick} {
		macKey := key("seal mac", m.version)
		m.macs.New = func() any { return &sivMAC{hash: hmac.New(sha256.New, macKey[:])} }
	}
	return b
}

// Seal appends the sealed record to dst, whose spare room must not overlap
// plaintext. The record opens only with the same kind and id. Equal arguments
// give equal records, and that is all a reader without the key learns beyond
// the length.
func (b *Box) Seal(dst []byte, kind string, id, plaintext []byte) []byte {
	return b.plain.seal(dst, kind, id, plaintext)
}

// SealQuickly is Seal for the logs, in a quarter of the time or less. Among q
// records of n blocks it is safe but for a chance of about q²n/2^128.
func (b *Box) SealQuickly(dst []byte, kind string, id, plaintext []byte) []byte {
	return b.quick.seal(dst, kind, id, plaintext)
}

func (m *mode) seal(dst []byte, kind string, id, plaintext []byte) []byte {
	start := len(dst)
	dst = slices.Grow(dst, Overhead+len(plaintext))[:start+Overhead+len(plaintext)]
	record, iv := dst[start:], m.siv(kind, id, plaintext)
	record[0] = m.version
	copy(record[1:], iv[:])
	m.crypt(record[Overhead:], plaintext, (*bulk.Block)(record[1:]))
	return dst
}

// Open appends the record's plaintext to dst, whose spare room must not
// overlap sealed. On failure it returns nil and an [ErrOpen].
func (b *Box) Open(dst []byte, kind string, id, sealed []byte) ([]byte, error) {
	switch {
	case len(sealed) < Overhead:
		return nil, ErrOpen
	case sealed[0] == plainVersion:
		return b.plain.open(dst, kind, id, sealed)
	case sealed[0] == quickVersion:
		return b.quick.open(dst, kind, id, sealed)
	}
	return nil, ErrVersion
}

func (m *mode) open(dst []byte, kind string, id, sealed []byte) ([]byte, error) {
	start, size := len(dst), len(sealed)-Overhead
	dst = slices.Grow(dst, size)[:start+size]
	plaintext := dst[start:]
	m.crypt(plaintext, sealed[Overhead:], (*bulk.Block)(sealed[1:]))
	if iv := m.siv(kind, id, plaintext); !hmac.Equal(iv[:], sealed[1:Overhead]) {
		clear(plaintext)
		return nil, ErrOpen
	}
	return dst, nil
}

// Format hides the box's keys from package fmt.
func (*Box) Format(f fmt.State, verb rune) { Key{}.Format(f, verb) }

func (m *mode) siv(kind string, id, plaintext []byte) [aes.BlockSize]byte {
	mac, _ := m.macs.Get().(*sivMAC)
	defer m.macs.Put(mac)
	mac.hash.Reset()
	mac.scratch = appendFramed(appendFramed(mac.scratch[:0], kind), id)
	if m.hash != nil {
		sum := m.hash.Sum(plaintext)
		mac.scratch, plaintext = append(mac.scratch, sum[:]...), nil
	}
	mac.hash.Write(mac.scratch)
	mac.hash.Write(plaintext)
	mac.scratch = mac.hash.Sum(mac.scratch[:0])
	return [aes.BlockSize]byte(mac.scratch)
}
