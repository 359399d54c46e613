package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// Check is one thing that the workload demands.
type Check struct {
	Name     string   `json:"name"`
	Passed   bool     `json:"passed"`
	Detail   string   `json:"detail"`
	Waived   int64    `json:"waived,omitempty"`
	Examples []string `json:"examples,omitempty"`
}

func (r *Report) judge(e *Evidence) {
	pass := &e.Workload.Pass
	if e.Capture != nil {
		r.Stolen = len(e.Capture.Solution.Stolen)
	}
	for _, name := range workload.Checks {
		check, made := always(name, e)
		switch {
		case slices.Contains(pass.Always, name):
			r.Checks = append(r.Checks, check)
		case made && !check.Passed:
			r.Notes = append(r.Notes, fmt.Sprintf("%s, which the workload does not demand, failed: %s", name, check.Detail))
		}
	}
	if late := e.Record.Late; pass.Answer > 0 {
		r.Checks = append(r.Checks, Check{
			Name: "answer_ms", Passed: late.Count == 0, Examples: late.Examples,
			Detail: fmt.Sprintf("%d of %d attempts had no answer within %v ms", late.Count, e.Record.Attempts, pass.Answer),
		})
	}
	if unsigned := e.Record.Unsigned; pass.Unsigned != nil {
		r.Checks = append(r.Checks, Check{
			Name: "unsigned", Passed: unsigned.Count <= int64(*pass.Unsigned), Examples: unsigned.Examples,
			Detail: fmt.Sprintf("%d requests ended with no signature, and %d may", unsigned.Count, *pass.Unsigned),
		})
	}
	for i := range pass.Serve {
		if w := &pass.Serve[i]; w.Of == workload.Capacity {
			r.Checks = append(r.Checks, useCapacity(w, e.Record.Windows[i], e.Record.Capacity(), pass.Within))
		} else {
			r.Checks = append(r.Checks, serve(w, e.Record.Windows[i], pass.Within))
		}
	}
	for _, check := range r.Checks {
		if !check.Passed {
			r.Failures = append(r.Failures, strings.Join(append([]string{check.Name + ": " + check.Detail}, check.Examples...), "\n  "))
		}
	}
	if limit := e.Record.Within.Seconds() * 1000 / 5; len(r.Failures) > 0 && max(r.SendDelayP99, r.SlowestSync) > limit {
		r.Notes = append(r.Notes, "the machine delayed the harness's own sends or syncs, so the times may say more about it than about the cluster")
	}
	r.Passed = len(r.Failures) == 0
}

// serve judges a window.
func serve(w *workload.Window, series load.Series, within workload.Millis) Check {
	served, name, where := series.Total(), fmt.Sprintf("serve %v-%v s", w.From, w.To), ""
	if len(w.Via) < workload.Parties {
		name += " via " + w.Via.String()
	}
	if w.Client != 0 {
		name += fmt.Sprint(" of client ", w.Client)
	}
	if w.Stream != "" {
		name += " of " + w.Stream
	}
	if w.Of == workload.Retries {
		name += ", retries"
	}
	if w.Sliding > 0 {
		var from int
		served, from = series.Worst(int(w.From), int(w.Sliding))
		where = fmt.Sprintf(" in the worst %d s, from %d s", w.Sliding, from)
	}
	return Check{
		Name: name, Passed: served.Fraction() >= *w.Fraction,
		Detail: fmt.Sprintf("%.3f%% of %d %s within %v ms%s", 100*served.Fraction(), served.Requests, cmp.Or(w.Of, workload.Requests), within, where),
	}
}

// useCapacity judges a window of overload, by what the cluster has shown that it can sign in a second.
func useCapacity(w *workload.Window, series load.Series, capacity float64, within workload.Millis) Check {
	served, most := series.Total(), capacity*float64(w.To-w.From)
	return Check{
		Name: fmt.Sprintf("serve %v-%v s, capacity", w.From, w.To), Passed: float64(served.InTime) >= *w.Fraction*most && most > 0,
		Detail: fmt.Sprintf("%.1f%% of %.0f a second within %v ms, and the load was %.1f times that",
			100*float64(served.InTime)/most, capacity, within, float64(served.Requests)/most),
	}
}

// always judges one of the checks that cover the whole run. One that could not
// be made does not pass.
func always(name workload.Check, e *Evidence) (c Check, made bool) {
	c.Name = string(name)
	switch {
	case name == workload.Valid || name == workload.OneSignature:
		v := e.Record.Violations[name]
		if v == nil {
			v = &load.Violations{}
		}
		c.Passed, c.Waived, c.Examples = v.Count == 0, v.Waived, v.Examples
		c.Detail = fmt.Sprintf("%d violations and %d waived among %d signatures", v.Count, v.Waived, e.Record.Verified)
	case name == workload.NoneLost && e.Record.AtRisk == 0:
		c.Detail = "no signature was given around a power loss"
		return c, false
	case name == workload.NoneLost:
		v := cmp.Or(e.Record.Violations[name], &load.Violations{})
		c.Passed = v.Count == 0
		c.Examples = slices.Concat(e.Record.NeverGiven, v.Examples)
		c.Detail = fmt.Sprintf("%d of the %d signatures from around a power loss were not given again", v.Count, e.Record.AtRisk)
		if !c.Passed {
			c.Detail += fmt.Sprintf("; asked for a few at a time, %d of those were", e.Record.GivenWhenCalm)
		}
	case name == workload.NoNonceReuse && e.Capture != nil && len(e.LostCaptures) > 0 && e.Capture.Reused == 0 && e.Capture.Misnamed == 0:
		c.Passed = e.AllowLostCaptures && e.Capture.Shares > e.Capture.Orphans
		c.Detail = fmt.Sprintf("CHECKED IN PART, since captures were lost on %s: no reuse among %d shares, and %d more lack their commitment; this load's signatures took %d",
			strings.Join(e.LostCaptures, ", "), e.Capture.Shares-e.Capture.Orphans, e.Capture.Orphans, threshold*e.Record.NewSignatures())
	case name == workload.NoNonceReuse && e.Capture != nil:
		c.Passed, c.Detail = true, fmt.Sprintf("%d shares, each under a commitment of its own", e.Capture.Shares)
		if err := e.Capture.Err(); err != nil {
			c.Passed, c.Detail = false, err.Error()
		} else if need := int64(threshold) * e.Record.NewSignatures(); e.Capture.Shares < need {
			c.Passed, c.Detail = false, fmt.Sprintf("only %d shares were captured, and the signatures took %d", e.Capture.Shares, need)
		}
	case name == workload.StaleWaits && e.Waits != nil:
		c.Passed, c.Examples = e.Waits.Early == 0, e.Waits.Examples
		c.Detail = fmt.Sprintf("%d releases or leases came without the peers' receipts, among %d batches", e.Waits.Early, e.Waits.Batches)
	case name == workload.NoWholeKey && e.Leaks != nil:
		l := e.Leaks
		c.Passed, c.Examples = l.Found == 0, l.Examples
		c.Detail = fmt.Sprintf("%d sightings of %d secrets in %d MiB of traffic, disks and logs", l.Found, l.Secrets, (l.TrafficBytes+l.DiskBytes+l.LogBytes)>>20)
	case name == workload.RefusedDraws && e.Races != nil:
		c.Passed = e.Races.DrawsRefused > 0
		c.Detail = fmt.Sprintf("witnesses refused %d of %d draws on nonces that another run had claimed", e.Races.DrawsRefused, e.Races.Draws)
		return c, c.Passed
	case name == workload.RivalBatches && e.Races != nil:
		c.Passed = e.Races.BatchesRefused > 0
		c.Detail = fmt.Sprintf("witnesses refused %d of %d batches that shared a nonce between memory clones", e.Races.BatchesRefused, e.Races.Batches)
		return c, c.Passed
	default:
		c.Detail = "this check needs a cluster whose disks and links the harness owns"
		return c, false
	}
	return c, true
}

// threshold is that of every workload's keys.
const threshold = 4
