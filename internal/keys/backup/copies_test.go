package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// heldUp runs a function when a transcript is first read from a data directory after the backup has been begun.
type heldUp struct {
	fs.FS
	backup string
	then   func()
}

func (h heldUp) Open(name string) (fs.File, error) {
	if _, err := os.Stat(filepath.Join(h.backup, transcriptDir)); err == nil && strings.Contains(name, transcriptDir) {
		h.then()
	}
	return h.FS.Open(name)
}

func TestASlowExportMakesTheIndexForgetNothing(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	var newest string
	slow := heldUp{os.DirFS(s.data), s.dir, sync.OnceFunc(func() {
		_, newest = s.makeKeys("b")
		s.export()
	})}
	must(s.operator(1).Export(t.Context(), slow, s.dir, noon))
	if r := s.verify(); newest == "" || len(r.Problems) > 0 || runsWith(r, confirmed) != 2 {
		t.Fatalf("the backup has %d confirmed runs, and the problems %v", runsWith(r, confirmed), r.Problems)
	}
	s.check(os.Remove(filepath.Join(s.dir, newest)))
	if r := s.verify(); !slices.ContainsFunc(r.Problems, func(err error) bool { return errors.Is(err, fs.ErrNotExist) }) {
		t.Errorf("the loss of the newest file gives %v", r.Problems)
	}
	if s.export(); len(must(fs.Glob(os.DirFS(s.dir), copyPrefix+"*"))) != 1 {
		t.Error("copies of the index pile up")
	}
}

func TestAnExportByRootLeavesEveryFileToTheDirectorysOwner(t *testing.T) {
	const owner = 65534
	s := newSite(t, 1)
	s.makeKeys("a")
	if s.check(os.Mkdir(s.dir, 0o700)); os.Geteuid() != 0 || os.Chown(s.dir, owner, -1) != nil {
		t.Skip("it takes root")
	}
	s.export()
	s.check(filepath.Walk(s.dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != owner {
			t.Errorf("%s is root's", path)
		}
		return err
	}))
}

func TestAnExportNamesACopyOfTheIndexThatItCannotRead(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	s.export()
	loop := copyPrefix + strings.Repeat("A", 26)
	s.check(os.Symlink(loop, filepath.Join(s.dir, loop))) // which stops root too
	if exported, verified := s.export().Problems, s.verify().Problems; len(exported) != 1 || len(verified) != 1 {
		t.Errorf("an export has the problems %v, and a verify %v", exported, verified)
	}
}
