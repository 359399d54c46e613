package capture

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

// block is one list of commitments under one name. Memory clones may publish
// different lists under the same name.
type block struct {
	name    ident.Block
	digest  [sha256.Size]byte
	count   int
	sources []Process
	suspect bool // its batches are worth keeping for the solver

	phase   int // of the first sampled commitment
	sampled []frost.Commitment

	marks   []Mark // nil while spilled
	spillAt int64
}

func newBlock(cfg *Config, m *wire.Leased) *block {
	points := make([]curve.Eighth, len(m.Commitments))
	for i := range points {
		points[i] = m.Commitments[i].D
	}
	encoded := make([]curve.Encoded, len(points))
	if len(points) == 0 || cfg.Binding.Curve().Encode(encoded, points) != nil {
		return nil
	}
	b := &block{name: m.Block, count: len(points), marks: make([]Mark, len(points))}
	for i := range encoded {
		copy(b.marks[i][:len(solver.Nonce{})], encoded[i][:])
	}
	b.digest = sha256.Sum256(MarkBytes(b.marks))
	if cfg.SampleEvery > 0 {
		pick := sha256.Sum256(binary.BigEndian.AppendUint64(b.digest[:], cfg.Seed))
		b.phase = int(binary.BigEndian.Uint32(pick[:])) % cfg.SampleEvery
		for i := b.phase; i < b.count; i += cfg.SampleEvery {
			b.sampled = append(b.sampled, m.Commitments[i])
		}
	}
	return b
}

// MarkBytes returns the memory of marks, for reading and writing them in bulk.
func MarkBytes(marks []Mark) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(marks))), len(marks)*len(Mark{})) //nolint:gosec // a Mark is an array of bytes
}

type blockStore struct {
	cfg      *Config
	all      []*block
	byName   map[ident.Block][]*block
	byFirst  map[solver.Nonce]*block
	resident []*block // oldest first
	spillEnd int64
	err      error
}

func (s *blockStore) add(from Process, b *block) {
	for _, known := range s.byName[b.name] {
		if known.digest == b.digest {
			if !slices.Contains(known.sources, from) {
				known.sources, known.suspect = append(known.sources, from), true
			}
			return
		}
	}
	if twin := s.byFirst[b.marks[0].nonce()]; twin != nil {
		twin.suspect, b.suspect = true, true
	}
	b.sources, b.spillAt = []Process{from}, s.spillEnd
	s.spillEnd += int64(b.count * len(Mark{}))
	s.all, s.byName[b.name], s.byFirst[b.marks[0].nonce()] = append(s.all, b), append(s.byName[b.name], b), b
	s.admit(b)
}

// find prefers the list that the process published itself.
func (s *blockStore) find(from Process, name ident.Block) (found *block) {
	for _, b := range s.byName[name] {
		if found == nil || slices.Contains(b.sources, from) {
			found = b
		}
	}
	return found
}

// load returns a block's marks, which stay valid until the next load or add.
func (s *blockStore) load(b *block) []Mark {
	if b.marks == nil {
		b.marks = s.read(b, nil)
		s.admit(b)
	}
	return b.marks
}

// read returns a block's marks without making it resident.
func (s *blockStore) read(b *block, room []Mark) []Mark {
	if b.marks != nil {
		return b.marks
	}
	room = slices.Grow(room[:0], b.count)[:b.count]
	_, err := s.cfg.Spill.ReadAt(MarkBytes(room), b.spillAt)
	s.fail(err)
	return room
}

func (s *blockStore) admit(b *block) {
	if s.cfg.Spill == nil {
		return
	}
	if len(s.resident) >= s.cfg.Resident {
		old := s.resident[0]
		_, err := s.cfg.Spill.WriteAt(MarkBytes(old.marks), old.spillAt)
		s.fail(err)
		old.marks, s.resident = nil, s.resident[1:]
	}
	s.resident = append(s.resident, b)
}

func (s *blockStore) fail(err error) {
	if s.err == nil && err != nil {
		s.err = errors.Join(errors.New("the capture's spill file failed"), err)
	}
}
