package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"keelway.example/oncesig/internal/testing/harness/meter"
	"keelway.example/oncesig/internal/testing/rig"
)

// Cost is the CPU of all parties and coordinators while the load ran.
type Cost struct {
	CPU         float64 `json:"cpu_us_per_signature"`
	Party       float64 `json:"party_cpu_us_per_signature"`
	Coordinator float64 `json:"coordinator_cpu_us_per_signature"`
	Verify      float64 `json:"verify_us"`
	V           float64 `json:"cost_v"`
	CoresUsed   float64 `json:"cluster_cores"`
	// Refill is nonces made for each share released: 1 or more if the cost
	// includes all of the refill.
	Refill float64 `json:"nonces_made_per_share"`

	PartyKernel       float64 `json:"party_kernel_us_per_signature"`
	CoordinatorKernel float64 `json:"coordinator_kernel_us_per_signature"`
	Switches          float64 `json:"context_switches_per_signature"`
	Written           float64 `json:"disk_bytes_per_signature"`
	// Syncs is those of the party that made most, which is one that signs.
	Syncs float64 `json:"signer_syncs_per_s"`
}

// Holdings is what the nodes held. The pool is that of the poorest of the
// parties that were up at the end.
type Holdings struct {
	PoolStart      int               `json:"pool_start"`
	PoolEnd        int               `json:"pool_end"`
	Pools          map[string][2]int `json:"pool_by_party"`
	PeakRSS        float64           `json:"peak_rss_mib"`
	PartyRSS       float64           `json:"party_peak_rss_mib"`
	CoordinatorRSS float64           `json:"coordinator_peak_rss_mib"`
	PeakDisk       float64           `json:"party_peak_disk_mib"`
	Alarms         []string          `json:"alarms"`
}

func mib(bytes int64) float64 { return round(float64(bytes) / (1 << 20)) }

func role(party bool) string {
	if party {
		return "party"
	}
	return "coordinator"
}

// life is one process's readings in order of time.
type life []meter.Reading

func lives(readings []meter.Reading) (all []life) {
	type process struct {
		node string
		pid  int
	}
	index := map[process]int{}
	for _, r := range slices.SortedStableFunc(slices.Values(readings), func(a, b meter.Reading) int { return a.At.Compare(b.At) }) {
		if _, known := index[process{r.Node, r.PID}]; !known {
			index[process{r.Node, r.PID}], all = len(all), append(all, nil)
		}
		at := index[process{r.Node, r.PID}]
		all[at] = append(all[at], r)
	}
	return all
}

// tally is what processes have used, in seconds, context switches and bytes.
type tally struct{ cpu, kernel, switches, written float64 }

func (t *tally) add(u rig.Usage, weight float64) {
	t.cpu, t.kernel = t.cpu+weight*u.CPU.Seconds(), t.kernel+weight*u.Kernel.Seconds()
	t.switches, t.written = t.switches+weight*float64(u.Switches), t.written+weight*float64(u.Written)
}

// addUpTo adds or subtracts what a process had used at a moment, read off a line between two readings.
func (t *tally) addUpTo(l life, at time.Time, sign float64) {
	switch next := slices.IndexFunc(l, func(r meter.Reading) bool { return r.At.After(at) }); next {
	case 0: // it had not started
	case -1:
		t.add(l[len(l)-1].Usage, sign)
	default:
		a, b := l[next-1], l[next]
		along := at.Sub(a.At).Seconds() / b.At.Sub(a.At).Seconds()
		t.add(a.Usage, sign*(1-along))
		t.add(b.Usage, sign*along)
	}
}

// answer is the party's last answer up to a moment.
func (l life) answer(t time.Time) (last meter.Reading) {
	for _, r := range l {
		if r.Answered && !r.At.After(t) {
			last = r
		}
	}
	return last
}

// account works out cost and holdings from the readings.
func (r *Report) account(e *Evidence) {
	start := e.Record.Start
	end := start.Add(e.Workload.Duration.Duration())
	var parties, coordinators tally
	starts, ends := map[string]int{}, map[string]int{}
	var made, released uint64
	syncs := map[string]uint64{}
	for _, l := range lives(e.Readings) {
		used := &coordinators
		if l[0].Party {
			used = &parties
		}
		used.addUpTo(l, end, 1)
		used.addUpTo(l, start, -1)
		first, last := l.answer(start), l.answer(end.Add(meter.Interval/4))
		made, released = made+last.Generated-first.Generated, released+last.Shares-first.Shares
		syncs[l[0].Node] += last.Syncs - first.Syncs
		r.Syncs = max(r.Syncs, round(float64(syncs[l[0].Node])/r.Duration))
		if first.Answered {
			starts[first.Node] = first.Pool
		}
		if last.Answered && !last.Clone && end.Sub(last.At) < meter.Interval {
			ends[last.Node] = last.Pool
		}
	}
	if times := slices.Sorted(slices.Values(e.Record.VerifyMicros)); len(times) > 0 {
		r.Verify = round(times[len(times)/2])
	}
	r.CoresUsed = round((parties.cpu + coordinators.cpu) / r.Duration)
	if n := float64(r.Signatures) / 1e6; n > 0 && r.Verify > 0 {
		r.Party, r.Coordinator = round(parties.cpu/n), round(coordinators.cpu/n)
		r.PartyKernel, r.CoordinatorKernel = round(parties.kernel/n), round(coordinators.kernel/n)
		r.Switches, r.Written = (parties.switches+coordinators.switches)/float64(r.Signatures), round(parties.written/float64(r.Signatures))
		r.CPU = round(r.Party + r.Coordinator)
		r.V, r.Refill = round(r.CPU/r.Verify), round(float64(made)/float64(max(released, 1)))
	}
	r.pools(starts, ends, e)
	r.peaks(e.Readings, start)
}

func (r *Report) pools(starts, ends map[string]int, e *Evidence) {
	r.Pools = map[string][2]int{}
	for node, pool := range ends {
		if len(r.Pools) == 0 {
			r.PoolStart, r.PoolEnd = math.MaxInt, math.MaxInt
		}
		r.Pools[node], r.PoolStart, r.PoolEnd = [2]int{starts[node], pool}, min(r.PoolStart, starts[node]), min(r.PoolEnd, pool)
	}
	c := e.Workload.Cluster
	if most := slices.Max(slices.AppendSeq([]int{0}, maps.Values(starts))); *c.PoolStart < c.Pool && most > int(*c.PoolStart) {
		r.Notes = append(r.Notes, fmt.Sprintf("a party held %d nonces at time zero, and pool_start allows %d", most, *c.PoolStart))
	}
}

func (r *Report) peaks(readings []meter.Reading, start time.Time) {
	rss, alarms := map[bool]int64{}, map[string]bool{}
	for _, reading := range readings {
		rss[reading.Party] = max(rss[reading.Party], reading.PeakRSS)
		r.PeakDisk = max(r.PeakDisk, mib(reading.DiskBytes))
		for _, alarm := range reading.Alarms {
			alarms[fmt.Sprintf("%s p%d", alarm.Kind, alarm.Party)] = true
		}
		second := int(math.Round(reading.At.Sub(start).Seconds()))
		if second < 0 || second >= len(r.Timeline) {
			continue
		}
		m := &r.Timeline[second]
		m.RSS[role(reading.Party)], m.Disk = max(m.RSS[role(reading.Party)], mib(reading.RSS)), max(m.Disk, mib(reading.DiskBytes))
		if reading.Answered {
			m.Pool[reading.Node] = reading.Pool
		}
	}
	r.PartyRSS, r.CoordinatorRSS, r.PeakRSS = mib(rss[true]), mib(rss[false]), mib(max(rss[true], rss[false]))
	r.Alarms = slices.AppendSeq([]string{}, maps.Keys(alarms))
	slices.Sort(r.Alarms)
}
