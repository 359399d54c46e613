// Package leaks searches disks, logs and decrypted traffic for secrets.
package leaks

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
)

// Kind says what a secret is.
type Kind uint8

// The kinds of secret.
const (
	WholeKey Kind = iota
	KeyShare
	Nonce
)

func (k Kind) String() string { return [...]string{"a whole key", "a key share", "a nonce secret"}[k] }

// Secret is 32 bytes that must appear nowhere.
type Secret struct {
	Bytes [32]byte
	Kind  Kind
}

// Wherever a secret lies, it wholly contains one of the words at every 24th
// byte, which then starts within its first 24 bytes. A Bloom filter of all those
// words lets the search read a third of the data and rarely stop.
const (
	word   = 8
	stride = 24
)

// needles finds secrets at any offset.
type needles struct {
	secrets []Secret // in order of their first word
	filter  []uint64
	shift   uint
}

func wordAt(b []byte) uint64 { return binary.LittleEndian.Uint64(b) }

func newNeedles(secrets []Secret) *needles {
	size := bits.Len(uint(len(secrets)*piecesPerSecret/2) | 1)
	n := &needles{secrets: slices.Clone(secrets), filter: make([]uint64, 1<<size), shift: uint(64 - size)}
	preferHugePages(n.filter)
	sort.Slice(n.secrets, func(i, j int) bool { return wordAt(n.secrets[i].Bytes[:]) < wordAt(n.secrets[j].Bytes[:]) })
	for i := range secrets {
		for offset := range piecesPerSecret {
			piece := wordAt(secrets[i].Bytes[offset:])
			n.add(piece)
			n.add(scramble(piece))
		}
	}
	return n
}

func (n *needles) probe(w uint64) (at, mask uint64) {
	w *= 0x9e3779b97f4a7c15
	return w >> (n.shift & 63), 1<<(w&63) | 1<<(w>>6&63) | 1<<(w>>12&63) | 1<<(w>>18&63) | 1<<(w>>24&63) | 1<<(w>>30&63)
}

func (n *needles) add(w uint64) {
	at, mask := n.probe(w)
	n.filter[at] |= mask
}

func (n *needles) mayHold(w uint64) bool {
	at, mask := n.probe(w)
	return n.filter[at]&mask == mask
}

// find calls found for each secret in b.
func (n *needles) find(b []byte, found func(Kind)) {
	for i := 0; i+word <= len(b); i += stride {
		if n.mayHold(wordAt(b[i:])) {
			n.confirm(b[max(0, i-stride+1):min(len(b), i+len(Secret{}.Bytes))], found)
		}
	}
}

func (n *needles) confirm(b []byte, found func(Kind)) {
	for ; len(b) >= len(Secret{}.Bytes); b = b[1:] {
		first := wordAt(b)
		if !n.mayHold(first) || !n.mayHold(wordAt(b[stride-1:])) {
			continue
		}
		at := sort.Search(len(n.secrets), func(i int) bool { return wordAt(n.secrets[i].Bytes[:]) >= first })
		for ; at < len(n.secrets) && wordAt(n.secrets[at].Bytes[:]) == first; at++ {
			if n.secrets[at].Bytes == [32]byte(b) {
				found(n.secrets[at].Kind)
			}
		}
	}
}
