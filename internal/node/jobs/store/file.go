package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/caller/job"
)

// file is a chain that the gateways of one machine share. They take turns under a lock, and each
// transaction opens it anew, so that none goes on with a file that has been replaced or deleted.
//
// It maps <namespace> 0 <name> to a record. No namespace is empty, so headKey comes before every job.
type file struct {
	path, id string
	witness  *witness
	locking  atomic.Bool // it is waiting for another process

	turn      chan struct{} // held for a transaction, and guards the rest
	unmoved   error         // why a file of the earlier format was not migrated
	unmovedAt time.Time
}

func newFile(path string, w *witness) *file {
	return &file{path: path, id: w.store, witness: w, turn: make(chan struct{}, 1)}
}

const (
	// longestField bounds what a damaged record can make a reader allocate.
	longestField = 256
	// pruneGap lets a gateway that waits for the lock wake up and take it.
	pruneGap = 2 * time.Millisecond
)

var headKey = []byte("\x00identity")

// tallySpace has a record for each gateway, whose written is the head's count as that last saw it.
// The head's own would not do, since other gateways could take a restored file past a note.
const tallySpace = "#"

// head is about the whole store.
type head struct {
	id       string
	progress        // which counts the transactions that have changed a job
	doubted  bool   // a gateway has seen it go back
	born     uint64 // of the file that it was written to
}

func (h *head) fields(c *codec.Codec) {
	c.String(&h.id, longestField)
	codec.Uint(c, &h.accepted)
	codec.Uint(c, &h.commits)
	c.Bool(&h.doubted)
	codec.Uint(c, &h.born)
}

type record struct {
	Row
	written uint64 // in Unix milliseconds
}

func (r *record) fields(c *codec.Codec) {
	codec.Uint(c, &r.written)
	c.Fixed(r.Digest[:])
	c.Fixed(r.Key[:])
	c.String(&r.Path, longestField)
	c.String(&r.ID, longestField)
	c.Bytes(&r.End, longestField)
}

func readRecord(body []byte) (r record, _ error) {
	if codec.Decode(body, r.fields) != nil || r.ID == "" {
		return r, ErrDamaged
	}
	return r, nil
}

func keyOf(namespace, name string) []byte { return []byte(namespace + "\x00" + name) }

// offer stores a record if it replaces the job's present one, which has no ID if there is none. It returns the job's row.
func (t *chain) offer(key []byte, next record, replaces func(*record) bool) (_ Row, changed bool, _ error) {
	var r record
	at, err := t.find(key)
	if err == nil && bytes.Equal(at.key, key) {
		r, err = readRecord(at.body)
	}
	if err != nil || !replaces(&r) {
		return r.Row, false, err
	}
	return next.Row, true, t.set(at, key, codec.Append(nil, next.fields))
}

func (f *file) create(ctx context.Context, id string) (string, error) {
	return inTurn(ctx, f, os.O_CREATE, func(locked *os.File, size int64) (string, error) {
		switch {
		case size == 0:
			return id, rebuild(locked, head{id: id}, func(adder) error { return nil })
		case isLegacy(locked):
			return legacyIdentity(locked)
		}
		h, err := headOf(f.path)
		return h.id, err
	})
}

// headOf commits nothing.
func headOf(path string) (head, error) {
	h, err := inChain(path, func(t *chain) (head, error) {
		h, err := t.head()
		return h, cmp.Or(err, errEnough)
	})
	if errors.Is(err, errEnough) {
		return h, nil
	}
	return head{}, err
}

var errEnough = errors.New("there is no need to read on")

func (f *file) check(ctx context.Context, thorough bool) error {
	_, err := inTurn(ctx, f, 0, func(locked *os.File, _ int64) (_ []Row, err error) {
		// Gateways of the earlier release may be using its file, unless that has been migrated and put back.
		if _, seen := f.witness.furthest(); !isLegacy(locked) || seen != (sight{}) {
			_, err = withJobs(f, locked, func(*chain, *head) ([]Row, error) { return nil, nil })
		} else if err = f.checkLegacyIdentity(locked); err == nil && thorough {
			err = readLegacy(locked, func(_, _ []byte) error { return ctx.Err() })
		}
		if err == nil && thorough {
			err = checkRoom(f.path)
		}
		return nil, err
	})
	return err
}

// checkRoom sees that a file can be made beside the store's, and filled with a few pages. It needs the lock.
func checkRoom(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	_ = os.Remove(path + "-new") // if that fails, so does making it
	if err := cmp.Or(os.WriteFile(path+"-new", make([]byte, 16*pageSize), 0o600), os.Remove(path+"-new")); err != nil {
		return needsDirectory(path, err)
	}
	return nil
}

func (f *file) swap(ctx context.Context, writes []Write) ([]Row, error) {
	return transact(ctx, f, func(t *chain, h *head) ([]Row, error) {
		rows := make([]Row, len(writes))
		now, before := uint64(time.Now().UnixMilli()), h.commits
		for i := range writes {
			w := &writes[i]
			row, changed, err := t.offer(keyOf(w.namespace, w.Name), record{w.Next, now}, func(r *record) bool { return w.replaces(&r.Row) })
			if err != nil {
				return nil, err
			}
			if rows[i] = row; changed {
				h.commits = before + 1
			}
		}
		return rows, nil
	})
}

func (f *file) prune(ctx context.Context, namespace, after string, age time.Duration) (string, int, error) {
	type progress struct {
		last    string
		deleted int
	}
	time.Sleep(pruneGap)
	cutoff := time.Now().Add(-age).UnixMilli()
	prefix := keyOf(namespace, "")
	p, err := transact(ctx, f, func(t *chain, _ *head) (p progress, _ error) {
		kept, err := t.find(keyOf(namespace, after))
		for n := 0; err == nil && n < rowsInTransaction && bytes.HasPrefix(kept.next, prefix); n++ {
			p.last = string(kept.next[len(prefix):])
			next, findErr := t.find(kept.next)
			r, readErr := readRecord(next.body)
			switch {
			case findErr != nil || readErr != nil:
				return p, cmp.Or(findErr, readErr)
			case int64(r.written) > cutoff:
				kept = next
			default:
				err = t.remove(&kept, next)
				p.deleted++
			}
		}
		return p, err
	})
	return p.last, p.deleted, err
}

func (f *file) close() {}

func transact[T any](ctx context.Context, f *file, do func(*chain, *head) (T, error)) (T, error) {
	return inTurn(ctx, f, 0, func(locked *os.File, _ int64) (T, error) { return withJobs(f, locked, do) })
}

// withJobs commits what do has done to the chain and its head, if the store is ours and has not gone back.
func withJobs[T any](f *file, locked *os.File, do func(*chain, *head) (T, error)) (none T, _ error) {
	if isLegacy(locked) {
		return none, cmp.Or(f.migrate(locked), errReplaced)
	}
	var h head
	name, seen := f.witness.furthest()
	result, err := inChain(f.path, func(t *chain) (result T, err error) {
		if h, err = t.head(); err != nil {
			return none, err
		}
		if h.id != f.id {
			return none, ErrForeign
		}
		if isCopy(f.path, h.born) {
			return none, errCopied
		}
		tally := keyOf(tallySpace, name)
		if _, _, err = t.offer(tally, record{}, func(r *record) bool {
			h.doubted = h.doubted || progress{h.accepted, r.written}.precedes(seen[0])
			return false
		}); err == nil && !h.doubted {
			result, err = do(t, &h)
		}
		if err == nil && !h.doubted && !f.witness.command {
			_, _, err = t.offer(tally, record{Row{State: job.State{ID: tallySpace}}, h.commits}, func(r *record) bool { return r.written != h.commits })
		}
		if err != nil {
			return none, err
		}
		return result, t.setHead(h)
	})
	switch {
	case err != nil:
		return none, err
	case h.doubted:
		return none, ErrLost
	case !f.witness.command:
		f.witness.see(name, 0, h.progress)
	}
	return result, nil
}

var errCopied = fmt.Errorf("the file of jobs is a copy, or has been moved to another file system: %w", ErrLost)

// errReplaced means that the path now names another file than the one that is locked.
var errReplaced = errors.New("the file of jobs has been replaced")

// inTurn runs do with the file locked. It returns by the time that ctx ends. Neither the lock nor
// the disk can be interrupted, so it may leave do running, and later calls then wait for that.
func inTurn[T any](ctx context.Context, f *file, flags int, do func(locked *os.File, size int64) (T, error)) (none T, _ error) {
	var result T
	done := make(chan error, 1)
	select {
	case f.turn <- struct{}{}:
		go func() {
			err := errReplaced
			for errors.Is(err, errReplaced) {
				err = f.whileLocked(ctx, flags, func(locked *os.File, size int64) (err error) {
					result, err = do(locked, size)
					return err
				})
			}
			<-f.turn
			done <- err
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
	}
	if f.locking.Load() {
		return none, fmt.Errorf("another process holds the lock on %s; `lslocks` names it, and if it is paused, resume or end it: %w", f.path, ctx.Err())
	}
	return none, fmt.Errorf("%s is being migrated, or its disk is slow: %w", f.path, ctx.Err())
}

func (f *file) whileLocked(ctx context.Context, flags int, do func(locked *os.File, size int64) error) error {
	locked, err := os.OpenFile(f.path, os.O_RDWR|flags, 0o600)
	if flags == 0 && errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrForeign, err)
	}
	if err != nil {
		return err
	}
	defer locked.Close()
	f.locking.Store(true)
	err = unix.Flock(int(locked.Fd()), unix.LOCK_EX)
	f.locking.Store(false)
	if err != nil {
		return err
	}
	held, err := locked.Stat()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if named, err := os.Stat(f.path); err != nil || !os.SameFile(held, named) {
		return errReplaced
	}
	if flags == 0 && held.Size() == 0 {
		return ErrForeign
	}
	return do(locked, held.Size())
}
