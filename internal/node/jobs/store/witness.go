package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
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

	command bool        // it only compares the store with a gateway's note
	kept    atomic.Bool // it has written the note

	writing sync.Mutex

	mu   sync.Mutex
	name string // which tells this gateway from the others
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

// readNote returns no store if there is no note.
func readNote(path string) (store, name string, seen sight, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return "", "", seen, fmt.Errorf("%w (%w)", ErrNoNote, err)
		}
		return "", "", seen, nil
	}
	if err != nil {
		return "", "", seen, fmt.Errorf("jobs.note cannot be read: %w", err)
	}
	lines := bytes.NewReader(text)
	_, _ = fmt.Fscanf(lines, noteHead, &store, &name) // the comparison judges it
	for i := range seen {
		_, _ = fmt.Fscanf(lines, noteLine, &seen[i].accepted, &seen[i].commits)
	}
	if !bytes.Equal(text, spellNote(store, name, seen)) {
		return "", "", seen, fmt.Errorf("jobs.note, %s, is damaged or is another file; if the store has not been restored since this gateway last used it, move that away", path)
	}
	return store, name, seen, nil
}

// aside is where the note of a store waits while the gateway uses another.
func (w *witness) aside(store string) string { return w.path + "." + store }

// load reads the note until it has written one, since its volume may come late.
func (w *witness) load() error {
	if w.kept.Load() {
		return nil
	}
	w.writing.Lock()
	defer w.writing.Unlock()
	store, name, seen, err := readNote(w.path)
	if err == nil && store != w.store {
		store, name, seen, err = readNote(w.aside(w.store))
	}
	if store == w.store {
		w.takeUp(name, seen)
	}
	return err
}

// takeUp merges its own note, which two processes may share for a time, and gives way to another.
func (w *witness) takeUp(name string, seen sight) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for slot, p := range seen {
		if name != w.name || w.seen[slot].precedes(p) {
			w.seen[slot] = p
		}
	}
	w.name = name
}

func (w *witness) furthest() (name string, seen sight) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.name, w.seen
}

// see takes a count that the store keeps under a name.
func (w *witness) see(name string, slot int, p progress) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if name == w.name && w.seen[slot].precedes(p) {
		w.seen[slot] = p
	}
}

// keep returns once all that it has seen is on disk. It fails if the note is no longer the one with which the store was compared.
func (w *witness) keep(compared string) error {
	if w.path == "" {
		return nil
	}
	w.writing.Lock()
	defer w.writing.Unlock()
	store, name, noted, err := readNote(w.path)
	if store == w.store {
		w.takeUp(name, noted)
	}
	name, seen := w.furthest()
	text := spellNote(w.store, name, seen)
	switch {
	case err != nil:
		return err
	case name != compared:
		return errors.New("another jobs.note has appeared, with which the store has yet to be compared")
	case store == w.store && w.kept.Load() && (seen == noted || overwrite(w.path, text) == nil):
		return nil
	case store != w.store && store != "":
		err = os.Rename(w.path, w.aside(store))
	}
	if err == nil {
		err = disk.WriteFile(w.path, text)
	}
	if w.kept.Store(err == nil); err != nil {
		return fmt.Errorf("%w (%s: %w)", ErrNoNote, w.path, err)
	}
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
