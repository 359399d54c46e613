package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"keelway.example/oncesig/internal/host/disk"
)

// adder takes an entry's key and body. It keeps neither.
type adder func(key, body []byte) error

// rebuild puts a new file, with the jobs that fill adds, in the locked one's place. After a kill it can be done again.
func rebuild(locked *os.File, id string, fill func(adder) error) error {
	path, pathErr := filepath.EvalSymlinks(locked.Name())
	info, err := locked.Stat()
	if err := cmp.Or(pathErr, err); err != nil {
		return err
	}
	_ = os.Remove(path + "-new") // if that fails, so does making it
	made, err := os.OpenFile(path+"-new", os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return needsDirectory(path, err)
	}
	defer made.Close()
	for _, step := range []func() error{
		func() error {
			defer shareLike(made.Name(), path)
			return made.Chmod(info.Mode())
		},
		func() error {
			return runChain(made.Name(), unjournaled, func(t *chain) error { return t.load(id, fill) })
		},
		made.Sync,
		func() error { return markLegacy(locked, retiredMagic) },
		func() error { return removeJournal(path) },
		func() error { return os.Rename(made.Name(), path) },
	} {
		if err := step(); err != nil {
			if errors.Is(err, syscall.EBUSY) {
				err = fmt.Errorf("the file of jobs is mounted by itself, and so cannot be replaced; mount its directory: %w", err)
			}
			return errors.Join(err, markLegacy(locked, legacyMagic), os.Remove(made.Name()))
		}
	}
	return disk.SyncDir(filepath.Dir(path)) // as the next commit does too, for its journal's sake
}

// removeJournal keeps the old file's journal from being rolled back into the new one. sqlite3 may have given it a log instead.
func removeJournal(path string) error {
	for _, suffix := range []string{"-journal", "-wal", "-shm"} {
		if err := os.Remove(path + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return disk.SyncDir(filepath.Dir(path))
}

// load takes the entries of any release. Of several records for a job, it keeps the one
// that has got furthest. If the name was pruned and used again, that is the later.
func (t *chain) load(id string, fill func(adder) error) error {
	if err := cmp.Or(t.put(entry{headKey, tokensKey, headBody(id)}), t.put(entry{key: tokensKey, body: []byte(firstTick + firstTock)})); err != nil {
		return err
	}
	return fill(func(key, body []byte) error {
		switch {
		case bytes.Equal(key, headKey) && readHead(body).doubted:
			return t.raise(lackedKey, 1)
		case bytes.Equal(key, headKey) && readHead(body).uncounted:
			return t.raise(acceptedKey, countsDropped)
		case bytes.HasPrefix(key, []byte(counts)):
			count, err := readRecord(body)
			return cmp.Or(err, t.raise(markKey(notedWriter(string(key[len(counts):])+"0")), int64(count.written)))
		case bytes.HasPrefix(key, []byte(numbers)) && len(body) == 8:
			return t.raise(key, int64(binary.BigEndian.Uint64(body)))
		case !isJob(key):
			return nil
		}
		next, err := readRecord(body)
		if err == nil {
			_, err = t.offer(key, next, func(r *record) bool {
				if next.Digest != r.Digest {
					return next.written >= r.written
				}
				return cmp.Or(min(len(next.End), 1)-min(len(r.End), 1), cmp.Compare(next.written, r.written)) >= 0
			})
		}
		return err
	})
}

// counts begins the keys under which version 2 counted each gateway's commits.
const counts = "#\x00"

func isJob(key []byte) bool { return len(key) > 0 && key[0] > counts[0] }

// readAll adds the head and then each other entry, from a file of any release. Success means that it has added all.
func readAll(locked *os.File, add adder) error {
	if isLegacy(locked) {
		return readLegacy(locked, add)
	}
	return readChain(locked.Name(), add)
}

func headOf(locked *os.File) (h head, _ error) {
	err := readAll(locked, func(key, body []byte) error {
		if !bytes.Equal(key, headKey) {
			return ErrDamaged
		}
		h = readHead(body)
		return errEnough
	})
	if errors.Is(err, errEnough) {
		return h, nil
	}
	return h, cmp.Or(err, ErrForeign)
}

var errEnough = errors.New("there is no need to read on")

// rewrite puts a file of this release in the place of one that still has all its entries.
func (f *file) rewrite(locked *os.File) error {
	if h, err := headOf(locked); err != nil || h.id != f.id {
		return cmp.Or(err, ErrForeign)
	}
	return rebuild(locked, f.id, func(add adder) error { return readAll(locked, add) })
}

// mend writes the file anew, from the entries that can still be read. If its identity cannot, there must be some jobs.
func (f *file) mend(locked *os.File) error {
	if err := f.rewrite(locked); !errors.Is(err, ErrDamaged) {
		return err
	}
	find := entryAt
	if isLegacy(locked) {
		find = legacyEntryAt
	}
	return rebuild(locked, f.id, func(add adder) error {
		var ours, others, jobs bool
		err := salvage(locked, find, func(key, body []byte) error {
			if bytes.Equal(key, headKey) {
				ours, others = ours || readHead(body).id == f.id, others || readHead(body).id != f.id
			}
			jobs = jobs || isJob(key)
			return add(key, body)
		})
		if err == nil && !ours && (others || !jobs) {
			return ErrForeign
		}
		return err
	})
}

// finder reads the entry, if any, to which some place in a part of a file leads.
type finder func(window []byte, at int) (key, body []byte, sound bool)

func entryAt(window []byte, at int) (key, body []byte, sound bool) {
	if !bytes.HasPrefix(window[at:], []byte(entryMark)) {
		return nil, nil, false
	}
	e, sound := readEntry(window[:at], window[at:])
	return e.key, e.body, sound
}

// salvage adds every sound entry that is anywhere in a file, and believes nothing else in it.
func salvage(file *os.File, find finder, add adder) error {
	step := max(pageSize, os.Getpagesize()) // which is that of bbolt, whose leaves may overflow
	window := make([]byte, 2*step)
	for offset := int64(0); ; offset += int64(step) {
		n, readErr := file.ReadAt(window, offset)
		for at := range min(n, step) {
			if key, body, sound := find(window[:n], at); sound {
				if err := add(key, body); err != nil {
					return err
				}
			}
		}
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return fmt.Errorf("%w; if that lasts, put a copy from `dd conv=noerror,sync` in its place", readErr)
		}
		if n <= step {
			return nil
		}
	}
}
