package meter

import (
	"os"
	"runtime"
	"time"

	"keelway.example/oncesig/internal/testing/rig"
)

// Host is a whole machine at one moment. Its figures are totals so far.
type Host struct {
	Name          string
	At            time.Time
	Cores         int
	Busy, Harness time.Duration // CPU of everything, and of this process
	SentBytes     int64         // by the network device that has sent most
}

// ReadHost takes a reading of this machine.
func ReadHost(name string) Host {
	own, _ := rig.UsageOf(os.Getpid())
	return Host{name, time.Now(), runtime.NumCPU(), rig.BusyTime(), own.CPU, rig.SentBytes()}
}

// Strain is a machine's mean use during a load.
type Strain struct {
	Name         string  `json:"name"`
	Cores        int     `json:"cores"`
	BusyCores    float64 `json:"busy_cores"`
	HarnessCores float64 `json:"harness_cores"`
	SentMbit     float64 `json:"sent_mbit_s"`
}

// StrainOf averages a machine's readings, over the intervals in which the harness ran there.
func StrainOf(readings []Host) (s Strain) {
	var seconds float64
	for i := 1; i < len(readings); i++ {
		if a, b := readings[i-1], readings[i]; b.Harness >= a.Harness && b.Busy >= a.Busy {
			s.Name, s.Cores, seconds = b.Name, b.Cores, seconds+b.At.Sub(a.At).Seconds()
			s.BusyCores, s.HarnessCores = s.BusyCores+(b.Busy-a.Busy).Seconds(), s.HarnessCores+(b.Harness-a.Harness).Seconds()
			s.SentMbit += float64(b.SentBytes-a.SentBytes) * 8e-6
		}
	}
	mean := func(total float64) float64 { return float64(int(100*total/max(seconds, 1))) / 100 }
	return Strain{s.Name, s.Cores, mean(s.BusyCores), mean(s.HarnessCores), mean(s.SentMbit)}
}
