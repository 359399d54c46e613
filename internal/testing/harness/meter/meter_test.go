package meter

import (
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/rig"
)

func TestWithheldCoresAreNotBusy(t *testing.T) {
	at := func(second, user, withheld time.Duration) Host {
		times := rig.CoreTimes{User: user * time.Second, Kernel: second * time.Second / 2, Withheld: withheld * time.Second}
		return Host{Name: "m", At: time.Unix(int64(second), 0), Cores: 8, CoreTimes: times}
	}
	got := StrainOf([]Host{at(0, 0, 0), at(1, 2, 1), at(2, 4, 4)})
	if want := (Strain{Name: "m", Cores: 8, BusyCores: 2.5, KernelCores: 0.5, WithheldCores: 2, MostWithheld: 3}); got != want {
		t.Errorf("got %+v", got)
	}
}

func TestQuantilesOfAStage(t *testing.T) {
	got := timingOf(strings.NewReader(`# TYPE oncesig_coordinator_stage_seconds histogram
oncesig_coordinator_stage_seconds_bucket{stage="vote",le="0.01"} 0
oncesig_coordinator_stage_seconds_bucket{stage="vote",le="0.02"} 80
oncesig_coordinator_stage_seconds_bucket{stage="vote",le="1"} 90
oncesig_coordinator_stage_seconds_bucket{stage="vote",le="+Inf"} 100
oncesig_step_busy_seconds_total{cell="2"} 1.5e+02
`))
	if vote := got.Stages["vote"]; vote.Count() != 100 || vote.Quantile(0.4) != 15 || vote.Quantile(0.99) != 1000 || got.Turns["2"] != 150 {
		t.Errorf("got %+v", got)
	}
}
