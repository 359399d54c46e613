package index

import (
	"slices"
	"sync"
	"sync/atomic"
)

// entryBytes is what a cached page takes beside its own bytes.
const entryBytes = 160

// Cache bounds the branches and filters that stay in RAM. Leaves are left to the kernel's cache.
// The oldest page goes first, so that a hit takes no lock and writes nothing.
type Cache struct {
	Limit int64 // bytes

	used    atomic.Int64
	mu      sync.Mutex
	entries []entry // oldest first
}

type entry struct {
	of    *Segment
	bytes int64
	drop  func()
}

// Used is the bytes that it holds.
func (c *Cache) Used() int64 { return c.used.Load() }

func keep[T any](s *Segment, slot *atomic.Pointer[T], page *T, bytes int) {
	c := &s.dir.Cache
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slot.CompareAndSwap(nil, page) {
		return
	}
	e := entry{s, int64(bytes + entryBytes), func() { slot.Store(nil) }}
	c.entries = append(c.entries, e)
	c.used.Add(e.bytes)
	for c.Used() > c.Limit {
		c.drop(c.entries[0])
		c.entries[0] = entry{}
		c.entries = c.entries[1:]
	}
}

func (c *Cache) drop(e entry) {
	e.drop()
	c.used.Add(-e.bytes)
}

// Forget drops the pages of a segment that is read no more.
func (c *Cache) Forget(s *Segment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(e entry) bool {
		if e.of == s {
			c.drop(e)
		}
		return e.of == s
	})
}
