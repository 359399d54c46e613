package store

import "cmp"

// What the store keeps in RAM, beside the text of the labels.
const (
	shareMemory = 320 // with its slots in both hash tables just after they have doubled, and its place in the order of listings
	runMemory   = 800 // with its entries in the maps of runs and of transcripts
	// runWeight is what a run counts for toward a checkpoint. It is more, since each link to a party lists and tracks every recent run.
	runWeight = 3 << 10
	// lockCopies is how many times its transcript's bytes a lock takes, with the decoded points and the shares.
	lockCopies = 3
	// cachedMemory is for a share in the cache, with a group and a label of usual length.
	cachedMemory = 320
)

// Limits bound what a store keeps in RAM, in bytes.
type Limits struct {
	Recent  int64 // runs that are not in the index yet; up to three times as much while it catches up
	Pages   int64 // of the index
	Shares  int64 // read from the index
	Segment int64 // the largest file that a merge makes; the merge holds a hundredth as much in RAM
}

// LimitsFor shares out some memory, or the usual amount if that is zero.
func LimitsFor(memory int64) Limits {
	memory = cmp.Or(memory, 512<<20)
	return Limits{Recent: min(memory/12, 24<<20), Pages: memory / 3, Shares: memory / 8, Segment: min(16*memory, 2<<30)}
}

func sharesMemory(shares []Share) int64 {
	bytes := len(shares) * shareMemory
	for i := range shares {
		bytes += len(shares[i].label)
	}
	return int64(bytes)
}

// Pinned is about how much RAM the locks, and the runs and shares outside the caches, take, and no less.
func (st *Store) Pinned() int64 {
	pinned := st.memory + int64(len(st.resident))*runMemory
	for _, l := range st.locks {
		if l.Transcript.Makes() && !st.Expects(l.Transcript.ID) { // runs under way have bounds of their own
			pinned += runMemory + lockCopies*int64(len(l.Transcript.Bytes))
		}
	}
	return pinned
}

// Overfull reports whether the unsettled runs are more than the recent ones may be.
func (st *Store) Overfull() bool {
	return int64(len(st.Unsettled()))*runWeight > st.limits.Recent
}

// Memory is Pinned with the caches.
func (st *Store) Memory() int64 {
	return st.Pinned() + st.Files.index.Cache.Used() + int64(st.cache.used)*cachedMemory
}
