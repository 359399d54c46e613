package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestALargePatchReachesTheDeviceInPieces(t *testing.T) {
	d, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	const offset = 100
	data := make([]byte, 3<<20)
	rand.Read(data)
	patch := func() error { return d.Patch("f", offset, data, func(int64, []byte) error { return nil }) }

	usual := writeOut
	defer func() { writeOut = usual }()
	end := int64(offset)
	writeOut = func(f *os.File, from, length int64) error {
		if from != end || length > int64(len(data)/mostPieces) {
			t.Errorf("after byte %d, %d bytes were written out at %d", end, length, from)
		}
		end += length
		return usual(f, from, length)
	}
	if err := patch(); err != nil {
		t.Fatal(err)
	}
	if left := offset + len(data) - int(end); left > 2*len(data)/mostPieces {
		t.Errorf("%d bytes were left to the sync", left)
	}
	if got, err := d.Read("f"); err != nil || !bytes.Equal(got[offset:], data) {
		t.Errorf("the file is not what was written (%v)", err)
	}

	writeOut = func(*os.File, int64, int64) error { return syscall.EIO }
	if err := patch(); !errors.Is(err, syscall.EIO) {
		t.Errorf("a piece was lost, and the patch gave %v", err)
	}
}
