package report_test

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/leaks"
	"keelway.example/oncesig/internal/testing/harness/links"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/meter"
	"keelway.example/oncesig/internal/testing/harness/report"
	"keelway.example/oncesig/internal/testing/harness/stage"
	"keelway.example/oncesig/internal/testing/harness/waits"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/rig"
)

// evidence is that of a good run of two seconds, in which p1 was restarted.
func evidence(t *testing.T) *report.Evidence {
	t.Helper()
	w, err := workload.Parse([]byte(`{"format": 1, "name": "<a> & \u0001", "duration_s": 2, "cluster": {"keys": 1, "pool": 9},
		"streams": [{"sessions": 1, "rate": [[0, 1]], "bytes": [[1, 1, 1]]}], "pass": {"answer_ms": 1, "unsigned": 0, "fraction": 0.99, "within_ms": 5,
		"always": ["no_nonce_reuse", "valid", "one_signature", "stale_waits", "no_whole_key"], "serve": [{"from_s": 0, "to_s": 2}]}}`))
	if err != nil {
		t.Fatal(err)
	}
	zero := time.Unix(1000, 0)
	record := &load.Record{
		Start: zero, Windows: []load.Series{{{Requests: 100, InTime: 99}}}, VerifyMicros: []float64{40, 50, 900},
		Seconds: []load.Second{{Timed: load.Timed{Served: load.Served{Requests: 100}}, New: 100}, {}, {New: 7}}, Violations: map[workload.Check]*load.Violations{},
	}
	for range 98 {
		record.Seconds[0].Latency.Add(3 * time.Millisecond)
	}
	read := func(node string, pid int, at, cpu time.Duration, pool int) meter.Reading {
		return meter.Reading{
			Node: node, Party: node[0] == 'p', PID: pid, At: zero.Add(at * time.Second), Answered: pool > 0, Pool: pool,
			Usage: rig.Usage{CPU: cpu * time.Millisecond, PeakRSS: int64(pid) << 20},
		}
	}
	return &report.Evidence{
		Workload: w, Record: record, Capture: &capture.Verdict{Tally: capture.Tally{Shares: 428}}, Waits: &waits.Result{}, Leaks: &leaks.Result{},
		Traffic: &[2]stage.Traffic{
			{Messages: map[string]int64{"Spend": 500, "Join": 9}, Packets: links.Carried{Bytes: 1000}},
			{Messages: map[string]int64{"Spend": 2500, "Join": 9, "Shares": 300}, Packets: links.Carried{Bytes: 4000}},
		},
		Faults: []stage.Done{{What: "kill p1", Planned: 1}},
		Readings: []meter.Reading{
			read("p1", 1, 0, 500, 9), read("p1", 1, 1, 504, 0), read("p1", 2, 1, 0, 0), read("p1", 2, 2, 3, 8), read("p1", 2, 3, 90, 1),
			read("c1", 3, -1, 100, 0), read("c1", 3, 3, 106, 0),
		},
	}
}

func TestFigures(t *testing.T) {
	dir := t.TempDir()
	r := report.New(evidence(t))
	err := errors.Join(r.Save(dir+"/r.json"), r.SavePage(dir+"/r.svg"))
	text, readErr := os.ReadFile(filepath.Join(dir, "r.json"))
	page, pageErr := os.ReadFile(filepath.Join(dir, "r.svg"))
	var got map[string]any
	if err := errors.Join(err, readErr, pageErr, json.Unmarshal(text, &got), xml.Unmarshal(page, new(struct{}))); err != nil {
		t.Fatal(err)
	}
	for field, want := range map[string]any{
		"passed": true, "signatures_per_s": 50.0, "p50_ms": 3.01, "p99_ms": report.Missed, "verify_us": 50.0, "cost_v": 2.0,
		"node_bytes_per_signature": 23.0, "packet_bytes_per_signature": 30.0, "worst_window_fraction_in_time": 0.0,
		"cpu_us_per_signature": 100.0, "party_cpu_us_per_signature": 70.0, "pool_start": 9.0, "pool_end": 8.0, "peak_rss_mib": 3.0,
	} {
		if got[field] != want {
			t.Errorf("%s is %v, not %v", field, got[field], want)
		}
	}
	if !bytes.Contains(page, []byte("kill p1")) || bytes.Contains(page, []byte("NaN")) {
		t.Errorf("the page is %s", page)
	}
}

func TestAnOverloadIsJudgedByTheBestTwoSeconds(t *testing.T) {
	for inTime, passes := range map[int64]bool{89: false, 90: true} {
		e := evidence(t)
		e.Workload.Pass.Serve[0] = workload.Window{Span: workload.Span{To: 1}, Of: workload.Capacity, Fraction: new(0.9)}
		e.Record.Seconds = []load.Second{{New: 2}, {New: 105}, {New: 95}}
		e.Record.Windows[0] = load.Series{{Requests: 300, InTime: inTime}}
		checks := report.New(e).Checks
		if last := checks[len(checks)-1]; last.Passed != passes {
			t.Errorf("with %d in time: %+v", inTime, last)
		}
	}
}

func TestEachCheckCanFailTheRun(t *testing.T) {
	for want, spoil := range map[string]func(*report.Evidence){
		"no_nonce_reuse: a nonce was reused": func(e *report.Evidence) { e.Capture.Reused = 1 },
		"no_nonce_reuse: some shares":        func(e *report.Evidence) { e.Capture.Orphans = 1 },
		"no_nonce_reuse: only 427 shares":    func(e *report.Evidence) { e.Capture.Shares-- },
		"valid":                              func(e *report.Evidence) { e.Record.Violations[workload.Valid] = &load.Violations{Count: 1} },
		"one_signature":                      func(e *report.Evidence) { e.Record.Violations[workload.OneSignature] = &load.Violations{Count: 1} },
		"stale_waits: 1":                     func(e *report.Evidence) { e.Waits.Early = 1 },
		"stale_waits: this check needs":      func(e *report.Evidence) { e.Waits = nil },
		"no_whole_key":                       func(e *report.Evidence) { e.Leaks.Found = 1 },
		"answer_ms":                          func(e *report.Evidence) { e.Record.Late.Count = 1 },
		"unsigned":                           func(e *report.Evidence) { e.Record.Unsigned.Count = 1 },
		"serve":                              func(e *report.Evidence) { e.Record.Windows[0][0].InTime-- },
		"p3 crashed":                         func(e *report.Evidence) { e.Troubles = []string{"p3 crashed"} },
	} {
		e := evidence(t)
		spoil(e)
		r := report.New(e)
		var summary strings.Builder
		r.Summarize(&summary)
		lines := strings.Split(strings.TrimSpace(summary.String()), "\n")
		if r.Passed || len(r.Failures) != 1 || !strings.HasPrefix(r.Failures[0], want) || !strings.HasPrefix(lines[len(lines)-1], "FAIL") {
			t.Errorf("want %q, got %s", want, &summary)
		}
	}
}
