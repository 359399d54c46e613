package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/host/disk"
)

// file is a bbolt database that the gateways of one machine share. bbolt lets only one
// process have it open, so each transaction opens it anew.
//
// Its one bucket maps <namespace> 0 <name> to a record. No namespace is empty, so no job has identityKey.
type file struct {
	path, id string
	// damaged is the file as it was when bbolt last panicked. That may leak a mapping, so it is not opened again until it changes.
	damaged atomic.Pointer[fileVersion]
}

type fileVersion struct{ size, modified int64 }

var errDamagedFile = errors.New("the file of jobs is damaged")

var (
	bucketName  = []byte("jobs 1")
	identityKey = []byte("\x00identity")
)

// longestField bounds what a damaged record can make a reader allocate.
const longestField = 256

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

// readRecord copies the value, which lasts only as long as its transaction.
func readRecord(key, value []byte) (r record, _ error) {
	size := max(len(value)-crc32.Size, 0)
	if !bytes.Equal(value[size:], checksum(key, value[:size])) {
		return r, errDamagedRow
	}
	if codec.Decode(bytes.Clone(value[:size]), r.fields) != nil || r.ID == "" {
		return r, errDamagedRow
	}
	return r, nil
}

func keyOf(namespace, name string) []byte { return []byte(namespace + "\x00" + name) }

func (f *file) create(_ context.Context, id string) (string, error) {
	err := f.transact(os.O_CREATE, func(tx *bbolt.Tx) (bool, error) {
		jobs, err := tx.CreateBucketIfNotExists(bucketName)
		if err != nil {
			return false, err
		}
		if has := jobs.Get(identityKey); has != nil {
			id = string(has)
			return false, nil
		}
		return true, jobs.Put(identityKey, []byte(id))
	})
	if err != nil {
		return "", err
	}
	return id, disk.SyncDir(filepath.Dir(f.path))
}

func (f *file) swap(_ context.Context, writes []Write) ([]Row, error) {
	rows := make([]Row, len(writes))
	err := f.withJobs(func(jobs *bbolt.Bucket) (changed bool, _ error) {
		now := uint64(time.Now().UnixMilli())
		for i := range writes {
			w := &writes[i]
			key := keyOf(w.namespace, w.Name)
			r, err := findRecord(jobs, key)
			if err == nil && w.replaces(&r.Row) {
				r = record{w.Next, now}
				value := codec.Append(nil, r.fields)
				err = jobs.Put(key, append(value, checksum(key, value)...))
				changed = true
			}
			if err != nil {
				return false, err
			}
			rows[i] = r.Row
		}
		return changed, nil
	})
	return rows, err
}

func (f *file) prune(_ context.Context, namespace, after string, age time.Duration) (last string, deleted int, _ error) {
	cutoff := time.Now().Add(-age).UnixMilli()
	prefix := keyOf(namespace, "")
	err := f.withJobs(func(jobs *bbolt.Bucket) (bool, error) {
		for range rowsInTransaction {
			// A cursor may skip a key after a deletion, so each step seeks anew.
			key, value := jobs.Cursor().Seek(keyOf(namespace, after+"\x00"))
			if !bytes.HasPrefix(key, prefix) {
				break
			}
			after = string(key[len(prefix):])
			last = after
			r, err := readRecord(key, value)
			if err == nil && int64(r.written) <= cutoff {
				err = jobs.Delete(key)
				deleted++
			}
			if err != nil {
				return false, err
			}
		}
		return deleted > 0, nil
	})
	return last, deleted, err
}

func (f *file) close() {}

func (f *file) withJobs(do func(*bbolt.Bucket) (changed bool, _ error)) error {
	err := f.transact(0, func(tx *bbolt.Tx) (bool, error) {
		jobs := tx.Bucket(bucketName)
		if jobs == nil || string(jobs.Get(identityKey)) != f.id {
			return false, ErrForeign
		}
		return do(jobs)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrForeign, err)
	}
	return err
}

// transact returns once all that do has read or written is on disk.
func (f *file) transact(flags int, do func(*bbolt.Tx) (changed bool, _ error)) error {
	locked, err := os.OpenFile(f.path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return err
	}
	defer locked.Close()
	// bbolt would poll for the lock every 50 ms. This waits in the kernel, and shares the lock with bbolt's descriptor.
	if err := unix.Flock(int(locked.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	defer func() { _ = unix.Flock(int(locked.Fd()), unix.LOCK_UN) }() // bbolt has done so, unless it panicked
	info, err := locked.Stat()
	if err != nil {
		return err
	}
	version := fileVersion{info.Size(), info.ModTime().UnixNano()}
	if damaged := f.damaged.Load(); damaged != nil && *damaged == version {
		return errDamagedFile
	}
	err = f.transactIn(locked, do)
	if errors.Is(err, errDamagedFile) {
		f.damaged.Store(&version)
	}
	return err
}

func (f *file) transactIn(locked *os.File, do func(*bbolt.Tx) (changed bool, _ error)) (err error) {
	// A damaged file makes bbolt panic or fault, which must not end the calls that need no store.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	var shared *os.File
	defer func() {
		if recover() != nil {
			_ = shared.Close() // it may be closed already
			err = errDamagedFile
		}
	}()
	db, err := bbolt.Open(f.path, 0, &bbolt.Options{OpenFile: func(string, int, os.FileMode) (*os.File, error) {
		fd, err := unix.FcntlInt(locked.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		shared = os.NewFile(uintptr(fd), f.path)
		return shared, err
	}})
	if err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	defer db.Close()
	if err := checkMetaPages(locked, db.Info().PageSize); err != nil {
		return err
	}
	tx, err := db.Begin(true)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // it fails only after a commit
	changed, err := do(tx)
	switch {
	case err != nil:
		return err
	case changed:
		return tx.Commit()
	}
	// A gateway that was killed within its commit may have left rows that can be read, and are not yet synced.
	return db.Sync()
}
