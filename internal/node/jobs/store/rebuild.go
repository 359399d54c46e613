package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/host/disk"
)

// adder takes a job's key and its record's body. It keeps neither.
type adder func(key, body []byte) error

// rebuild puts a new file, with the jobs that fill adds, in the locked one's place. After a kill it can be done again.
func rebuild(locked *os.File, h head, fill func(adder) error) error {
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
	h.born = birthOf(made.Name())
	for _, step := range []func() error{
		func() error {
			defer shareLike(made.Name(), path)
			return made.Chmod(info.Mode())
		},
		func() error {
			return runChain(made.Name(), unjournaled, func(t *chain) error { return t.load(h, fill) })
		},
		made.Sync,
		func() error { return retireLegacy(locked) },
		func() error { return removeJournal(path) },
		func() error { return os.Rename(made.Name(), path) },
	} {
		if err := step(); err != nil {
			return errors.Join(err, os.Remove(made.Name()))
		}
	}
	return disk.SyncDir(filepath.Dir(path)) // as each commit does too, for its journal's sake
}

// removeJournal keeps the old file's journal from being rolled back into the new one.
func removeJournal(path string) error {
	if err := os.Remove(path + "-journal"); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, disk.SyncDir(filepath.Dir(path)))
	}
	return nil
}

// load keeps, of several records for a job, the one that has got furthest. If the name was pruned and used again, that is the later.
func (t *chain) load(h head, fill func(adder) error) error {
	if err := t.put(entry{key: headKey, body: codec.Append(nil, h.fields)}); err != nil {
		return err
	}
	return fill(func(key, body []byte) error {
		next, err := readRecord(body)
		if err == nil {
			_, _, err = t.offer(key, next, func(r *record) bool {
				if next.Digest != r.Digest {
					return next.written >= r.written
				}
				return cmp.Or(min(len(next.End), 1)-min(len(r.End), 1), cmp.Compare(next.written, r.written)) >= 0
			})
		}
		return err
	})
}

// migrate rests after a failure, since each try may read the whole file.
func (f *file) migrate(locked *os.File) error {
	if err := f.checkLegacyIdentity(locked); err != nil {
		return err
	}
	if f.unmoved == nil || time.Since(f.unmovedAt) > transactionLimit {
		f.unmoved = rebuild(locked, head{id: f.id}, func(add adder) error { return readLegacy(locked, skipHead(add)) })
		f.unmovedAt = time.Now()
	}
	if f.unmoved != nil {
		return fmt.Errorf("migrating %s: %w", f.path, f.unmoved)
	}
	return nil
}

func skipHead(add adder) adder {
	return func(key, body []byte) error {
		if bytes.Equal(key, headKey) {
			return nil
		}
		return add(key, body)
	}
}

func (f *file) checkLegacyIdentity(locked *os.File) error {
	id, err := legacyIdentity(locked)
	if err == nil && id != f.id {
		return ErrForeign
	}
	return err
}

// acceptLoss rebuilds the file from the jobs that can still be read. If its identity cannot, there must be some.
func (f *file) acceptLoss(ctx context.Context) error {
	_, err := inTurn(ctx, f, 0, func(locked *os.File, _ int64) (none struct{}, _ error) {
		find, identity := entryAt, headIdentity
		accepted := max(uint64(time.Now().UnixNano()), f.witness.lastAccepted()+1)
		if isLegacy(locked) {
			find = legacyEntryAt
			identity = func(body []byte) string { return string(body) }
		} else {
			h, _ := headOf(f.path) // which rolls back a commit that was cut short, if the file allows
			accepted = max(accepted, h.accepted+1)
		}
		return none, rebuild(locked, head{id: f.id, progress: progress{accepted: accepted}}, func(add adder) error {
			var ours, others, jobs bool
			err := salvage(locked, find, func(key, body []byte) error {
				if bytes.Equal(key, headKey) {
					ours, others = ours || identity(body) == f.id, others || identity(body) != f.id
					return nil
				}
				if bytes.HasPrefix(key, keyOf(tallySpace, "")) { // the count begins anew
					return nil
				}
				jobs = true
				return add(key, body)
			})
			if err == nil && !ours && (others || !jobs) {
				return ErrForeign
			}
			return err
		})
	})
	return err
}

func headIdentity(body []byte) string {
	var h head
	_ = codec.Decode(body, h.fields) // it then has another identity
	return h.id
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
