package seen

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/peers/facts"
)

const (
	pause     = 250 * time.Millisecond // between the writes that no caller waits for
	readEvery = time.Second
	syncWait  = 10 * time.Second // for a disk that hangs
)

var format = textfile.Format{
	Name: "keys note", Version: 1, MaxBytes: 16 << 20,
	Comment: "The most keys and freezes that this coordinator has seen. Delete it only to give up lost keys (docs/runbook.md#keys-lost).",
}

type body struct {
	textfile.Header
	Epochs []epochText `toml:"epoch"`
}

type epochText struct {
	ID        textfile.Hex `toml:"id"`
	Succeeded bool         `toml:"succeeded"`
	Cells     []cellText   `toml:"cell"`
}

// cellText has party p at index p-1.
type cellText struct {
	Number  ident.Cell     `toml:"number"`
	Runs    []uint64       `toml:"transcripts"`
	Freezes []uint64       `toml:"freezes"`
	Last    []landmarkText `toml:"last"`
}

type landmarkText struct {
	Party ident.Party  `toml:"party"`
	Runs  uint64       `toml:"of"`
	ID    textfile.Hex `toml:"transcript"`
}

// Note keeps epochs in a file. It is safe for concurrent use. A nil one keeps nothing.
type Note struct {
	// Facts is kept beside it.
	Facts *facts.Memo

	path        string
	due, wanted chan struct{}
	besides     []*beside
	known       []byte      // what the file held when it was last read or written
	blind       atomic.Bool // there may be a file that it has never been able to read

	mu     sync.Mutex
	epochs map[ident.ClusterID]*Epoch
	next   *write // that has yet to begin
	err    error  // of the last
}

type write struct {
	done chan struct{}
	err  error
}

// Load reads a note, which need not exist.
func Load(path string) (*Note, error) {
	n := &Note{
		path: path, due: make(chan struct{}, 1), wanted: make(chan struct{}, 1),
		epochs: map[ident.ClusterID]*Epoch{}, next: &write{done: make(chan struct{})},
	}
	n.Facts = &facts.Memo{Changed: func() { signal(n.due) }}
	n.besides = besides(path, n.Facts)
	n.blind.Store(true)
	if err := n.read(); err != nil {
		return nil, fmt.Errorf("keys_note: %w; copy another coordinator's, or delete it once `oncesig backup verify` passes", err)
	}
	return n, nil
}

// read merges in what this process did not write, since the note's volume may be mounted after the start.
func (n *Note) read() error {
	for _, b := range n.besides {
		b.read()
	}
	_, err := textfile.Load(format, n.path, func(text []byte) (*Note, error) {
		if n.known != nil && bytes.Equal(text, n.known) {
			return n, nil
		}
		_, err := n.parse(text)
		if err == nil {
			n.known = bytes.Clone(text)
		}
		return n, err
	})
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Dir(n.path)); err == nil {
			n.blind.Store(false)
		}
		return nil
	}
	n.blind.Store(n.blind.Load() && err != nil)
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
	if n.err == nil && n.blind.Load() {
		return errNoDirectory(n.path)
	}
	return n.err
}

func (n *Note) parse(text []byte) (*Note, error) {
	var b body
	if err := format.Decode(text, &b); err != nil {
		return nil, err
	}
	for _, x := range b.Epochs {
		var id ident.ClusterID
		if err := x.ID.Into(id[:], "id"); err != nil {
			return nil, err
		}
		e := n.Epoch(id)
		if x.Succeeded {
			e.NoteSuccessor()
		}
		for _, c := range x.Cells {
			var cell Cell
			copy(cell.Runs[1:], c.Runs)
			copy(cell.Freezes[1:], c.Freezes)
			for _, l := range c.Last {
				if int(l.Party) >= len(cell.Last) {
					return nil, fmt.Errorf("there is no party %d", l.Party)
				}
				cell.Last[l.Party].Runs = l.Runs
				if err := l.ID.Into(cell.Last[l.Party].ID[:], "transcript"); err != nil {
					return nil, err
				}
			}
			e.merge(c.Number, cell)
		}
	}
	return n, nil
}

// Memo is Facts, or an empty one.
func (n *Note) Memo() *facts.Memo {
	if n == nil {
		return new(facts.Memo)
	}
	return n.Facts
}

// Epoch returns the part of the note that is about one epoch.
func (n *Note) Epoch(id ident.ClusterID) *Epoch {
	if n == nil {
		return new(Epoch)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.epochs[id] == nil {
		changed := func() { signal(n.due) }
		n.epochs[id] = &Epoch{changed: changed, blind: &n.blind}
	}
	return n.epochs[id]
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
		case n.blind.Load():
			err = cmp.Or(unread, errNoDirectory(n.path))
		case failing || !bytes.Equal(text, written) || !bytes.Equal(text, n.known):
			if written, err = text, format.Replace(n.path, text); err == nil {
				n.known = text
			}
		}
		if err != nil && !failing {
			log.Error("cannot write the note of keys, so no key can be made here; set keys_note to a file that it can write", "err", err)
		}
		for _, b := range n.besides {
			if !n.blind.Load() {
				b.write(log)
			}
		}
		n.mu.Lock()
		w.err, n.err = err, err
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
	var b body
	for _, id := range slices.SortedFunc(maps.Keys(n.epochs), func(a, b ident.ClusterID) int { return bytes.Compare(a[:], b[:]) }) {
		b.Epochs = append(b.Epochs, n.epochs[id].text(id))
	}
	return w, format.Encode(&b)
}

func (e *Epoch) text(id ident.ClusterID) epochText {
	e.mu.Lock()
	defer e.mu.Unlock()
	x := epochText{ID: textfile.ToHex(id[:]), Succeeded: e.succeeded}
	for _, number := range slices.Sorted(maps.Keys(e.cells)) {
		cell := e.cells[number]
		var last []landmarkText
		for p, l := range cell.Last {
			if l.Runs > 0 {
				last = append(last, landmarkText{ident.Party(p), l.Runs, textfile.ToHex(l.ID[:])})
			}
		}
		x.Cells = append(x.Cells, cellText{number, cell.Runs[1:], cell.Freezes[1:], last})
	}
	return x
}
