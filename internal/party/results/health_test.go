package results_test

import (
	"cmp"
	"errors"
	"io/fs"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
)

func (r *rig) flush() error {
	err := errors.New("Flush never finished")
	r.store.Flush(func(e error) { err = e })
	r.host.Run()
	return err
}

func (r *rig) openOn(d host.Disk) {
	r.restart(2)
	r.store = results.Open(r.host, wal.Open(r.host, d, box), box, results.Keys{}, r.quota, retention)
}

func TestADiskThatTakesNoWritesIsReportedUntilItDoes(t *testing.T) {
	for _, records := range []int{0, 10} {
		for _, closed := range []bool{false, true} {
			r := newRig(t, 1<<30)
			r.disk.SetCapacity(0)
			table := r.store.Begin(stamp(1))
			if put(table, 1, 0, records); closed {
				table.Close()
			}
			for range 5 {
				if r.host.Advance(time.Second); !errors.Is(r.store.Err(), memdisk.ErrFull) || !errors.Is(r.flush(), memdisk.ErrFull) {
					t.Fatalf("with %d records (closed: %v), Err is %v and Flush gives %v", records, closed, r.store.Err(), r.flush())
				}
			}
			r.disk.SetCapacity(memdisk.Unlimited)
			if r.host.Advance(3 * time.Second); r.store.Err() != nil || r.flush() != nil {
				t.Fatalf("with %d records (closed: %v), it stays failed: %v", records, closed, r.store.Err())
			}
		}
	}
}

// forgetful is a disk that, like Linux, never again tries to write what a failed sync left.
type forgetful struct {
	*memdisk.Disk
	failing bool
	suffix  string
	spoiled map[string]bool
}

func (d *forgetful) Append(name string, data []byte, sync bool) error {
	if sync && d.failing && strings.HasSuffix(name, d.suffix) {
		d.spoiled[name] = true
		return errAiling
	}
	return d.Disk.Append(name, data, sync && !d.spoiled[name])
}

func (d *forgetful) Extend(name string, offset int64, data []byte, expected int64) error {
	if d.failing && strings.HasSuffix(name, d.suffix) {
		return cmp.Or(d.Append(name, data, false), d.Append(name, nil, true))
	}
	return d.Disk.Extend(name, offset, data, expected)
}

func (d *forgetful) Patch(name string, offset int64, data []byte, check func(int64, []byte) error) error {
	if old, _ := d.Read(name); d.failing && strings.HasSuffix(name, d.suffix) {
		return cmp.Or(d.Append(name, data[int64(len(old))-offset:], false), d.Append(name, nil, true))
	}
	return d.Disk.Patch(name, offset, data, check)
}

func TestWhatAFailedSyncLeftIsWrittenAgain(t *testing.T) {
	for _, suffix := range []string{".wal", ".log", ".msg"} {
		t.Run(suffix, func(t *testing.T) { failSync(t, suffix) })
	}
}

func failSync(t *testing.T, suffix string) {
	r := newRig(t, 1<<30)
	d := &forgetful{Disk: r.disk, suffix: suffix, failing: true, spoiled: map[string]bool{}}
	r.openOn(d)
	table := r.store.Begin(stamp(1))
	put(table, 1, 0, 100)
	if err := r.flush(); !errors.Is(err, errAiling) || !errors.Is(r.store.Err(), errAiling) {
		t.Fatalf("Flush gives %v, and Err is %v", err, r.store.Err())
	}
	d.failing = false
	put(table, 1, 100, 200)
	if r.host.Advance(3 * time.Second); r.store.Err() != nil || r.flush() != nil {
		t.Fatal("it stays failed:", r.store.Err())
	}
	r.disk.LoseUnsynced(nil)
	r.restart(3)
	r.expect("after a power cut", 1, 0, 200, 200)
}

type undeleting struct {
	*memdisk.Disk
	err error
}

func (d *undeleting) Remove(name string) error {
	if d.err != nil {
		return d.err
	}
	return d.Disk.Remove(name)
}

func TestAFailedDeletionIsTriedAgain(t *testing.T) {
	r := newRig(t, 1<<30)
	d := &undeleting{Disk: r.disk}
	r.openOn(d)
	r.fill(1, 10)
	d.err = fs.ErrPermission
	r.host.Advance(retention + time.Minute)
	d.err = nil
	if r.host.Advance(2 * time.Second); len(r.files("")) > 0 {
		t.Errorf("%v are left", r.files(""))
	}
}

func TestAFailedListingIsTriedAgainBeforeAnythingIsWritten(t *testing.T) {
	r := newRig(t, 1<<30)
	for range 3 { // until the store is older than its retention
		r.fill(1, 10)
		r.host.Advance(retention / 2)
	}
	d := r.reopen(results.Dir)
	r.fill(2, 10)
	if r.host.Advance(5 * time.Second); !errors.Is(r.store.Err(), errAiling) || !errors.Is(r.flush(), errAiling) {
		t.Errorf("Err is %v, and Flush gives %v", r.store.Err(), r.flush())
	}
	if signatures, _ := r.store.Forecast(); signatures != retention {
		t.Errorf("with nothing written, signatures will last %v", signatures)
	}
	d.suffix = ""
	if r.host.Advance(5 * time.Second); r.store.Err() != nil || r.unread(3, 0) {
		t.Errorf("the listing works again, and Err is %v", r.store.Err())
	}
	r.restart(3)
	r.host.Advance(5 * time.Second)
	r.expect("from the run before", 1, 0, 10, 10)
	r.expect("from the run whose listing failed", 2, 0, 10, 10)
}

// No job runs, as when the disk hangs.
func TestTheBacklogKeepsToItsMemory(t *testing.T) {
	const limit, message = 4 << 20, 2000
	r := newRig(t, 1<<30)
	r.store.LimitBacklog(limit)
	table, n := r.store.Begin(stamp(1)), 0
	for ; !r.store.Behind(); n += 10 {
		if table.Put(sized(1, n, n+10, message)); n*message > limit {
			t.Fatalf("%d records wait, and the store is not full", n)
		}
	}
	table.Put([]results.Record{{Name: record(1, n).Name}}) // which others signed
	table.Put(sized(1, n+1, n+2, message))
	if results.Backlog(r.store) != int64(n+1) || r.get(1, n+1) == nil {
		t.Errorf("want this party's record kept, and the others' spared")
	}
}

func TestDroppedMessagesAreCounted(t *testing.T) {
	r := newRig(t, 1<<30)
	r.store.Begin(stamp(1)).Put(sized(1, 0, 40<<20/ident.MaxMessage, ident.MaxMessage))
	if r.store.MessagesDropped() == 0 || r.store.MessagesDropped() != 0 {
		t.Error("want them counted once")
	}
}

func TestDamageThatAReadMeetsIsReported(t *testing.T) {
	r := newRig(t, 1<<30)
	r.fill(1, 400)
	r.restart(2)
	if r.count(1, 0, 500); r.store.Damaged() != "" {
		t.Errorf("%s is sound", r.store.Damaged())
	}
	r.disk.Corrupt(r.files(".log")[0], 8*20_000)
	if r.count(1, 0, 400); r.store.Damaged() != r.files(".log")[0] {
		t.Errorf("it names %q", r.store.Damaged())
	}
}

// counting is a host that knows the most jobs that it has had at once.
type counting struct {
	host.Host
	out, most int
}

func (h *counting) Work(class host.Class, job, done func()) {
	h.out++
	h.most = max(h.most, h.out)
	h.Host.Work(class, job, func() {
		h.out--
		done()
	})
}

func TestAStormOfReadsLeavesThreadsForWrites(t *testing.T) {
	r := newRig(t, 1<<30)
	r.fill(1, 400)
	r.restart(2)
	h, served := &counting{Host: r.host}, 0
	r.store = results.Open(h, wal.Open(h, r.disk, box), box, results.Keys{}, r.quota, retention)
	for i := range 400 {
		r.ask(1, i, i+1, func(signatures, _ int) { served += signatures })
	}
	if r.host.Run(); served != 400 || h.most > 32 {
		t.Errorf("%d were served, by %d jobs at once", served, h.most)
	}
}

func TestRecentSignaturesKeepToTheirMemory(t *testing.T) {
	for seed := range uint64(4) { // which orders the writers
		fillSmallRing(t, seed)
	}
}

func fillSmallRing(t *testing.T, seed uint64) {
	const limit, each = 100 << 10, 400
	r := newRig(t, 1<<30)
	r.restart(seed)
	r.store.LimitRecent(limit)
	for s := range 9 { // all but the first are written together
		put(r.store.Begin(stamp(s)), s, 0, each)
	}
	r.host.Advance(time.Second)
	kept := 0
	for s := range 9 {
		for i := range each {
			if r.store.Recent(results.Query{Stamp: stamp(s), Name: record(s, i).Name, Bare: true}) == nil {
				continue
			}
			if kept++; r.store.Recent(results.Query{Stamp: stamp(s), Name: record(s, i).Name, Bare: true}).Result.Signature != record(s, i).Result.Signature {
				t.Fatalf("record %d of stamp %d has another's signature", i, s)
			}
		}
	}
	if kept != 2*each || kept*88 > limit {
		t.Errorf("%d are kept in memory", kept)
	}
}
