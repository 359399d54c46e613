package workload_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/harness/workload"
)

const minimal = `{"format": 1, "name": "t", "seed": -1, "duration_s": 20,
"cluster": {"keys": 10, "pool": 5e3},
"streams": [{"sessions": 3, "rate": [[0, 100], [20, 100]], "keys": {"zipf": 1}, "bytes": [[1, 0, 9]],
  "retries": [{"share": 1, "after_ms": [1, 2], "to": "any"}]}],
"faults": [],
"pass": {"always": ["valid"], "fraction": 0.9, "within_ms": 5, "serve": [{"from_s": 0, "to_s": 9}]}}`

func parse(t *testing.T, edits ...string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse([]byte(strings.NewReplacer(edits...).Replace(minimal)))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestDefaultsAndScale(t *testing.T) {
	w := parse(t, "\n", "\r\n", `{"format"`, "\uFEFF"+`{"format"`)
	if err := w.Scale(0.1); err != nil {
		t.Fatal(err)
	}
	s := w.Streams[0]
	got := fmt.Sprint(w.Cluster.Keys, w.Cluster.Pool, *w.Cluster.PoolStart, s.Sessions, s.Rate, s.Clump, s.Keys.Among, *s.Retries[0].Times, len(s.Via), len(w.Pass.Serve[0].Via))
	if want := "10 500 500 1 [[0 10] [20 10]] 1 10 1 7 7"; got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
	if w := parse(t, `"pool"`, `"pool_start": 0, "pool"`); *w.Cluster.PoolStart != 0 {
		t.Fatal("an empty pool at the start was taken for the default")
	}
}

func TestSitesWhoseNamesHaveDashes(t *testing.T) {
	w := parse(t, `"pool"`, `"sites": {"us-east": ["m1", " M2"], "eu": ["m3", "m4", "m5", "m6", "p7", "c7"]}, "rtt_ms": {"us-east-eu": 70.5}, "pool"`)
	p1, c2, c7 := workload.Node{Number: 1}, workload.Node{Coordinator: true, Number: 2}, workload.Node{Coordinator: true, Number: 7}
	if w.Cluster.RoundTrip(c7, p1) != 70500*time.Microsecond || w.Cluster.RoundTrip(p1, c2) != 0 {
		t.Fatalf("got %+v", w.Cluster)
	}
}

func TestTimelineKeepsFileOrderInTies(t *testing.T) {
	w := parse(t, `"faults": []`, `"faults": [
		{"at_s": 8, "do": "pause", "on": ["m2"], "for_s": 0},
		{"at_s": 4, "do": "kill", "on": ["all"], "for_s": 4, "times": 9, "every_s": 4},
		{"at_s": 8, "do": "snapshot", "on": ["p1"], "as": "a", "for_s": 1},
		{"at_s": 8, "do": "partition", "sides": [["p1"], ["c1", "p2"]], "one_way": true}]`, `"duration_s": 20`, `"duration_s": 11`)
	var got []string
	for _, e := range w.Timeline() {
		got = append(got, fmt.Sprint(e.Time, " ", e.Fault, " ", e.Undo))
	}
	want := []string{
		"4s kill all false", "8s pause m2 false", "8s pause m2 true", "8s kill all true", "8s kill all false",
		"8s snapshot p1 false", "8s partition p1 to c1,p2 false",
	}
	if !slices.Equal(got, want) {
		t.Fatalf("got %q", got)
	}
}

func TestStallsWithholdTheirShareAndNoneIsTooLong(t *testing.T) {
	const longest = 20 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 2))
	for _, share := range []float64{0.1, 0.4} {
		var ran, stalled, worst time.Duration
		for range 10_000 {
			run, stall := workload.NextStall(random, share, longest)
			ran, stalled, worst = ran+run, stalled+stall, max(worst, stall)
		}
		if got := float64(stalled) / float64(ran+stalled); math.Abs(got-share) > 0.01 || worst > longest || worst < longest*9/10 {
			t.Errorf("for %v, it withheld %.3f in stalls of up to %v", share, got, worst)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	fault := func(text string) [2]string { return [2]string{`"faults": []`, `"faults": [{"at_s": 1, ` + text + `}]`} }
	for want, edit := range map[string][2]string{
		`unknown field "zipff"`:  {`"zipf"`, `"zipff"`},
		`unknown field "until"`:  {`"to_s"`, `"until"`},
		"format must be 1":       {`"format": 1`, `"format": 2`},
		"line 5":                 {`"faults": []`, `"faults": [,]`},
		"text follows":           {`9}]}}`, `9}]}} {}`},
		"not a whole number":     {`5e3`, `0.5`},
		"keys.among":             {`"zipf": 1`, `"among": 11`},
		"in order of time":       {`[20, 100]`, `[-1, 100]`},
		"min in bytes":           {`[1, 0, 9]`, `[1, 10, 9]`},
		"same, other or any":     {`"any"`, `"all"`},
		"not one of the checks":  {`"valid"`, `"validity"`},
		"serve needs fraction":   {`"fraction": 0.9,`, ``},
		"client must be":         {`"sessions"`, `"client": 5, "sessions"`},
		"no stream is of":        {`"to_s": 9`, `"to_s": 9, "client": 2`},
		"names no coordinator":   {`"sessions"`, `"via": ["p1"], "sessions"`},
		"exactly one site":       {`"pool"`, `"sites": {"a": ["m1"]}, "pool"`},
		`lacks "a-b"`:            {`"pool"`, `"sites": {"a": ["m1"], "b": ["m2"]}, "pool"`},
		`"p8" is not a node`:     fault(`"do": "kill", "on": ["p8"]`),
		"do is one of":           fault(`"do": "melt", "on": ["p1"]`),
		"sync_ms does not go":    fault(`"do": "kill", "on": ["p1"], "sync_ms": 1`),
		"stall_ms must be from":  fault(`"do": "withhold_cpu", "on": ["p1"], "share": 0.1`),
		"share must be from":     fault(`"do": "withhold_cpu", "on": ["p1"], "share": 10, "stall_ms": 20`),
		"times needs every_s":    fault(`"do": "kill", "on": ["p1"], "times": 2`),
		"no earlier snapshot":    fault(`"do": "fork", "on": ["p1"], "serves": ["c1"], "from": "a"`),
		"p1 is on two sides":     fault(`"do": "partition", "sides": [["m1"], ["p1"]]`),
		"loss must be from 0 to": fault(`"do": "slow_link", "on": ["p1"], "loss": 5`),
	} {
		if _, err := workload.Parse([]byte(strings.Replace(minimal, edit[0], edit[1], 1))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func shipped(t testing.TB) []string {
	top, _ := filepath.Glob("../../../../workloads/*.json")
	below, _ := filepath.Glob("../../../../workloads/*/*.json")
	if len(top) == 0 || len(below) == 0 {
		t.Fatal("found no workloads")
	}
	return append(top, below...)
}

func TestShippedWorkloads(t *testing.T) {
	for _, path := range shipped(t) {
		if _, err := workload.Load(path); err != nil {
			t.Error(err)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, path := range shipped(f) {
		text, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		w, err := workload.Parse(text)
		if err != nil {
			return
		}
		if err := w.Scale(0.5); err != nil {
			t.Fatal(err)
		}
		for _, e := range w.Timeline() {
			if e.Time < 0 || e.Time > w.Duration.Duration() {
				t.Fatalf("%v at %v", e.Fault, e.Time)
			}
		}
	})
}

func TestNetworkAndSplitWindows(t *testing.T) {
	parse := func(network string) (*workload.Workload, error) {
		return workload.Parse([]byte(`{"format": 1, "duration_s": 30, "cluster": {"keys": 1, "pool": 1, "network": ` + network + `},
			"streams": [{"sessions": 1, "rate": [[0, 1]], "bytes": [[1, 1, 1]]}],
			"pass": {"fraction": 1, "within_ms": 1, "serve": [{"from_s": 5, "to_s": 30, "every_s": 10, "via": ["c2"]}]}}`))
	}
	w, err := parse(`{"mtu": 1280, "congestion": "BBR"}`)
	if err != nil || *w.Cluster.Network != (workload.Network{MTU: 1280, Congestion: "bbr"}) {
		t.Fatalf("got %+v and %v", w, err)
	}
	if s := w.Pass.Serve; len(s) != 3 || s[1].Span != (workload.Span{From: 15, To: 25}) || s[2].Span != (workload.Span{From: 25, To: 30}) || len(s[1].Via) != 1 {
		t.Errorf("the windows are %+v", s)
	}
	for want, network := range map[string]string{
		"mtu must be": `{"congestion": "bbr"}`, "loss must be": `{"mtu": 1500, "loss": 2, "congestion": "bbr"}`, "cubic or bbr": `{"mtu": 1500, "congestion": "reno"}`,
	} {
		if _, err := parse(network); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", network, err)
		}
	}
}
