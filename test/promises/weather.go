package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

// weather is how the machine behaved for a while. It is shown beside the verdict, and excuses no promise about time.
type weather struct {
	Time  span
	Ticks ticks
	Stall time.Duration // the longest that the checker overslept
	Fsync time.Duration // the slowest fsync of a small file beside the parties' disks
}

// ticks is the time of the cores that the checker may use.
type ticks struct{ All, Idle, Stolen int }

func (w weather) String() string {
	percent := func(part int) float64 { return 100 * float64(part) / float64(max(w.Ticks.All, 1)) }
	return fmt.Sprintf("busy %.0f%%, steal %.1f%%, stall %v, fsync %v",
		percent(w.Ticks.All-w.Ticks.Idle), percent(w.Ticks.Stolen), rounded(w.Stall), rounded(w.Fsync))
}

func rounded(d time.Duration) time.Duration { return d.Round(time.Millisecond) }

// weatherIn sums up the samples that overlap s.
func (r *record) weatherIn(s span) (sum weather) {
	for _, w := range r.Weather {
		if w.Time.overlaps(s) {
			sum.Ticks = ticks{sum.Ticks.All + w.Ticks.All, sum.Ticks.Idle + w.Ticks.Idle, sum.Ticks.Stolen + w.Ticks.Stolen}
			sum.Stall, sum.Fsync = max(sum.Stall, w.Stall), max(sum.Fsync, w.Fsync)
		}
	}
	return sum
}

// watchWeather takes four samples a second.
func watchWeather(ctx context.Context, rec *recorder, disk *os.File) {
	note := func(w weather) { rec.edit(func(r *record) { r.Weather = append(r.Weather, w) }) }
	var syncer sync.WaitGroup
	defer syncer.Wait()
	syncer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			from := rec.now()
			if _, err := disk.WriteString("x"); err == nil && disk.Sync() == nil {
				note(weather{Time: span{from, rec.now()}, Fsync: rec.now() - from})
			}
		}
	})
	const nap = 5 * time.Millisecond
	for before, w := readTicks(), (weather{Time: span{To: rec.now()}}); ctx.Err() == nil; {
		w = weather{Time: span{w.Time.To, w.Time.To}}
		for w.Time.length() < 250*time.Millisecond {
			time.Sleep(nap)
			now := rec.now()
			w.Stall, w.Time.To = max(w.Stall, now-w.Time.To-nap), now
		}
		after := readTicks()
		w.Ticks, before = ticks{after.All - before.All, after.Idle - before.Idle, after.Stolen - before.Stolen}, after
		note(w)
	}
}

// readTicks gives zeros on a system without /proc.
func readTicks() ticks {
	status, _ := os.ReadFile("/proc/self/status")
	stat, _ := os.ReadFile("/proc/stat")
	return parseTicks(string(status), string(stat))
}

func parseTicks(status, stat string) (sum ticks) {
	_, list, _ := strings.Cut(status, "Cpus_allowed_list:\t")
	list, _, _ = strings.Cut(list, "\n")
	ours := map[string]bool{}
	for part := range strings.SplitSeq(list, ",") {
		var first, last int
		_, _ = fmt.Sscanf(part, "%d-%d", &first, &last) // a single core has no last
		for core := first; core <= max(first, last); core++ {
			ours[fmt.Sprint("cpu", core)] = true
		}
	}
	for line := range strings.Lines(stat) {
		fields := strings.Fields(line)
		if len(fields) < 9 || !ours[fields[0]] {
			continue
		}
		var t [8]int // user, nice, system, idle, iowait, irq, softirq, steal
		for i := range t {
			t[i], _ = strconv.Atoi(fields[i+1])
			sum.All += t[i]
		}
		sum.Idle, sum.Stolen = sum.Idle+t[3]+t[4], sum.Stolen+t[7]
	}
	return sum
}
