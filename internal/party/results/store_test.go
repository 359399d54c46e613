package results_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/wire"
)

const retention = time.Hour

var box = seal.NewBox(&seal.Key{1}, 1, 0)

type rig struct {
	*testing.T
	host  *hosttest.Host
	disk  *memdisk.Disk
	store *results.Store
	quota int64
	epoch time.Duration // wall time before this run
}

func newRig(t *testing.T, quota int64) *rig {
	r := &rig{T: t, quota: quota, host: hosttest.New(0)}
	r.disk = memdisk.New(func() time.Time { return r.host.Time().Add(r.epoch) })
	r.restart(1)
	return r
}

// restart abandons the process, with whatever it had in hand.
func (r *rig) restart(seed uint64) {
	r.epoch += r.host.Now()
	r.host = hosttest.New(seed)
	r.store = r.open(retention)
}

func (r *rig) open(retention time.Duration) *results.Store {
	return results.Open(r.host, wal.Open(r.host, r.disk, box), box, results.Keys{}, r.quota, retention)
}

func stamp(n int) ident.PanelID { return ident.PanelID{byte(n), byte(n >> 8), 1} }

// record is the i'th result of stamp s. Every stamp uses the same names.
func record(s, i int) results.Record {
	name, sum := sha256.Sum256(fmt.Append(nil, i)), sha256.Sum256(fmt.Append(nil, s, i))
	r := results.Record{Name: results.Name(name[:]), Request: results.Fingerprint(sum[:]), Result: wire.Result{Key: sum}}
	copy(r.Result.Signature[:], sum[:])
	if i%3 == 0 {
		r.Result.Path = fmt.Sprint("customer/", i)
	}
	if i%7 < 4 {
		r.Undo = sum[:]
		r = withMessage(r, bytes.Repeat(sum[:], i%16))
	}
	if i%1001 == 500 {
		r = withMessage(r, bytes.Repeat(sum[:], ident.MaxMessage/len(sum)))
	}
	return r
}

func withMessage(r results.Record, message []byte) results.Record {
	r.Result.HasMessage, r.Result.Message, r.Result.MessageHash = true, message, sha256.Sum256(message)
	return r
}

func put(t *results.Table, s, from, to int) {
	var recs []results.Record
	for i := from; i < to; i++ {
		recs = append(recs, record(s, i))
	}
	t.Put(recs)
}

// ask starts a Get that fails the test on any wrong answer, and counts the
// signatures found, and those of them that are whole.
func (r *rig) ask(s, from, to int, done func(signatures, whole int)) {
	var queries []results.Query
	for i := from; i < to; i++ {
		queries = append(queries, results.Query{Stamp: stamp(s), Name: record(s, i).Name})
	}
	returned := false
	r.store.Get(queries, func(got []*results.Record) {
		if !returned || len(got) != len(queries) {
			r.Fatalf("done ran inside Get (%v) or got %d answers to %d queries", !returned, len(got), len(queries))
		}
		var signatures, whole int
		for i, result := range got {
			if result == nil {
				continue
			}
			want := record(s, from+i)
			want.Unsynced = result.Unsynced
			switch signatures++; {
			case result.Bare:
				want.Result, want.Undo, want.Bare, want.UndoLost = wire.Result{Signature: want.Result.Signature}, nil, true, want.Undo != nil
			case want.Result.HasMessage && !result.Result.HasMessage:
				want.Result.HasMessage, want.Result.Message, want.Result.MessageHash = false, nil, result.Result.MessageHash
			default:
				whole++
			}
			if !reflect.DeepEqual(*result, want) {
				r.Fatalf("stamp %d, record %d: got %+v, want %+v", s, from+i, *result, want)
			}
		}
		done(signatures, whole)
	})
	returned = true
}

func (r *rig) count(s, from, to int) (signatures, whole int) {
	signatures = -1
	r.ask(s, from, to, func(n, m int) { signatures, whole = n, m })
	if r.host.Run(); signatures < 0 {
		r.Fatal("Get never finished")
	}
	return signatures, whole
}

func (r *rig) expect(when string, s, from, to, want int) {
	r.Helper()
	if signatures, got := r.count(s, from, to); got != want {
		r.Fatalf("%s: found %d of stamp %d's records %d to %d whole, and %d in all; want %d\n%s", when, got, s, from, to, signatures, want, r.host.Logged())
	}
}

func (r *rig) expectSignatures(when string, s, from, to, want int) {
	r.Helper()
	if got, _ := r.count(s, from, to); got != want {
		r.Fatalf("%s: found %d of stamp %d's signatures %d to %d, want %d\n%s", when, got, s, from, to, want, r.host.Logged())
	}
}

// fill stores n records under stamp s, closes it, and empties the log.
func (r *rig) fill(s, n int) {
	table := r.store.Begin(stamp(s))
	put(table, s, 0, n)
	table.Close()
	r.store.Flush(func(error) {})
	r.host.Advance(10 * time.Millisecond)
}

func (r *rig) files(suffix string) []string {
	var names []string
	for _, f := range r.disk.Files() {
		if strings.HasSuffix(f.Name, suffix) {
			names = append(names, f.Name)
		}
	}
	return names
}

// used is what the store's own directory takes.
func (r *rig) used() (bytes int64) {
	for _, f := range r.disk.Files() {
		if strings.HasPrefix(f.Name, results.Dir+"/") {
			bytes += f.Size
		}
	}
	return bytes
}

func TestResultsAreServedAtEveryStageOfTheirLife(t *testing.T) {
	r := newRig(t, 1<<30)
	table := r.store.Begin(stamp(1))
	put(table, 1, 0, 1000)
	r.expect("before the write", 1, 0, 1100, 1000)
	r.expect("after the write", 1, 0, 1100, 1000)
	r.host.Advance(time.Minute)
	put(table, 1, 1000, 1001)
	r.host.Advance(time.Second)
	r.expect("across two parts", 1, 0, 1100, 1001)
	r.expect("under another stamp", 2, 0, 100, 0)
	if !table.Has(record(1, 1000).Name) || table.Has(record(1, 1001).Name) || table.Len() != 1001 {
		t.Fatal("Has or Len is wrong")
	}
	put(table, 1, 1001, 1050)
	table.Close()
	r.expect("just closed", 1, 0, 1100, 1050)
	r.host.Advance(time.Second)
	r.expect("closed", 1, 0, 1100, 1050)
	if table.Memory() != 0 || r.store.Bytes() != r.disk.Used() {
		t.Fatalf("memory %d; counts %d bytes of %d", table.Memory(), r.store.Bytes(), r.disk.Used())
	}
	r.restart(2)
	r.expect("after a restart", 1, 0, 1100, 1050)
	put(r.store.Begin(stamp(1)), 1, 1050, 1060)
	r.expect("begun again", 1, 0, 1100, 1060)
}

func TestCrashes(t *testing.T) {
	for name, crash := range map[string]func(r *rig){
		"killed at once": func(r *rig) { r.host.Run() },
		"power cut after two seconds": func(r *rig) {
			r.host.Advance(2 * time.Second)
			r.disk.LoseUnsynced(nil)
		},
		"power cut after Flush": func(r *rig) {
			flushed := false
			for r.store.Flush(func(err error) { flushed = err == nil }); !flushed; {
				r.host.Step()
			}
			r.disk.LoseUnsynced(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1<<30)
			put(r.store.Begin(stamp(1)), 1, 0, 600)
			crash(r)
			r.restart(2)
			r.expect("after the crash", 1, 0, 700, 600)
			if len(r.files(".idx")) != 1 {
				t.Fatal("the index was not rebuilt")
			}
		})
	}
}

func TestDamageCostsOnlyWhatItTouches(t *testing.T) {
	t.Parallel()
	const n = 400
	r := newRig(t, 1<<30)
	r.fill(1, n)
	clean := r.disk
	for _, f := range clean.Files() {
		for at := int64(0); at < f.Size; at += 1 + min(at, f.Size/12) {
			for _, keepIndex := range []bool{true, false} {
				r.disk = clean.Snapshot()
				r.disk.Corrupt(f.Name, uint64(at*8+at%8))
				if !keepIndex {
					_ = r.disk.Remove(r.files(".idx")[0])
				}
				r.restart(uint64(at))
				// A bit costs one page: 25 signatures in the log, or their details beside it.
				signatures, whole := r.count(1, 0, n)
				index, log := strings.HasSuffix(f.Name, ".idx"), strings.HasSuffix(f.Name, ".log")
				if index != (whole == n) || whole < n-25 || log == (signatures == n) {
					t.Fatalf("a flipped bit at %d of %s left %d signatures, %d whole", at, f.Name, signatures, whole)
				}
			}
			r.disk = clean.Snapshot()
			r.disk.Truncate(f.Name, at)
			r.restart(uint64(at))
			want := int(n*at/f.Size) - 30
			if strings.HasSuffix(f.Name, ".idx") {
				want = n
			}
			if signatures, whole := r.count(1, 0, n); whole < want || signatures < n && !strings.HasSuffix(f.Name, ".log") {
				t.Fatalf("cutting %s to %d left %d signatures, %d whole", f.Name, at, signatures, whole)
			}
		}
	}
}

func TestCopiedFilesAreNotBelieved(t *testing.T) {
	r := newRig(t, 1<<30)
	r.fill(1, 100)
	r.fill(2, 100)
	for _, step := range []struct {
		suffix            string
		signatures, whole int
	}{{".idx", 100, 100}, {".busy.msg", 100, 0}, {".log", 0, 0}} {
		files := r.files(step.suffix)
		data, _ := r.disk.Read(files[0])
		_ = r.disk.Replace(files[1], data)
		r.restart(2)
		r.expect("over "+step.suffix, 2, 0, 100, step.whole)
		r.expectSignatures("over "+step.suffix, 2, 0, 100, step.signatures)
	}
}

func TestCopiedDetailsOfAQuietClientAreNotBelieved(t *testing.T) {
	r := newRig(t, 1<<30)
	r.fill(1, 20)
	r.fill(2, 20)
	files := r.files(".msg")
	if len(files) != 2 || len(r.files(".busy.msg")) != 0 {
		t.Fatalf("it has %v", files)
	}
	data, _ := r.disk.Read(files[0])
	_ = r.disk.Replace(files[1], data)
	r.restart(2)
	r.expect("over its details", 2, 0, 20, 0)
	r.expectSignatures("over its details", 2, 0, 20, 20)
}

// The two kinds of one part have pages at the same places, and of the same lengths.
func TestDetailsOfTheOtherKindAreNotBelieved(t *testing.T) {
	const rows, size = 20, 760
	r := newRig(t, 1<<30)
	table := r.store.Begin(stamp(1))
	recs := sized(1, 0, 2*rows, size)
	for i := range recs {
		recs[i].Result.Path, recs[i].Undo = "", nil
	}
	table.Put(recs)
	table.Close()
	r.store.Flush(func(error) {})
	r.host.Advance(time.Second)
	files := r.files(".msg")
	if len(files) != 2 {
		t.Fatalf("it has %v", files)
	}
	busy, _ := r.disk.Read(files[0])
	quiet, _ := r.disk.Read(files[1])
	if len(busy) != len(quiet) {
		t.Fatalf("they have %d and %d bytes", len(busy), len(quiet))
	}
	_, _ = r.disk.Replace(files[0], quiet), r.disk.Replace(files[1], busy)
	r.restart(2)
	for i := range recs {
		if got := r.get(1, i); !got.Bare {
			t.Fatalf("row %d came back with key %x", i, got.Result.Key)
		}
	}
}

func TestFullDisk(t *testing.T) {
	r := newRig(t, 1<<30)
	r.fill(1, 100)
	put(r.store.Begin(stamp(2)), 2, 0, 100)
	r.host.Advance(time.Second)
	r.disk.SetCapacity(r.disk.Used() + 5000)
	r.restart(2)
	table := r.store.Begin(stamp(3))
	for i := range 60 {
		put(table, 3, i*5, i*5+5)
		r.host.Advance(time.Second)
	}
	r.expect("old, indexed", 1, 0, 100, 100)
	r.expect("old, not indexed", 2, 0, 100, 100)
	r.expect("new, while full", 3, 0, 300, 300)
	if n := len(r.disk.Files()); n > 10+1 || !strings.Contains(r.host.Logged(), "no space left") { // the first part has details of both kinds
		t.Fatalf("%d files, and this log:\n%s", n, r.host.Logged())
	}
	r.disk.SetCapacity(memdisk.Unlimited)
	r.host.Advance(5 * time.Minute)
	if len(r.files(".idx")) != len(r.files(".log")) {
		t.Fatal("some indexes were never written")
	}
	r.restart(3)
	r.expect("new, after space returned", 3, 0, 300, 300)
}

func TestAStuckDiskBoundsMemoryAndKeepsNames(t *testing.T) {
	r := newRig(t, 1<<30)
	r.disk.SetCapacity(0)
	table, big := r.store.Begin(stamp(1)), record(1, 500)
	for i := range 2000 {
		table.Put([]results.Record{{Name: record(1, i).Name, Result: big.Result}})
	}
	r.host.Advance(2 * time.Second)
	if last := r.get(1, 1999); !table.Has(last.Name) || last.Result.HasMessage || !r.get(1, 500).Result.HasMessage {
		t.Fatal("want the last message dropped, its signature and name kept, and an early message kept")
	}
	table.Close()
	if r.host.Advance(2 * time.Second); table.Memory() != 0 {
		t.Fatal("a closed table kept its memory")
	}
}

func TestRetentionOutlastsARestart(t *testing.T) {
	r := newRig(t, 1<<30)
	r.fill(1, 10)
	r.host.Advance(retention - time.Minute)
	r.restart(2)
	r.expect("within retention", 1, 0, 10, 10)
	r.host.Advance(2 * time.Minute)
	if r.expectSignatures("past retention", 1, 0, 10, 0); r.disk.Used() != 0 {
		t.Fatalf("%d bytes are left", r.disk.Used())
	}
}

// Calls and jobs interleave at random. With a sound disk and room to spare,
// every record is found; otherwise every Get still ends, and none is wrong.
func TestRandomSchedules(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		rng, faulty := rand.New(rand.NewPCG(seed, 1)), seed%2 == 1
		r := newRig(t, map[bool]int64{false: 1 << 30, true: 100 << 10}[faulty])
		r.restart(seed)
		var tables []*results.Table
		var counts []int
		closed, asked := map[int]bool{}, 0
		for range 600 {
			s := len(tables) - 1 - rng.IntN(4)
			switch op := rng.IntN(40); {
			case s < 0 || op == 0:
				tables, counts = append(tables, r.store.Begin(stamp(len(tables)))), append(counts, 0)
			case op == 1:
				tables[s].Close()
				closed[s] = true
			case op < 10 && !closed[s]:
				n := 1 + rng.IntN(20)
				put(tables[s], s, counts[s], counts[s]+n)
				counts[s] += n
			case op < 14:
				from, to := max(counts[s]-30, 0), counts[s]
				asked++
				r.ask(s, from, to, func(_, found int) {
					if asked--; !faulty && found != to-from {
						t.Fatalf("seed %d: found %d of %d", seed, found, to-from)
					}
				})
			case op < 17:
				r.host.Skip(time.Duration(rng.IntN(4000)) * time.Millisecond)
			case op == 17 && faulty:
				r.disk.SetCapacity(r.disk.Used() + int64(rng.IntN(2))<<30 + int64(rng.IntN(5000)))
			case op == 18 && faulty && len(r.files("")) > 0:
				r.disk.Corrupt(r.files("")[rng.IntN(len(r.files("")))], rng.Uint64())
			default:
				r.host.Step()
				r.host.Step()
			}
		}
		r.disk.SetCapacity(memdisk.Unlimited)
		if r.host.Run(); asked != 0 {
			t.Fatalf("seed %d: %d calls of Get never finished", seed, asked)
		}
		for _, table := range tables {
			table.Close()
		}
		if r.host.Advance(2 * retention); len(r.files("")) != 0 || r.store.Bytes() != 0 {
			t.Fatalf("seed %d: %v left behind, %d bytes counted", seed, r.files(""), r.store.Bytes())
		}
	}
}
