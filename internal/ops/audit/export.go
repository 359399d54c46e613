package audit

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/secret"
)

// lookahead is how many items an export reads past a claim to find its release:
// some seconds' worth at peak load.
const lookahead = 256 << 10

// Source is one party's journal.
type Source struct {
	Secret  *secret.Party // pinned
	Cell    ident.Cell
	DataDir string
}

// Exported sums up an export.
type Exported struct {
	Groups, Claims, Released, Unrecorded int
	// SkippedBytes were torn by a crash, damaged, or still being written.
	SkippedBytes int64
	// Restarted means that the journal no longer holds the cursor's group, so
	// all that it does hold was exported.
	Restarted bool
}

// Export writes a signed record of the journal to w: all of it, or from the
// last group of an earlier export on. It only reads the data directory and takes
// no lock, so the party may be running, and never waits for it.
func Export(ctx context.Context, w io.Writer, src Source, after *Cursor) (Exported, error) {
	x := &exporter{Source: src, box: seal.NewBox(src.Secret.Sealing(), src.Secret.Number, src.Cell), releases: map[ident.Digest]wire.Bits{}}
	head := &header{Format: formatName, Cluster: hex32(src.Secret.Cluster()), Cell: src.Cell, Party: src.Secret.Number, Started: time.Now().UTC()}
	var from end
	if after != nil {
		if after.header.Cell != head.Cell || after.header.Party != head.Party {
			return Exported{}, fmt.Errorf("the earlier export is of party %d in cell %d", after.header.Party, after.header.Cell)
		}
		head.After = after.end.Groups
		if x.Restarted = after.end.Groups > 0 && !x.holds(after.end); !x.Restarted {
			from = after.end
		}
	}
	segments, err := x.list()
	if err != nil {
		return Exported{}, err
	}
	hash := sha256.New()
	out := bufio.NewWriterSize(io.MultiWriter(w, hash), 1<<20)
	x.out = json.NewEncoder(out)
	x.write(line{Export: head})
	for _, s := range segments {
		if s.Number < from.Segment {
			continue
		}
		if s.Number > from.Segment {
			from.Offset = 0
		}
		if err := x.readSegment(ctx, s, from.Offset); err != nil {
			return Exported{}, err
		}
	}
	x.drain(0)
	x.end.Finished = time.Now().UTC()
	x.write(line{End: &x.end})
	if err := out.Flush(); err != nil {
		return Exported{}, err
	}
	signature := ed25519.Sign(src.Secret.Identity(), hash.Sum([]byte(signingContext)))
	return x.Exported, errors.Join(x.err, json.NewEncoder(w).Encode(line{Signature: signature}))
}

type exporter struct {
	Source
	Exported
	box    *seal.Box
	reader pages.Reader
	out    *json.Encoder
	err    error // the first from out
	end    end

	window   []*journal.Group // read but not yet written
	weight   int
	releases map[ident.Digest]wire.Bits // those in window
}

func (x *exporter) write(l line) {
	if x.err == nil {
		x.err = x.out.Encode(l)
	}
}

func (x *exporter) list() ([]journal.Segment, error) {
	if _, err := os.Stat(x.DataDir); err != nil {
		return nil, fmt.Errorf("data directory: %w", err)
	}
	entries, err := os.ReadDir(filepath.Join(x.DataDir, journal.Dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	files := make([]host.File, len(entries))
	for i, e := range entries {
		files[i].Name = e.Name()
	}
	return journal.Segments(files), nil
}

// segmentFile is a pages.Source for one open segment.
type segmentFile struct {
	file *os.File
	size int64
}

func (f segmentFile) ReadAt(_ string, b []byte, offset int64) error {
	_, err := f.file.ReadAt(b, offset)
	return err
}

// open returns the durable part of a segment. Were a group exported and then
// lost to a power cut, that crash would look like a rollback.
func (x *exporter) open(s journal.Segment) (segmentFile, error) {
	file, err := os.Open(filepath.Join(x.DataDir, s.Name()))
	if err != nil {
		return segmentFile{}, err
	}
	info, err := file.Stat()
	if err == nil {
		err = file.Sync()
	}
	// A read-only file system cannot sync, and has nothing to.
	if err != nil && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
		file.Close()
		return segmentFile{}, err
	}
	return segmentFile{file, info.Size()}, nil
}

// holds reports whether the last group of an earlier export is still in its place.
func (x *exporter) holds(last end) bool {
	s := journal.Segment{Number: last.Segment}
	f, err := x.open(s)
	if err != nil {
		return false
	}
	defer f.file.Close()
	page, err := x.reader.Read(f, s.File(x.box), f.size, last.Offset, 0)
	return err == nil && journal.Hash(page) == ident.Digest(last.Head)
}

func (x *exporter) readSegment(ctx context.Context, s journal.Segment, offset int64) error {
	f, err := x.open(s)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // the quota took it meanwhile, which leaves a gap
	}
	if err != nil {
		return err
	}
	defer f.file.Close()
	skipped, err := x.reader.Scan(f, s.File(x.box), f.size, offset, func(offset int64, page []byte) error {
		g, err := journal.DecodeGroup(bytes.Clone(page))
		if err != nil {
			return fmt.Errorf("%s was written by a newer release: %w", s.Name(), err)
		}
		// After a failed write, the journal holds the same group twice.
		head := hex32(journal.Hash(page))
		if head != x.end.Head {
			x.add(g)
		}
		x.end = end{Groups: g.Number + 1, Head: head, Segment: s.Number, Offset: offset}
		return errors.Join(x.err, ctx.Err())
	})
	x.SkippedBytes += skipped
	return err
}

func weigh(g *journal.Group) int {
	weight := 1
	for _, e := range g.Entries {
		weight += 1 + len(e.Items)
	}
	return weight
}

func (x *exporter) add(g *journal.Group) {
	for _, r := range g.Releases {
		x.releases[r.Claim] = r.Items
	}
	x.window = append(x.window, g)
	x.weight += weigh(g)
	x.drain(lookahead)
}

// drain writes groups until the window weighs no more than keep.
func (x *exporter) drain(keep int) {
	for x.weight > keep {
		g := x.window[0]
		x.window[0], x.window = nil, x.window[1:]
		x.weight -= weigh(g)
		x.Groups++
		x.write(line{Group: &groupLine{Number: g.Number, Start: g.Start, Previous: hex32(g.Previous), Run: hex32(g.Run), UnixMS: g.UnixMS}})
		for _, e := range g.Entries {
			x.writeClaim(e)
		}
		for _, r := range g.Releases {
			delete(x.releases, r.Claim)
			x.write(line{Release: &releaseLine{Claim: hex32(r.Claim), Items: hexBytes(r.Items), Lengths: r.Lengths}})
		}
	}
}

func (x *exporter) writeClaim(e *journal.Entry) {
	x.Claims++
	x.write(line{Claim: newClaimLine(e)})
	released, recorded := x.releases[e.Claim]
	for i := range e.Items {
		share := shareWithheld
		switch {
		case released.Has(i):
			share = shareReleased
			x.Released++
		case !recorded && e.Items[i].Admitted:
			share = shareUnrecorded
			x.Unrecorded++
		}
		r := newRequestLine(x.Cell, e, i, share)
		x.write(line{Request: &r})
	}
}
