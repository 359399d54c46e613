package meter

import (
	"errors"
	"os"
	"time"

	"keelway.example/oncesig/internal/testing/rig"
)

// Weather is the state of the machine during a run. It tells a slow cluster
// from one that shared its cores or its disk with something else.
type Weather struct {
	HarnessCores float64 `json:"harness_cores,omitempty"`
	BusyCores    float64 `json:"machine_busy_cores,omitempty"`
	// WithheldCores is what a virtual machine's host gave to others. It is no part of BusyCores.
	WithheldCores float64 `json:"machine_withheld_cores,omitempty"`
	// SlowestSync is the longest that a one-byte write of the harness's own took to sync.
	SlowestSync   float64 `json:"slowest_probe_sync_ms,omitempty"`
	SlowestSyncAt float64 `json:"slowest_probe_sync_at_s,omitempty"`
}

// WatchWeather observes the machine until stop is closed, using a new file at path. harness reads the CPU that the harness has used.
func WatchWeather(path string, harness func() time.Duration, zero time.Time, stop <-chan struct{}) (w Weather, err error) {
	probe, err := os.Create(path)
	if err != nil {
		return w, err
	}
	defer probe.Close()
	own := harness()
	before := rig.ReadCoreTimes()
	for err == nil {
		select {
		case <-time.After(Interval / 4):
		case <-stop:
			cores := func(used time.Duration) float64 { return float64(used*100/time.Since(zero)) / 100 }
			after := rig.ReadCoreTimes()
			w.HarnessCores, w.BusyCores, w.WithheldCores = cores(harness()-own), cores(after.Busy()-before.Busy()), cores(after.Withheld-before.Withheld)
			return w, nil
		}
		began := time.Now()
		_, err = probe.Write([]byte{0})
		err = errors.Join(err, probe.Sync())
		if took := float64(time.Since(began).Milliseconds()); took > w.SlowestSync {
			w.SlowestSync, w.SlowestSyncAt = took, began.Sub(zero).Round(time.Millisecond).Seconds()
		}
	}
	return w, err
}
