package daemon

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

var quiet = slog.New(slog.DiscardHandler)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// deadCells makes manifests whose parties are all down.
func deadCells(t *testing.T, c *fixture.Cluster) func(...ident.Cell) *manifest.Manifest {
	first := testcluster.Ports(t)
	return func(numbers ...ident.Cell) *manifest.Manifest {
		var cells []manifest.Cell
		for _, n := range numbers {
			cell := manifest.Cell{Number: n}
			for p := range c.Parties {
				cell.Addresses = append(cell.Addresses, fmt.Sprint("127.0.0.1:", first+7*int(n)+p))
			}
			cells = append(cells, cell)
		}
		must(t, c.SetCells(cells...))
		return c.Manifest
	}
}

func TestOnlyALaterSignedManifestIsAdopted(t *testing.T) {
	c, path := fixture.Seeded(1), filepath.Join(t.TempDir(), "manifest.toml")
	older, listing := c.Manifest, deadCells(t, c)
	running, later := listing(0), listing(0, 1)
	unsigned, err := later.Revise(func(*manifest.Contents) {})
	must(t, err)
	foreign := fixture.Seeded(2)
	for range 9 {
		must(t, foreign.Revise(func(*manifest.Contents) {}))
	}
	var adopted []uint64
	w := watchManifest(path, running, quiet, c.Coordinators[0].Check, func(m *manifest.Manifest) { adopted = append(adopted, m.Revision) })
	for i, step := range []struct {
		m  *manifest.Manifest
		ok bool
	}{{running, true}, {older, false}, {unsigned, false}, {foreign.Manifest, false}, {later, true}, {running, false}, {later, true}} {
		must(t, os.WriteFile(path, step.m.Bytes(), 0o600))
		if changed, err := w.check(); !changed || (err == nil) != step.ok {
			t.Errorf("step %d: changed %v, %v", i, changed, err)
		}
		if changed, _ := w.check(); changed {
			t.Errorf("step %d is noticed twice", i)
		}
	}
	if !slices.Equal(adopted, []uint64{later.Revision}) {
		t.Errorf("adopted the revisions %v", adopted)
	}
}

func TestAFileIsReloadedThoughItsTimeAndSizeStay(t *testing.T) {
	path, applied, long := filepath.Join(t.TempDir(), "file"), "", time.Now().Add(-time.Hour)
	w := &watcher{path: path, apply: func(text []byte) error { applied = string(text); return nil }}
	for _, text := range []string{"one", "two", ""} {
		must(t, os.WriteFile(path, []byte(text), 0o600))
		must(t, os.Chtimes(path, long, long))
		if changed, err := w.check(); !changed || err != nil || applied != text {
			t.Errorf("wrote %q and applied %q: %v", text, applied, err)
		}
	}
}
