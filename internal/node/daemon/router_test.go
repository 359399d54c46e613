package daemon

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/service"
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

type answers chan *service.Call

func (a answers) Answer(call *service.Call) { a <- call }

func TestCellsSettleRetireAndAreForgotten(t *testing.T) {
	c := fixture.Seeded(1)
	listing := deadCells(t, c)
	credentials, err := transport.NewCredentials(c.Coordinators[1])
	must(t, err)
	r := newRouter(&config.Coordinator{}, 2, credentials, quiet)
	defer r.close()
	prefers := func(want ...ident.Cell) {
		t.Helper()
		var got []ident.Cell
		for _, c := range r.view.Load().stamps {
			got = append(got, c.self.Cell)
		}
		if !slices.Equal(got, want) {
			t.Errorf("it prefers the cells %v, want %v", got, want)
		}
	}
	refuses := func(want ...service.Code) {
		t.Helper()
		var calls []*service.Call
		answered := make(answers, len(want))
		for cell := range want {
			calls = append(calls, &service.Call{ID: ident.RequestID{Stamp: ident.Stamp{Cell: ident.Cell(cell)}, Name: "n"}, Caller: answered})
		}
		r.Submit(calls)
		for range calls {
			if call := <-answered; call.Refusal == nil || call.Refusal.Code != want[call.ID.Stamp.Cell] {
				t.Errorf("cell %d: %v", call.ID.Stamp.Cell, call.Refusal)
			}
		}
	}

	r.adopt(listing(0))
	r.adopt(listing(0, 1, 2))
	prefers(0, 1, 2)
	r.tendOnce(time.Now().Add(settling))
	prefers(1, 2, 0)

	r.adopt(listing(0, 2))
	r.tendOnce(time.Now().Add(retirement / 2))
	prefers(2, 0, 1)
	refuses(service.Retry, service.Retry, service.Retry, service.OutcomeUnknown)
	r.tendOnce(time.Now().Add(retirement + time.Second))
	prefers(2, 0)
	refuses(service.Retry, service.OutcomeUnknown, service.Retry)

	// Another cell's coming and going leaves this coordinator where it is.
	r.adopt(listing(0, 2, 3))
	r.adopt(listing(2, 3))
	r.tendOnce(time.Now().Add(settling))
	prefers(2, 3, 0)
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
