package audit_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestACheckResumesFromItsSoundSummaries(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.sign(spend{names: []string{"pay"}, block: 1})
	w.sign(spend{names: []string{"pay"}, block: 1, message: 2})
	paths := w.exportAll()
	want := must(audit.Verify(t.Context(), cluster.Manifest, paths))

	ctx, interrupt := context.WithCancel(t.Context())
	v := audit.Verifier{Resume: t.TempDir(), Progress: func(doing string, _, _ int) {
		if doing == "comparing claims" {
			interrupt()
		}
	}}
	if _, err := v.Verify(ctx, cluster.Manifest, paths); !errors.Is(err, context.Canceled) {
		t.Fatalf("an interruption gives %v", err)
	}
	kept := must(filepath.Glob(filepath.Join(v.Resume, "*")))
	before := must(os.Stat(kept[0]))
	must(0, os.Truncate(kept[1], 20))
	content := must(os.ReadFile(kept[2]))
	content[len(content)/2] ^= 1
	must(0, os.WriteFile(kept[2], content, 0o600))
	got := must(v.Verify(t.Context(), cluster.Manifest, paths))
	if !reflect.DeepEqual(got, want) || len(got.Findings) != 5 {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if !os.SameFile(before, must(os.Stat(kept[0]))) {
		t.Error("a sound summary was made again")
	}

	if got := must(v.Verify(t.Context(), fixture.Seeded(2).Manifest, paths)); count(got.Findings, verdict.BadExport) != len(paths) {
		t.Errorf("for another cluster it finds %+v", got.Findings)
	}
	must(0, os.WriteFile(paths[0], bytes.Replace(must(os.ReadFile(paths[0])), []byte(".pay"), []byte(".pat"), 1), 0o600))
	if got := must(v.Verify(t.Context(), cluster.Manifest, paths)); count(got.Findings, verdict.BadExport) != 1 {
		t.Errorf("after an export has changed it finds %+v", got.Findings)
	}
}

// It is not parallel, since it weighs the whole heap.
func TestACheckHoldsNothingForEachSignature(t *testing.T) {
	const claims, each = 200, 250
	w := newWorld(t)
	w.compress = true
	for claim := range claims {
		names := make([]string, each)
		for i := range names {
			names[i] = fmt.Sprint(claim, "-", i)
		}
		w.sign(spend{names: names})
	}
	paths := w.exportAll()
	heap := func() int {
		var memory runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&memory)
		return int(memory.HeapAlloc)
	}
	before := heap()
	most := 0
	v := audit.Verifier{SortMemory: 128 << 10, Progress: func(doing string, done, _ int) {
		if strings.HasPrefix(doing, "comparing") && done%(16<<10) == 0 {
			most = max(most, heap())
		}
	}}
	report := must(v.Verify(t.Context(), cluster.Manifest, paths))
	if most == 0 || most-before > 10*claims*each || report.Parties[0].Released != claims*each {
		t.Errorf("it took %d bytes, and reports %+v", most-before, report)
	}
}
