package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestSpaceIsCountedInFragmentsWhateverTheTransferSize(t *testing.T) {
	if v := describe(1, &unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 1000, Bavail: 10}); v.Size != 4096_000 || v.Free != 40960 {
		t.Errorf("got %+v", v)
	}
}
