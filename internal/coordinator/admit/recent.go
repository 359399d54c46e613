package admit

import (
	"hash/crc32"

	"keelway.example/oncesig/internal/base/ident"
)

// Recent remembers roughly the last few seconds of request IDs, so that repeats can be queued
// behind new work. It may err either way. Its zero value is empty.
type Recent [1 << 16]uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (t *Recent) slot(id *ident.RequestID) (*uint32, uint32) {
	mark := crc32.Checksum(id.Stamp.Panel[:4], castagnoli)
	for i := range len(id.Name) {
		mark = castagnoli[byte(mark)^id.Name[i]] ^ mark>>8
	}
	return &t[mark%uint32(len(t))], mark
}

// Note remembers an ID, and reports whether it was there already.
func (t *Recent) Note(id *ident.RequestID) (seen bool) {
	slot, mark := t.slot(id)
	seen, *slot = *slot == mark, mark
	return seen
}

// Forget undoes Note.
func (t *Recent) Forget(id *ident.RequestID) {
	if slot, mark := t.slot(id); *slot == mark {
		*slot = 0
	}
}
