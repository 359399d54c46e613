package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestExtendWritesOverNoDataThatItDidNotWrite(t *testing.T) {
	root := t.TempDir()
	d := open(t, root)
	theirs := append(make([]byte, 3*minZeros), "a record"...)
	must(t, os.WriteFile(filepath.Join(root, "log"), theirs, 0o600))
	for _, offset := range []int64{0, 100, int64(len(theirs)) - 1} {
		if err := d.Extend("log", offset, []byte("new"), 1<<20); !errors.Is(err, fs.ErrExist) {
			t.Errorf("at %d: %v", offset, err)
		}
	}
	got, err := d.Read("log")
	must(t, err)
	if !bytes.Equal(got, theirs) {
		t.Error("the file has changed")
	}
}
