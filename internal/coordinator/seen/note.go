// Package seen keeps a coordinator's [facts.Memo] across its restarts (rule 41).
//
// The note is a TOML file with the tallies of each epoch. Two binary files beside it have the freezes, and
// the manifests and policies. Losing those files costs nothing but what they protect against.
package seen

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/peers/facts"
)

const (
	pause     = 250 * time.Millisecond // between the writes that no caller waits for
	readEvery = time.Second
	syncWait  = 10 * time.Second // for a disk that hangs
)

// Note keeps a memo in its files. It is safe for concurrent use. A nil one keeps nothing.
type Note struct {
	// Facts is kept beside it.
	Facts *facts.Memo

	path        string
	due, wanted chan struct{}
	besides     []*beside
	known       []byte // what the file held when it was last read or written

	mu   sync.Mutex
	next *write // that has yet to begin
	err  error  // of the last
}

type write struct {
	done chan struct{}
	err  error
}

// Load reads a note, which need not exist.
func Load(path string) (*Note, error) {
	n := &Note{
		path: path, due: make(chan struct{}, 1), wanted: make(chan struct{}, 1),
		next: &write{done: make(chan struct{})},
	}
	n.Facts = &facts.Memo{Changed: func() { signal(n.due) }}
	n.besides = besides(path, n.Facts)
	n.Facts.Blind.Store(true)
	if err := n.read(); err != nil {
		return nil, fmt.Errorf("keys_note: %w; copy another coordinator's, or delete it once `oncesig backup verify` passes", err)
	}
	return n, nil
}

// Merge takes in what another note has now.
func (n *Note) Merge(path string) error {
	return (&Note{Facts: n.Facts, path: path, besides: besides(path, n.Facts)}).read()
}

// read merges in what this process did not write, since the note's volume may be mounted after the start.
func (n *Note) read() error {
	_, unmounted := os.Stat(filepath.Dir(n.path)) // first, or a volume that came during the reading would pass for empty
	for _, b := range n.besides {
		b.read()
	}
	_, err := textfile.Load(format, n.path, func(text []byte) (*Note, error) {
		if n.known != nil && bytes.Equal(text, n.known) {
			return n, nil
		}
		err := recall(n.Facts, text)
		if err == nil {
			n.known = bytes.Clone(text)
		}
		return n, err
	})
	if errors.Is(err, fs.ErrNotExist) {
		if unmounted == nil {
			n.Facts.Blind.Store(false)
		}
		return nil
	}
	n.Facts.Blind.Store(n.Facts.Blind.Load() && (err != nil || unmounted != nil))
	return err
}

func errNoDirectory(path string) error { return fmt.Errorf("the directory of %s is missing", path) }

// Err is why the note could last not be read or written, or nil. It may name files.
func (n *Note) Err() error {
	if n == nil {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.err == nil && n.Facts.Blind.Load() {
		return errNoDirectory(n.path)
	}
	return n.err
}

// Memo is Facts, or an empty one.
func (n *Note) Memo() *facts.Memo {
	if n == nil {
		return new(facts.Memo)
	}
	return n.Facts
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Sync returns once [Note.Keep] has put on disk all that was noted before the call.
func (n *Note) Sync(ctx context.Context) error {
	if n == nil {
		return nil
	}
	n.mu.Lock()
	w := n.next
	n.mu.Unlock()
	signal(n.wanted)
	ctx, cancel := context.WithTimeout(ctx, syncWait)
	defer cancel()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-w.done:
		return w.err
	}
}

// Keep writes the note as it changes, until ctx ends.
func (n *Note) Keep(ctx context.Context, log *slog.Logger) {
	var written []byte
	var err error
	for {
		failing, unread := err != nil, n.read()
		w, text := n.begin()
		switch {
		case n.Facts.Blind.Load():
			err = cmp.Or(unread, errNoDirectory(n.path))
		case failing || !bytes.Equal(text, written) || !bytes.Equal(text, n.known):
			if written, err = text, format.Replace(n.path, text); err == nil {
				n.known = text
			}
		}
		if err != nil && !failing {
			log.Error("cannot write the note of keys, so no key can be made here; set keys_note to a file that it can write", "err", err)
		}
		outcome := err
		for _, b := range n.besides {
			if !n.Facts.Blind.Load() {
				outcome = cmp.Or(outcome, b.write(log))
			}
		}
		n.mu.Lock()
		w.err, n.err = outcome, outcome
		n.mu.Unlock()
		close(w.done)
		if !n.await(ctx) {
			return
		}
	}
}

// await reports whether another write is to come.
func (n *Note) await(ctx context.Context) bool {
	var due <-chan struct{}
	for rested, stale := time.After(pause), time.After(readEvery); ; {
		select {
		case <-ctx.Done():
			return false
		case <-rested:
			due = n.due
		case <-stale:
			return true
		case <-due:
			return true
		case <-n.wanted:
			return true
		}
	}
}

func (n *Note) begin() (*write, []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	w := n.next
	n.next = &write{done: make(chan struct{})}
	return w, encode(n.Facts)
}
