// Package memdisk is a host.Disk in memory, for tests and the simulator. It can
// be copied, lose what was not synced, be damaged, fill up and fail.
package memdisk

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/host"
)

// ErrFull means that a write did not fit in the disk's capacity.
var ErrFull error = syscall.ENOSPC

// Unlimited is the capacity of a new disk.
const Unlimited = int64(1) << 62

// Bytes already in data never change, so snapshots share them.
type file struct {
	data    []byte
	synced  int
	durable bool // the name itself would survive a power cut
	written time.Time
	padding int // zeros that Extend has left, which show only after a power cut
}

// Disk implements host.Disk.
type Disk struct {
	clock func() time.Time

	mu       sync.Mutex
	files    map[string]file
	used     int64
	capacity int64
	syncErr  error
	readOnly string // a directory
}

var _ host.Disk = (*Disk)(nil)

// New returns an empty disk. With a nil clock its time stands still.
func New(clock func() time.Time) *Disk {
	if clock == nil {
		clock = func() time.Time { return time.Unix(0, 0) }
	}
	return &Disk{clock: clock, files: map[string]file{}, capacity: Unlimited}
}

func (d *Disk) put(name string, f file) {
	d.used += int64(len(f.data) - len(d.files[name].data))
	d.files[name] = f
}

func (d *Disk) drop(name string) {
	d.used -= int64(len(d.files[name].data))
	delete(d.files, name)
}

func (d *Disk) contents(name string) ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f, ok := d.files[name]
	if !ok {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return f.data, nil
}

// Read implements host.Disk.
func (d *Disk) Read(name string) ([]byte, error) {
	data, err := d.contents(name)
	return slices.Clone(data), err
}

// ReadAt implements host.Disk.
func (d *Disk) ReadAt(name string, b []byte, offset int64) error {
	data, err := d.contents(name)
	if err != nil {
		return err
	}
	if offset < 0 || offset > int64(len(data)-len(b)) {
		return fmt.Errorf("read %s: %w", name, io.ErrUnexpectedEOF)
	}
	copy(b, data[offset:])
	return nil
}

// Replace implements host.Disk. It needs room for both versions.
func (d *Disk) Replace(name string, data []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.refusal(name); err != nil {
		return err
	}
	if d.used+int64(len(data)) > d.capacity {
		return fmt.Errorf("write %s: %w", name, ErrFull)
	}
	d.put(name, file{data: slices.Clone(data), synced: len(data), durable: true, written: d.clock()})
	return d.syncErr
}

// Append implements host.Disk. On a full disk it writes as much as fits.
func (d *Disk) Append(name string, data []byte, sync bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.append(name, data, sync)
}

// Extend implements host.Disk.
func (d *Disk) Extend(name string, offset int64, data []byte, expected int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.files[name]
	if slices.ContainsFunc(f.data[min(int(offset), len(f.data)):], func(b byte) bool { return b != 0 }) {
		return fmt.Errorf("write %s: %w", name, fs.ErrExist)
	}
	if int(offset) != len(f.data) { // it was padded or tampered with
		resized := make([]byte, offset)
		f.data, f.synced = resized, min(f.synced, copy(resized, f.data))
	}
	f.padding = int(min(max(expected-offset-int64(len(data)), 0), 100))
	d.put(name, f)
	return d.append(name, data, true)
}

// Patch implements host.Disk.
func (d *Disk) Patch(name string, offset int64, data []byte, check func(size int64, old []byte) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.files[name]
	size := int64(len(f.data))
	old := f.data[min(offset, size):min(offset+int64(len(data)), size)]
	if err := check(size, old); err != nil {
		return err
	}
	if !bytes.HasPrefix(data, old) {
		f.data = slices.Clone(f.data)
		copy(f.data[offset:], data)
		d.put(name, f)
	}
	if offset > size {
		data = append(make([]byte, offset-size), data...)
	}
	return d.append(name, data[len(old):], true)
}

// Uncache implements host.Disk.
func (*Disk) Uncache(string, int64) {}

func (d *Disk) append(name string, data []byte, sync bool) error {
	if err := d.refusal(name); err != nil {
		return err
	}
	f, exists := d.files[name]
	fits := min(int64(len(data)), max(d.capacity-d.used, 0))
	if len(f.data)+int(fits) > cap(f.data) {
		f.data = slices.Grow(f.data, max(len(f.data), int(fits))) // append would add only a quarter
	}
	f.data = append(f.data, data[:fits]...)
	if fits > 0 || !exists {
		f.written = d.clock()
	}
	var err error
	switch {
	case fits < int64(len(data)):
		err = fmt.Errorf("write %s: %w", name, ErrFull)
	case sync && d.syncErr != nil:
		err = d.syncErr
	case sync:
		f.synced, f.durable = len(f.data), true
	}
	d.put(name, f)
	return err
}

// Remove implements host.Disk.
func (d *Disk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.drop(name)
	return nil
}

// Erase implements host.Disk.
func (d *Disk) Erase(name string) error { return d.Remove(name) }

// List implements host.Disk.
func (d *Disk) List(dir string) ([]host.File, error) {
	var list []host.File
	for _, f := range d.Files() {
		if path.Dir(f.Name) == path.Clean(dir) {
			f.Name = path.Base(f.Name)
			list = append(list, f)
		}
	}
	return list, nil
}

// Volume implements host.Disk. It does not show the capacity, which thus comes as a surprise.
func (d *Disk) Volume(string) (host.Volume, error) {
	return host.Volume{Size: Unlimited, Free: Unlimited - d.Used()}, nil
}

// Time implements host.Disk.
func (d *Disk) Time() time.Time { return d.clock() }

// Files returns every file, with its full name, in order.
func (d *Disk) Files() []host.File {
	d.mu.Lock()
	defer d.mu.Unlock()
	var list []host.File
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		f := d.files[name]
		list = append(list, host.File{Name: name, Size: int64(len(f.data)), Written: f.written})
	}
	return list
}

// Used is the size of all files.
func (d *Disk) Used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.used
}

// Snapshot returns an independent disk with the same files and no faults.
func (d *Disk) Snapshot() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	twin := New(d.clock)
	for name, f := range d.files {
		f.data = slices.Clip(f.data)
		twin.put(name, f)
	}
	return twin
}

// Twin is a snapshot that is also as full, and as failing, as the disk is.
func (d *Disk) Twin() *Disk {
	twin := d.Snapshot()
	d.mu.Lock()
	defer d.mu.Unlock()
	twin.capacity, twin.syncErr, twin.readOnly = d.capacity, d.syncErr, d.readOnly
	return twin
}

// LoseUnsynced is a power cut. Of each file's n unsynced bytes, the first
// keep(n) survive; with a nil keep, none does.
func (d *Disk) LoseUnsynced(keep func(n int) int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		f := d.files[name]
		if n := len(f.data) - f.synced; n > 0 && keep != nil {
			f.synced += keep(n)
		}
		if f.synced == 0 && !f.durable {
			d.drop(name)
			continue
		}
		f.data = append(slices.Clip(f.data[:f.synced]), make([]byte, f.padding)...)
		f.synced, f.durable, f.padding = len(f.data), true, 0
		d.put(name, f)
	}
}

func (d *Disk) edit(name string, change func(data []byte) []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f, ok := d.files[name]; ok && len(f.data) > 0 {
		f.data = change(slices.Clone(f.data))
		f.synced = min(f.synced, len(f.data))
		d.put(name, f)
	}
}

// Corrupt flips one bit, counted modulo the file's size. It leaves a missing or
// empty file alone.
func (d *Disk) Corrupt(name string, bit uint64) {
	d.edit(name, func(data []byte) []byte {
		data[bit/8%uint64(len(data))] ^= 1 << (bit % 8)
		return data
	})
}

// Truncate cuts a file down to at most size bytes.
func (d *Disk) Truncate(name string, size int64) {
	d.edit(name, func(data []byte) []byte { return data[:min(size, int64(len(data)))] })
}

// SetCapacity makes writes fail once the files would take more than this.
func (d *Disk) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = bytes
}

// FailSyncs makes every durable write return err although its data was
// written. A nil err ends the fault.
func (d *Disk) FailSyncs(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.syncErr = err
}

// SetReadOnly refuses new data under a directory. An empty name ends the fault.
func (d *Disk) SetReadOnly(dir string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readOnly = dir
}

func (d *Disk) refusal(name string) error {
	if strings.HasPrefix(name, d.readOnly+"/") {
		return &fs.PathError{Op: "write", Path: name, Err: fs.ErrPermission}
	}
	return nil
}
