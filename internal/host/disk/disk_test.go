package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, root string) *Dir {
	t.Helper()
	d, err := Open(root)
	must(t, err)
	t.Cleanup(func() { d.Close() })
	return d
}

func holds(t *testing.T, d *Dir, name, want string) {
	t.Helper()
	whole, err := d.Read(name)
	must(t, err)
	part := make([]byte, len(want))
	must(t, d.ReadAt(name, part, 0))
	if string(whole) != want || string(part) != want {
		t.Fatalf("%s: Read gives %q and ReadAt %q, want %q", name, whole, part, want)
	}
}

func TestCachedDescriptorsFollowTheName(t *testing.T) {
	d := open(t, t.TempDir())
	const name = "a/b/file"
	must(t, d.Append(name, []byte("one"), true))
	must(t, d.Append(name, []byte("two"), false))
	holds(t, d, name, "onetwo")
	must(t, d.Replace(name, []byte("new")))
	must(t, d.Append(name, []byte("er"), true))
	holds(t, d, name, "newer")
	if d.ReadAt(name, make([]byte, 2), 4) == nil {
		t.Error("read past the end")
	}
	must(t, d.Remove(name))
	must(t, d.Remove(name))
	_, err := d.Read(name)
	for _, err := range []error{err, d.ReadAt(name, make([]byte, 1), 0)} {
		if !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("reading a removed file: %v", err)
		}
	}
	must(t, d.Append(name, []byte("again"), true))
	holds(t, d, name, "again")
}

func TestListShowsOnlyFilesInOrder(t *testing.T) {
	d := open(t, t.TempDir())
	for _, name := range []string{"b", "sub/c", "a"} {
		must(t, d.Replace(name, []byte(name)))
	}
	files, err := d.List("")
	must(t, err)
	if len(files) != 2 || files[0].Name != "a" || files[1].Name != "b" || files[1].Size != 1 {
		t.Errorf("listed %v", files)
	}
	if files, err := d.List("missing"); len(files) != 0 || err != nil {
		t.Errorf("a missing directory lists %v, %v", files, err)
	}
	if err := d.Replace("../outside", nil); !errors.Is(err, fs.ErrInvalid) {
		t.Errorf("writing outside the directory: %v", err)
	}
}

func TestLockStaysWithTheOriginal(t *testing.T) {
	root, clone := t.TempDir(), t.TempDir()
	d := open(t, root)
	must(t, d.Replace("sub/file", []byte("data")))
	must(t, os.WriteFile(filepath.Join(root, "sub", tempPrefix+"torn"), nil, 0o600))
	if _, err := Open(root); !errors.Is(err, ErrLocked) {
		t.Fatalf("second open: %v", err)
	}
	must(t, os.CopyFS(clone, os.DirFS(root)))
	copied := open(t, clone)
	holds(t, copied, "sub/file", "data")
	if files, _ := os.ReadDir(filepath.Join(clone, "sub")); len(files) != 1 {
		t.Errorf("leftovers survive a start: %v", files)
	}
	must(t, d.Close())
	open(t, root)
}

func TestManyFilesAtOnce(t *testing.T) {
	d := open(t, t.TempDir())
	const writers, files = 4, 3 * maxIdle
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			for i := range files {
				if err := d.Append(fmt.Sprint("many/", i), []byte{byte(i)}, false); err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	for i := range files {
		holds(t, d, fmt.Sprint("many/", i), string(bytes.Repeat([]byte{byte(i)}, writers)))
	}
	if len(d.files.files) > maxIdle {
		t.Errorf("%d files stay open", len(d.files.files))
	}
}

func TestAFileThatIsTakenAwayIsNeitherSyncedNorRead(t *testing.T) {
	for how, take := range map[string]func(path string) error{
		"deleted":  os.Remove,
		"moved":    func(path string) error { return os.Rename(path, path+".old") },
		"replaced": func(path string) error { return WriteFile(path, []byte("new")) },
	} {
		root := t.TempDir()
		d := open(t, root)
		for name, write := range map[string]func(offset int64) error{
			"appended": func(int64) error { return d.Append("appended", []byte("old"), true) },
			"extended": func(offset int64) error { return d.Extend("extended", offset, []byte("old"), 0) },
		} {
			start := make([]byte, 3)
			must(t, errors.Join(write(0), d.ReadAt(name, start, 0), take(filepath.Join(root, name))))
			if err := d.ReadAt(name, start, 0); err == nil && string(start) != "new" {
				t.Errorf("a file that was %s and %s is still read", name, how)
			}
			if err := write(3); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("writing a file that was %s and %s gives %v", name, how, err)
			}
		}
	}
}
