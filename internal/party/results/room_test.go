package results_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/results"
)

// get returns the stored record that has the name of record(s, i).
func (r *rig) get(s, i int) (got *results.Record) {
	r.store.Get([]results.Query{{Stamp: stamp(s), Name: record(s, i).Name}}, func(found []*results.Record) { got = found[0] })
	r.host.Run()
	return got
}

func sized(s, from, to, size int) (recs []results.Record) {
	for i := from; i < to; i++ {
		recs = append(recs, withMessage(record(s, i), bytes.Repeat([]byte{byte(i)}, size)))
	}
	return recs
}

func TestMessagesGoBeforeSignatures(t *testing.T) {
	const quota, stamps, quietRows = 1 << 20, 44, 86
	r := newRig(t, quota)
	for s := range stamps {
		r.fill(s, 200) // 108 bytes each, without their details
		r.host.Advance(time.Second)
		if r.disk.Used() > quota || r.store.Bytes() != r.disk.Used() {
			t.Fatalf("stamp %d: %d bytes on disk, %d counted", s, r.disk.Used(), r.store.Bytes())
		}
	}
	if _, messages := r.store.Forecast(); messages >= time.Duration(stamps)*time.Second || messages < time.Second {
		t.Errorf("messages are said to last %v", messages)
	}
	r.restart(2)
	for s := range stamps {
		r.expectSignatures("under the quota", s, 0, 200, 200)
	}
	r.expect("the oldest, while its client was quiet", 0, 0, quietRows, quietRows)
	r.expect("the rest of the oldest, whole", 0, quietRows, 200, 0)
	r.expect("the oldest since its client was busy, whole", 1, 0, 200, 0)
	r.expect("the newest, whole", stamps-1, 0, 200, 200)
	if got := r.get(1, 1); !got.Bare || !got.UndoLost || r.get(1, 5).UndoLost {
		t.Errorf("the oldest came back as %+v", got)
	}
}

func TestLargeMessagesLeaveOthersAlone(t *testing.T) {
	const quota = 8 << 20
	r := newRig(t, quota)
	r.fill(1, 400)
	table := r.store.Begin(stamp(2))
	for i := range 500 {
		table.Put(sized(2, 4*i, 4*i+4, ident.MaxMessage))
		if r.host.Advance(100 * time.Millisecond); r.store.Bytes() > quota || r.disk.Used() > quota+4<<10 { // the log is in journal/
			t.Fatalf("%d bytes on disk", r.disk.Used())
		}
	}
	r.expect("another client's", 1, 0, 400, 400)
	if first, last := r.get(2, 0), r.get(2, 1999); first.Result.HasMessage || first.Result.Signature != record(2, 0).Result.Signature || len(last.Result.Message) != ident.MaxMessage {
		t.Error("want the first large message dropped, its signature kept, and the last whole")
	}
}

func TestAnOpenStampKeepsEverySignature(t *testing.T) {
	const quota = 1 << 20
	r := newRig(t, quota)
	r.fill(1, 1000)
	table, n := r.store.Begin(stamp(2)), 0
	for ; r.store.Free() > 0; n += 100 {
		put(table, 2, n, n+100)
		if r.host.Advance(20 * time.Millisecond); r.store.Bytes() > quota || r.used() > quota || r.disk.Used() > quota+4<<10 { // the log is in journal/
			t.Fatalf("%d bytes on disk, and still not full", r.disk.Used())
		}
	}
	if n < 7900 {
		t.Fatalf("full after %d signatures", n)
	}
	r.store.SetRoom(0, 0)
	r.host.Advance(2 * retention)
	r.expectSignatures("with no room, and past retention", 2, 0, n, n)
	r.expectSignatures("a closed stamp", 1, 0, 1000, 0)
	if !table.Has(record(2, 0).Name) {
		t.Fatal("the quota made an open table forget a name")
	}
	table.Close()
	r.store.SetRoom(quota, 0)
	if r.host.Advance(2 * time.Second); r.store.Free() <= 0 || r.disk.Used() != 0 {
		t.Fatalf("after the stamp closed: %d bytes", r.disk.Used())
	}
}

func TestASignatureTakesUnder109Bytes(t *testing.T) {
	const n = 60_000
	r := newRig(t, 1<<30)
	table := r.store.Begin(stamp(1))
	for i := 0; i < n; i += 300 {
		put(table, 1, i, i+300)
		r.host.Advance(10 * time.Millisecond)
	}
	r.store.SetRoom(0, 0)
	if r.host.Advance(time.Minute); r.disk.Used() > 109*n || len(r.files(".idx")) == 0 {
		t.Fatalf("%d bytes in %v", r.disk.Used(), r.files(""))
	}
	r.expectSignatures("without details", 1, n-1000, n, 1000)
}

func TestALaterPutReplaces(t *testing.T) {
	for name, pause := range map[string]time.Duration{"in one page": 0, "in one part": time.Second, "in another part": time.Minute} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1<<30)
			table, wrong := r.store.Begin(stamp(1)), record(1, 3)
			wrong.Result.Signature[0]++
			put(table, 1, 0, 1)
			table.Put([]results.Record{wrong})
			if pause > 0 {
				r.host.Advance(pause)
			}
			put(table, 1, 1, 10)
			r.expect("at once", 1, 0, 10, 10)
			r.host.Advance(time.Second)
			r.expect("written", 1, 0, 10, 10)
			table.Close()
			r.expect("closed", 1, 0, 10, 10)
			for seed := range uint64(8) {
				r.restart(seed)
				r.expect("after a restart", 1, 0, 10, 10)
			}
		})
	}
}

func TestNoWallClockExpiresAResult(t *testing.T) {
	for _, jump := range []time.Duration{1000 * retention, -1000 * retention} {
		r := newRig(t, 1<<30)
		r.fill(1, 10)
		r.epoch += jump
		r.fill(2, 10)
		r.restart(2)
		r.host.Advance(retention - time.Minute)
		r.expect("from before the jump", 1, 0, 10, 10)
		r.expect("from after it", 2, 0, 10, 10)
		if r.host.Advance(2 * time.Minute); r.disk.Used() != 0 {
			t.Fatalf("after a jump of %v, results outlive their retention", jump)
		}
	}
}

// No job runs, as when the disk hangs.
func TestAHungDiskLosesNothingForTwentySeconds(t *testing.T) {
	r := newRig(t, 1<<40)
	table, message := r.store.Begin(stamp(1)), make([]byte, 250)
	putNext := func() {
		recs := make([]results.Record, 1000)
		for i := range recs {
			r.host.Random(recs[i].Name[:])
			recs[i].Result.HasMessage, recs[i].Result.Message = true, message
		}
		table.Put(recs)
	}
	for range 20 * 30 {
		putNext()
	}
	if put(table, 1, 0, 100); r.store.Behind() {
		t.Fatal("it is behind")
	}
	for !r.store.Behind() {
		putNext()
	}
	put(table, 1, 100, 200)
	r.expect("from the first 20 s", 1, 0, 100, 100)
	if r.host.Advance(time.Second); r.store.Behind() || r.get(1, 199) == nil {
		t.Fatal("work under way when the store filled was lost, or it stays full")
	}
}

// Seven coordinators each open a stamp every 20 s, and a part ends at 128 MiB.
func TestADayOfStampsTakesLittleMemory(t *testing.T) {
	const stamps = 7 * 24 * 180
	r := newRig(t, 1<<40)
	r.store = r.open(48 * time.Hour)
	for s := range stamps {
		r.fill(s, 1)
	}
	r.host.Advance(time.Second)
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	with := heap()
	r.host, r.store = nil, nil
	used := with - heap()
	if t.Logf("%d bytes a stamp", used/stamps); used > 20<<20 {
		t.Fatalf("%d bytes", used)
	}
	runtime.KeepAlive(r)
}

// Release 0.8.0 took a flood's rows out of seven stamps' files, and left five of each. It was killed before it had deleted the first.
func TestFilesThatAnEarlierReleaseThinnedOpenWholeWithNoRoom(t *testing.T) {
	r := newRig(t, 1<<20)
	files, _ := filepath.Glob("testdata/thinned/*")
	for _, name := range files {
		data, err := os.ReadFile(name)
		if err := errors.Join(err, r.disk.Replace(results.Dir+"/"+filepath.Base(name), data)); err != nil {
			t.Fatal(err)
		}
	}
	r.restart(2)
	r.store.SetRoom(0, 0)
	r.host.Advance(retention - time.Minute)
	for s := range 7 {
		r.expectSignatures("in an edition", s, 0, 5, 5)
		if rows := r.store.Describe(2, stamp(s)).Rows; rows != 5 {
			t.Errorf("stamp %d has %d rows", s, rows)
		}
	}
}
