package results

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
)

func TestAnOverfullBucketSpills(t *testing.T) {
	box, name := seal.NewBox(&seal.Key{}, 1, 0), Name{7}
	var entries []entry
	var want []uint32
	for i := range uint32(3 * bucketEntries) {
		entries, want = append(entries, entry{tagOf(name.key()), i}), append(want, i)
	}
	index := buildIndex(box, partID{}, entries)
	got, err := searchIndex(new(pages.Reader), image(index), box, partID{}, int64(len(index)), name, map[int][]byte{})
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d offsets, %v", len(got), err)
	}
}

func FuzzPage(f *testing.F) {
	name := Name{1}
	f.Add(appendRow(make([]byte, headBytes), &Record{Name: name}))
	f.Add(codec.Append(nil, (&pageDetails{{hasMessage: true, message: []byte("hello")}, {large: extent{1, 2}}}).fields))
	f.Add(codec.Append(append(name[:], 0, 0, 0, 130), new(Record).fieldsV1))
	f.Fuzz(func(t *testing.T, page []byte) {
		findV1(page, name)
		if r, i := findRow(page, name); r != nil && !bytes.HasPrefix(page[headBytes+i*rowBytes:], appendRow(nil, r)) {
			t.Fatal("a row that was read is stored otherwise")
		}
		var read, again pageDetails
		if codec.Decode(page, read.fields) == nil && (codec.Decode(codec.Append(nil, read.fields), again.fields) != nil || !reflect.DeepEqual(read, again)) {
			t.Fatal("details do not survive a round trip")
		}
	})
}

func FuzzIndex(f *testing.F) {
	box, name := seal.NewBox(&seal.Key{}, 1, 0), Name{7}
	f.Add(buildIndex(box, partID{}, []entry{{tagOf(name.key()), 42}}))
	f.Fuzz(func(t *testing.T, index []byte) {
		got, err := searchIndex(new(pages.Reader), image(index), box, partID{}, int64(len(index)), name, map[int][]byte{})
		if err == nil && !slices.Equal(got, []uint32{42}) {
			t.Fatalf("a forged index gave %v", got)
		}
	})
}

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
