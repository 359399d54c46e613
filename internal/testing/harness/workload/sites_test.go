package workload_test

import (
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/testing/harness/workload"
)

func TestPuttingCallersAtSites(t *testing.T) {
	const rest = `"sessions": 1, "rate": [[0, 1]], "bytes": [[1, 1, 1]]`
	parse := func(secondAt string) (*workload.Workload, error) {
		return workload.Parse([]byte(`{"format": 1, "duration_s": 1, "pass": {"unsigned": 0},
			"cluster": {"keys": 1, "pool": 1, "sites": {"a": ["m1", "m2", "m3"], "b": ["m4", "m5", "m6", "m7"]}, "rtt_ms": {"a-b": 9}},
			"streams": [{"via": ["c1", "c2", "c7"], ` + rest + `}, {"at": [` + secondAt + `], ` + rest + `}]}`))
	}
	if w, err := parse(""); err != nil || w.NeedsPackets() {
		t.Errorf("callers are at sites although no stream says so, or %v", err)
	}
	if _, err := parse(`"z"`); err == nil || !strings.Contains(err.Error(), `"z" is not one of cluster.sites`) {
		t.Errorf("an unknown site got %v", err)
	}
	w, err := parse(`"b"`)
	if err != nil {
		t.Fatal(err)
	}
	w.PutCallersAtSites()
	if !slices.Equal(w.Streams[0].At, []string{"a", "a", "b"}) || !slices.Equal(w.Streams[1].At, []string{"b"}) || !w.NeedsPackets() {
		t.Errorf("the streams are at %q and %q", w.Streams[0].At, w.Streams[1].At)
	}
}
