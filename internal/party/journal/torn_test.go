package journal_test

import (
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/party/journal"
)

// A write in place may reach the disk a sector at a time, in any order, over zeros.
func TestAPowerCutThatTearsAWriteInPlaceCostsThatGroupAlone(t *testing.T) {
	const sector = 512
	random := rand.New(rand.NewPCG(1, 2))
	r := newRig(t, 1<<30)
	for round := range uint64(150) {
		r.append(1)
		r.flush() // so no checkpoint is due
		for range 1 + random.IntN(3) {
			r.append(1 + random.IntN(20))
			r.host.Run()
		}
		files := r.disk.Files()
		name := files[len(files)-1].Name // the log's
		before, _ := r.disk.Read(name)
		r.journal.Append(entry(0, random.IntN(30)), func(uint64, error) {}) // the power fails before anyone hears
		r.host.Run()
		after, _ := r.disk.Read(name)
		left := append(before, make([]byte, len(after)-len(before)+random.IntN(2)*100_000)...)
		for at := len(before) / sector * sector; at < len(after); at += sector {
			if random.IntN(3) > 0 {
				copy(left[at:], after[at:min(at+sector, len(after))])
			}
		}
		_ = r.disk.Replace(name, left)
		r.restart(round + 1)
		if length := r.journal.Length(); length < r.highest || length > r.highest+1 || r.journal.Damaged() != "" {
			t.Fatalf("round %d: length %d after %d was confirmed; damaged: %q", round, length, r.highest, r.journal.Damaged())
		}
	}
	r.chain()
}

func TestDamageInsideTheLastFileIsNoCrash(t *testing.T) {
	r := newRig(t, 1<<30)
	for range 3 {
		r.append(5)
		r.flush()
	}
	name := journal.Segment{}.Name()
	r.disk.Corrupt(name, uint64(r.disk.Used()/2*8))
	if r.restart(1); r.journal.Damaged() != name || r.journal.Length() != 3 {
		t.Fatalf("length %d; damaged: %q", r.journal.Length(), r.journal.Damaged())
	}
}
