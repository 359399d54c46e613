package daemon

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/loop"
	"keelway.example/oncesig/internal/trust/manifest"
)

const (
	watchInterval = 5 * host.Phase
	// maxWatched is the size of the longest policy.
	maxWatched = 16 << 20
)

// watcher notices when a file changes. A file that is missing or refused leaves
// what was last applied in force.
type watcher struct {
	path  string
	apply func(text []byte) error
	gone  func(error)                // if set, it is told when the file cannot be read
	named atomic.Pointer[[]*watcher] // of the files that this one names, if any
	// settle, if set, ends each round, so that the changes to many files are taken up as one.
	settle func()

	sum     uint64      // of the text as last applied or refused; zero if it could not be read
	refused atomic.Bool // the file is not what is in force
}

// withNamed adds the watchers of the files that these name. Those come first, so that none is checked once it has been replaced.
func withNamed(watchers []*watcher) []*watcher {
	var all []*watcher
	for _, w := range watchers {
		if named := w.named.Load(); named != nil {
			all = append(all, *named...)
		}
	}
	return append(all, watchers...)
}

// watch polls until ctx ends. Polling sees a file that is replaced, edited in
// place, or swapped through a symbolic link, on any file system.
func watch(ctx context.Context, log *slog.Logger, watchers ...*watcher) {
	for range loop.Beats(ctx, watchInterval) {
		checkAll(log, watchers...)
	}
}

func checkAll(log *slog.Logger, watchers ...*watcher) {
	for _, w := range withNamed(watchers) {
		if changed, err := w.check(); changed {
			w.report(log, err)
		}
		if w.settle != nil {
			w.settle()
		}
	}
}

func (w *watcher) report(log *slog.Logger, err error) {
	w.refused.Store(err != nil)
	if err != nil {
		log.Error("cannot reload; the previous version stays in force, unless it is a token", "file", w.path, "cause", err)
	}
}

// check goes by content alone: a file can be replaced with its time and size kept.
func (w *watcher) check() (changed bool, err error) {
	var text bytes.Buffer
	sum, err := w.read(io.Discard)
	if err == nil && sum != w.sum {
		sum, err = w.read(&text)
	}
	if err != nil {
		changed = w.sum != 0 || !w.refused.Load()
		if w.sum = 0; w.gone != nil {
			w.gone(err)
		}
		return changed, err
	}
	if sum == w.sum {
		return false, nil
	}
	w.sum = sum
	return true, w.apply(text.Bytes())
}

var (
	sumSeed     = maphash.MakeSeed()
	readBuffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}
)

// read copies the file, and returns its sum, which is never zero.
func (w *watcher) read(to io.Writer) (sum uint64, err error) {
	fd, err := syscall.Open(w.path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0) // os.Open would make five more system calls
	if err != nil {
		return 0, &os.PathError{Op: "open", Path: w.path, Err: err}
	}
	file := os.NewFile(uintptr(fd), w.path)
	defer file.Close()
	buffer := readBuffers.Get().(*[32 << 10]byte) //nolint:forcetypeassert // the pool holds nothing else
	defer readBuffers.Put(buffer)
	var hash maphash.Hash
	hash.SetSeed(sumSeed)
	size, err := io.CopyBuffer(io.MultiWriter(&hash, to), io.LimitReader(file, maxWatched+1), buffer[:])
	if size > maxWatched {
		return 0, fmt.Errorf("%s is over %d MiB", w.path, maxWatched>>20)
	}
	return hash.Sum64() | 1, err
}

func anyRefused(watchers []*watcher) func() bool {
	return func() bool {
		for _, w := range withNamed(watchers) {
			if w.refused.Load() {
				return true
			}
		}
		return false
	}
}

// watchManifest calls adopt with each later revision or successor that passes check.
func watchManifest(path string, current *manifest.Manifest, log *slog.Logger,
	check func(*manifest.Manifest) error, adopt func(*manifest.Manifest),
) *watcher {
	return &watcher{path: path, apply: func(text []byte) error {
		m, err := manifest.Parse(text)
		switch {
		case err != nil:
			return err
		case m.Digest() == current.Digest() && m.Givers() == current.Givers():
			return nil
		case m.Digest() == current.Digest(): // old operators have added signatures, which clients need
		case !m.Descends(current):
			return fmt.Errorf("%w: it describes another cluster", manifest.ErrInvalid)
		case m.Cluster() == current.Cluster():
			err = checkLater(m, current)
		default:
			err = m.Follows(current)
		}
		if err := cmp.Or(err, m.UpholdsAll(current), check(m)); err != nil {
			return err
		}
		current = m
		adopt(m)
		logManifest(log, m)
		return nil
	}}
}

func checkLater(m, current *manifest.Manifest) error {
	if m.Edition().Compare(current.Edition()) <= 0 {
		return fmt.Errorf("%w: revision %d is not later than %d", manifest.ErrInvalid, m.Revision, current.Revision)
	}
	return nil
}

func logManifest(log *slog.Logger, m *manifest.Manifest) {
	log.Info("reloaded the manifest", "epoch", m.Epoch(), "revision", m.Revision, "cells", len(m.Cells), "coordinators", len(m.Coordinators))
}
