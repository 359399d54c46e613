package disk

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// A data directory cannot remember the volumes beneath it, since its list would be away with them.
// So those are kept in a note, which is a list of mounts that lies outside it.

// CheckVolume fails with [ErrUnmounted] if a data directory lacks a volume that the note says it lay on.
// The directory need not exist.
func CheckVolume(root, note string) error {
	dir := realName(root)
	return noteAt(note).checkAll(readTable(), func(m mount) bool { return within(m.Dir, dir) })
}

// NoteVolume writes the note for [CheckVolume]. Call it before any other method. Even if it fails,
// nothing is read or written from then on while one of those volumes is away.
func (d *Dir) NoteVolume(note string) error {
	t := readTable()
	list := noteAt(note)
	own := realName(note)
	var mounts []mount
	for dir := realName(d.root); dir != "."; dir = filepath.Dir(dir) {
		m, elsewhere := t.describe(list.base, dir)
		if !elsewhere {
			continue
		}
		d.mounts = append(d.mounts, &heldMount{mount: m, list: list, holds: "."})
		if !within(dir, own) { // a note is of no use for a volume that it lies on
			mounts = append(mounts, m)
		}
	}
	if len(mounts) > 0 && t.inRAM(own) && !t.inRAM(realName(d.root)) {
		return fmt.Errorf("%s would not outlast a reboot", note)
	}
	return list.write(mounts)
}

// Parts reports whether a volume that [Dir.NoteVolume] has found beneath the directory would take one file away, and leave the other.
func (d *Dir) Parts(goes, stays string) bool {
	return slices.ContainsFunc(d.mounts, func(m *heldMount) bool {
		return m.holds == "." && within(m.Dir, realName(goes)) && !within(m.Dir, realName(stays))
	})
}

func (t table) inRAM(name string) bool {
	device := t.place("/" + name).device
	return slices.ContainsFunc(t, func(m *procfs.MountInfo) bool {
		return m.MajorMinorVer == device && (m.FSType == "tmpfs" || m.FSType == "ramfs")
	})
}

func noteAt(file string) mountList { return mountList{base: "/", file: file} }

// realName is a path from the system's root, with the links followed in as much of it as exists.
func realName(path string) string {
	path, _ = filepath.Abs(path) // without a working directory, its use will fail
	rest := ""
	for {
		resolved, err := filepath.EvalSymlinks(path)
		if err == nil || path == filepath.Dir(path) {
			return filepath.Join(".", strings.TrimPrefix(resolved, "/"), rest)
		}
		rest = filepath.Join(filepath.Base(path), rest)
		path = filepath.Dir(path)
	}
}
