package report

import (
	"fmt"
	"strings"
	"time"

	protocol "keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/harness/meter"
)

// Spent is where the time went in one window, by the nodes' own metrics. Only a run on many machines has it.
type Spent struct {
	Stages map[string]StageTime `json:"stages,omitempty"`
	// Turns is the share of the time in which each node ran steps. Near 1, more cores would not help it.
	Turns map[string]float64 `json:"turn_busy,omitempty"`
}

// StageTime is of the requests that spent any time in a stage.
type StageTime struct {
	Requests int64   `json:"requests"`
	P50      float64 `json:"p50_ms"`
	P99      float64 `json:"p99_ms"`
}

// spentIn adds up what each process says of a span, as far as it lived in that.
func spentIn(all []life, from, to time.Time) Spent {
	spent, stages := Spent{map[string]StageTime{}, map[string]float64{}}, map[string]meter.Buckets{}
	for _, l := range all {
		var timed life
		for _, r := range l {
			if r.Timing != nil && r.At.After(from.Add(-meter.Interval/2)) && r.At.Before(to.Add(meter.Interval/2)) {
				timed = append(timed, r)
			}
		}
		if len(timed) < 2 {
			continue
		}
		first, last := timed[0], timed[len(timed)-1]
		for cell, busy := range last.Timing.Turns {
			spent.Turns[last.Node] = max(spent.Turns[last.Node], round((busy-first.Timing.Turns[cell])/last.At.Sub(first.At).Seconds()))
		}
		for name, buckets := range last.Timing.Stages {
			if stages[name] == nil {
				stages[name] = meter.Buckets{}
			}
			for top, n := range buckets {
				stages[name][top] += n - first.Timing.Stages[name][top]
			}
		}
	}
	for name, b := range stages {
		if b.Count() > 0 {
			spent.Stages[name] = StageTime{int64(b.Count()), round(b.Quantile(0.5)), round(b.Quantile(0.99))}
		}
	}
	return spent
}

// describe leaves out the stages that fewer than 1% of so many requests passed.
func (s *Spent) describe(requests int64) string {
	var parts []string
	for stage := range protocol.Stages {
		if t, passed := s.Stages[stage.String()]; passed && t.Requests >= requests/100 {
			parts = append(parts, fmt.Sprintf("%v %.0f/%.0f", stage, t.P50, t.P99))
		}
	}
	busiest := commonest(s.Turns)[0]
	return fmt.Sprintf("p50/p99 ms: %s; %s ran steps %.0f%% of the time", strings.Join(parts, ", "), busiest, 100*s.Turns[busiest])
}
