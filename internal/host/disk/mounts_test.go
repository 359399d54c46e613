package disk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
)

// machine has a table of mounts that a test sets. Its data directory is "my data".
type machine struct {
	*testing.T
	base, root string
	mounts     table
}

func newMachine(t *testing.T, dirs ...string) *machine {
	base, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	m := &machine{T: t, base: base, root: filepath.Join(base, "my data")}
	for _, dir := range append(dirs, "my data") {
		must(t, os.MkdirAll(filepath.Join(base, dir), 0o700))
	}
	actual := mountTable
	t.Cleanup(func() { mountTable = actual })
	mountTable = func() ([]*procfs.MountInfo, error) {
		return append(table{{MajorMinorVer: "system", Root: "/", MountPoint: "/"}}, m.mounts...), nil
	}
	return m
}

// mount puts a directory of a device at a point.
func (m *machine) mount(device, dir, point string) {
	escape := strings.NewReplacer(" ", `\040`).Replace
	m.mounts = append(m.mounts, &procfs.MountInfo{MajorMinorVer: device, Root: escape(dir), MountPoint: escape(filepath.Join(m.base, point))})
}

func (m *machine) starts(when string, want error) {
	m.Helper()
	checked := CheckMounts(m.root, ".")
	d, err := Open(m.root)
	if !errors.Is(err, want) || !errors.Is(checked, want) {
		m.Fatalf("%s, a start gives %v and a check %v; want %v", when, err, checked, want)
	}
	if err == nil {
		must(m.T, d.Close())
	}
}

func TestAStartNeedsEveryVolumeOrANewOne(t *testing.T) {
	for name, c := range map[string]struct {
		device, dir, point string
		link               string // that results leads to
		contained          bool   // the point is bound to itself while the volume is away
	}{
		"a volume":                {device: "disk", dir: "/", point: "my data/results"},
		"a volume further down":   {device: "disk", dir: "/", point: "my data/keys/transcripts"},
		"a bind mount":            {device: "system", dir: "/srv/journal", point: "my data/journal"},
		"a container's volume":    {device: "disk", dir: "/", point: "mnt", link: "mnt", contained: true},
		"a link to a bind mount":  {device: "disk", dir: "/srv", point: "mnt", link: "mnt"},
		"a link into a volume":    {device: "disk", dir: "/", point: "mnt", link: "mnt/results"},
		"a sandboxed mount point": {device: "disk", dir: "/srv", point: "my data/results", contained: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, c.point, c.link)
			if c.link != "" {
				must(t, os.Symlink(filepath.Join(m.base, c.link), filepath.Join(m.root, "results")))
			}
			m.mount(c.device, c.dir, c.point)
			m.starts("with the volume", nil)
			m.mounts = nil
			if c.contained {
				m.mount("system", filepath.Join(m.base, c.point), c.point)
			}
			m.starts("without it", ErrUnmounted)
			m.starts("without it again", ErrUnmounted)
			m.mount("new disk", c.dir, c.point)
			m.starts("with a new one", nil)
			m.mounts = nil
			m.starts("without the new one", ErrUnmounted)
			must(t, os.Remove(filepath.Join(m.root, MountsName)))
			m.starts("once it has been given up", nil)
		})
	}
}

func TestASandboxIsNoVolume(t *testing.T) {
	m := newMachine(t, "my data/results")
	m.mount("system", filepath.Join(m.root, "results"), "my data/results")
	m.starts("inside", nil)
	m.mounts = nil
	m.starts("outside", nil)
}

func TestADamagedListOfMountsIsNotTakenForNone(t *testing.T) {
	m := newMachine(t)
	must(t, os.WriteFile(filepath.Join(m.root, MountsName), nil, 0o600))
	if _, err := Open(m.root); err == nil || !strings.Contains(err.Error(), MountsName+" is damaged") {
		t.Errorf("got %v", err)
	}
}

func TestNothingIsReadOrWrittenWhileAVolumeIsAway(t *testing.T) {
	m := newMachine(t, "my data/results")
	point := filepath.Join(m.root, "results")
	volume := filepath.Join(m.base, "volume")
	m.mount("disk", "/", "my data/results")
	d := open(t, m.root)
	must(t, d.Replace("results/a", []byte("kept")))

	during := d.Patch("results/b", 0, []byte("hidden"), func(int64, []byte) error {
		m.mounts = nil
		must(t, os.Rename(point, volume))
		return os.Mkdir(point, 0o700)
	})
	must(t, os.Remove(filepath.Join(point, "b")))
	_, read := d.Read("results/a")
	_, listed := d.List("results")
	_, measured := d.Volume("results")
	for i, err := range []error{during, read, listed, measured, d.Replace("results/c", nil), d.Append("results/d", nil, true), d.Remove("results/a")} {
		if !errors.Is(err, ErrUnmounted) {
			t.Errorf("call %d gives %v", i, err)
		}
	}
	must(t, d.Replace("results-of-another", nil))

	must(t, os.Remove(point)) // which fails unless it is empty
	must(t, os.Rename(volume, point))
	m.mount("disk", "/", "my data/results")
	holds(t, d, "results/a", "kept")
}
