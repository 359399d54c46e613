package store

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"keelway.example/oncesig/internal/host/disk"
)

// progress orders commits that take turns.
type progress struct {
	accepted uint64 // when the store's owner last accepted a loss
	commits  uint64 // a count in the store, which only a loss takes back
}

func (p progress) precedes(other progress) bool {
	return p.accepted < other.accepted || p.accepted == other.accepted && p.commits < other.commits
}

// sight has the progress of each transaction that a gateway may run at once. A file has only the first.
type sight [connections]progress

// witness remembers how far a store has got, in a note outside it. A store whose files were
// put back is, byte for byte, one that lost power at that moment, so nothing in it can tell.
type witness struct {
	path, store string // with no path, it remembers only while it runs

	writing sync.Mutex
	written []byte // what the file holds

	mu   sync.Mutex
	name string // which tells this gateway from the others, once the note has been read
	seen sight
}

// A note has a head, a line for each progress, and a CRC-32. It has a fixed size within one sector, so it can be overwritten in place.
const noteHead, noteLine = "oncesig job note 1\nstore %s\ngateway %s\n", "accepted %020d commits %020d\n"

func spellNote(store, name string, seen sight) []byte {
	text := fmt.Appendf(nil, noteHead, store, name)
	for _, p := range seen {
		text = fmt.Appendf(text, noteLine, p.accepted, p.commits)
	}
	return fmt.Appendf(text, "%08x\n", crc32.ChecksumIEEE(text))
}

// load reads the note once. One that is absent, or of another store, has seen nothing.
func (w *witness) load() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.name != "" {
		return nil
	}
	var store, name string
	var seen sight
	switch text, err := os.ReadFile(w.path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return fmt.Errorf("jobs.note cannot be read: %w", err)
	default:
		lines := bytes.NewReader(text)
		_, _ = fmt.Fscanf(lines, noteHead, &store, &name) // the comparison judges it
		for i := range seen {
			_, _ = fmt.Fscanf(lines, noteLine, &seen[i].accepted, &seen[i].commits)
		}
		if !bytes.Equal(text, spellNote(store, name, seen)) {
			return fmt.Errorf("jobs.note, %s, is damaged or is another file; if the store has not been restored since this gateway last used it, move that away", w.path)
		}
	}
	if w.name = rand.Text(); store == w.store {
		w.name, w.seen = name, seen
	}
	return nil
}

func (w *witness) furthest() (name string, seen sight) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.name, w.seen
}

func (w *witness) see(slot int, p progress) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seen[slot].precedes(p) {
		w.seen[slot] = p
	}
}

// keep returns once all that it has seen is on disk.
func (w *witness) keep() error {
	w.writing.Lock()
	defer w.writing.Unlock()
	name, seen := w.furthest()
	text := spellNote(w.store, name, seen)
	if w.path == "" || bytes.Equal(text, w.written) {
		return nil
	}
	if w.written == nil || overwrite(w.path, text) != nil {
		w.written = nil
		if err := disk.WriteFile(w.path, text); err != nil {
			return fmt.Errorf("%w (%s: %w)", ErrNoNote, w.path, err)
		}
	}
	w.written = text
	return nil
}

func overwrite(path string, text []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DSYNC, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return cmp.Or(err, file.Close())
}
