package disk

import (
	"os"
	"time"
)

// A sync waits for all that is ahead of it in the device's queue. So megabytes that nobody
// waits for go there in pieces, between which the log's commits pass (journal/two-commits-a-beat.md).
const (
	leastPiece = 128 << 10
	// mostPieces bounds the time of a trickle, so that it keeps up with any load.
	mostPieces = 16
	// Pieces begin this far apart. A disk that takes longer for each is given no pause.
	pieceEvery = 5 * time.Millisecond
)

// trickle writes data at an offset. It promises nothing about a power cut.
func trickle(f *os.File, offset int64, data []byte) error {
	size := max(len(data)/mostPieces, leastPiece)
	for len(data) >= 2*size {
		began := time.Now()
		n := size - int((offset+int64(size))%block) // so that no block is written twice
		if _, err := f.WriteAt(data[:n], offset); err != nil {
			return err
		}
		// The kernel reports a failed write only once, so the sync that follows would not.
		if err := writeOut(f, offset, int64(n)); err != nil {
			return err
		}
		data = data[n:]
		offset += int64(n)
		time.Sleep(pieceEvery - time.Since(began))
	}
	_, err := f.WriteAt(data, offset)
	return err
}
