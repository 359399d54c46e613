package upgrade

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
)

// record-cells.sh leaves a run of each standing in a cluster of two cells:
//
//	confirmed  key-1 and key-2; contested and taken
//	junior     contested, which stays with the run above, and junior
//	void       taken, and void
//	presumed   presumed, from a backup whose index does not list it
//	stranded   stranded, which only the first cell has
//
// Party 1 was restored with the junior run, so it and its twin hold both keys for contested as equals.
const runsKeys = 10

func forEachTwoCells(t *testing.T, test func(r *recording)) {
	t.Parallel()
	versions, _ := filepath.Glob("testdata/cells/*/version")
	if len(versions) == 0 {
		t.Fatal("testdata holds no recording of two cells")
	}
	for _, version := range versions {
		source := filepath.Dir(version)
		t.Run(filepath.Base(source), func(t *testing.T) { test(open(t, source, nil)) })
	}
}

// labelsAreKept checks that each label names the key that clients were given, and that no other key has one.
func (r *recording) labelsAreKept(api *client.Client) {
	r.t.Helper()
	ctx := r.t.Context()
	given := slices.Concat(r.Keys, readLines[client.Key](r, "presumed.jsonl"))
	for _, want := range given {
		got, err := api.CreateKeys(ctx, "", []string{want.Label}, nil)
		r.Must(err)
		if got[0] != want {
			r.t.Errorf("%s names %v, and named %v", want.Label, got[0].ID, want.ID)
		}
	}

	// No client was told of these, so any key will do.
	untold, err := api.CreateKeys(ctx, "", []string{"stranded", "void"}, nil)
	r.Must(err)
	given = append(given, untold...)
	page, err := api.ListKeys(ctx, "", "", 0)
	r.Must(err)
	slices.SortFunc(given, byLabel)
	if !slices.Equal(page.Keys, given) {
		r.t.Errorf("the keys are %v, want %v", page.Keys, given)
	}

	// A key that has lost its label still signs by its ID.
	for _, key := range slices.Concat(given, readLines[client.Key](r, "junior.jsonl")) {
		id, err := api.NewRequestID(ctx, "")
		r.Must(err)
		_, err = api.Sign(ctx, id, key.ID, []byte("after the upgrade"))
		if err != nil {
			r.t.Errorf("signing with %v, made for %s: %v", key.ID, key.Label, err)
		}
	}
}

func byLabel(a, b client.Key) int { return strings.Compare(a.Label, b.Label) }

func TestRunsOfEveryStandingKeepTheirLabels(t *testing.T) {
	forEachTwoCells(t, func(r *recording) {
		api := r.startAll()
		r.labelsAreKept(api)
		r.signaturesAreKept(api)

		// The second start reads what this build has added to the old logs.
		r.Stop(r.Nodes()...)
		r.labelsAreKept(r.startAll())
	})
}

func TestABackupOfEveryStandingKeepsItsLabels(t *testing.T) {
	forEachTwoCells(t, func(r *recording) {
		for _, n := range r.Parties {
			r.Wipe(n)
			r.prints(fmt.Sprintf("%d keys in", runsKeys), "backup", "restore", "--config", n.Config, r.path("backup"))
			r.vouchForRestore(n)
		}
		r.labelsAreKept(r.startAll())
	})
}

func TestTheAuditOfTwoCellsVerifies(t *testing.T) {
	forEachTwoCells(t, func(r *recording) {
		r.prints("", "audit", "verify", "--strict", "--manifest", r.ManifestPath(), r.path("audit"))
	})
}
