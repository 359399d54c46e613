package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func (m *machine) note() string { return filepath.Join(m.base, "etc", "note") }

// startsNoted opens the data directory as a party does.
func (m *machine) startsNoted(when string, want error) {
	m.Helper()
	if err := CheckVolume(m.root, m.note()); !errors.Is(err, want) {
		m.Fatalf("%s, a start gives %v; want %v", when, err, want)
	}
	if want == nil {
		d, err := Open(m.root)
		must(m.T, err)
		must(m.T, errors.Join(d.NoteVolume(m.note()), d.Close()))
	}
}

func TestAStartNeedsTheVolumeBeneathItsDataDirectory(t *testing.T) {
	for name, c := range map[string]struct {
		dir, root string
		contained bool // the point is bound to itself while the volume is away
	}{
		"a volume":             {dir: "/", root: "mnt"},
		"a bind mount":         {dir: "/srv", root: "mnt"},
		"a volume further up":  {dir: "/", root: "mnt/party/data"},
		"a link into a volume": {dir: "/", root: "link/data"},
		"a container's volume": {dir: "/", root: "mnt", contained: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, "mnt", "etc")
			point := filepath.Join(m.base, "mnt")
			must(t, os.Symlink(point, filepath.Join(m.base, "link")))
			m.root = filepath.Join(m.base, c.root)
			empty := func() { must(t, errors.Join(os.RemoveAll(point), os.Mkdir(point, 0o700))) }

			m.mount("disk", c.dir, "mnt")
			m.startsNoted("with the volume", nil)
			empty()
			m.startsNoted("once that is wiped", nil)
			empty()
			m.mounts = nil
			if c.contained {
				m.mount("system", point, "mnt")
			}
			m.startsNoted("without it", ErrUnmounted)
			m.mount("new disk", c.dir, "mnt")
			m.startsNoted("with a new one", nil)
			m.mounts = nil
			m.startsNoted("without the new one", ErrUnmounted)
			m.root = filepath.Join(m.base, "another")
			m.startsNoted("with another data directory", nil)
		})
	}
}

func TestAVolumeThatHoldsTheNoteTooNeedsNone(t *testing.T) {
	m := newMachine(t, "etc")
	m.mount("disk", "/", ".")
	m.startsNoted("on one volume", nil)
	if _, err := os.Stat(m.note()); err == nil {
		t.Error("a note was written")
	}
}

func TestNothingIsWrittenOnceTheVolumeBeneathHasGone(t *testing.T) {
	for _, note := range []string{"etc/note", "my data/note"} {
		m := newMachine(t, "etc")
		m.mount("disk", "/", "my data")
		d := open(t, m.root)
		must(t, d.NoteVolume(filepath.Join(m.base, note)))
		must(t, d.Replace("results/a", nil))
		m.mounts = nil
		must(t, errors.Join(os.Rename(m.root, m.root+"-volume"), os.Mkdir(m.root, 0o700)))
		if err := d.Replace("journal/b", nil); !errors.Is(err, ErrUnmounted) {
			t.Errorf("with the note at %s, a write gives %v", note, err)
		}
		if _, err := d.Volume("results"); !errors.Is(err, ErrUnmounted) {
			t.Errorf("with the note at %s, a measurement gives %v", note, err)
		}
	}
}

func TestANoteInRAMWillNotDo(t *testing.T) {
	m := newMachine(t, "etc")
	m.mount("ram", "/", "etc")
	m.mounts[0].FSType = "tmpfs"
	m.mount("disk", "/", "my data")
	if open(t, m.root).NoteVolume(m.note()) == nil {
		t.Error("after a reboot, the bare mount point would pass for a new disk")
	}
}

func TestAnInnerVolumePartsItsFilesFromThoseOfTheOuter(t *testing.T) {
	m := newMachine(t, "outer", "outer/inner", "etc")
	m.mount("one", "/", "outer")
	m.mount("two", "/", "outer/inner")
	m.root = filepath.Join(m.base, "outer/inner")
	d, err := Open(m.root)
	must(t, err)
	defer d.Close()
	must(t, d.NoteVolume(m.note()))
	note := filepath.Join(m.root, "note")
	if !d.Parts(note, filepath.Join(m.base, "outer/secret")) || d.Parts(note, filepath.Join(m.root, "secret")) {
		t.Error("it does not go by the inner volume")
	}
}
