package audit

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"os"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Print writes exports, or directories of them, as lines without signatures. A group that
// several exports hold is written once, and a share counts as released if any of them says so.
// Nothing is written until all have been checked. It returns what they leave out, and the files that it skipped.
func Print(ctx context.Context, out io.Writer, m *manifest.Manifest, paths []string) ([]verdict.Note, error) {
	found, err := files.Find(paths)
	if err != nil {
		return nil, err
	}
	p := &printer{manifest: m, trails: trails{}, overlaps: map[member]*overlap{}, piped: map[string][]byte{}}
	for _, path := range found.Exports {
		if err := p.survey(ctx, path); err != nil {
			return nil, err
		}
	}
	for who, t := range p.trails {
		t.lay()
		p.overlaps[who].find(t.spans)
	}
	for _, path := range found.Exports {
		if err := p.print(ctx, out, path); err != nil {
			return nil, err
		}
	}
	missing := newNotes()
	missing.addSkipped(found)
	p.trails.addMissing(&missing, &scope{asked: always, running: m.Cells})
	return missing.list, nil
}

// printer reads each export twice, so that its memory grows only with what lies at their edges.
type printer struct {
	manifest *manifest.Manifest
	trails   trails
	overlaps map[member]*overlap
	piped    map[string][]byte // what cannot be read again
}

// overlap is what one member's exports have to do with each other.
type overlap struct {
	awaited map[ident.Digest]bool      // claims whose export lacks their release
	later   map[ident.Digest]wire.Bits // releases that such claims may need
	shared  []span                     // of groups that are in several exports, in order
	printed map[ident.Digest]bool      // the hashes of those
}

func (p *printer) overlapOf(h header) *overlap {
	who := member{h.Cell, h.Party}
	if p.overlaps[who] == nil {
		p.overlaps[who] = &overlap{awaited: map[ident.Digest]bool{}, later: map[ident.Digest]wire.Bits{}, printed: map[ident.Digest]bool{}}
	}
	return p.overlaps[who]
}

func (p *printer) open(path string) (io.ReadCloser, error) {
	if data, ok := p.piped[path]; ok {
		return io.NopCloser(bytes.NewReader(data)), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return file, nil
	}
	defer file.Close()
	if p.piped[path], err = io.ReadAll(file); err != nil {
		return nil, err
	}
	return p.open(path)
}

func (p *printer) read(ctx context.Context, path string, with *parser) error {
	file, err := p.open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return with.readNamed(ctx, path, file)
}

func (p *printer) survey(ctx context.Context, path string) error {
	var t *overlap
	var covered spanner
	open := map[ident.Digest]bool{}
	visit := func(g *journal.Group, hash ident.Digest, _ int) error {
		covered.add(g, hash)
		for _, e := range g.Entries {
			open[e.Claim] = true
		}
		for _, r := range g.Releases {
			if !open[r.Claim] || t.awaited[r.Claim] {
				t.later[r.Claim] = union(r.Items, t.later[r.Claim])
			}
			delete(open, r.Claim)
		}
		return nil
	}
	reader := &parser{manifest: p.manifest, visit: visit, started: func(h header) { t = p.overlapOf(h) }}
	if err := p.read(ctx, path, reader); err != nil {
		return err
	}
	p.trails.add(reader.header, &covered)
	maps.Copy(t.awaited, open)
	return nil
}

// find sees where sorted spans overlap.
func (t *overlap) find(spans []span) {
	var reach uint64
	for i, s := range spans {
		switch n := len(t.shared) - 1; {
		case i == 0, s.first > reach:
		case n >= 0 && s.first <= t.shared[n].last:
			t.shared[n].last = max(t.shared[n].last, min(s.last, reach))
		default:
			t.shared = append(t.shared, span{first: s.first, last: min(s.last, reach)})
		}
		reach = max(reach, s.last)
	}
}

// repeats reports whether the group has been printed, and notes that it now is.
func (t *overlap) repeats(number uint64, hash ident.Digest) bool {
	i, _ := slices.BinarySearchFunc(t.shared, number, func(s span, n uint64) int { return cmp.Compare(s.last, n) })
	if i == len(t.shared) || number < t.shared[i].first {
		return false
	}
	printed := t.printed[hash]
	t.printed[hash] = true
	return printed
}

func (p *printer) print(ctx context.Context, out io.Writer, path string) error {
	var t *overlap
	var covered *trail
	w := newWriter(out)
	reader := &parser{manifest: p.manifest}
	reader.started = func(h header) {
		t, covered, h.Packed = p.overlapOf(h), p.trails[member{h.Cell, h.Party}], false
		w.later = t.later
		w.begin(h)
	}
	reader.visit = func(g *journal.Group, hash ident.Digest, _ int) error {
		if covered.meet(g.Previous, hash); !t.repeats(g.Number, hash) {
			w.add(g)
		}
		return w.err
	}
	if err := p.read(ctx, path, reader); err != nil {
		return err
	}
	return w.finish(&reader.end)
}
