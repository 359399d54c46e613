package disk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/procfs"
)

// A mount point without its volume looks like a volume that was emptied, but the volume will hide whatever
// is written there. Only the kernel can tell the two apart. So a data directory remembers which
// of its directories lie elsewhere, and nothing is read or written in one whose volume is away.
// That guards against accidents. A host that lies here could as well wipe the disk (rule 3).

// MountsName is the file that lists them. There is none until a directory has lain elsewhere.
const MountsName = "mounts.v1.json"

// ErrUnmounted means that a directory is without the volume that it last had.
var ErrUnmounted = errors.New("its volume is not mounted")

// mount is a directory that is a mount point, or a link to another place. It names no device, so a new volume will do.
type mount struct {
	Dir   string `json:"dir"`         // in its list's base
	Path  string `json:"path"`        // in its own file system
	Point bool   `json:"mount_point"` // it is one, or a link to one
}

// mountTable is a variable so that a test needs no right to mount.
var mountTable = procfs.GetMounts

type table []*procfs.MountInfo

func readTable() table {
	t, _ := mountTable() // a system that has none shows no mounts
	return t
}

// place is where a directory really lies. It is the same through any number of bind mounts.
type place struct{ device, path string }

func (p place) join(name string) place { return place{p.device, filepath.Join(p.path, name)} }

var unescape = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace

// place takes a path that has no links.
func (t table) place(path string) place {
	found := place{path: path}
	longest := 0
	for _, m := range t {
		rest, err := filepath.Rel(unescape(m.MountPoint), path)
		if err == nil && filepath.IsLocal(rest) && len(m.MountPoint) >= longest {
			longest = len(m.MountPoint)
			found = place{m.MajorMinorVer, unescape(m.Root)}.join(rest)
		}
	}
	return found
}

// describe also reports whether a directory lies elsewhere than in its parent.
func (t table) describe(root, dir string) (m mount, elsewhere bool) {
	path, err := filepath.EvalSymlinks(filepath.Join(root, dir))
	parent, parentErr := filepath.EvalSymlinks(filepath.Join(root, filepath.Dir(dir)))
	if err != nil || parentErr != nil {
		return mount{}, false
	}
	p := t.place(path)
	m = mount{Dir: dir, Path: p.path, Point: p != t.place(filepath.Dir(path)).join(filepath.Base(path))}
	return m, p != t.place(parent).join(filepath.Base(dir))
}

// mountList is a file that lists mounts under a base directory.
type mountList struct{ base, file string }

func listIn(root string) mountList { return mountList{root, filepath.Join(root, MountsName)} }

// check fails if the volume of a mount is away.
func (l mountList) check(t table, was mount) error {
	now, elsewhere := t.describe(l.base, was.Dir)
	// A container's directory is a mount point either way. Without its volume, it lies deeper in another file system.
	deeper := now.Path != was.Path && strings.HasSuffix(now.Path, strings.TrimSuffix(was.Path, "/"))
	if elsewhere && !deeper && (now.Point || !was.Point) {
		return nil
	}
	return fmt.Errorf("%s: %w; mount it, or an empty one in its place; if you have moved the directory for good, delete %s",
		filepath.Join(l.base, was.Dir), ErrUnmounted, l.file)
}

func (l mountList) read() (mounts []mount, err error) {
	text, err := os.ReadFile(l.file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &mounts); err != nil {
		return nil, fmt.Errorf("%s is damaged; see that every volume is mounted, and delete it: %w", l.file, err)
	}
	return mounts, nil
}

// checkAll checks those of the listed mounts that are needed.
func (l mountList) checkAll(t table, needed func(mount) bool) error {
	mounts, err := l.read()
	if err != nil {
		return err
	}
	for _, m := range mounts {
		if err := l.check(t, m); err != nil && needed(m) {
			return err
		}
	}
	return nil
}

// write touches the disk only if the list changes.
func (l mountList) write(mounts []mount) error {
	before, err := l.read()
	if err != nil {
		return err
	}
	if slices.Equal(mounts, before) {
		return nil
	}
	text, err := json.Marshal(mounts)
	if err != nil {
		return err
	}
	return WriteFile(l.file, text)
}

// CheckMounts fails if a part of a data directory, which may be ".", lacks one of its volumes.
func CheckMounts(root, part string) error {
	root, err := filepath.Abs(root)
	if err != nil {
		return err
	}
	if err := checkLinks(filepath.Join(root, part)); err != nil {
		return err
	}
	return listIn(root).checkAll(readTable(), func(m mount) bool { return within(part, m.Dir) })
}

// heldMount is a mount of an open data directory.
type heldMount struct {
	mount
	list  mountList
	holds string                      // the part of the data directory that lies on it
	seen  atomic.Pointer[fs.FileInfo] // its directory, when that last passed the check
}

// holdMounts is [CheckMounts], and then remembers the mounts that there are now.
func (d *Dir) holdMounts() error {
	t := readTable()
	list := listIn(d.root)
	if err := list.checkAll(t, func(mount) bool { return true }); err != nil {
		return err
	}
	var mounts []mount
	for _, path := range Directories(d.root) {
		dir, _ := filepath.Rel(d.root, path) // it is inside
		if m, elsewhere := t.describe(d.root, dir); elsewhere && path != d.root {
			mounts = append(mounts, m)
			d.mounts = append(d.mounts, &heldMount{mount: m, list: list, holds: dir})
		}
	}
	return list.write(mounts)
}

func within(dir, name string) bool {
	return dir == "." || name == dir || strings.HasPrefix(name, dir+"/")
}

// mounted fails if a name lies on a volume that has gone since the start.
func (d *Dir) mounted(name string) error {
	for _, m := range d.mounts {
		if !within(m.holds, name) {
			continue
		}
		now, _ := os.Stat(filepath.Join(m.list.base, m.Dir)) // the check has the last word
		if seen := m.seen.Load(); seen != nil && os.SameFile(*seen, now) {
			continue
		}
		if err := m.list.check(readTable(), m.mount); err != nil {
			return err
		}
		m.seen.Store(&now)
	}
	return nil
}

// onVolume gives use the path of a name. Its outcome counts only if the volume was there both before and after.
func (d *Dir) onVolume(name string, use func(path string) error) error {
	path, err := d.path(name)
	if err != nil {
		return err
	}
	if err := d.mounted(name); err != nil {
		return err
	}
	outcome := use(path)
	if err := d.mounted(name); err != nil {
		return err
	}
	return outcome
}
