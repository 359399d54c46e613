package party

import (
	"math/bits"
	"runtime"
	"time"

	"keelway.example/oncesig/internal/ident"
)

// Tuning sizes a party. None of it bears on safety.
type Tuning struct {
	// Pool is the number of nonce pairs to hold, in lanes and reserve together.
	Pool int
	// PoolStart, unless zero, pauses stocking at that level until the first spend in the cell.
	PoolStart int
	// BlockSize is the number of pairs in a block, up to ident.MaxBlockSize.
	BlockSize int
	// Cores bounds the refill jobs under way.
	Cores int

	JournalQuota int64
	ResultsQuota int64
	NamesMemory  int64
	Retention    time.Duration
	StampLife    time.Duration
}

// DefaultTuning suits a party with the given pool. Small pools get small
// blocks, so that every lane can lease to every coordinator.
func DefaultTuning(pool int) Tuning {
	return Tuning{
		Pool:         pool,
		BlockSize:    min(max(1<<bits.Len(uint(pool/2048)), 32), ident.MaxBlockSize),
		Cores:        runtime.GOMAXPROCS(0),
		JournalQuota: 1 << 30,
		ResultsQuota: 4 << 30,
		NamesMemory:  400 << 20,
		Retention:    24 * time.Hour,
		StampLife:    10 * time.Minute,
	}
}

// plan divides the pool.
type plan struct {
	lanePairs    int // in each lane
	reservePairs int
	chunkBlocks  int
}

// plan puts the whole pool in lanes, so no nonce reaches the disk.
func (t Tuning) plan(c ident.Cluster) plan {
	lanes := 1
	for k := 1; k < c.Threshold; k++ {
		lanes = lanes * (c.Parties - k) / k
	}
	blocks := max((t.Pool+lanes*t.BlockSize-1)/(lanes*t.BlockSize), 2)
	return plan{lanePairs: blocks * t.BlockSize, chunkBlocks: min(max(blocks/4, 1), 16)}
}
