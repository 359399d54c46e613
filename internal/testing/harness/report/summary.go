package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/testing/harness/meter"
)

// Verdict is PASS or FAIL.
func Verdict(passed bool) string {
	if passed {
		return "PASS"
	}
	return "FAIL"
}

func millis(ms float64) string {
	if ms >= Missed {
		return "missed"
	}
	return fmt.Sprintf("%.1f ms", ms)
}

func (r *Report) headline() string {
	return fmt.Sprintf("%s, cost %.2f V", r.service(), r.V)
}

func (r *Report) service() string {
	return fmt.Sprintf("%.0f signatures/s, p50 %s, p99 %s, worst 10 s %.2f%% in time, %d late answers, longest gap %.0f ms",
		r.Rate, millis(r.P50), millis(r.P99), 100*r.WorstWindow, r.Late, r.LongestGap)
}

// Brief is one line on what clients got, and on the machine that sent their load.
func (r *Report) Brief() string {
	return fmt.Sprintf("%s; sent 99%% within %s; %s", r.service(), millis(r.SendDelayP99), strain(r.Hosts[0]))
}

func strain(s meter.Strain) string {
	return fmt.Sprintf("%s used %.1f of %d cores (kernel %.1f, harness %.1f), had %.1f withheld (at most %.1f), and sent %.0f Mbit/s",
		s.Name, s.BusyCores, s.Cores, s.KernelCores, s.HarnessCores, s.WithheldCores, s.MostWithheld, s.SentMbit)
}

func (r *Report) conditions() string {
	sessions := "which the sessions share"
	if r.RealSessions {
		sessions = "each session with its own"
	}
	text := fmt.Sprintf("scale %v, %s, %d cell(s), %s API on %d connections, %s", r.Scale, r.Binding, r.Cells, r.API, r.Connections, sessions)
	if n := r.Network; n != nil {
		text += fmt.Sprintf("; %d-byte packets, %.4g%% loss, %s", n.MTU, 100*n.Loss, n.Congestion)
	}
	if len(r.CallerSites) > 0 {
		text += "; callers at " + strings.Join(r.CallerSites, ", ")
	}
	return text
}

// windows lists each window's share in time, or only the worst of many.
func (r *Report) windows() string {
	worst := slices.MinFunc(r.Windows, func(a, b Window) int { return cmp.Compare(a.InTime, b.InTime) })
	text := fmt.Sprintf("worst 10 s %.2f%% in time, from %v s", 100*worst.InTime, worst.From)
	if len(r.Windows) <= 12 {
		text += "; each"
		for _, w := range r.Windows {
			text += fmt.Sprintf(" %.2f", 100*w.InTime)
		}
	}
	return text
}

func (s *Stream) worst() string {
	text := fmt.Sprintf("%s, in the worst 10 s: first tries %.2f%% in time (from %d s)", cmp.Or(s.Name, "a stream"), 100*s.Firsts.InTime, s.Firsts.From)
	if s.Retries.Requests > 0 {
		text += fmt.Sprintf(", retries %.2f%% (from %d s)", 100*s.Retries.InTime, s.Retries.From)
	}
	return text
}

// printer writes a line with a label.
type printer func(label, format string, args ...any)

// Summarize prints the report for people. What matters most comes last, since often only
// the end of a log is shown. The verdict is the last line.
func (r *Report) Summarize(w io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-9s%s\n", label, fmt.Sprintf(format, args...))
	}
	r.printDetails(line)
	r.printEssentials(line)
}

func (r *Report) printDetails(line printer) {
	for _, failure := range r.Failures {
		line("failure", "%s", failure)
	}
	for _, text := range slices.Sorted(maps.Keys(r.Reasons)) {
		line("refused", "%d from %.1f to %.1f s: %q", r.Reasons[text].Count, r.Reasons[text].First, r.Reasons[text].Last, text)
	}
	for _, check := range r.Checks {
		line(Verdict(check.Passed), "%s: %s", check.Name, check.Detail)
	}
	line("run", "%s", r.conditions())
	if r.Left > 0 {
		line("clients", "%d sessions left a silent coordinator before their connections broke", r.Left)
	}
	if r.LongCalls > 0 {
		line("clients", "%d SDK calls went on trying for longer than answer_ms", r.LongCalls)
	}
	for _, s := range r.Streams {
		if len(r.Streams) > 1 {
			line("stream", "%s: %d of %d signed, %.3f%% in time, p50 %s, p99 %s", s.Name, s.Signed, s.Requests, 100*s.InTime, millis(s.P50), millis(s.P99))
		}
	}
	line("windows", "%s", r.windows())
	for _, w := range r.Windows {
		if len(w.Stages) > 0 && len(w.Turns) > 0 && (len(r.Windows) <= 12 || w.InTime == r.WorstWindow) {
			line("stages", "from %v s, %s", w.From, w.describe(w.Requests))
		}
	}
	if r.NodeBytes > 0 {
		line("bytes", "%s", r.describe())
	}
	busiest := slices.SortedFunc(slices.Values(r.Hosts), func(a, b meter.Strain) int {
		return cmp.Compare((b.BusyCores+b.WithheldCores)*float64(a.Cores), (a.BusyCores+a.WithheldCores)*float64(b.Cores))
	})
	for _, host := range busiest[:min(len(busiest), 24)] {
		line("busiest", "%s", strain(host))
	}
	line("held", "pool %d to %d, %.2f nonces made a share; peak RSS party %.0f MiB, coordinator %.0f MiB; disk %.0f MiB",
		r.PoolStart, r.PoolEnd, r.Refill, r.PartyRSS, r.CoordinatorRSS, r.PeakDisk)
	if len(r.Alarms) > 0 {
		line("alarms", "%s", strings.Join(r.Alarms, ", "))
	}
	for _, note := range r.Notes {
		line("note", "%s", note)
	}
}

// printEssentials stays within 2,000 characters for a workload of a few streams, however badly it went.
func (r *Report) printEssentials(line printer) {
	line("cpu", "%.1f us a signature (parties %.1f, coordinators %.1f), verify %.1f us; %.1f cores; a signer syncs %.0f times a second",
		r.CPU, r.Party, r.Coordinator, r.Verify, r.CoresUsed, r.Syncs)
	if r.Cores > 0 {
		line("machine", "%.1f of %d cores busy, %.1f with the harness, %.1f withheld; its slowest test sync took %.0f ms, at %.1f s",
			r.BusyCores, r.Cores, r.HarnessCores, r.WithheldCores, r.SlowestSync, r.SlowestSyncAt)
	}
	line("clients", "%d requests, %d retries, %d never signed, %d of them as outcome_unknown and %d in doubt; the harness sent 99%% within %s, all within %s",
		r.Requests, r.Retries, r.Unsigned, r.OutcomeUnknown, r.InDoubt, millis(r.SendDelayP99), millis(r.SendDelayMax))
	for _, text := range describeSpells(r.LateSpells, 3, (*Spell).whyLate) {
		line("late", "%s", text)
	}
	for _, text := range describeSpells(r.UnsignedSpells, 2, (*Spell).whyUnsigned) {
		line("unsigned", "%s", text)
	}
	for _, s := range r.Streams {
		line("sliding", "%s", s.worst())
	}
	var failed []string
	for _, check := range r.Checks {
		if !check.Passed {
			failed = append(failed, check.Name)
		}
	}
	if len(failed) > 0 {
		line("failed", "%d checks: %.100s", len(failed), strings.Join(failed, "; "))
	}
	line(Verdict(r.Passed), "%s: %s", r.Workload, r.headline())
}
