package party

import (
	"math/bits"
	"runtime"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/party/space"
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
	// OffloadRate is the load, in shares a second, from which a party hashes batches and
	// computes shares outside its mutex. Below it, that is not worth waking a core for.
	OffloadRate float64

	JournalQuota int64
	ResultsQuota int64
	NamesMemory  int64
	// BacklogMemory is for the records that wait for a slow disk, and RecentMemory for the latest signatures.
	BacklogMemory, RecentMemory int64
	// CopyingMemory is for telling which of a peer's signatures the party has.
	CopyingMemory int64
	// FreezesMemory is what frozen keys may take before no more are frozen.
	FreezesMemory int64
	// KeysMemory is what the keys may take before no more are made. The first BacklogForKeys of it comes out of BacklogMemory.
	KeysMemory, BacklogForKeys int64
	// KeyLimits is zero for those that suit KeysMemory.
	KeyLimits store.Limits
	Retention time.Duration
	StampLife time.Duration
}

// DefaultTuning suits a party with the given pool. Small pools get small
// blocks, so that every lane can lease to every coordinator.
func DefaultTuning(pool int) Tuning {
	return Tuning{
		Pool:          pool,
		BlockSize:     min(max(1<<bits.Len(uint(pool/2048)), 32), ident.MaxBlockSize),
		Cores:         runtime.GOMAXPROCS(0),
		OffloadRate:   40_000,
		JournalQuota:  space.NoQuota,
		ResultsQuota:  space.NoQuota,
		NamesMemory:   400 << 20,
		BacklogMemory: 640 << 20,
		RecentMemory:  32 << 20,
		CopyingMemory: 48 << 20,
		FreezesMemory: 96 << 20,
		Retention:     24 * time.Hour,
		StampLife:     10 * time.Minute,
	}
}

// plan divides the pool.
type plan struct {
	lanePairs    int // in each lane
	reservePairs int
	chunkBlocks  int
}

// maxLaneBlocks bounds the RAM that a large pool takes.
const maxLaneBlocks = 128

// plan puts a quarter of the pool in lanes. For 4-of-7 and five million, that
// is two seconds of 30,000 signatures a second in each of the party's 20.
func (t Tuning) plan(c ident.Cluster) plan {
	lanes := 1
	for k := 1; k < c.Threshold; k++ {
		lanes = lanes * (c.Parties - k) / k
	}
	blocks := min(max(t.Pool/4/lanes/t.BlockSize, 2), maxLaneBlocks)
	chunkBlocks := min(max(blocks/4, 1), 16)
	blocks = (blocks + chunkBlocks - 1) / chunkBlocks * chunkBlocks
	return plan{lanePairs: blocks * t.BlockSize, reservePairs: max(0, t.Pool-lanes*blocks*t.BlockSize), chunkBlocks: chunkBlocks}
}
