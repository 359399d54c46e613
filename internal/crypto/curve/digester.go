package curve

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	digestLanes = 16
	// digestRoom is the longest padded input that waits for a lane. Any Solana transaction fits.
	digestRoom    = 20 * sha256.BlockSize
	digestPadding = 9 // at the least: an end mark and a length
)

// Digester computes SHA-256 digests of short inputs, sixteen at a time where the
// CPU allows. Its time depends only on their lengths, and it erases its copies of
// them. The zero value is ready; it takes 20 KB, so keep one.
type Digester struct {
	inputs  [digestLanes][digestRoom]byte
	lengths [digestLanes]int
	results [digestLanes]*[sha256.Size]byte
	queued  int
}

// Add queues the hash of the input, which the caller may then reuse. The result
// is in dst once Flush has returned, or sooner.
func (d *Digester) Add(dst *[sha256.Size]byte, input []byte) {
	if !wideHashes || len(input) > digestRoom-digestPadding {
		*dst = sha256.Sum256(input)
		return
	}
	lane := d.queued
	room := &d.inputs[lane]
	d.lengths[lane], d.results[lane] = copy(room[:], input), dst
	room[len(input)] = 0x80
	binary.BigEndian.PutUint64(room[d.blocks(lane)*sha256.BlockSize-8:], 8*uint64(len(input)))
	if d.queued++; d.queued == digestLanes {
		d.Flush()
	}
}

func (d *Digester) blocks(lane int) int {
	return (d.lengths[lane] + digestPadding + sha256.BlockSize - 1) / sha256.BlockSize
}

// Flush finishes the hashes that are queued.
func (d *Digester) Flush() {
	together := vectorSum256(d)
	for lane := range d.queued {
		if !together {
			*d.results[lane] = sha256.Sum256(d.inputs[lane][:d.lengths[lane]])
		}
		clear(d.inputs[lane][:d.blocks(lane)*sha256.BlockSize])
		d.results[lane] = nil
	}
	d.queued = 0
}
