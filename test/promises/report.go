package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"text/tabwriter"
	"time"
)

// report prints how the run went and each promise's verdict, and returns the names of those that were broken.
func report(out io.Writer, r *record, timed bool, examples int) (broken []string) {
	h := index(r)
	verdicts := map[string]*verdict{}
	judged := slices.DeleteFunc(slices.Clone(promises), func(p promise) bool { return p.timed && !timed })
	for _, p := range judged {
		verdicts[p.name] = &verdict{examples: make([]string, 0, examples)}
	}
	spread(judged, func(p promise) { p.judge(h, verdicts[p.name]) })

	h.printEpisodes(out)
	for _, t := range []traffic{viaJSON, viaBulk, jsonRetries, sdkRetries, repeats, races, abandoned} {
		h.printMisses(out, t, examples)
	}
	h.printStranded(out, examples)
	h.printLag(out)
	fmt.Fprintf(out, "\nseed %d: %d calls, %d IDs signed, %d keys; the last fault ended at %.1fs, and the load at %.1fs\n",
		r.Seed, len(r.Calls), len(h.signature), len(h.confirmed), h.lastFault().Seconds(), h.LoadEnd.Seconds())
	allowed, lost := h.excusedLosses()
	fmt.Fprintf(out, "the manual allowed the loss of %d signatures, and %d of those were lost\n", allowed, lost)
	for _, p := range judged {
		if verdicts[p.name].print(out, p.name) {
			broken = append(broken, p.name)
			h.printScenes(out, verdicts[p.name].scenes, 3*examples)
		}
	}
	return broken
}

func (v *verdict) print(out io.Writer, name string) (broken bool) {
	word := "kept"
	if v.failures > 0 {
		word = "BROKEN"
	} else if v.cases.Load() == 0 {
		word = "no case"
	}
	fmt.Fprintf(out, "%-8s %-19s %d of %d cases fail\n", word, name, v.failures, v.cases.Load())
	for _, example := range v.examples {
		fmt.Fprintln(out, "          ", example)
	}
	return v.failures > 0
}

func (h *history) printEpisodes(out io.Writer) {
	var spans []span
	for i, e := range h.Episodes {
		spans = append(spans, span{e.Time.From, e.Time.To + hold})
		if i > 0 {
			spans[i-1].To = e.Time.From
		}
	}
	json, bulk := viaJSON.count(h, spans), viaBulk.count(h, spans)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "AT\tEPISODE\tWHOLE AFTER\tJSON MISSED\tSDK MISSED\tSLOWEST\tSENT LATE BY\tMACHINE")
	for i, e := range h.Episodes {
		j, b := json[i], bulk[i]
		fmt.Fprintf(table, "%.1fs\t%s\t%v\t%d/%d\t%d/%d\t%v\t%v\t%v\n", e.Time.From.Seconds(), e.Name, rounded(e.Time.To-e.Healed),
			j.missed, j.owed, b.missed, b.owed, rounded(max(j.slowest, b.slowest)), rounded(max(j.lag, b.lag)), h.weatherIn(spans[i]))
	}
	table.Flush()
}

// printMisses shows how near the limit the worst window came, and the largest groups of misses.
func (h *history) printMisses(out io.Writer, t traffic, examples int) {
	windows := t.count(h, h.windows())
	worst := worstOf(windows)
	if worst.owed == 0 {
		return
	}
	type group struct {
		second time.Duration
		code   code
	}
	var waits []time.Duration
	groups, missed := map[group][]*call{}, 0
	for _, c := range h.Calls {
		if t.has(h, c) {
			if waits = append(waits, t.wait(c)); t.missed(c) {
				g := group{c.Due.Truncate(time.Second), c.Code}
				groups[g], missed = append(groups[g], c), missed+1
			}
		}
	}
	fmt.Fprintf(out, "\n%s: %d of %d missed; waits of %s\n", t, missed, len(waits), quantiles(waits))
	fmt.Fprintf(out, "  worst window, from %v: %d of %d missed (%.2f%%, limit 1%%); sent late by up to %v; %v\n",
		worst.Time.From, worst.missed, worst.owed, worst.percent(), rounded(worst.lag), h.weatherIn(worst.Time))
	if worst.Time.To > h.LoadEnd && h.LoadEnd > 0 {
		w := worstOf(slices.DeleteFunc(windows, func(w tally) bool { return w.Time.To > h.LoadEnd }))
		fmt.Fprintf(out, "  worst before the closing sweep, from %v: %d of %d missed (%.2f%%)\n", w.Time.From, w.missed, w.owed, w.percent())
	}
	largest := slices.SortedFunc(maps.Values(groups), func(a, b []*call) int {
		return cmp.Or(len(b)-len(a), cmp.Compare(a[0].Due, b[0].Due))
	})
	for _, calls := range largest[:min(examples, len(largest))] {
		c := calls[len(calls)/2]
		fmt.Fprintf(out, "  %d like: %v, sent %v late%v\n", len(calls), c, rounded(c.Lag), stretch{h, span{c.Due, c.Time.To}})
	}
}

func worstOf(windows []tally) (worst tally) {
	for _, w := range windows {
		if w.owed > 0 && (worst.owed == 0 || w.percent() > worst.percent()) {
			worst = w
		}
	}
	return worst
}

// printStranded counts the worst of the SDK's misses, among the IDs that no other caller had touched.
func (h *history) printStranded(out io.Writer, examples int) {
	var all, slow int
	var unsigned verdict
	for _, c := range h.Calls {
		if viaBulk.has(h, c) && h.alone(c) {
			if all++; c.signed() && viaBulk.wait(c) > prompt {
				slow++
			}
			unsigned.require(c.signed(), "%v", c)
		}
	}
	if all > 0 {
		fmt.Fprintf(out, "\nSDK calls with an ID to themselves: %d of %d got no signature, and %d more took over a second\n", unsigned.failures, all, slow)
		h.printScenes(out, unsigned.scenes, examples)
	}
}

// printLag shows the checker's own part in the waits. It excuses nothing: time counts from the schedule.
func (h *history) printLag(out io.Writer) {
	var lags []time.Duration
	for _, c := range h.Calls {
		if c.Fresh {
			lags = append(lags, c.Lag)
		}
	}
	if len(lags) > 0 {
		fmt.Fprintf(out, "\nthe checker sent late by %s\nthe machine: %v\n", quantiles(lags), h.weatherIn(span{0, never}))
	}
}

func quantiles(times []time.Duration) string {
	slices.Sort(times)
	at := func(percent int) time.Duration {
		return times[(len(times)-1)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("p50 %v, p99 %v, at most %v", at(50), at(99), at(100))
}

// trace prints the matching calls in the order of their answers, with the start of each one's key and message.
func (r *record) trace(out io.Writer, pattern *regexp.Regexp) {
	for _, c := range r.Calls {
		if line := c.String(); pattern.MatchString(line) {
			fmt.Fprintf(out, "%s key=%.8s message=%.4x\n", line, c.Key, c.Message.bytes())
		}
	}
}
