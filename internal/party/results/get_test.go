package results_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
)

// ailing is a disk on which reads of some files fail, and which counts reads.
type ailing struct {
	host.Disk
	suffix string
	reads  int
}

var errAiling = errors.New("input/output error")

func (d *ailing) ReadAt(name string, b []byte, offset int64) error {
	if d.reads++; d.suffix != "" && strings.HasSuffix(name, d.suffix) {
		return errAiling
	}
	return d.Disk.ReadAt(name, b, offset)
}

func (d *ailing) List(dir string) ([]host.File, error) {
	if d.suffix == dir {
		return nil, errAiling
	}
	return d.Disk.List(dir)
}

// reopen starts the store again on an ailing disk.
func (r *rig) reopen(suffix string) *ailing {
	r.restart(2)
	d := &ailing{Disk: r.disk, suffix: suffix}
	r.store = results.Open(r.host, wal.Open(r.host, d, box), box, results.Keys{}, r.quota, retention)
	return d
}

func (r *rig) unread(s, i int) bool {
	queries, answered := []results.Query{{Stamp: stamp(s), Name: record(s, i).Name}}, false
	r.store.Get(queries, func([]*results.Record) { answered = true })
	r.host.Run()
	return answered && queries[0].Unread
}

func TestAFailedReadIsNotAbsence(t *testing.T) {
	for _, suffix := range []string{".log", ".msg", results.Dir} {
		for _, indexed := range []bool{false, true} {
			r := newRig(t, 1<<30)
			table := r.store.Begin(stamp(1))
			put(table, 1, 0, 100)
			if r.host.Advance(2 * time.Second); indexed {
				table.Close()
				r.host.Advance(2 * time.Second)
			}
			d := r.reopen(suffix)
			if !r.unread(1, 1) {
				t.Errorf("with %s failing (indexed: %v), a stored result is called absent, or bare", suffix, indexed)
			}
			if d.suffix = ""; suffix == results.Dir {
				r.host.Advance(time.Second)
			}
			if r.unread(1, 1) || r.unread(1, 100) {
				t.Errorf("%s works again (indexed: %v), and the store stays silent", suffix, indexed)
			}
		}
	}
}

func TestABurstOverManyPartsIsServedWithFewReads(t *testing.T) {
	const parts, each = 40, 100
	r := newRig(t, 1<<30)
	table := r.store.Begin(stamp(1))
	for part := range parts {
		put(table, 1, part*each, (part+1)*each)
		r.host.Advance(32 * time.Second)
	}
	d, served := r.reopen(""), 0
	for from := 0; from < parts*each; from += each {
		r.ask(1, from, from+each, func(signatures, _ int) { served += signatures })
	}
	if r.host.Run(); served != parts*each || d.reads > 4*served {
		t.Errorf("%d of %d results were served, in %d reads", served, parts*each, d.reads)
	}
}

// evens is rows that have a record at every other position.
type evens struct{ stamp, from int }

func (e evens) Record(position int, r *results.Record) bool {
	*r = record(e.stamp, e.from+position)
	return position%2 == 0
}

func TestReservationsMayBePlacedInAnyOrderAndInPart(t *testing.T) {
	r := newRig(t, 1<<30)
	table, repeats := r.store.Begin(stamp(1)), 0
	reserve := func(from int) results.Reservation {
		return table.Reserve(100, func(i int) *results.Name { return new(record(1, from+i).Name) }, func(int) { repeats++ })
	}
	first, second, third := reserve(0), reserve(100), reserve(190)
	if at, position, ok := table.Find(record(1, 195).Name); repeats != 10 || table.Len() != 290 || !ok || at != second || position != 95 || at == third {
		t.Errorf("%d repeats among %d names; one is at %d of reservation %d", repeats, table.Len(), position, at)
	}
	table.Place(second, evens{1, 100}, 0)
	table.Place(first, evens{1, 0}, 0)
	for _, next := range []func(){func() {}, func() { r.host.Advance(time.Minute) }, table.Close, func() { r.restart(2) }} {
		next()
		if signatures, _ := r.count(1, 0, 290); signatures != 100 {
			t.Errorf("%d signatures are served", signatures)
		}
	}
}

func TestRecentSignaturesAreServedWithNoRead(t *testing.T) {
	const each = 100_000
	r := newRig(t, 1<<30)
	recent := func(s, i int) bool {
		got, want := r.store.Recent(results.Query{Stamp: stamp(s), Name: record(s, i).Name, Bare: true}), record(s, i)
		if got != nil && (got.Request != want.Request || got.Result.Signature != want.Result.Signature) {
			t.Fatalf("record %d of stamp %d is %+v", i, s, got)
		}
		return got != nil
	}
	for s := range 4 { // each has the same names, and together they go round the ring
		table := r.store.Begin(stamp(s))
		table.Place(table.Move(each, func(i int) *results.Name { return new(record(s, i).Name) }), evens{s, 0}, 0)
		r.host.Advance(time.Second)
		if !recent(s, 0) || !recent(s, each-2) || recent(s, 1) || recent(0, 2) != (s < 2) {
			t.Errorf("the wrong records are recent once stamp %d is written", s)
		}
	}
}
