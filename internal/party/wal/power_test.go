package wal_test

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"

	"keelway.example/oncesig/internal/host/memdisk"
)

const sector = 512

// fragile is a disk that shows, during each write, what a power cut could then leave. Of whatever is
// not synced, any sectors may be there and the rest zeros. Files whose removal is not synced may be back.
type fragile struct {
	*memdisk.Disk
	random *rand.Rand
	cut    func(left *memdisk.Disk)

	synced  map[string][]byte // each file as of its last sync
	removed map[string][]byte
}

func newFragile(d *memdisk.Disk, random *rand.Rand, cut func(*memdisk.Disk)) *fragile {
	f := &fragile{Disk: d, random: random, cut: cut, synced: map[string][]byte{}, removed: map[string][]byte{}}
	for _, file := range d.Files() {
		f.synced[file.Name], _ = d.Read(file.Name)
	}
	return f
}

func (f *fragile) left() *memdisk.Disk {
	left := memdisk.New(nil)
	for _, name := range slices.Sorted(maps.Keys(f.removed)) {
		if f.random.IntN(2) == 0 {
			_ = left.Replace(name, f.removed[name])
		}
	}
	for _, file := range f.Files() {
		now, _ := f.Read(file.Name)
		before, listed := f.synced[file.Name]
		if listed || f.random.IntN(3) > 0 {
			_ = left.Replace(file.Name, f.tear(before, now))
		}
	}
	return left
}

func (f *fragile) tear(before, now []byte) []byte {
	torn := make([]byte, len(now))
	copy(torn, before)
	odds := f.random.IntN(5)
	for at := 0; at < len(now); at += sector {
		if f.random.IntN(4) < odds {
			copy(torn[at:], now[at:min(at+sector, len(now))])
		}
	}
	if grown := len(now) - len(before); f.random.IntN(3) == 0 {
		return torn[:len(before)+f.random.IntN(grown+1)]
	}
	return torn
}

// wrote cuts the power between a write and its sync.
func (f *fragile) wrote(name string, sync bool, err error) error {
	f.cut(f.left())
	if sync && err == nil {
		f.sync(name)
	}
	return err
}

func (f *fragile) sync(name string) {
	if _, listed := f.synced[name]; !listed { // so its directory is synced too
		maps.DeleteFunc(f.removed, func(other string, _ []byte) bool { return path.Dir(other) == path.Dir(name) })
	}
	f.synced[name], _ = f.Read(name)
}

func (f *fragile) Append(name string, data []byte, sync bool) error {
	return f.wrote(name, sync, f.Disk.Append(name, data, sync))
}

func (f *fragile) Extend(name string, offset int64, data []byte, expected int64) error {
	return f.wrote(name, true, f.Disk.Extend(name, offset, data, expected))
}

func (f *fragile) Patch(name string, offset int64, data []byte, check func(int64, []byte) error) error {
	return f.wrote(name, true, f.Disk.Patch(name, offset, data, check))
}

func (f *fragile) Replace(name string, data []byte) error {
	f.cut(f.left())
	err := f.Disk.Replace(name, data)
	if now, missing := f.Read(name); missing == nil && slices.Equal(now, data) {
		f.sync(name)
	}
	return err
}

func (f *fragile) Remove(name string) error {
	if before, listed := f.synced[name]; listed {
		f.removed[name] = before
	}
	delete(f.synced, name)
	return f.wrote(name, false, f.Disk.Remove(name))
}
