package leaks

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A piece is any eight bytes in a row of a secret. A traceback prints secrets so,
// a word at a time, and each word shortens the search for the rest.
const piecesPerSecret = len(Secret{}.Bytes) - word + 1

// scramble gives a word a second place in the filter. About one other word in
// 100,000 is found in both, and kept as a suspect.
func scramble(w uint64) uint64 { return bits.RotateLeft64(w, 29) ^ 0x6a09e667f3bcc908 }

// Stream searches what a party sent for pieces, at every offset. It does nothing before Learn.
func (s *Scanner) Stream(b []byte, where func() string) {
	n := s.needles.Load()
	for ; n != nil && len(b) >= word; b = b[1:] {
		if w := wordAt(b); n.mayHold(w) && n.mayHold(scramble(w)) {
			s.mu.Lock()
			s.suspects[w] = where()
			s.mu.Unlock()
		}
	}
}

// piecesBothWays searches for little-endian and big-endian pieces. It reverses b.
func (s *Scanner) piecesBothWays(b []byte, where string) {
	s.Stream(b, func() string { return where })
	slices.Reverse(b)
	s.Stream(b, func() string { return where })
}

func (s *Scanner) number(w uint64, where string) {
	s.piecesBothWays(binary.LittleEndian.AppendUint64(nil, w), where)
}

// settle goes through the secrets once, to find which suspects are pieces.
func (s *Scanner) settle() {
	s.mu.Lock()
	suspects := s.suspects
	s.suspects = map[uint64]string{}
	s.mu.Unlock()
	if len(suspects) == 0 {
		return
	}
	for _, secret := range s.needles.Load().secrets {
		for offset := range piecesPerSecret {
			if where, seen := suspects[wordAt(secret.Bytes[offset:])]; seen {
				s.note("a piece of "+secret.Kind.String(), where)
				break
			}
		}
	}
}
