package curve

import (
	"crypto/sha512"
	"slices"
)

// maxPadding is the room that an input keeps for its end mark and length.
const maxPadding = sha512.BlockSize + 16

// Hasher computes SHA-512 digests reduced to scalars, several at a time where
// the CPU allows. It is for public input. The zero value is ready, and keeps its
// buffers for reuse.
type Hasher struct {
	inputs  [maxLanes][]byte
	results [maxLanes]*Scalar
	queued  int
}

// Add queues the hash of the parts, joined. The result is in dst once Flush has
// returned, or sooner.
func (h *Hasher) Add(dst *Scalar, parts ...[]byte) {
	input := h.inputs[h.queued][:0]
	for _, part := range parts {
		input = append(input, part...)
	}
	h.inputs[h.queued], h.results[h.queued] = slices.Grow(input, maxPadding), dst
	if h.queued++; h.queued == maxLanes {
		h.Flush()
	}
}

// Flush finishes the hashes that are queued.
func (h *Hasher) Flush() {
	var digests [maxLanes][sha512.Size]byte
	inputs := h.inputs[:h.queued]
	sum512(digests[:], inputs)
	for i := range inputs {
		*h.results[i] = varTimeWide(&digests[i])
	}
	clear(h.results[:])
	h.queued = 0
}

func sumEach512(digests [][sha512.Size]byte, inputs [][]byte) {
	for i, input := range inputs {
		digests[i] = sha512.Sum512(input)
	}
}
