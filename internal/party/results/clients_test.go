package results_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
)

const modestRows, floodRows = 20, 1000 // under each stamp

// mixed stores a modest client's records, which are the first by number, in the same pages as a flood.
func (r *rig) mixed(s int) *results.Table {
	var recs []results.Record
	for i := range floodRows {
		if every := floodRows / modestRows; i%every == 0 {
			recs = append(recs, record(s, i/every))
			recs[len(recs)-1].Client = page.Tag{1}
		}
		recs = append(recs, record(s, modestRows+i))
		recs[len(recs)-1].Client = page.Tag{2}
	}
	table := r.store.Begin(stamp(s))
	table.Put(recs)
	r.host.Advance(time.Second)
	return table
}

func (r *rig) flood(from, to int) {
	for s := from; s < to; s++ {
		r.mixed(s).Close()
	}
	r.host.Advance(time.Second)
}

func (r *rig) keepsTheModest(when string, stamps int) {
	r.Helper()
	for s := range stamps {
		r.expectSignatures(when, s, 0, modestRows, modestRows)
	}
	if r.store.Bytes() > r.quota || r.store.Full() != "" || r.store.Damaged() != "" {
		r.Fatalf("%s: %d bytes, full: %q, damaged: %q", when, r.store.Bytes(), r.store.Full(), r.store.Damaged())
	}
}

func TestAFloodCostsNoOtherClientASignature(t *testing.T) {
	for _, sections := range []int{3, 1000} { // with shelves and without
		r := newRig(t, 1<<20)
		for run := range 3 {
			r.store.LimitClosed(sections)
			r.flood(25*run, 25*(run+1))
			r.keepsTheModest("after a flood", 25*(run+1))
			r.expectSignatures("its oldest", 25*run, modestRows, floodRows, 0)
			r.expectSignatures("its newest", 25*run+24, 0, floodRows, floodRows)
			r.restart(uint64(run + 2))
		}
		r.host.Advance(retention + time.Minute)
		if r.store.Bytes() > 0 {
			t.Errorf("%d bytes outlast the retention", r.store.Bytes())
		}
	}
}

func TestAFloodsOpenStampsLeaveOthersTheirRoom(t *testing.T) {
	r := newRig(t, 1<<20)
	r.fill(100, 3000) // three tenths of the room, with no client's tag, as in an earlier release
	var open []*results.Table
	for s := 0; r.store.Full() == "" && !r.store.Refuses(page.Tag{2}); s++ {
		open = slices.Insert(open, 0, r.mixed(s))
	}
	if r.store.Bytes() > r.quota || r.store.Full() != "" || r.store.Refuses(page.Tag{1}) {
		t.Fatalf("it has taken work up to %d bytes, or refuses others than the flood: %q", r.store.Bytes(), r.store.Full())
	}
	for table := range r.store.Crowding(slices.Values(open)) {
		table.Close()
	}
	r.flood(len(open), 20)
	r.keepsTheModest("once stamps have closed", 20)
	r.expectSignatures("the earlier client", 100, 0, 3000, 3000)
}

func TestAPeersReadGoesOnInAThinnedFile(t *testing.T) {
	readWhileThinned(t, 0) // and merged with the next
	readWhileThinned(t, time.Minute)
}

func readWhileThinned(t *testing.T, pause time.Duration) {
	r := newRig(t, 1<<20)
	r.flood(0, 1)
	r.host.Advance(pause)
	seen := map[wire.Row]bool{}
	last := results.Stretch{More: true}
	for turn := 0; last.More; turn++ {
		r.store.Read(stamp(0), last.Next, 50, func(row wire.Row) { seen[row] = true }, func(s results.Stretch) { last = s })
		if r.host.Run(); turn == 0 {
			r.flood(1, 20)
		}
	}
	for i := range modestRows {
		if !seen[wire.Row{Signature: record(0, i).Result.Signature, Client: page.Tag{1}}] {
			t.Errorf("row %d was passed over: %v", i, last.Err)
		}
	}
}

func TestACrashBetweenTwoEditionsLosesNothing(t *testing.T) {
	r := newRig(t, 1<<20)
	r.flood(0, 5)
	r.host.Advance(time.Minute)
	files, _ := r.disk.List(results.Dir)
	old := map[string][]byte{}
	for _, f := range files {
		old[results.Dir+"/"+f.Name], _ = r.disk.Read(results.Dir + "/" + f.Name)
	}
	r.flood(5, 20)
	var err error
	for name, data := range old {
		err = errors.Join(err, r.disk.Replace(name, data))
	}
	r.quota *= 2
	r.restart(2)
	r.keepsTheModest("after the crash", 20)
	if rows := r.store.Describe(2, stamp(0)).Rows; rows != modestRows || err != nil {
		t.Errorf("the first stamp has %d rows: %v", rows, err)
	}
}

// squeeze lowers the limit to below what the signatures of five mixed stamps take.
func (r *rig) squeeze() {
	r.quota = 400 << 10
	r.store.SetRoom(r.quota)
}

func TestADiskThatCannotRewriteCostsNoOtherClientASignature(t *testing.T) {
	r := newRig(t, 1<<20)
	r.flood(0, 5)
	r.host.Advance(time.Minute)
	r.disk.FailSyncs(errors.New("no sync"))
	r.squeeze()
	if r.host.Advance(5 * time.Minute); r.store.Full() == "" {
		t.Error("it takes work though it can make no room")
	}
	r.disk.FailSyncs(nil)
	r.host.Advance(5 * time.Second)
	r.keepsTheModest("once the disk works", 5)
}

// fillVolume has another program take all that is free, when only signatures are left to give up.
func (r *rig) fillVolume() {
	r.host.Advance(time.Minute)
	r.disk.SetCapacity(0)
	r.squeeze()
	r.host.Advance(time.Second)
	used := r.disk.Used()
	for _, f := range r.disk.Files() {
		if strings.HasSuffix(f.Name, ".msg") || strings.HasSuffix(f.Name, ".big") {
			used -= f.Size
		}
	}
	r.disk.SetCapacity(used)
	r.host.Advance(time.Minute)
}

func TestAFullVolumeTakesAFloodsOwnFilesFirst(t *testing.T) {
	r := newRig(t, 1<<20)
	r.flood(0, 5)
	recs := sized(5, 0, floodRows, 0)
	for i := range recs {
		recs[i].Client = page.Tag{2}
	}
	table := r.store.Begin(stamp(5))
	table.Put(recs)
	table.Close()
	r.fillVolume()
	r.keepsTheModest("on a full volume", 5)
}

func TestAFullVolumeCostsNoOtherClientASignature(t *testing.T) {
	r := newRig(t, 1<<20)
	r.flood(0, 5)
	r.fillVolume()
	r.keepsTheModest("on a full volume", 5)
}

func TestAProgramThatTakesAllThatIsFreedCostsNoOtherClientASignature(t *testing.T) {
	r := newRig(t, 1<<20)
	r.flood(0, 5)
	r.host.Advance(time.Minute)
	r.disk.SetCapacity(0)
	r.squeeze()
	if r.host.Advance(5 * time.Minute); r.store.Full() == "" {
		t.Error("it takes work though it can make no room")
	}
	for s := range 5 {
		r.expectSignatures("meanwhile", s, 0, modestRows, modestRows)
	}
	r.disk.SetCapacity(memdisk.Unlimited)
	r.host.Advance(10 * time.Second)
	r.keepsTheModest("once there is space", 5)
}

func TestThinningLeavesFewFiles(t *testing.T) {
	r := newRig(t, 1<<20)
	r.flood(0, 90)
	if logs := r.files(".log"); len(logs) > 15 {
		t.Errorf("a flood of 90 s has left %d logs", len(logs))
	}
	r.restart(2)
	r.keepsTheModest("after a restart", 90)
	r.host.Advance(retention - 2*time.Minute)
	r.keepsTheModest("near their end", 90)
}

func TestAFloodsOpenStampsCostNothingToClientsThatAllButFillTheRoom(t *testing.T) {
	const clients, each = 40, 200
	r := newRig(t, 1<<20)
	for s := range clients {
		var recs []results.Record
		for i := range each {
			recs = append(recs, record(s, i))
			recs[i].Client = page.Tag{3, byte(s)}
		}
		table := r.store.Begin(stamp(s))
		table.Put(recs)
		table.Close()
		r.host.Advance(time.Second)
	}
	r.expectSignatures("before the flood", 0, 0, each, each)
	next := clients
	for round := range 6 {
		var open []*results.Table
		heeded := round > 0 // the first flood goes on though it is refused, as when other parties sign it
		for ; r.store.Full() == "" && (!heeded || !r.store.Refuses(page.Tag{2})); next++ {
			open = slices.Insert(open, 0, r.mixed(next))
		}
		if len(open) == 0 || heeded && r.store.Full() != "" || r.store.Refuses(page.Tag{1}) {
			t.Fatalf("the flood has filled %d stamps, and others are refused: %q", len(open), r.store.Full())
		}
		for range 3 {
			crowding := r.store.Crowding(slices.Values(open))
			for table := range crowding {
				table.Close()
			}
			open = slices.DeleteFunc(open, func(table *results.Table) bool { return crowding[table] })
			r.host.Advance(time.Second)
		}
	}
	for s := range clients {
		r.expectSignatures("after the flood", s, 0, each, each)
	}
}

func TestAFloodCostsNoOtherClientItsDetails(t *testing.T) {
	r := newRig(t, 1<<20)
	r.fill(100, modestRows)
	r.flood(0, 20)
	var fault error
	if _, whole := r.count(100, 0, modestRows); whole < modestRows {
		fault = fmt.Errorf("%d of %d results have their details", whole, modestRows)
	}
	known.Bug(t, "flood-still-costs-others", fault)
}

func TestAFloodClosesNoStampThatAnotherClientUses(t *testing.T) {
	r := newRig(t, 1<<20)
	var open []*results.Table
	for s := 0; r.store.Full() == ""; s++ {
		open = slices.Insert(open, 0, r.mixed(s))
	}
	var fault error
	if n := len(r.store.Crowding(slices.Values(open))); n > 0 {
		fault = fmt.Errorf("%d of %d stamps are to close", n, len(open))
	}
	known.Bug(t, "flood-still-costs-others", fault)
}
