package disk

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestASubdirectoryOnAnotherVolume(t *testing.T) {
	root := t.TempDir()
	other, err := os.MkdirTemp("/dev/shm", "oncesig-test-") //nolint:usetesting // it must be another file system
	if err != nil {
		t.Skip("no second file system: ", err)
	}
	defer os.RemoveAll(other)
	must(t, os.Symlink(other, filepath.Join(root, "keys")))
	d := open(t, root)
	must(t, d.Replace("keys/shares/1", []byte("moved")))
	holds(t, d, "keys/shares/1", "moved")

	there, err := d.Volume("keys/not/yet")
	must(t, err)
	if want, _ := VolumeOf(other); there.ID != want.ID || there.Free <= 0 || there.Size < there.Free {
		t.Errorf("its volume is %+v, want %+v", there, want)
	}

	must(t, d.Close())
	must(t, os.RemoveAll(other))
	if _, err := Open(root); err == nil || !strings.Contains(err.Error(), "keys is a link") {
		t.Errorf("with the volume gone: %v", err)
	}
}

func TestANewRootIsSyncedIntoItsParents(t *testing.T) {
	var synced []string
	actual := syncDir
	defer func() { syncDir = actual }()
	syncDir = func(path string) error {
		synced = append(synced, path)
		return actual(path)
	}
	base := t.TempDir()
	open(t, filepath.Join(base, "lib", "oncesig"))
	if want := []string{base, filepath.Join(base, "lib")}; !slices.Equal(synced, want) {
		t.Errorf("synced %v, want %v", synced, want)
	}
}

func TestAnInterruptedCallIsRepeated(t *testing.T) {
	answers := []error{syscall.EINTR, syscall.EINTR, syscall.EIO, nil}
	err := uninterrupted(func() (err error) {
		err, answers = answers[0], answers[1:]
		return err
	})
	if err != syscall.EIO { //nolint:errorlint // it must come back as it is
		t.Errorf("got %v", err)
	}
}
