package races_test

import (
	"path/filepath"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/mutants"
	"keelway.example/oncesig/internal/testing/harness/races"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

const root = "../../../../"

func load(t *testing.T, path string) *workload.Workload {
	t.Helper()
	w, err := workload.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestEverySafetyWorkloadDemandsARaceAndHasABrokenBuild(t *testing.T) {
	breaks, err := mutants.Load(root + "test/mutants")
	paths, _ := filepath.Glob(root + "workloads/safety/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatal(paths, err)
	}
	for _, path := range paths {
		always, name := load(t, path).Pass.Always, filepath.Base(path[:len(path)-len(".json")])
		if !slices.Contains(always, workload.RefusedDraws) && !slices.Contains(always, workload.RivalBatches) {
			t.Errorf("%s would pass with no race run", name)
		}
		if !slices.ContainsFunc(breaks, func(b mutants.Break) bool { return slices.Contains(always, workload.Check(b.Workloads[name])) }) {
			t.Errorf("no planted break is to fail a check of %s", name)
		}
	}
}

func TestOnlyARefusalOfAnotherRunsNoncesCountsAndEndsTheLie(t *testing.T) {
	tracker := races.New(load(t, root+"workloads/safety/racing-draws.json"))
	first, second, witness := ident.Peer{Party: 1}, ident.Peer{Party: 1, Incarnation: ident.Incarnation{2}}, ident.Peer{Party: 2}
	chunk := ident.Span{Block: ident.Block{Party: 1}, Count: 1}
	for i, owner := range []ident.Peer{first, second} {
		ticket, survey := wire.Ticket(i), wire.Append(nil, &wire.Survey{Spans: []ident.Span{chunk}})
		before := tracker.Mislead(owner, survey)
		for range 2 {
			tracker.Sent(owner, witness, &wire.Withdrawal{Ticket: ticket, Spans: []ident.Span{chunk}})
			tracker.Delivered(owner, &wire.Receipt{Ticket: ticket, Kind: wire.ClaimDraw})
		}
		after := tracker.Mislead(owner, survey)
		if got := tracker.Result(); got != (races.Result{Draws: i, DrawsRefused: i}) || (before != nil) != (owner == second) || after != nil {
			t.Errorf("run %d: %+v, and it was told %x and then %x", i, got, before, after)
		}
	}
}

func TestBatchesAreRivalsOnlyOverTheSameNoncesOfTwoCopies(t *testing.T) {
	cloned, witness, c1, c5 := ident.Peer{Party: 1}, ident.Peer{Party: 2}, ident.Peer{Coordinator: 1}, ident.Peer{Coordinator: 5}
	for name, c := range map[string]struct {
		second     ident.Peer
		offset     uint32
		commitment byte
		want       races.Result
	}{
		"rivals":         {c5, 1, 0, races.Result{Batches: 2, BatchesRefused: 1}},
		"one copy":       {c1, 1, 0, races.Result{}},
		"other serials":  {c5, 2, 0, races.Result{}},
		"other memories": {c5, 1, 1, races.Result{}},
	} {
		tracker, block := races.New(load(t, root+"workloads/safety/memory-clones.json")), ident.Block{Party: 1}
		var other frost.Commitment
		other.D[0] = c.commitment
		tracker.Sent(cloned, c1, &wire.Leased{Block: block, Commitments: []frost.Commitment{{}}})
		tracker.Sent(cloned, c5, &wire.Leased{Block: block, Commitments: []frost.Commitment{other}})
		tracker.Sent(c1, witness, &wire.Spend{Ticket: 1, Blocks: []ident.Block{block}, Items: make([]wire.Item, 2)})
		tracker.Sent(c.second, witness, &wire.Spend{Ticket: 2, Blocks: []ident.Block{block}, Offset: c.offset, Items: make([]wire.Item, 2)})
		tracker.Sent(witness, c.second, &wire.Shares{Ticket: 2, Fault: wire.FaultNonces})
		if got := tracker.Result(); got != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
