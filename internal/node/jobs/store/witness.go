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
	// copied means that its note is not the file that it wrote. That can show a loss, but may have gone back with the store.
	copied bool
}

// isCopy reports whether a file is known not to be the one that had a birth.
func isCopy(path string, born uint64) bool {
	now := birthOf(path)
	return born != 0 && now != 0 && now != born
}

// note is what a witness keeps. It has no store if there is none.
type note struct {
	store, name string
	seen        sight
	born        uint64
}

// A note has a head, a line for each progress, and a CRC-32. It has a fixed size within one sector, so it can be overwritten in place.
const noteHead, noteLine = "oncesig job note 1\nstore %s\ngateway %s\nborn %020d\n", "accepted %020d commits %020d\n"

func (n note) spell() []byte {
	text := fmt.Appendf(nil, noteHead, n.store, n.name, n.born)
	for _, p := range n.seen {
		text = fmt.Appendf(text, noteLine, p.accepted, p.commits)
	}
	return fmt.Appendf(text, "%08x\n", crc32.ChecksumIEEE(text))
}

func readNote(path string) (n note, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return n, fmt.Errorf("%w (%w)", ErrNoNote, err)
		}
		return n, nil
	}
	if err != nil {
		return n, fmt.Errorf("jobs.note cannot be read: %w", err)
	}
	lines := bytes.NewReader(text)
	_, _ = fmt.Fscanf(lines, noteHead, &n.store, &n.name, &n.born) // the comparison judges it
	for i := range n.seen {
		_, _ = fmt.Fscanf(lines, noteLine, &n.seen[i].accepted, &n.seen[i].commits)
	}
	if !bytes.Equal(text, n.spell()) {
		return note{}, fmt.Errorf("jobs.note, %s, is damaged or is another file; if the store has not been restored since this gateway last used it, move that away", path)
	}
	return n, nil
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
	n, path, err := w.find()
	w.takeUp(n, path)
	return err
}

// find returns the note of its store, if there is one.
func (w *witness) find() (_ note, path string, _ error) {
	n, err := readNote(w.path)
	if err != nil || n.store == w.store {
		return n, w.path, err
	}
	n, err = readNote(w.aside(w.store))
	return n, w.aside(w.store), err
}

// lastAccepted is the latest acceptance of a loss that the note has, which a new one must follow whatever the clock says.
func (w *witness) lastAccepted() (at uint64) {
	n, _, _ := w.find() // one that cannot be read stops its gateway in any case
	for _, p := range n.seen {
		at = max(at, p.accepted)
	}
	return at
}

// takeUp merges its own note, which two processes may share for a time, and gives way to another of its store.
func (w *witness) takeUp(n note, path string) {
	if n.store != w.store {
		return
	}
	copied := isCopy(path, n.born)
	w.mu.Lock()
	defer w.mu.Unlock()
	for slot, p := range n.seen {
		if n.name != w.name || w.seen[slot].precedes(p) {
			w.seen[slot], w.copied = p, copied
		}
	}
	w.name = n.name
}

// vouches reports whether a store that has all that it has seen can be taken for the latest.
func (w *witness) vouches() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen != sight{} && !w.copied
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
		w.seen[slot], w.copied = p, false
	}
}

// keep returns once all that it has seen is on disk. It fails if the note is no longer the one with which the store was compared.
func (w *witness) keep(compared string) error {
	if w.path == "" {
		return nil
	}
	w.writing.Lock()
	defer w.writing.Unlock()
	noted, err := readNote(w.path)
	w.takeUp(noted, w.path)
	next := note{store: w.store, born: birthOf(w.path)}
	next.name, next.seen = w.furthest()
	switch {
	case err != nil:
		return err
	case next.name != compared:
		return errors.New("another jobs.note has appeared, with which the store has yet to be compared")
	case noted.store == w.store && w.kept.Load() && (next == noted || overwrite(w.path, next.spell()) == nil):
		return nil
	case noted.store != w.store && noted.store != "":
		err = os.Rename(w.path, w.aside(noted.store))
	}
	if next.born = 0; err == nil {
		err = disk.WriteFile(w.path, next.spell())
	}
	if next.born = birthOf(w.path); err == nil {
		err = overwrite(w.path, next.spell())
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
