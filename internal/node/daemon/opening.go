package daemon

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/reserve"
	"keelway.example/oncesig/internal/party/results"
)

// opening is a party's disk, and watches what the party reads once, at its start. It would take
// a file that it cannot read for one that is absent, and so forget a revocation or a retirement.
// After such a read nothing more is written, and the party must not start.
type opening struct {
	host.Disk
	over   atomic.Bool
	failed atomic.Pointer[error]
}

func within(name string, dirs ...string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return strings.HasPrefix(name+"/", dir+"/") })
}

func (o *opening) note(name string, err error) error {
	switch {
	case err == nil, o.over.Load(), errors.Is(err, fs.ErrNotExist), errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
	case within(name, journal.Dir, results.Dir, reserve.Dir): // read again until that works, or burned
	case within(name, store.Logs...) && !errors.Is(err, fs.ErrPermission): // a bad sector, for which peers make up
	default:
		o.failed.CompareAndSwap(nil, &err)
	}
	return err
}

// end says why the party must not start. If it may, later failures are its own to deal with.
func (o *opening) end() error {
	o.over.Store(true)
	if err := o.failed.Load(); err != nil {
		return fmt.Errorf("cannot read the data directory: %w; mend that, or move the file away if the disk has lost it", *err)
	}
	return nil
}

func (o *opening) write(do func() error) error {
	if err := o.failed.Load(); err != nil {
		return *err
	}
	return do()
}

func (o *opening) Read(name string) ([]byte, error) {
	data, err := o.Disk.Read(name)
	return data, o.note(name, err)
}

func (o *opening) ReadAt(name string, b []byte, offset int64) error {
	return o.note(name, o.Disk.ReadAt(name, b, offset))
}

func (o *opening) List(dir string) ([]host.File, error) {
	files, err := o.Disk.List(dir)
	return files, o.note(dir, err)
}

func (o *opening) Replace(name string, data []byte) error {
	return o.write(func() error { return o.Disk.Replace(name, data) })
}

func (o *opening) Append(name string, data []byte, sync bool) error {
	return o.write(func() error { return o.Disk.Append(name, data, sync) })
}

func (o *opening) Extend(name string, offset int64, data []byte, expected int64) error {
	return o.write(func() error { return o.Disk.Extend(name, offset, data, expected) })
}

func (o *opening) Patch(name string, offset int64, data []byte, check func(size int64, old []byte) error) error {
	return o.write(func() error { return o.Disk.Patch(name, offset, data, check) })
}

func (o *opening) Remove(name string) error {
	return o.write(func() error { return o.Disk.Remove(name) })
}

func (o *opening) Erase(name string) error {
	return o.write(func() error { return o.Disk.Erase(name) })
}
