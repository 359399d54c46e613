package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/trust/mark"
)

// file is a chain that the gateways of one machine share. They take turns under a lock, and each
// transaction opens it anew, so that none goes on with a file that has been replaced or deleted.
//
// It maps <namespace> 0 <name> to a record. Before those come the head, each writer's number, two times and two tokens.
// Two tables list jobs, and the chain does not cover them. Ages has <namespace> 0 <when it was written> <name> for each but the pruned. Signers has
// <namespace> 0 <key> <length of path> <path> <when it was written> <name> for each that has ended, and for a child's job the same with no path.
type file struct {
	path, id string
	locking  atomic.Bool // it is waiting for another process

	turn      chan struct{} // held for a transaction, and guards the rest
	unwritten error         // why the file could not be written anew
	restUntil time.Time
}

func newFile(path, id string) *file { return &file{path: path, id: id, turn: make(chan struct{}, 1)} }

const (
	// longestField bounds what a damaged record can make a reader allocate.
	longestField = 256
	// pruneGap lets a gateway that waits for the lock wake up and take it.
	pruneGap = 2 * time.Millisecond
)

// numbers begins the keys whose bodies are numbers.
const numbers = "\x01"

var (
	headKey = []byte("\x00identity")
	// lackedKey has the time of the latest mark that was not found, and acceptedKey the time before which none need be.
	lackedKey, acceptedKey = []byte(numbers + "lacked"), []byte(numbers + "accepted")
)

func markKey(w mark.Writer) []byte { return append([]byte(numbers), w[:]...) }

// head is about the whole store. Its body is two zeros and the identity, so that no earlier release finds its own there.
type head struct {
	id        string
	earlier   bool // it is of an earlier version
	doubted   bool // release 0.7.0 had seen it go back
	uncounted bool // release 0.8.0 has dropped that one's counts
}

func headBody(id string) []byte { return append([]byte{0, 0}, id...) }

func readHead(body []byte) head {
	if id, current := bytes.CutPrefix(body, headBody("")); current {
		return head{id: string(id)}
	}
	if id, third := bytes.CutPrefix(body, []byte{0}); third {
		return head{id: string(id), earlier: true, uncounted: true}
	}
	h, unused := head{earlier: true}, uint64(0)
	if codec.Decode(body, func(c *codec.Codec) {
		c.String(&h.id, longestField)
		codec.Uint(c, &unused)
		codec.Uint(c, &unused)
		c.Bool(&h.doubted)
		codec.Uint(c, &unused)
	}) != nil {
		return head{id: string(body), earlier: true}
	}
	return h
}

type record struct {
	Row
	written uint64 // in Unix milliseconds
}

// fields are only the first for a pruned job.
func (r *record) fields(c *codec.Codec) {
	if codec.Uint(c, &r.written); r.Fault != nil {
		return
	}
	c.Fixed(r.Digest[:])
	c.Fixed(r.Key[:])
	c.String(&r.Path, longestField)
	c.String(&r.ID, longestField)
	c.Bytes(&r.End, longestField)
}

func readRecord(body []byte) (r record, _ error) {
	if len(body) < len(r.Digest) {
		r.Fault = ErrPruned
	}
	if codec.Decode(body, r.fields) != nil || r.ID == "" && r.Fault == nil {
		return r, ErrDamaged
	}
	return r, nil
}

func keyOf(namespace, name string) []byte { return []byte(namespace + "\x00" + name) }

func ageOf(key []byte, written uint64) []byte {
	name := bytes.IndexByte(key, 0) + 1
	return append(binary.BigEndian.AppendUint64(key[:name:name], written), key[name:]...)
}

// listing is the statements that add a job to ages and to signers, or that take it off them.
type listing struct{ ages, signers string }

var (
	enlist = listing{"REPLACE INTO ages VALUES (?)", "REPLACE INTO signers VALUES (?)"}
	delist = listing{"DELETE FROM ages WHERE key = ?", "DELETE FROM signers WHERE key = ?"}
)

func (t *chain) list(how listing, key []byte, r *record) error {
	if r.ID == "" {
		return nil
	}
	age := ageOf(key, r.written)
	err := t.run(how.ages, nil, age)
	if len(r.End) > 0 {
		for _, path := range slices.Compact([]string{"", r.Path}) {
			err = t.run(how.signers, nil, slices.Insert(slices.Clone(age), bytes.IndexByte(key, 0)+1, signerOf(r.Key, path)...))
		}
	}
	return err
}

// job returns what find does, and the job's record, which has no ID if there is none.
func (t *chain) job(key []byte) (at entry, r record, err error) {
	if at, err = t.find(key); err == nil && bytes.Equal(at.key, key) {
		r, err = readRecord(at.body)
	}
	return at, r, err
}

// offer stores a record if it replaces the job's present one, and returns the job's row.
func (t *chain) offer(key []byte, next record, replaces func(*record) bool) (Row, error) {
	at, r, err := t.job(key)
	if err != nil || !replaces(&r) {
		return r.Row, err
	}
	return next.Row, cmp.Or(t.list(delist, key, &r), t.list(enlist, key, &next), t.set(at, key, codec.Append(nil, next.fields)))
}

// number returns what find does, and the key's number, which is -1 if it has none.
func (t *chain) number(key []byte) (at entry, _ int64, _ error) {
	at, err := t.find(key)
	if !bytes.Equal(at.key, key) || len(at.body) != 8 {
		return at, -1, err
	}
	return at, int64(binary.BigEndian.Uint64(at.body)), nil
}

func (t *chain) raise(key []byte, to int64) error {
	at, number, err := t.number(key)
	if err != nil || number >= to {
		return err
	}
	return t.set(at, key, numberOf(to))
}

// times returns the two that the file has, but the later of lacked and that of any required mark which it lacks.
func (t *chain) times(required ...mark.Mark) (accepted, lacked int64, _ error) {
	_, accepted, err := t.number(acceptedKey)
	_, lacked, lackedErr := t.number(lackedKey)
	for _, m := range required {
		_, number, findErr := t.number(markKey(m.Writer))
		if err = cmp.Or(err, findErr); number < int64(m.Number) {
			lacked = max(lacked, m.Time)
		}
	}
	return max(accepted, 0), lacked, cmp.Or(err, lackedErr)
}

// admit stores a transaction's mark, unless the file lacks a required one, or has been found to. It then records that.
func (t *chain) admit(own *mark.Mark, required []mark.Mark) (bool, error) {
	accepted, lacked, err := t.times(required...)
	switch {
	case err != nil:
		return false, err
	case lacked >= accepted:
		return false, t.raise(lackedKey, lacked)
	}
	own.Time = max(time.Now().UnixMicro(), accepted)
	return true, t.raise(markKey(own.Writer), int64(own.Number))
}

func (f *file) acceptLoss(ctx context.Context) error {
	if _, err := inTurn(ctx, f, 0, func(locked *os.File, _ int64) (any, error) { return nil, f.mend(locked) }); err != nil {
		return err
	}
	_, err := transact(ctx, f, func(t *chain) (any, error) {
		accepted, lacked, err := t.times()
		if err != nil {
			return nil, err
		}
		return nil, t.raise(acceptedKey, max(time.Now().UnixMicro(), accepted+1, lacked+1))
	})
	return err
}

func (f *file) create(ctx context.Context) (string, error) {
	id := strings.ToLower(rand.Text())
	return inTurn(ctx, f, os.O_CREATE, func(locked *os.File, size int64) (string, error) {
		if size == 0 {
			return id, rebuild(locked, id, func(adder) error { return nil })
		}
		h, err := headOf(locked)
		return h.id, err
	})
}

// check migrates no file, since gateways of its own release may be using it.
func (f *file) check(ctx context.Context, w *writer, thorough bool) error {
	_, err := inTurn(ctx, f, 0, func(locked *os.File, _ int64) (_ []Row, err error) {
		switch h, _ := headOf(locked); { // if that fails, so does a transaction
		case !h.earlier:
			_, err = f.witnessed(locked, w, nil)
		case h.id != f.id:
			err = ErrForeign
		case h.doubted:
			err = ErrLost
		case thorough:
			err = readAll(locked, func(_, _ []byte) error { return ctx.Err() })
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

// verify leaves it to a check to say what is amiss, and to record a loss.
func (f *file) verify(ctx context.Context, w *writer) error {
	if _, err := reading(ctx, f, w.witness.Required(), func(*chain) (any, error) { return nil, nil }); err != nil {
		return f.check(ctx, w, false)
	}
	return nil
}

// reading takes no sync. It follows a transaction, whose mark is among those required.
func reading[T any](ctx context.Context, f *file, required []mark.Mark, do func(*chain) (T, error)) (T, error) {
	return inTurn(ctx, f, 0, func(*os.File, int64) (result T, err error) {
		err = runChain(f.path, "BEGIN", func(t *chain) error {
			accepted, lacked, err := t.times(required...)
			if err != nil || lacked >= accepted {
				return cmp.Or(err, ErrLost)
			}
			result, err = do(t)
			return cmp.Or(err, errEnough)
		})
		if errors.Is(err, errEnough) {
			err = nil
		}
		return result, err
	})
}

func (f *file) swap(ctx context.Context, w *writer, writes []Write) ([]Row, error) {
	return inTurn(ctx, f, 0, func(locked *os.File, _ int64) ([]Row, error) { return f.witnessed(locked, w, writes) })
}

func (f *file) witnessed(locked *os.File, w *writer, writes []Write) ([]Row, error) {
	rows, now := make([]Row, len(writes)), uint64(time.Now().UnixMilli())
	err := w.try(len(writes) > 0, func(own *mark.Mark, required []mark.Mark) error {
		admitted := false
		err := f.withJobs(locked, func(t *chain) (err error) {
			if admitted, err = t.admit(own, required); !admitted || err != nil {
				return err
			}
			for i := range writes {
				write := &writes[i]
				rows[i], err = t.offer(keyOf(write.namespace, write.Name), record{write.Next, now}, func(r *record) bool { return write.replaces(&r.Row) })
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err == nil && !admitted {
			return ErrLost
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// prune needs no place in ages, where the oldest jobs come first. Only to forget does it read every name.
func (f *file) prune(ctx context.Context, namespace string, age time.Duration, forget bool) (total int, _ error) {
	prefix, cutoff := keyOf(namespace, ""), uint64(max(time.Now().Add(-age).UnixMilli()+1, 0))
	for after, oldLeft := prefix, true; oldLeft || forget && after != nil; {
		time.Sleep(pruneGap)
		pruned, err := transact(ctx, f, func(t *chain) (pruned int, err error) {
			if oldLeft {
				return t.pruneOldest(prefix, cutoff, forget)
			}
			after, pruned, err = t.forgetNames(prefix, after, cutoff)
			return pruned, err
		})
		if err != nil {
			return total, err
		}
		total, oldLeft = total+pruned, oldLeft && pruned > 0
	}
	return total, nil
}

func (t *chain) pruneOldest(prefix []byte, cutoff uint64, forget bool) (int, error) {
	young := ageOf(prefix, cutoff)
	var ages [][]byte
	err := t.run("SELECT key FROM ages WHERE key > ? AND key < ? ORDER BY key LIMIT "+strconv.Itoa(rowsInTransaction), func(row *sqlite3.Stmt) error {
		ages = append(ages, row.ColumnBlob(0, nil))
		return nil
	}, prefix, young)
	for _, age := range ages {
		name := age[min(len(young), len(age)):]
		key := slices.Concat(prefix, name)
		at, r, err := t.job(key)
		if err != nil || r.ID == "" || !bytes.Equal(age, ageOf(key, r.written)) {
			return 0, cmp.Or(err, ErrDamaged)
		}
		if forget || bytes.HasPrefix(name, []byte(ContentMark)) {
			err = t.remove(at)
		} else {
			err = t.set(at, key, codec.Append(nil, (&record{Row{Fault: ErrPruned}, r.written}).fields))
		}
		if err := cmp.Or(err, t.list(delist, key, &r)); err != nil {
			return 0, err
		}
	}
	return len(ages), err
}

// forgetNames drops the old pruned jobs among some that follow a key. It returns the last that it has read, or nil at the namespace's end.
func (t *chain) forgetNames(prefix, after []byte, cutoff uint64) (last []byte, forgotten int, _ error) {
	at, err := t.find(after)
	for n := 0; err == nil && bytes.HasPrefix(at.next, prefix); n++ {
		if n == rowsInTransaction {
			return at.key, forgotten, nil
		}
		var r record
		if at, r, err = t.job(at.next); err == nil && r.Fault != nil && r.written < cutoff {
			err = t.remove(at)
			forgotten++
		}
	}
	return nil, forgotten, err
}

func (f *file) close() {}

func transact[T any](ctx context.Context, f *file, do func(*chain) (T, error)) (T, error) {
	return inTurn(ctx, f, 0, func(locked *os.File, _ int64) (result T, _ error) {
		err := f.withJobs(locked, func(t *chain) (err error) {
			result, err = do(t)
			return err
		})
		return result, err
	})
}

// withJobs commits what do has done to the chain, if the store is ours.
func (f *file) withJobs(locked *os.File, do func(*chain) error) error {
	err := errUnfit
	if !isLegacy(locked) {
		err = inChain(f.path, func(t *chain) error {
			e, err := t.find(headKey)
			if err != nil || !bytes.Equal(e.body, headBody(f.id)) {
				return cmp.Or(err, ErrForeign)
			}
			if err := t.advance(); err != nil {
				return err
			}
			return do(t)
		})
	}
	if !errors.Is(err, errUnfit) {
		return err
	}
	// It rests after a failure, since each try may read the whole file.
	if began := time.Now(); began.After(f.restUntil) {
		if f.unwritten = f.rewrite(locked); f.unwritten == nil {
			return errReplaced
		}
		f.restUntil = time.Now().Add(min(10*time.Since(began), transactionLimit))
	}
	return fmt.Errorf("writing %s anew: %w", f.path, f.unwritten)
}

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
	return none, fmt.Errorf("%s is being written anew, or sqlite3 has it locked, or its disk is slow: %w", f.path, ctx.Err())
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
