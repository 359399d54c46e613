package space

import (
	"errors"
	"io"
	"io/fs"
	"sync/atomic"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/wal"
)

// Faults is a disk that remembers its last failure, whoever met it. It is safe in jobs.
type Faults struct {
	host.Disk
	last atomic.Pointer[error]
}

// note passes over a file that is missing, short or overwritten, which is damage, or is expected.
func (f *Faults) note(err error) error {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, wal.ErrDisplaced) {
		f.last.Store(new(err))
	}
	return err
}

// take returns the last failure since it was last called, or nothing.
func (f *Faults) take() string {
	if err := f.last.Swap(nil); err != nil {
		return "its disk fails: " + (*err).Error()
	}
	return ""
}

// Read implements host.Disk.
func (f *Faults) Read(name string) ([]byte, error) {
	data, err := f.Disk.Read(name)
	return data, f.note(err)
}

// ReadAt implements host.Disk.
func (f *Faults) ReadAt(name string, b []byte, offset int64) error {
	return f.note(f.Disk.ReadAt(name, b, offset))
}

// Replace implements host.Disk.
func (f *Faults) Replace(name string, data []byte) error { return f.note(f.Disk.Replace(name, data)) }

// Append implements host.Disk.
func (f *Faults) Append(name string, data []byte, sync bool) error {
	return f.note(f.Disk.Append(name, data, sync))
}

// Extend implements host.Disk.
func (f *Faults) Extend(name string, offset int64, data []byte, expected int64) error {
	return f.note(f.Disk.Extend(name, offset, data, expected))
}

// Patch implements host.Disk.
func (f *Faults) Patch(name string, offset int64, data []byte, check func(size int64, old []byte) error) error {
	return f.note(f.Disk.Patch(name, offset, data, check))
}

// Remove implements host.Disk.
func (f *Faults) Remove(name string) error { return f.note(f.Disk.Remove(name)) }

// Erase implements host.Disk.
func (f *Faults) Erase(name string) error { return f.note(f.Disk.Erase(name)) }

// List implements host.Disk.
func (f *Faults) List(dir string) ([]host.File, error) {
	files, err := f.Disk.List(dir)
	return files, f.note(err)
}

// Volume implements host.Disk.
func (f *Faults) Volume(dir string) (host.Volume, error) {
	v, err := f.Disk.Volume(dir)
	return v, f.note(err)
}
