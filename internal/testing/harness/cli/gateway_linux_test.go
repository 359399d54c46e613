package cli

import (
	"os"
	"path/filepath"
	"testing"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestALoadOfJobsRacesThroughGateways(t *testing.T) {
	takeCores(t)
	workload := filepath.Join(t.TempDir(), "jobs.json")
	err := os.WriteFile(workload, []byte(`{"format": 1, "name": "jobs", "about": "Jobs that race through two gateways.", "seed": 17, "duration_s": 8,
		"cluster": {"keys": 20, "pool": 20000},
		"streams": [{"name": "payments", "sessions": 20, "rate": [[0, 100], [8, 100]], "keys": {"zipf": 1.0}, "bytes": [[1, 200, 300]],
			"retries": [{"share": 0.5, "after_ms": [0, 5], "to": "other", "changed": 0.2}]},
			{"name": "singles", "api": "json", "sessions": 20, "rate": [[0, 50], [8, 50]], "keys": {"zipf": 1.0}, "bytes": [[1, 200, 300]]}],
		"pass": {"always": ["valid", "one_signature"]}}`), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	r := reportOf(t, nil, "run", workload, "--oncesig", testcluster.Binary(t), "--gateway", "file", "--keep", runDir(t))
	if r.Signatures == 0 || r.Refusals["id_conflict"] == 0 {
		t.Errorf("%d were signed, and the refusals were %v", r.Signatures, r.Refusals)
	}
}

func TestAFleetsGatewaysAreGivenTheirJobStore(t *testing.T) {
	dir, want := filepath.Join(t.TempDir(), "fleet"), config.Jobs{ID: "abc", Postgres: "host=db"}
	must(0, execute(t.Context(), "prepare", dir, small(t, "", "", ""), "--parties", "a,b,c,d,e,f,g", "--postgres", want.Postgres, "--jobs-id", want.ID))
	var got config.Coordinator
	if must(0, config.Load(filepath.Join(dir, "g", "c7.toml"), &got)); got.Jobs == nil || got.Jobs.ID != want.ID || got.Jobs.Postgres != want.Postgres || got.Jobs.File != "" || got.Namespace == "" {
		t.Errorf("got %+v", got)
	}
}
