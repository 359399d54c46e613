package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/ops/audit/rows"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Find searches exports, or directories of them, of the manifest's epoch and earlier ones. It reads most
// just once, and its memory grows only with what it finds. The notes say what the exports leave out.
func Find(ctx context.Context, m *manifest.Manifest, paths []string, q rows.Query) (*rows.Found, []verdict.Note, error) {
	if err := m.Binding.CheckPath(q.Path); err != nil && q.Path != "" {
		return nil, nil, fmt.Errorf("no signer takes that path: %w", err)
	}
	listed, err := files.Find(paths)
	if err != nil {
		return nil, nil, err
	}
	q.Binding = m.Binding
	f := &finder{manifest: m, found: rows.NewFound(q), trails: trails{}, read: map[string]searched{}, handovers: map[member]int64{}}
	if err := forEach(ctx, listed.Exports, f.search); err != nil {
		return nil, nil, err
	}
	for _, t := range f.trails {
		t.lay()
	}
	if err := forEach(ctx, listed.Exports, f.lookInside); err != nil {
		return nil, nil, err
	}
	var cells []manifest.Cell
	for epoch := range m.Epochs() {
		cells = append(cells, epoch.Cells...)
	}
	asked := always
	if !q.Since.IsZero() {
		asked.from = q.Since.UnixMilli()
	}
	if !q.Until.IsZero() {
		asked.until = q.Until.UnixMilli()
	}
	missing := newNotes()
	missing.addSkipped(listed)
	expected := slices.DeleteFunc(absent(m, cells, f.trails), func(who member) bool { return slices.Contains(q.Ended, who.cell) })
	f.trails.addMissing(&missing, &scope{asked: asked, absent: expected, running: m.Cells, ended: q.Ended, events: q.Events})
	for _, who := range slices.SortedFunc(maps.Keys(f.handovers), member.compare) {
		if at := f.handovers[who]; at < asked.until {
			missing.addf(verdict.Uncovered, who, "at %s it dealt to a successor that the manifest lacks; get that one's manifest and exports", time.UnixMilli(at).UTC().Format(rows.TimeLayout))
			break
		}
	}
	f.found.Begins, f.found.Ends = f.trails.begins(), f.trails.ends(absent(m, cells, f.trails))
	return f.found, missing.list, nil
}

func forEach(ctx context.Context, paths []string, read func(context.Context, string) error) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range paths {
		readers.Go(func() error { return read(ctx, path) })
	}
	return readers.Wait()
}

type finder struct {
	manifest *manifest.Manifest
	found    *rows.Found

	mu     sync.Mutex
	trails trails
	read   map[string]searched // by path
	// handovers has the time of the first to an epoch that the manifest lacks.
	handovers map[member]int64
}

type searched struct {
	member
	spans []span
}

func (f *finder) search(ctx context.Context, path string) error {
	var scan *rows.Scan
	var covered spanner
	reader := &parser{manifest: f.manifest}
	reader.started = func(h header) { scan = f.found.Scan(h.Cell, h.Party) }
	reader.visit = func(g *journal.Group, hash ident.Digest, _ int) error {
		if covered.add(g, hash); g.HandsOver() && f.manifest.Find(g.Successor) == nil {
			who := member{reader.header.Cell, reader.header.Party}
			f.mu.Lock()
			f.handovers[who] = min(cmp.Or(f.handovers[who], g.UnixMS), g.UnixMS)
			f.mu.Unlock()
		}
		return scan.Add(g)
	}
	if err := readFile(ctx, path, reader); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.trails.add(reader.header, &covered)
	f.read[path] = searched{member{reader.header.Cell, reader.header.Party}, covered.spans}
	return nil
}

// lookInside reads an export again if another may begin or end in its middle. A pipe cannot be, and so joins nothing.
func (f *finder) lookInside(ctx context.Context, path string) error {
	x := f.read[path]
	t := f.trails[x.member]
	f.mu.Lock()
	needed := slices.ContainsFunc(x.spans, t.seeksIn)
	f.mu.Unlock()
	if info, err := os.Stat(path); err != nil || !needed || !info.Mode().IsRegular() {
		return err
	}
	return readFile(ctx, path, &parser{manifest: f.manifest, visit: func(g *journal.Group, hash ident.Digest, _ int) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		t.meet(g.Previous, hash)
		return nil
	}})
}
