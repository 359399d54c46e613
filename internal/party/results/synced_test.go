package results_test

import (
	"errors"
	"testing"
	"time"

	"keelway.example/oncesig/internal/party/results"
)

func TestWhatIsCalledSyncedOutlastsAPowerCut(t *testing.T) {
	r := newRig(t, 1<<30)
	table, synced := r.store.Begin(stamp(1)), 0
	for i := range 20 { // most of them while a write is under way
		put(table, 1, i, i+1)
		r.store.Synced(func() {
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
	put(r.store.Begin(stamp(1)), 1, 0, 1)
	query := results.Query{Stamp: stamp(1), Name: record(1, 0).Name, Bare: true}
	for range 3 {
		r.store.Synced(func() { t.Error("it was called synced") })
		if r.host.Advance(2 * time.Second); !r.store.Recent(query).Unsynced {
			t.Error("it was served as synced")
		}
	}
	r.disk.FailSyncs(nil)
	if r.host.Advance(2 * time.Second); r.store.Recent(query).Unsynced {
		t.Error("it was not written again")
	}
}
