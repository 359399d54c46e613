package spill

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestRecordsComeBackInOrderWhateverFitsInMemory(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	for _, memory := range []int{1, 500, 10_000, 0} {
		s := &Sorter{Memory: memory}
		random := rand.New(rand.NewPCG(1, 1))
		var want [][]byte
		for range 3 {
			for range 500 {
				record := make([]byte, random.IntN(14))
				for i := range record {
					record[i] = byte(random.IntN(2))
				}
				s.Add(record)
				want = append(want, record)
			}
			slices.SortFunc(want, bytes.Compare)
			var got [][]byte
			for record := range s.All() {
				got = append(got, bytes.Clone(record))
			}
			if s.Err() != nil || s.Len() != len(want) || !slices.EqualFunc(got, want, bytes.Equal) {
				t.Fatalf("in %d bytes, %d records gave %d, or another order: %v", memory, len(want), len(got), s.Err())
			}
		}
		c := s.Cursor()
		if !c.Find([]byte{0, 1}) || c.Find([]byte{0, 2}) || !c.Find([]byte{1}) || c.Find([]byte{2}) {
			t.Errorf("in %d bytes, a cursor finds the wrong prefixes", memory)
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("a kill would leave %v", left)
		}
		s.Close()
	}
}

func TestATableFindsEveryRecordWithAPrefix(t *testing.T) {
	prefix := func(n int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }
	records := func(n int) int { return n % 3 * n } // up to several pages
	for _, memory := range []int{10_000, 0} {
		s := &Sorter{Memory: memory}
		for n := range 300 {
			for i := range records(n) {
				s.Add(binary.BigEndian.AppendUint16(prefix(n), uint16(i)))
			}
		}
		table, err := s.Table()
		if err != nil {
			t.Fatal(err)
		}
		for n := range 301 {
			found, err := table.Find(prefix(n))
			if err != nil || len(found) != records(n) || !slices.IsSortedFunc(found, bytes.Compare) {
				t.Fatalf("in %d bytes, it finds %d of %d records, or in another order: %v", memory, len(found), records(n), err)
			}
		}
	}
}

func TestTheFileShowsNoRecord(t *testing.T) {
	s := &Sorter{Memory: 1}
	defer s.Close()
	s.Add([]byte("private"))
	stored, err := io.ReadAll(io.NewSectionReader(s.file, 0, 100))
	if err != nil || len(stored) == 0 || bytes.Contains(stored, []byte("private")) {
		t.Errorf("it holds %q: %v", stored, err)
	}
}

func TestASorterWithNowhereToWriteSaysSo(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	s := &Sorter{Memory: 1}
	s.Add([]byte("a"))
	if s.Cursor().Valid() || s.Err() == nil {
		t.Error("it passes for sound")
	}
}

func BenchmarkSort(b *testing.B) {
	var s Sorter
	defer s.Close()
	random := rand.NewChaCha8([32]byte{})
	record := make([]byte, 24)
	for range b.N {
		_, _ = random.Read(record)
		s.Add(record)
	}
	for c := s.Cursor(); c.Valid(); {
		c.Next()
	}
}
