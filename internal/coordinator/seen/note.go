package seen

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/peers/reminder"
)

const (
	pause    = 250 * time.Millisecond // between the writes that no caller waits for
	syncWait = 10 * time.Second       // for a disk that hangs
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
	path        string
	due, wanted chan struct{}
	freezes     freezesFile

	mu     sync.Mutex
	epochs map[ident.ClusterID]*Epoch
	next   *write // that has yet to begin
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
	if _, err := textfile.Load(format, path, n.parse); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("keys_note: %w; copy another coordinator's, or delete it once `oncesig backup verify` passes", err)
	}
	n.loadFreezes()
	return n, nil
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
		e.succeeded, e.cells = x.Succeeded, map[ident.Cell]Cell{}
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
			e.cells[c.Number] = cell
		}
	}
	return n, nil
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
		n.epochs[id] = &Epoch{changed: changed, Freezes: &reminder.Memo{Changed: changed}}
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
		w, text := n.begin()
		if failing := err != nil; failing || !bytes.Equal(text, written) {
			if written, err = text, format.Replace(n.path, text); err != nil && !failing {
				log.Error("cannot write the note of keys, so no key can be made here; set keys_note to a file that it can write", "err", err)
			}
		}
		n.writeFreezes(log)
		w.err = err
		close(w.done)
		if !n.await(ctx) {
			return
		}
	}
}

// await reports whether another write is to come.
func (n *Note) await(ctx context.Context) bool {
	var due <-chan struct{}
	for rested := time.After(pause); ; {
		select {
		case <-ctx.Done():
			return false
		case <-rested:
			due = n.due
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
