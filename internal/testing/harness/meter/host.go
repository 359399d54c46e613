package meter

import (
	"math"
	"os"
	"runtime"
	"time"

	"keelway.example/oncesig/internal/testing/rig"
)

// Host is a whole machine at one moment. Its figures are totals so far.
type Host struct {
	Name  string
	At    time.Time
	Cores int
	rig.CoreTimes
	Harness   time.Duration // CPU of this process
	SentBytes int64         // by the network device that has sent most
}

// ReadHost takes a reading of this machine.
func ReadHost(name string) Host {
	own, _ := rig.UsageOf(os.Getpid())
	return Host{name, time.Now(), runtime.NumCPU(), rig.ReadCoreTimes(), own.CPU, rig.SentBytes()}
}

// Strain is a machine's mean use during a load.
type Strain struct {
	Name          string  `json:"name"`
	Cores         int     `json:"cores"`
	BusyCores     float64 `json:"busy_cores"`
	KernelCores   float64 `json:"kernel_cores"` // a part of the busy ones, as the harness's are
	HarnessCores  float64 `json:"harness_cores"`
	DiskCores     float64 `json:"cores_idle_for_a_disk"`
	WithheldCores float64 `json:"withheld_cores"`
	MostWithheld  float64 `json:"most_withheld_cores"` // between two readings
	SentMbit      float64 `json:"sent_mbit_s"`
}

// StrainOf averages a machine's readings, over the intervals in which the harness ran there.
func StrainOf(readings []Host) (s Strain) {
	var seconds float64
	for i := 1; i < len(readings); i++ {
		a, b := readings[i-1], readings[i]
		if b.Harness < a.Harness || b.Busy() < a.Busy() {
			continue
		}
		took, withheld := b.At.Sub(a.At).Seconds(), (b.Withheld - a.Withheld).Seconds()
		s.Name, s.Cores, seconds = b.Name, b.Cores, seconds+took
		s.BusyCores += (b.Busy() - a.Busy()).Seconds()
		s.KernelCores += (b.Kernel - a.Kernel).Seconds()
		s.HarnessCores += (b.Harness - a.Harness).Seconds()
		s.DiskCores += (b.Disk - a.Disk).Seconds()
		s.WithheldCores += withheld
		s.MostWithheld = max(s.MostWithheld, math.Round(100*withheld/max(took, 1))/100)
		s.SentMbit += float64(b.SentBytes-a.SentBytes) * 8e-6
	}
	for _, total := range []*float64{&s.BusyCores, &s.KernelCores, &s.HarnessCores, &s.DiskCores, &s.WithheldCores, &s.SentMbit} {
		*total = math.Round(100**total/max(seconds, 1)) / 100
	}
	return s
}
