package keys

import (
	"sync/atomic"

	"keelway.example/oncesig/internal/protocol/ident"
)

// touchGroup is about as many cache misses as a core keeps open.
const touchGroup = 32

// Expect fetches into the cache what Find will need for n keys. Loads that do
// not depend on one another miss together, where each Find waits for its own.
func (k *Holder) Expect(n int, id func(int) *ident.Key) {
	t := k.table
	for start := 0; start < n; start += touchGroup {
		var slots [touchGroup]*atomic.Uint32
		for i := range min(n-start, touchGroup) {
			slots[i] = t.byID.home(t.idHash(id(start + i)))
		}
		var positions [touchGroup]uint32
		for i, slot := range slots {
			if slot != nil {
				positions[i] = slot.Load()
			}
		}
		for _, v := range positions {
			if v != 0 {
				s := t.at(v - 1)
				t.touched += s.Point[0] + s.Public[0] + s.id[0] + s.labelSize
			}
		}
	}
}

// home is the first slot on hash's path, or nil.
func (x *index) home(hash uint64) *atomic.Uint32 {
	slots := x[hash%uint64(len(x))].slots.Load()
	if slots == nil {
		return nil
	}
	return &(*slots)[hash>>32&uint64(len(*slots)-1)]
}
