package report_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/report"
)

func TestTheEndOfTheSummarySaysWhenAndWhyCallsMissed(t *testing.T) {
	const ms = time.Millisecond
	e := evidence(t)
	misses := &e.Record.Misses
	misses.Late = make(load.Counts, 1000)
	misses.Unsigned = make(load.Counts, 1000)
	miss := func(due time.Duration) {
		misses.Late[due/load.Tenth]++
		misses.LateCalls = append(misses.LateCalls, &load.Call{
			Due: due, Begun: due + 4*ms, Signed: due + 300*ms, Tries: []load.Try{{Began: due + 200*ms, Ended: due + 300*ms}},
		})
		misses.Unsigned[due/load.Tenth]++
		misses.UnsignedCalls = append(misses.UnsignedCalls, &load.Call{Due: due, Refusal: "retry: " + strings.Repeat("no room ", 500)})
	}
	for second := range 100 {
		miss(time.Duration(second) * time.Second)
	}
	miss(42_250 * ms)
	for i := range e.Readings {
		e.Readings[i].Syncs = 100 * uint64(i)
	}
	r := report.New(e)

	var summary strings.Builder
	r.Summarize(&summary)
	text := summary.String()
	end := text[max(len(text)-2000, 0):]
	for _, want := range []string{
		"a signer syncs 150 times a second",
		"late     2 due 42.0-42.3 s, longest in failover 100%; mean ms: harness 4 failover 196 untraced 100\n",
		"late     97 in 97 smaller spells\n",
		`unsigned 2 due 42.0-42.3 s, 0% signed after the load; 100% last got "retry: no room`,
	} {
		if !strings.Contains(end, want) {
			t.Errorf("%q is not in\n%s", want, end)
		}
	}

	path := filepath.Join(t.TempDir(), "misses.jsonl")
	if err := r.SaveMisses(path); err != nil {
		t.Fatal(err)
	}
	lines, err := os.ReadFile(path)
	if n := strings.Count(string(lines), `"waited_longest_in":"failover"`); err != nil || n != 101 {
		t.Errorf("the file has %d of 101 late calls: %v", n, err)
	}
}
