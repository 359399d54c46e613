package results_test

import (
	"path"
	"testing"
	"time"

	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/protocol/wire"
)

const storedRows = 400

// stored is a rig with one log of an earlier run, and that log's name and content.
func stored(t *testing.T) (r *rig, name string, content []byte) {
	r = newRig(t, 1<<30)
	r.fill(1, storedRows)
	r.host.Advance(time.Minute)
	r.restart(2)
	r.host.Advance(time.Second)
	name = r.files(".log")[0]
	content, _ = r.disk.Read(name)
	return r, name, content
}

// meetDamage reads every row, and lets the store act on what it finds.
func (r *rig) meetDamage() (signatures int) {
	signatures, _ = r.count(1, 0, storedRows)
	r.host.Advance(3 * time.Second)
	return signatures
}

func (r *rig) readForPeer() (got results.Stretch) {
	r.store.Read(stamp(1), wire.Position{}, storedRows, func(wire.Row) {}, func(s results.Stretch) { got = s })
	r.host.Advance(2 * time.Second)
	return got
}

func TestLostFilesTakeNoRoom(t *testing.T) {
	r, _, _ := stored(t)
	for _, name := range r.files("") {
		_ = r.disk.Remove(name)
	}
	if r.meetDamage(); r.store.Bytes() > r.disk.Used() {
		t.Errorf("it counts %d bytes, and has %d", r.store.Bytes(), r.disk.Used())
	}
}

func TestALogThatIsPutBackIsServedAgain(t *testing.T) {
	for _, missing := range []bool{false, true} {
		for _, restarts := range []bool{false, true} {
			r, name, content := stored(t)
			if r.disk.Corrupt(name, 8*20_000); missing {
				_ = r.disk.Remove(name)
			}
			r.store.LimitClosed(1)
			r.meetDamage()
			if _ = r.disk.Replace(name, content); restarts {
				r.restart(3)
			} else {
				r.host.Advance(2 * time.Minute)
			}
			r.expectSignatures("with the log back", 1, 0, storedRows, storedRows)
		}
	}
}

func TestALogThatIsCutShortLosesOnlyItsEnd(t *testing.T) {
	for name, read := range map[string]func(*rig) int{
		"a lookup": (*rig).meetDamage,
		"a peer":   func(r *rig) int { return r.readForPeer().Rows },
	} {
		r, log, content := stored(t)
		r.disk.Truncate(log, int64(len(content)-1))
		for range 2 { // before it is scanned, and after
			if got := read(r); got < storedRows-page.Rows || r.store.Losses() != 1 {
				t.Errorf("%s gets %d rows, and the store counts %d losses", name, got, r.store.Losses())
			}
		}
	}
}

func TestDamageThatNoReadMeetsIsFoundEachTime(t *testing.T) {
	r, name, _ := stored(t)
	for losses, at := range []uint64{20_000, 30_000, 0} {
		if r.host.Advance(3 * time.Minute); r.store.Losses() != losses || (r.store.Damaged() == name) != (losses > 0) {
			t.Fatalf("after %d faults it counts %d losses, and names %q", losses, r.store.Losses(), r.store.Damaged())
		}
		r.disk.Corrupt(name, 8*at)
	}
}

func TestAnUnreadableLogHoldsUpNoOther(t *testing.T) {
	r, name, _ := stored(t)
	r.fill(2, 10)
	d := r.reopen(name)
	for range 4 {
		r.readForPeer()
	}
	question := &wire.ListStamps{All: true}
	if listed := r.list(question); !r.store.Counted() || r.store.Unreadable() == nil || listed[stamp(1)] != 0 || listed[stamp(2)] != 10 || !r.unread(1, 1) {
		t.Fatalf("it is counted: %v, lists %d stamps, and fails with %v", r.store.Counted(), len(listed), r.store.Unreadable())
	}
	r.store.List(2, question, func(list *wire.StampList) {
		if list != nil && !list.More {
			t.Error("a peer is told that it has been given everything")
		}
	})
	d.suffix = ""
	if r.host.Advance(10 * time.Second); r.store.Unreadable() != nil || r.list(question)[stamp(1)] != storedRows {
		t.Errorf("the disk reads again, and the peer is not given the rest: %v", r.store.Unreadable())
	}
}

func TestARuinedLogGivesWayToCopies(t *testing.T) {
	for _, ruined := range []bool{false, true} {
		r, name, content := stored(t)
		if ruined {
			_ = r.disk.Replace(name, make([]byte, len(content)))
		}
		r.meetDamage()
		r.store.Receive(stamp(2), 2, 0).Put(make([]wire.Row, 100), func(bool) {})
		r.host.Advance(time.Minute)
		var signatures int64
		for _, f := range r.disk.Files() {
			if ext := path.Ext(f.Name); ext == ".log" || ext == ".idx" {
				signatures += f.Size
			}
		}
		r.store.SetRoom(signatures, 0)
		if r.store.Takes(stamp(2), 2, 0) != ruined || r.store.LeftOut().Has(2) == ruined {
			t.Errorf("with the log ruined: %v, it leaves out copies from %v", ruined, r.store.LeftOut())
		}
		if r.host.Advance(retention); r.store.LeftOut() != 0 {
			t.Error("it misses copies that have expired")
		}
	}
}
