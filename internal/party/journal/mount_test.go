package journal_test

import (
	"bytes"
	"testing"
	"time"

	"keelway.example/oncesig/internal/party/journal"
)

// The party starts on an empty mount point. The volume comes before its first record, or after some.
func TestAVolumeThatIsMountedLateKeepsItsRecords(t *testing.T) {
	for _, before := range []int{0, 3} {
		volume := newRig(t, 1<<30)
		for run := range uint64(3) {
			volume.restart(run + 1)
			for range 10 {
				volume.append(2)
				volume.host.Run()
			}
		}
		r := newRig(t, 1<<30)
		for range before {
			r.append(1)
			r.host.Run()
		}
		volume.restart(4)
		volume.host.Run()
		volume.append(2) // to a segment that only its log has
		volume.host.Run()
		held := map[string][]byte{}
		for _, f := range volume.disk.Files() {
			held[f.Name], _ = volume.disk.Read(f.Name)
			_ = r.disk.Replace(f.Name, held[f.Name])
		}
		for range 3 {
			r.append(1)
			r.host.Advance(time.Second)
		}
		for name, want := range held {
			if got, _ := r.disk.Read(name); !bytes.Equal(got, want) {
				t.Errorf("after %d records, %s was written over", before, name)
			}
		}
		files, _ := r.disk.List(journal.Dir)
		if len(files) != len(held)+1 || r.journal.Err() != nil || r.journal.Damaged() == "" {
			t.Errorf("after %d records, it has files %v, error %v and damage %q", before, files, r.journal.Err(), r.journal.Damaged())
		}
		if r.restart(9); r.journal.Length() != uint64(before+3) {
			t.Errorf("after %d records and 3 more, its length is %d", before, r.journal.Length())
		}
	}
}
