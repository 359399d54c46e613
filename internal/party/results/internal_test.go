package results

import (
	"fmt"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/wire"
)

func FuzzPartID(f *testing.F) {
	f.Add(partID{number: 9, version: 1}.path(logKind)[len(Dir)+1:])
	f.Add(partID{number: 9, version: version}.path(logKind)[len(Dir)+1:])
	f.Add(partID{number: 9, version: version, source: 2, older: 5000}.path(indexKind)[len(Dir)+1:])
	f.Fuzz(func(t *testing.T, file string) {
		id, _, ok := parsePartID(file)
		length := map[int]int{1: 65, 2: 68, 3: 68}[id.version]
		if id.shared() {
			length = 19
		}
		if id.source != 0 {
			length += len(fmt.Sprintf("-1-%x", id.older))
		}
		if ok && (max(id.number, id.older) >= 1<<numberBits || id.source > ident.MaxParties || len(file) != length) {
			t.Fatalf("accepted %q", file)
		}
	})
}

// Backlog is how many records wait for the disk.
func Backlog(s *Store) int64 { return s.backlog.records }

// Has reports whether the table is open and knows the name.
func (t *Table) Has(name Name) bool {
	_, _, ok := t.Find(name)
	return ok && !t.closed
}

func BenchmarkTally(b *testing.B) {
	k := newKeys(Keys{Peers: map[ident.Party]seal.Key{2: {2}, 3: {3}, 4: {4}, 5: {5}, 6: {6}, 7: {7}}})
	var t tally
	for b.Loop() {
		t.add(&k, wire.Row{Signature: [64]byte{byte(t.rows)}})
	}
}

// Sections counts those that are in memory.
func (s *Store) Sections() (n int) {
	for _, h := range s.holdings {
		n += len(h.own)
	}
	return n
}
