package audit

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/ops/audit/verdict"
)

// export is what Verify keeps in memory of one file.
type export struct {
	Cursor
	index   uint32 // among those given
	path    string
	summary string // its path
	invalid error
	covered spanner
}

func (x *export) member() member { return member{x.header.Cell, x.header.Party} }

// cancellable stops a long read when its context ends.
type cancellable struct {
	io.Reader
	ended func() error
}

func (c cancellable) Read(b []byte) (int, error) {
	if err := c.ended(); err != nil {
		return 0, err
	}
	return c.Reader.Read(b)
}

// loadAll gives each valid export a summary, and lists its groups.
func (v *verifier) loadAll(ctx context.Context, paths []string) error {
	loaders, ctx := errgroup.WithContext(ctx)
	loaders.SetLimit(runtime.GOMAXPROCS(0))
	read := &meter{progress: v.Progress}
	for i, path := range paths {
		v.exports = append(v.exports, &export{index: uint32(i), path: path})
		if info, err := os.Stat(path); err == nil {
			read.total += info.Size()
		}
	}
	for _, x := range v.exports {
		loaders.Go(func() error {
			err := v.load(ctx, x, read)
			if errors.Is(err, files.ErrBadExport) {
				x.invalid = err
				return ctx.Err()
			}
			return err
		})
	}
	if err := loaders.Wait(); err != nil {
		return err
	}
	for _, x := range v.exports {
		if x.invalid != nil {
			v.findings.addf(verdict.BadExport, member{}, "%s: %v", x.path, x.invalid)
		}
	}
	return nil
}

// meter reports how much of the exports has been read.
type meter struct {
	progress func(doing string, done, total int)
	total    int64
	done     atomic.Int64
}

func (m *meter) add(n int64) {
	m.progress("reading exports, in MiB", int(m.done.Add(n)>>20), int(m.total>>20))
}

func (m *meter) Write(b []byte) (int, error) {
	m.add(int64(len(b)))
	return len(b), nil
}

func (v *verifier) load(ctx context.Context, x *export, read *meter) error {
	file, err := os.Open(x.path)
	if err != nil {
		return err
	}
	defer file.Close()
	if v.Resume != "" {
		content := sha256.New()
		size, err := io.Copy(content, cancellable{io.NewSectionReader(file, 0, math.MaxInt64), ctx.Err}) // which takes nothing from a pipe
		x.summary = v.summaryPath(content.Sum(nil))
		if err == nil && v.listGroups(x) == nil {
			read.add(size)
			return nil
		}
	}
	partial, err := os.OpenFile(filepath.Join(v.dir, fmt.Sprint(x.index, ".partial")), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	content := sha256.New()
	in := io.TeeReader(cancellable{file, ctx.Err}, io.MultiWriter(content, read))
	if err := errors.Join(writeSummary(partial, &parser{manifest: v.manifest}, in), partial.Close()); err != nil {
		return err
	}
	x.summary = v.summaryPath(content.Sum(nil))
	if err := os.Rename(partial.Name(), x.summary); err != nil {
		return err
	}
	return v.listGroups(x)
}

// summaryPath names all that a summary depends on, so that none is taken for another file's, or for another cluster's.
func (v *verifier) summaryPath(content []byte) string {
	cluster := v.manifest.Cluster().ID
	return filepath.Join(v.dir, fmt.Sprintf("%x.v%d.summary", sha256.Sum256(append(cluster[:], content...)), summaryFormat))
}

// listGroups reads an export's summary whole, and only then passes its groups on.
func (v *verifier) listGroups(x *export) error {
	file, err := os.Open(x.summary)
	if err != nil {
		return err
	}
	defer file.Close()
	x.covered = spanner{}
	if x.Cursor, err = readSummary(file, func(g *group, _ int64) { x.covered.addLink(g.link, len(g.claims)) }); err != nil {
		return err
	}
	_, err = readSummary(io.NewSectionReader(file, 0, math.MaxInt64), func(g *group, offset int64) {
		v.groups.Add(origin{from: x, offset: offset}.append(linkKey(x.member(), g)))
	})
	return err
}

// summaries reads groups by their origins, which mostly come in order.
type summaries struct {
	file *os.File
	at   origin
	last *group
}

func (s *summaries) group(at origin) (*group, error) {
	at.entry = 0
	if at == s.at {
		return s.last, nil
	}
	if at.from != s.at.from {
		file, err := os.Open(at.from.summary)
		if err != nil {
			return nil, err
		}
		s.close()
		s.file = file
	}
	content, err := readFrame(io.NewSectionReader(s.file, at.offset, math.MaxInt64))
	if err != nil {
		return nil, err
	}
	s.at = at
	s.last = &group{from: at.from}
	return s.last, codec.Decode(content, s.last.fields)
}

func (s *summaries) close() { s.file.Close() }

func (s *summaries) claim(at origin) (*claim, error) {
	g, err := s.group(at)
	if err != nil {
		return nil, err
	}
	c := &g.claims[at.entry]
	c.origin = at
	c.group = g.number
	return c, nil
}
