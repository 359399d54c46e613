package audit

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/ops/audit/rows"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Find searches exports, or directories of them, of the manifest's epoch and earlier ones. It reads each
// once, and its memory grows only with what it finds. The notes say what the exports leave out.
func Find(ctx context.Context, m *manifest.Manifest, paths []string, q rows.Query) (*rows.Found, []verdict.Note, error) {
	listed, err := files.Find(paths)
	if err != nil {
		return nil, nil, err
	}
	f := &finder{manifest: m, found: rows.NewFound(q), trails: trails{}}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range listed.Exports {
		readers.Go(func() error { return f.search(ctx, path) })
	}
	if err := readers.Wait(); err != nil {
		return nil, nil, err
	}
	return f.found, f.missing(listed), nil
}

type finder struct {
	manifest *manifest.Manifest
	found    *rows.Found

	mu     sync.Mutex
	trails trails
}

func (f *finder) search(ctx context.Context, path string) error {
	var scan *rows.Scan
	var covered spanner
	reader := &parser{manifest: f.manifest, anyEpoch: true}
	reader.started = func(h header) { scan = f.found.Scan(h.Cell, h.Party) }
	reader.visit = func(g *journal.Group, hash ident.Digest, _ int) error {
		covered.add(g, hash)
		return scan.Add(g)
	}
	if err := readFile(ctx, path, reader); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.trails.of(reader.header)
	t.spans = append(t.spans, covered.spans...)
	return nil
}

func (f *finder) missing(listed *files.Found) []verdict.Note {
	missing := newNotes()
	missing.addSkipped(listed)
	for _, t := range f.trails {
		t.lay()
		t.meetWithoutReading()
	}
	f.trails.addGaps(&missing)
	missing.addAbsent(f.manifest, func(who member) bool { return f.trails[who] != nil })
	return missing.list
}

// meetWithoutReading stands in for a second reading. A span that follows the end of another must have its
// hash. One that begins inside another is taken to follow it, and only Verify would tell if it does not.
func (t *trail) meetWithoutReading() {
	var reach uint64
	for i, s := range t.spans {
		delete(t.unmet, s.hash)
		if i > 0 && s.first <= reach && s.first > t.spans[0].first {
			delete(t.unmet, s.previous)
		}
		reach = max(reach, s.last)
	}
}
