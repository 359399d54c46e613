package results_test

import (
	"errors"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
)

func TestWhatIsCalledSyncedOutlastsAPowerCut(t *testing.T) {
	r := newRig(t, 1<<30)
	table, synced := r.store.Begin(stamp(1)), 0
	for i := range 20 { // most of them while a write is under way
		put(table, 1, i, i+1)
		r.store.Synced([]*results.Table{table}, func() {
			synced++
			after := newRig(t, 1<<30)
			after.disk = r.disk.Snapshot()
			after.disk.LoseUnsynced(nil)
			after.restart(2)
			after.expectSignatures("after a power cut", 1, 0, i+1, i+1)
		})
		r.host.Step()
	}
	if r.host.Run(); synced != 20 {
		t.Errorf("%d of 20 were called synced without a pause", synced)
	}
}

func TestNothingIsCalledSyncedWhileSyncsFail(t *testing.T) {
	r := newRig(t, 1<<30)
	r.disk.FailSyncs(errors.New("input/output error"))
	table := r.store.Begin(stamp(1))
	put(table, 1, 0, 1)
	query := results.Query{Stamp: stamp(1), Name: record(1, 0).Name, Bare: true}
	for range 3 {
		r.store.Synced([]*results.Table{table}, func() { t.Error("it was called synced") })
		if r.host.Advance(2 * time.Second); !r.store.Recent(query).Unsynced {
			t.Error("it was served as synced")
		}
	}
	r.disk.FailSyncs(nil)
	if r.host.Advance(2 * time.Second); r.store.Recent(query).Unsynced {
		t.Error("it was not written again")
	}
}

// holding is a host that can keep its next job from starting.
type holding struct {
	host.Host
	hold    bool
	release func()
}

func (h *holding) Work(class host.Class, job, done func()) {
	start := func() { h.Host.Work(class, job, done) }
	if h.hold {
		h.hold, h.release = false, start
		return
	}
	start()
}

func TestAPublicationWaitsForAllItsStampsAndNoLaterWrite(t *testing.T) {
	r := newRig(t, 1<<30)
	h := &holding{Host: r.host}
	r.store = results.Open(h, wal.Open(h, r.disk, box), box, results.Keys{}, r.quota, retention)
	r.host.Run()
	// held begins a write, and returns what lets its job run.
	held := func(table *results.Table, s int) func() {
		h.hold = true
		put(table, s, 0, 1)
		r.host.Advance(100 * time.Millisecond)
		return h.release
	}
	early := r.store.Begin(stamp(1))
	late := r.store.Begin(stamp(2))
	releaseEarly := held(early, 1)
	releaseLate := held(late, 2)
	var alone, both, flushed bool
	r.store.Synced([]*results.Table{early}, func() { alone = true })
	r.store.Synced([]*results.Table{late, early}, func() { both = true })
	r.store.Flush(func(error) { flushed = true })
	releaseEarly()
	r.host.Run()
	if !alone || both || flushed {
		t.Errorf("with one write held up, the other stamp was synced: %v; both were: %v; all were: %v", alone, both, flushed)
	}
	releaseLate()
	r.host.Run()
	if !both || !flushed {
		t.Errorf("once it had ended, both were synced: %v; all were: %v", both, flushed)
	}
}

// The tenth of a second that is left is for the result's way to the store, and for the sync.
func TestDetailsOutlastAPowerCutWithinASecondOfTheirShare(t *testing.T) {
	r := newRig(t, 1<<30)
	table := r.store.Begin(stamp(1))
	for i := range 5 {
		put(table, 1, i, i+1)
		r.host.Run()
		r.host.Advance(900 * time.Millisecond)
		after := newRig(t, 1<<30)
		after.disk = r.disk.Snapshot()
		after.disk.LoseUnsynced(nil)
		after.restart(2)
		after.expect("after a power cut", 1, 0, i+1, i+1)
	}
}
