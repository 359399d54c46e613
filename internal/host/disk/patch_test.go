package disk_test

import (
	"errors"
	"io/fs"
	"testing"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/host/memdisk"
)

func TestPatchShowsWhatItWouldReplace(t *testing.T) {
	dir, err := disk.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	for _, d := range []host.Disk{dir, memdisk.New(nil)} {
		before := ""
		for _, c := range []struct {
			offset           int64
			data, old, after string
			verdict          error
		}{
			{0, "abc", "", "", fs.ErrExist},
			{0, "abc", "", "abc", nil},
			{1, "xyz", "bc", "abc", fs.ErrExist},
			{1, "xyz", "bc", "axyz", nil},
			{6, "!", "", "axyz\x00\x00!", nil},
			{0, "A", "a", "Axyz\x00\x00!", nil},
		} {
			err := d.Patch("a/b", c.offset, []byte(c.data), func(size int64, old []byte) error {
				if size != int64(len(before)) || string(old) != c.old {
					t.Errorf("%T: over %q it shows %d bytes, and %q", d, before, size, old)
				}
				return c.verdict
			})
			got, missing := d.Read("a/b")
			if !errors.Is(err, c.verdict) || string(got) != c.after || (missing != nil) != (c.after == "") {
				t.Fatalf("%T: %+v gives %v, and leaves %q (%v)", d, c, err, got, missing)
			}
			before = c.after
		}
	}
}
