package store

import (
	"slices"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/prefetch"
)

const (
	cacheWays = 4
	// LoadWait is the longest that requests wait for the keys of some of them.
	LoadWait = 200 * time.Millisecond
	// loadJobTime is about how long one job reads. Keys that the kernel has cached then share a wake-up, and others are read side by side.
	loadJobTime = 2 * time.Millisecond
	maxAbsent   = 8192
)

// cacheSet fills one cache line. A tag only spares a look at a share that is another key's.
type cacheSet struct {
	shares [cacheWays]slot
	tags   [cacheWays]atomic.Uint32
	used   [cacheWays]atomic.Bool // since the set last made room
}

// shareCache has the shares that were lately read from the index. Steps change it, and jobs may read it meanwhile.
type shareCache struct {
	sets atomic.Pointer[[]cacheSet] // nil until the first is read

	// For steps only.
	used     int
	hand     int
	readTime time.Duration      // for one key, lately
	absent   map[ident.Key]bool // from the index
}

func (c *shareCache) set(hash uint64) *cacheSet {
	sets := c.sets.Load()
	if sets == nil {
		return nil
	}
	return &(*sets)[(hash>>32)*uint64(len(*sets))>>32]
}

func (set *cacheSet) find(hash uint64, id *ident.Key) *Share {
	for i := 0; set != nil && i < cacheWays; i++ {
		if s := set.shares[i].Load(); s != nil && set.tags[i].Load() == uint32(hash) && s.id == *id {
			if !set.used[i].Load() {
				set.used[i].Store(true)
			}
			return s
		}
	}
	return nil
}

// remember caches a share, in place of one that has not been found again lately.
func (st *Store) remember(s *Share) {
	c := &st.cache
	if c.sets.Load() == nil {
		c.sets.Store(new(make([]cacheSet, 1+st.limits.Shares/cachedMemory/cacheWays)))
	}
	hash := st.keyHash(s)
	set := c.set(hash)
	if set.find(hash, &s.id) != nil {
		return
	}
	way := 0
	for way < cacheWays && set.shares[way].Load() != nil {
		way++
	}
	if way < cacheWays {
		c.used++
	}
	for turn := 0; way == cacheWays; turn++ {
		c.hand = (c.hand + 1) % cacheWays
		if !set.used[c.hand].Swap(false) || turn == cacheWays {
			way = c.hand
		}
	}
	set.shares[way].Store(s)
	set.tags[way].Store(uint32(hash))
}

// Cached returns the party's share of a key if that is in RAM, and otherwise nil. It is safe in jobs.
func (st *Store) Cached(id ident.Key) *Share {
	if s := st.find(id); s != nil {
		return s
	}
	hash := st.idHash(&id)
	return st.cache.set(hash).find(hash, &id)
}

// Lacks reports whether the party is known to have no share of a key. If that takes
// a read, it reports false and starts one, so that it can say so when it is asked again.
func (st *Store) Lacks(id ident.Key) bool {
	if st.Cached(id) != nil {
		return false
	}
	if len(st.segments) == 0 || st.cache.absent[id] {
		return true
	}
	st.Load([]ident.Key{id}, func([]Loaded) {})
	return false
}

// Loaded is what a read has shown of one key. Its zero value shows nothing: the read failed, or took too long.
type Loaded struct {
	Share  *Share
	Absent bool // the party looked, and has no share
}

// Unread reports whether the party may or may not have the key.
func (l Loaded) Unread() bool { return l == Loaded{} }

// Load passes done what the party has of each key. It does so before it returns if there is no index, and otherwise within LoadWait.
func (st *Store) Load(ids []ident.Key, done func([]Loaded)) {
	loaded := slices.Repeat([]Loaded{{Absent: len(st.segments) == 0}}, len(ids))
	jobs := 1
	finish := func() {
		if done == nil {
			return
		}
		for i, id := range ids {
			if s := st.find(id); s != nil { // of two sharings, the table has the one to use
				loaded[i] = Loaded{Share: s}
			}
		}
		once := done
		done = nil
		once(loaded)
	}
	ended := func() {
		jobs--
		if jobs == 0 {
			finish()
		}
	}
	each := int(max(loadJobTime/max(st.cache.readTime, 1), 1))
	each = max(each, len(ids)/LookupsAtOnce)
	for first := 0; first < len(ids) && len(st.segments) > 0; first += each {
		jobs++
		st.loadSome(ids[first:min(first+each, len(ids))], func(found []*Share) {
			for i := 0; i < len(found) && done != nil; i++ {
				loaded[first+i] = Loaded{Share: found[i], Absent: found[i] == nil}
			}
			ended()
		})
	}
	ended()
	if done != nil {
		st.host.After(LoadWait, finish)
	}
}

// loadSome passes done a share or nil for each key that comes before any error.
func (st *Store) loadSome(ids []ident.Key, done func([]*Share)) {
	found := make([]*Share, 0, len(ids))
	var took time.Duration
	st.search(&st.loads, func(x searcher) error {
		began := st.host.Clock()
		defer func() { took = st.host.Clock() - began }()
		for _, id := range ids {
			s, err := x.share(id)
			if err != nil {
				return err
			}
			found = append(found, s)
		}
		return nil
	}, func(error) {
		c := &st.cache
		c.readTime += (took/time.Duration(len(ids)) - c.readTime) / 8
		if len(c.absent) > maxAbsent {
			clear(c.absent)
		}
		for i, s := range found {
			if s != nil {
				st.remember(s)
			} else {
				c.absent[ids[i]] = true
			}
		}
		done(found)
	})
}

// Expect fetches into the CPU's cache what Cached will need for n keys: the slots, and then
// the shares on each one's path. Unless they are to sign, their IDs and groups will do.
func (st *Store) Expect(n int, signing bool, id func(int) *ident.Key) {
	var soon prefetch.List
	var hashes [64]uint64
	expect := func(s *Share, likely bool) {
		if likely && signing {
			prefetch.Whole(&soon, s)
		} else {
			prefetch.Start(&soon, &s.group)
			prefetch.Start(&soon, &s.position)
		}
	}
	for start := 0; start < n; start += len(hashes) {
		group := hashes[:min(n-start, len(hashes))]
		for i := range group {
			group[i] = st.idHash(id(start + i))
			if path := st.byKey.path(group[i]); len(path) > 0 {
				prefetch.Start(&soon, &path[0])
			}
			if set := st.cache.set(group[i]); set != nil {
				prefetch.Start(&soon, set)
			}
		}
		soon.Fetch()
		for _, hash := range group {
			path := st.byKey.path(hash)
			for i := 0; i < len(path) && path[i].Load() != nil; i++ {
				expect(path[i].Load(), i == 0)
			}
			set := st.cache.set(hash)
			for i := 0; set != nil && i < cacheWays; i++ {
				if s := set.shares[i].Load(); s != nil && set.tags[i].Load() == uint32(hash) {
					expect(s, true)
				}
			}
		}
	}
	soon.Fetch()
}

// path is the first few slots that a search for hash may try.
func (x *hashTable) path(hash uint64) []slot {
	slots := x[hash%uint64(len(x))].slots.Load()
	if slots == nil {
		return nil
	}
	path := (*slots)[hash>>32&uint64(len(*slots)-1):]
	return slices.Clip(path[:min(len(path), 3)])
}
