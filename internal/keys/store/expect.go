package store

import (
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/prefetch"
)

// Expect fetches into the cache what Find will need for n keys: the slots, and then
// the shares on each one's path. Unless they are to sign, their IDs and groups will do.
func (t *Table) Expect(n int, signing bool, id func(int) *ident.Key) {
	var soon prefetch.List
	var paths [64][]atomic.Uint32
	for start := 0; start < n; start += len(paths) {
		group := paths[:min(n-start, len(paths))]
		for i := range group {
			if group[i] = t.byID.path(t.idHash(id(start + i))); len(group[i]) > 0 {
				prefetch.Start(&soon, &group[i][0])
			}
		}
		soon.Fetch()
		for _, path := range group {
			for i := 0; i < len(path) && path[i].Load() != 0; i++ {
				if share := t.at(path[i].Load() - 1); i == 0 && signing {
					prefetch.Whole(&soon, share)
				} else {
					prefetch.Start(&soon, &share.id)
					prefetch.Start(&soon, &share.group)
				}
			}
		}
	}
	soon.Fetch()
}

// path is the first few slots that a search for hash may try.
func (x *index) path(hash uint64) []atomic.Uint32 {
	slots := x[hash%uint64(len(x))].slots.Load()
	if slots == nil {
		return nil
	}
	path := (*slots)[hash>>32&uint64(len(*slots)-1):]
	return path[:min(len(path), 3)]
}
