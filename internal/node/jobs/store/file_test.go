package store

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/caller/job"
)

var recordOfVersion1 = []byte("\x07" + strings.Repeat("d", 32) + strings.Repeat("k", 32) + "\x04path\x02id\x03end")

func readSound(fields []byte) (record, error) {
	return readRecord(nil, slices.Concat(fields, checksum(nil, fields)))
}

func TestARecordOfVersion1StillOpens(t *testing.T) {
	r, err := readSound(recordOfVersion1)
	if err != nil || r.written != 7 || r.Digest[31] != 'd' || r.Key[0] != 'k' || r.Path != "path" || r.ID != "id" || string(r.End) != "end" {
		t.Errorf("got %+v and %v", r, err)
	}
}

func FuzzARecord(f *testing.F) {
	f.Add(recordOfVersion1)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, value []byte) {
		r, err := readSound(value)
		if err == nil && (r.ID == "" || !bytes.Equal(codec.Append(nil, r.fields), value)) {
			t.Errorf("%x was read as %+v", value, r)
		}
	})
}

func TestAFlippedBitHidesAndChangesNoJob(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	f := &file{path: filepath.Join(t.TempDir(), "jobs.db"), id: "ours"}
	_, err := f.create(t.Context(), f.id)
	must(err)
	var writes []Write
	for n := range 40 { // which fill several leaves
		writes = append(writes, Write{namespace: "n", Name: fmt.Sprint("payout-", 10+n), Next: Row{State: job.State{ID: "stored-id"}}})
	}
	_, err = f.swap(t.Context(), writes)
	must(err)
	whole, err := os.ReadFile(f.path)
	must(err)
	places := []int{40, os.Getpagesize() + 40, bytes.Index(whole, []byte("stored-id"))}
	for at := range whole {
		if bytes.HasSuffix(whole[:at], []byte("payout-")) {
			places = append(places, at)
		}
	}
	for _, at := range places {
		for _, bit := range []byte{0x20, 0x40} { // which move a name down, and up
			damaged := bytes.Clone(whole)
			damaged[at] ^= bit
			must(os.WriteFile(f.path, damaged, 0o600))
			f.damaged.Store(nil)
			for _, w := range writes {
				rows, err := f.swap(t.Context(), []Write{{namespace: "n", Name: w.Name}})
				if err == nil && rows[0].ID != w.Next.ID {
					t.Fatalf("with byte %d changed, %s has the ID %q", at, w.Name, rows[0].ID)
				}
			}
		}
	}
}
