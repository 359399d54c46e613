package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"keelway.example/oncesig/internal/host/memdisk"
)

func TestAnExportLeavesItsOperatorsFilesAlone(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	s.export()
	names := []string{"index-before-upgrade", "index-of-keys.txt", "index-OLD", "index.bak", "transcripts/notes"}
	for _, name := range names {
		s.write(name, s.read(indexName))
	}
	if problems := slices.Concat(s.verify().Problems, s.export().Problems); len(problems) > 0 {
		t.Errorf("they count as the problems %v", problems)
	}
	for _, name := range names {
		if _, err := os.Stat(filepath.Join(s.dir, name)); err != nil {
			t.Error(err)
		}
	}

	s.dir = t.TempDir()
	s.write(indexName, []byte("mine"))
	_, err := s.operator(1).Export(t.Context(), os.DirFS(s.data), s.dir, noon)
	if err == nil || string(s.read(indexName)) != "mine" || len(must(os.ReadDir(s.dir))) != 1 {
		t.Errorf("an export to a directory with another index gives %v", err)
	}
}

func TestAnExportSyncsEveryDirectoryAboveItsFiles(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	top := must(filepath.EvalSymlinks(t.TempDir()))
	s.dir = filepath.Join(top, "new", "newer", "backup")
	var synced []string
	original := syncDir
	t.Cleanup(func() { syncDir = original })
	syncDir = func(dir string) error {
		synced = append(synced, dir)
		return nil
	}
	s.export()
	for dir := filepath.Join(s.dir, transcriptDir); strings.HasPrefix(dir, top); dir = filepath.Dir(dir) {
		if !slices.Contains(synced, dir) {
			t.Errorf("%s is not among %v", dir, synced)
		}
	}
	syncDir = func(dir string) error {
		if dir == top {
			return &fs.PathError{Op: "sync", Path: dir, Err: syscall.EIO}
		}
		return nil
	}
	if _, err := s.operator(1).Export(t.Context(), os.DirFS(s.data), s.dir, noon); !errors.Is(err, syscall.EIO) {
		t.Errorf("with a parent that fails to sync, an export gives %v", err)
	}
}

// A flipped bit there makes the index look like a newer release's, or another cluster's.
func TestAnExportMendsTheHeadOfTheIndexButNotANewerReleases(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	s.export()
	flip := func(name string, at int) {
		b := s.read(name)
		b[at] ^= 0x40
		s.write(name, b)
	}
	for _, at := range []int{len(magic), len(magic) + 1} {
		flip(indexName, at)
		if problems := s.verify().Problems; len(problems) != 1 || !isForeign(problems[0]) {
			t.Fatalf("the damage gives %v", problems)
		}
		s.check(errors.Join(s.export().Err(), s.verify().Err()))
	}
	flip(indexName, len(magic))
	flip(must(fs.Glob(os.DirFS(s.dir), copyPrefix+"*"))[0], len(magic))
	if _, err := s.operator(1).Export(t.Context(), os.DirFS(s.data), s.dir, noon); !errors.Is(err, ErrVersion) {
		t.Errorf("over a newer release's backup, an export gives %v", err)
	}
}

func TestADirectoryThatCannotBeListedCostsNoKey(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	s.export()
	for _, dir := range []string{".", transcriptDir} {
		r, err := s.operator(1).Restore(t.Context(), unreadable{os.DirFS(s.dir), dir}, memdisk.New(nil), nil)
		if err != nil || r.Keys != 1 || r.Err() == nil {
			t.Errorf("without a list of %q, a restore gives %+v, %v", dir, r, err)
		}
	}
}

func TestAnExportFailsOverACopyOfTheIndexThatItCannotRemove(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	s.check(os.MkdirAll(filepath.Join(s.dir, copyPrefix+strings.Repeat("A", 26), "in the way"), 0o700))
	if s.export().Err() == nil || s.verify().Err() == nil {
		t.Error("an export or a verify passes")
	}
}
