package results_test

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// rows reads a stamp as a peer that copies it does, and fails unless it gets just the first n records.
func (r *rig) rows(when string, s, n int) {
	r.Helper()
	got := 0
	visit := func(row wire.Row) {
		if row.Signature != record(s, got).Result.Signature {
			r.Fatalf("%s: row %d of stamp %d is another's", when, got, s)
		}
		got++
	}
	last := results.Stretch{More: true}
	for tries := 0; last.More && tries < 100; tries++ {
		r.store.Read(stamp(s), last.Next, 40, visit, func(read results.Stretch) {
			if read.Err == nil {
				last = read
			}
		})
		r.host.Run()
	}
	if listed := r.store.Describe(2, stamp(s)).Rows; got != n || listed != uint64(n) {
		r.Fatalf("%s: stamp %d lists %d rows and gives %d, of %d", when, s, listed, got, n)
	}
}

func TestStampsThatShareFilesAreServedApart(t *testing.T) {
	const stamps, rounds, each = 5, 10, 30
	r := newRig(t, 1<<40)
	var tables []*results.Table
	for s := range stamps {
		tables = append(tables, r.store.Begin(stamp(s)))
	}
	for round := range rounds {
		for s, table := range tables {
			put(table, s, round*each, (round+1)*each)
		}
		r.host.Advance(150 * time.Millisecond)
	}
	check := func(when string) {
		for s := range stamps {
			r.expect(when, s, 0, rounds*each+10, rounds*each)
			r.rows(when, s, rounds*each)
		}
	}
	check("partly in the log")
	r.restart(2)
	check("after a kill")
	r.restart(3)
	check("with an index")
	if len(r.files(".log")) != 1 {
		t.Fatalf("it has %v", r.files(""))
	}
	clean := r.disk
	name := r.files(".idx")[0]
	index, _ := clean.Read(name)
	for at := len(index) - 1; at > len(index)-1500; at -= 25 {
		r.disk = clean.Snapshot()
		r.disk.Corrupt(name, uint64(8*at))
		r.restart(uint64(at))
		check("with the end of the index damaged")
	}
}

func TestALookupThatWaitsForTheIndexOfManyStampsFindsItsResult(t *testing.T) {
	const stamps = 100
	r := newRig(t, 1<<40)
	for s := range stamps {
		put(r.store.Begin(stamp(s)), s, 0, 20)
	}
	r.host.Advance(2 * time.Second)
	r.restart(2)
	r.expectSignatures("just after a kill", 0, 0, 20, 20)
}
