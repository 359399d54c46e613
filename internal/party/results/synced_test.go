package results_test

import (
	"errors"
	"testing"
	"time"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/results"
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

func TestAStampWaitsForNoOtherStampsSync(t *testing.T) {
	r := newRig(t, 1<<30)
	h := &holding{Host: r.host}
	r.store = results.Open(h, r.disk, seal.NewBox(&seal.Key{1}, 1, 0), results.Keys{}, r.quota, retention)
	r.host.Run()
	slow, quick := r.store.Begin(stamp(1)), r.store.Begin(stamp(2))
	h.hold = true
	put(slow, 1, 0, 1)
	put(quick, 2, 0, 1)
	var alone, both, flushed bool
	r.store.Synced([]*results.Table{quick}, func() { alone = true })
	r.store.Synced([]*results.Table{quick, slow}, func() { both = true })
	r.store.Flush(func(error) { flushed = true })
	if r.host.Run(); !alone || both || flushed {
		t.Errorf("with one write held up, the other stamp was synced: %v; both were: %v; all were: %v", alone, both, flushed)
	}
	h.release()
	if r.host.Run(); !both || !flushed {
		t.Errorf("once it had ended, both were synced: %v; all were: %v", both, flushed)
	}
}
