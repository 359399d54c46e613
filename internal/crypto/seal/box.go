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

	"keelway.example/oncesig/internal/base/ident"
)

const (
	version = 1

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
type Box struct {
	block cipher.Block
	macs  sync.Pool // of *sivMAC
}

type sivMAC struct {
	hash    hash.Hash
	scratch []byte
}

// NewBox returns a box whose records open under no other key, party or cell.
func NewBox(k *Key, party ident.Party, cell ident.Cell) *Box {
	place := binary.BigEndian.AppendUint16([]byte{version, byte(party)}, uint16(cell))
	macKey, cipherKey := k.Derive("seal mac", place), k.Derive("seal cipher", place)
	block, err := aes.NewCipher(cipherKey[:])
	if err != nil {
		panic(err) // the key has a valid size
	}
	b := &Box{block: block}
	b.macs.New = func() any { return &sivMAC{hash: hmac.New(sha256.New, macKey[:])} }
	return b
}

// Seal appends the sealed record to dst, whose spare room must not overlap
// plaintext. The record opens only with the same kind and id. Equal arguments
// give equal records, and that is all a reader without the key learns beyond
// the length.
func (b *Box) Seal(dst []byte, kind string, id, plaintext []byte) []byte {
	start := len(dst)
	dst = slices.Grow(dst, Overhead+len(plaintext))[:start+Overhead+len(plaintext)]
	record, iv := dst[start:], b.siv(kind, id, plaintext)
	record[0] = version
	copy(record[1:], iv[:])
	cipher.NewCTR(b.block, record[1:Overhead]).XORKeyStream(record[Overhead:], plaintext)
	return dst
}

// Open appends the record's plaintext to dst, whose spare room must not
// overlap sealed. On failure it returns nil and an [ErrOpen].
func (b *Box) Open(dst []byte, kind string, id, sealed []byte) ([]byte, error) {
	if len(sealed) < Overhead {
		return nil, ErrOpen
	}
	if sealed[0] != version {
		return nil, ErrVersion
	}
	start, size := len(dst), len(sealed)-Overhead
	dst = slices.Grow(dst, size)[:start+size]
	plaintext := dst[start:]
	cipher.NewCTR(b.block, sealed[1:Overhead]).XORKeyStream(plaintext, sealed[Overhead:])
	if iv := b.siv(kind, id, plaintext); !hmac.Equal(iv[:], sealed[1:Overhead]) {
		clear(plaintext)
		return nil, ErrOpen
	}
	return dst, nil
}

// Format hides the box's keys from package fmt.
func (*Box) Format(f fmt.State, verb rune) { Key{}.Format(f, verb) }

func (b *Box) siv(kind string, id, plaintext []byte) [aes.BlockSize]byte {
	m, _ := b.macs.Get().(*sivMAC)
	defer b.macs.Put(m)
	m.hash.Reset()
	m.scratch = appendFramed(appendFramed(m.scratch[:0], kind), id)
	m.hash.Write(m.scratch)
	m.hash.Write(plaintext)
	m.scratch = m.hash.Sum(m.scratch[:0])
	return [aes.BlockSize]byte(m.scratch)
}
