package results

import "testing"

func FuzzPartID(f *testing.F) {
	f.Add(partID{number: 9}.path(logKind)[len(Dir)+1:])
	f.Fuzz(func(t *testing.T, file string) {
		if id, _, ok := parsePartID(file); ok && (id.number >= 1<<numberBits || len(file) != map[bool]int{true: 65, false: 68}[id.v1]) {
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
