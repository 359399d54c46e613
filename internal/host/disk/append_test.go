package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAppendsGoOnOnceTheLossOfTheirFileIsReported(t *testing.T) {
	for want, harm := range map[string]func(path string) error{
		"new":       func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"copy, new": func(path string) error { return WriteFile(path, []byte("copy, ")) },
	} {
		root := t.TempDir()
		d := open(t, root)
		must(t, d.Append("dir/log", []byte("old"), true))
		must(t, harm(filepath.Join(root, "dir/log")))
		if err := d.Append("dir/log", []byte("lost"), true); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("got %v", err)
		}
		must(t, d.Append("dir/log", []byte("new"), true))
		holds(t, d, "dir/log", want)
	}
}
