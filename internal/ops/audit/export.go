package audit

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/space"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/trust/secret"
)

// Source is one party's journal.
type Source struct {
	Secret  *secret.Party // pinned
	Cell    ident.Cell
	DataDir string
	// Copy means that DataDir is a snapshot or the like, in which nothing is to be written.
	Copy bool
}

// Exported sums up an export.
type Exported struct {
	Counts
	// SkippedBytes were torn by a crash, damaged, or still being written.
	SkippedBytes int64
	// Restarted means that the journal no longer holds the cursor's group, so
	// all that it does hold was exported.
	Restarted bool
	// Outrun means that the journal has lost records which neither this export nor the last of its series has.
	Outrun bool
	// First means that the data directory is known to have had no export before.
	First bool

	// Reached is the place of its last group, and Followed says that it was made after an earlier export.
	// From is where that one ended, unless Restarted.
	Reached, From journal.Mark
	Followed      bool
}

// Options say what an export holds, and in which form.
type Options struct {
	// Progress, if set, is told how far the export has come.
	Progress func(doing string, done, total int)
	// After is an earlier export, from whose last group on this one is made.
	After *Cursor
	// Alone says that only After's series counts, and not what the regular one has let the party delete.
	Alone bool
	// Compress packs the groups, and gzips the whole.
	Compress bool
}

// Export writes a signed record of the journal to w. The party may be running,
// and never waits for it.
func Export(ctx context.Context, w io.Writer, src Source, o Options) (Exported, error) {
	if !o.Compress {
		return exportTo(ctx, w, src, o)
	}
	zipped := gzip.NewWriter(w)
	sum, err := exportTo(ctx, zipped, src, o)
	if err != nil {
		return sum, err
	}
	return sum, zipped.Close()
}

func exportTo(ctx context.Context, w io.Writer, src Source, o Options) (Exported, error) {
	x, err := newExporter(src)
	if err != nil {
		return Exported{}, err
	}
	hash := sha256.New()
	x.out = newWriter(io.MultiWriter(w, hash))
	number, release := src.takeNumber()
	defer release()
	x.First = number == 1
	head := header{
		Format: formatName, Cluster: hex32(src.Secret.Cluster()), Cell: src.Cell, Party: src.Secret.Number,
		Started: time.Now().UTC(), Number: number, Copy: src.Copy, Packed: o.Compress,
	}
	if x.pending, err = wal.ReadPending(logFiles(src.DataDir), x.box); err != nil {
		return Exported{}, err
	}
	var from end
	if after := o.After; after != nil {
		if after.header.Cell != head.Cell || after.header.Party != head.Party {
			return Exported{}, fmt.Errorf("the earlier export is of party %d in cell %d", after.header.Party, after.header.Cell)
		}
		head.After, x.Followed = after.end.Groups, true
		if x.Restarted = after.end.Groups > 0 && !x.holds(after.end); !x.Restarted {
			from = after.end
			x.From = journal.Mark{Segment: from.Segment, Offset: from.Offset}
		}
	}
	segments, err := x.list()
	if err != nil {
		return Exported{}, err
	}
	defer x.unpin()
	if err := x.pin(segments); err != nil {
		return Exported{}, err
	}
	x.exported, x.after = lastExported(src, o), head.After
	x.trimmed = len(segments) > 0 && segments[0].Number > x.exported
	x.out.begin(head)
	segments = slices.DeleteFunc(segments, func(s journal.Segment) bool { return s.Number < from.Segment })
	for i, s := range segments {
		if o.Progress != nil {
			o.Progress("exporting the journal's files", i, len(segments))
		}
		if s.Number > from.Segment {
			from.Offset = 0
		}
		if err := x.readSegment(ctx, s, from.Offset); err != nil {
			return Exported{}, err
		}
	}
	x.end.Finished = time.Now().UTC()
	if err := x.out.finish(&x.end); err != nil {
		return Exported{}, err
	}
	x.Counts, x.Reached = x.out.Counts, journal.Mark{Segment: x.end.Segment, Offset: x.end.Offset}
	signature := ed25519.Sign(src.Secret.Identity(), hash.Sum([]byte(signingContext)))
	return x.Exported, json.NewEncoder(w).Encode(line{Signature: signature})
}

// lastExported is the segment in which the cursor's export ended, or else the last regular one.
func lastExported(src Source, o Options) uint64 {
	if o.After != nil {
		return o.After.end.Segment
	}
	if o.Alone {
		return 0
	}
	text, _ := os.ReadFile(filepath.Join(src.DataDir, journal.MarkName)) // without one, nothing was exported
	return journal.ParseMark(text).Segment
}

type exporter struct {
	Source
	Exported
	box    *seal.Box
	reader pages.Reader
	out    *writer
	end    end
	seen   map[hex32]bool // the groups of the last segment
	pinned map[uint64]*os.File
	// pending has the latest groups, which the party's log holds for the journal's files.
	pending wal.Pending

	exported, after uint64 // the segment in which the last export ended, and the groups that it had
	trimmed         bool   // that segment is gone
}

func newExporter(src Source) (*exporter, error) {
	if entries, err := os.ReadDir(src.DataDir); err != nil {
		return nil, fmt.Errorf("data directory: %w", err)
	} else if !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != "lost+found" && e.Name() != CountName }) {
		return nil, fmt.Errorf("%s is empty, so no party has run there; is its volume mounted?", src.DataDir)
	}
	return &exporter{Source: src, box: seal.NewBox(src.Secret.Sealing(), src.Secret.Number, src.Cell)}, disk.CheckMounts(src.DataDir, journal.Dir)
}

// logFiles is a wal.Source for a data directory.
type logFiles string

func (d logFiles) List(dir string) ([]host.File, error) {
	entries, err := os.ReadDir(filepath.Join(string(d), dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	files := make([]host.File, len(entries))
	for i, e := range entries {
		files[i].Name = e.Name()
	}
	return files, nil
}

func (d logFiles) Read(name string) ([]byte, error) {
	file, err := os.Open(filepath.Join(string(d), name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	return content, cmp.Or(err, segmentFile{file: file}.sync())
}

func (x *exporter) list() ([]journal.Segment, error) {
	files, err := logFiles(x.DataDir).List(journal.Dir)
	if err != nil {
		return nil, err
	}
	for _, name := range x.pending.Names() {
		if path.Dir(name) == journal.Dir && x.pending.Whole(name) {
			files = append(files, host.File{Name: path.Base(name)})
		}
	}
	slices.SortFunc(files, func(a, b host.File) int { return cmp.Compare(a.Name, b.Name) })
	segments := journal.Segments(slices.Compact(files))
	if len(segments) == 0 {
		return nil, x.checkMounted()
	}
	return segments, nil
}

// checkMounted tells a party that has yet to sign from one whose journal is away. An
// export without the journal would be signed evidence of a rollback.
func (x *exporter) checkMounted() error {
	dir := filepath.Join(x.DataDir, journal.Dir)
	if _, err := os.Stat(filepath.Join(x.DataDir, space.Anchored)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, err := os.Stat(filepath.Join(dir, space.Anchor)); err != nil {
		return fmt.Errorf("%s is not the journal that the party last had; is its volume mounted? (%w)", dir, err)
	}
	return nil
}

// pin opens the files in which the chain may end. The quota may delete them before their
// turn, and an export that ended earlier than the journal did would look like a rollback.
func (x *exporter) pin(segments []journal.Segment) error {
	x.pinned = map[uint64]*os.File{}
	for _, s := range slices.Backward(segments[max(len(segments)-2, 0):]) {
		file, err := os.Open(filepath.Join(x.DataDir, s.Name()))
		if err == nil {
			x.pinned[s.Number] = file
		} else if s == segments[len(segments)-1] && !x.pending.Whole(s.Name()) {
			return err
		}
	}
	return nil
}

func (x *exporter) unpin() {
	for _, file := range x.pinned {
		file.Close()
	}
}

// segmentFile is a pages.Source for one open segment.
type segmentFile struct {
	file *os.File // nil if the log has all of it
	tail wal.Tail
	size int64
}

func (f segmentFile) ReadAt(name string, b []byte, offset int64) error {
	return f.tail.Over(openFile{f.file}).ReadAt(name, b, offset)
}

type openFile struct{ file *os.File }

func (f openFile) ReadAt(_ string, b []byte, offset int64) error {
	_, err := f.file.ReadAt(b, offset)
	return err
}

func (x *exporter) open(s journal.Segment) (f segmentFile, err error) {
	f = segmentFile{file: x.pinned[s.Number], size: wal.Missing}
	delete(x.pinned, s.Number)
	if f.file == nil {
		f.file, err = os.Open(filepath.Join(x.DataDir, s.Name()))
	}
	if err == nil {
		f.size, err = f.file.Seek(0, io.SeekEnd)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) && x.pending.Whole(s.Name()) {
		f.tail, _, err = x.pending.Tail(openFile{f.file}, s.Name(), f.size)
	}
	if err != nil {
		f.file.Close()
		return segmentFile{}, err
	}
	f.size = max(f.size, f.tail.End())
	return f, nil
}

// sync makes durable what has been read. Were a group exported and then lost to a
// power cut, that crash would look like a rollback.
func (f segmentFile) sync() error {
	if f.file == nil {
		return nil
	}
	// A read-only file system cannot sync, and has nothing to.
	if err := f.file.Sync(); !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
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
		x.trimmed = x.trimmed || s.Number >= x.exported // the quota took it meanwhile
		x.Outrun = x.Outrun || x.trimmed && x.end.Groups > 0
		return nil
	}
	if err != nil {
		return err
	}
	defer f.file.Close()
	s.Size = f.size
	before := x.seen
	x.seen = map[hex32]bool{x.end.Head: true}
	scanned, err := s.Scan(f, x.box, offset, func(offset int64, page []byte) error {
		g, err := journal.DecodeGroup(bytes.Clone(page))
		if err != nil {
			return fmt.Errorf("%s was written by a newer release: %w", s.Name(), err)
		}
		if x.end.Groups == 0 {
			x.Outrun = x.trimmed && g.Number > x.after
		}
		// After a failed write, a segment may begin with the groups that end the one before.
		head := hex32(journal.Hash(page))
		if !before[head] {
			x.out.add(g)
		}
		x.seen[head] = true
		x.end = end{Groups: g.Number + 1, Head: head, Segment: s.Number, Offset: offset}
		return errors.Join(x.out.err, ctx.Err())
	})
	x.SkippedBytes += scanned.Inside + scanned.Tail
	return cmp.Or(err, f.sync())
}
