package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"keelway.example/oncesig/internal/testing/testcluster"
)

const hotKey = `{"format": 1, "name": "hot", "duration_s": 2, "cluster": {"keys": 20, "pool": 4000},
	"streams": [{"sessions": 7, "rate": [[0, 50], [2, 50]], "keys": {"hot": 0.3}, "bytes": [[1, 0, 99]]}], "pass": {"always": ["valid"]}}`

// A signature is valid only if its label stands for the ID that the harness has kept.
func TestALaterRunSignsByLabelWithTheKeysOfAnEarlierOne(t *testing.T) {
	takeCores(t)
	dir := runDir(t)
	workload := filepath.Join(t.TempDir(), "hot.json")
	must(0, os.WriteFile(workload, []byte(hotKey), 0o600))
	run := []string{"run", workload, "--oncesig", testcluster.Binary(t), "--reuse", dir}
	reportOf(t, nil, append(run, "--approver", "--cold-start")...)
	first := must(os.ReadFile(filepath.Join(dir, "key-ids")))
	r := reportOf(t, nil, append(run, "--keys", "30", "--by-label", "--cold")...)
	second := must(os.ReadFile(filepath.Join(dir, "key-ids")))
	if r.Signatures == 0 || len(first) != 20*32 || len(second) != 30*32 || !bytes.HasPrefix(second, first) {
		t.Errorf("%d were signed, with the refusals %v, and the list of keys went from %d bytes to %d", r.Signatures, r.Refusals, len(first), len(second))
	}
}

func TestAFleetSignsByLabel(t *testing.T) {
	takeCores(t)
	f := startFleet(t, "--no-capture")
	must(0, os.WriteFile(f.workload, []byte(hotKey), 0o600))
	f.do(t.Context(), "drive", f.dir, f.workload, "--by-label")
	if r := reportOf(t, nil, "merge", f.dir, f.workload); r.Signatures == 0 {
		t.Errorf("the refusals were %v", r.Refusals)
	}
}
