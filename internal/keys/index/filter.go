package index

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"keelway.example/oncesig/internal/host/pages"
)

// A stem sets some bits of one word, so a test touches one cache line. About one in a hundred passes wrongly.
const (
	filterWords     = 512
	filterPageBytes = 8*filterWords + pages.Overhead
	bitsPerRow      = 12
	bitsSet         = 5
)

// filter is one page of a segment's Bloom filter.
type filter [8 * filterWords]byte

func filtersFor(rows int) int { return rows*bitsPerRow/(64*filterWords) + 1 }

// probe stands for a stem. Its hash needs no key, since a collision costs only a read.
type probe struct{ hash, mask uint64 }

func newProbe(stem []byte) probe {
	p := probe{hash: xxhash.Sum64(stem)}
	for i := range bitsSet {
		p.mask |= 1 << (p.hash >> (6 * i) % 64)
	}
	return p
}

// place returns the probe's page, among so many, and its offset there.
func (p probe) place(filters int) (page, offset int) {
	word, _ := bits.Mul64(p.hash, uint64(filters*filterWords))
	return int(word / filterWords), int(word % filterWords * 8)
}

func (p probe) addTo(filters []filter) {
	page, offset := p.place(len(filters))
	word := filters[page][offset:]
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|p.mask)
}

func (s *Segment) mayHave(p probe) (bool, error) {
	page, offset := p.place(s.Filters)
	f := s.filters[page].Load()
	if f == nil {
		f = new(filter)
		if _, err := s.read(f[:0], extent{s.Top - int64((s.Filters-page)*filterPageBytes), filterPageBytes}); err != nil {
			return false, err
		}
		keep(s, &s.filters[page], f, len(f))
	}
	return binary.LittleEndian.Uint64(f[offset:])&p.mask == p.mask, nil
}
