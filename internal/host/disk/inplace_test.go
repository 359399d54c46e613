package disk

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// A power cut leaves each sector as it was before a write or after it. So it is
// enough that no write changes a byte that an earlier one was given.
func TestExtendChangesNoEarlierByteAndLeavesOnlyZeros(t *testing.T) {
	const name, expected = "a/log", 600 << 10
	for _, cached := range []bool{false, true} {
		root, source := t.TempDir(), rand.NewChaCha8([32]byte{})
		d, random := open(t, root), rand.New(source)
		var want []byte
		lengthened, size := 0, 0
		for i := range 200 {
			data := make([]byte, []int{1, 700, block - len(want)%block, random.IntN(3 * block)}[random.IntN(4)])
			switch i {
			case 0, 101:
				data = make([]byte, maxPaddedWrite+1)
			case 50:
				must(t, d.Close())
				d = open(t, root)
			case 70:
				must(t, d.Replace(name, want))
			}
			must(t, d.with(name, func(f *file) error { f.inPlace.cached = f.inPlace.cached || cached; return nil }))
			_, _ = source.Read(data)
			must(t, d.Extend(name, int64(len(want)), data, expected))
			want = append(want, data...)
			got, err := d.Read(name)
			must(t, err)
			if !bytes.HasPrefix(got, want) || len(bytes.Trim(got[len(want):], "\x00")) > 0 || len(got) >= max(expected, len(want))+block {
				t.Fatalf("write %d: the file's %d bytes are not its %d of data and then zeros", i, len(got), len(want))
			}
			if len(got) != size && len(want) < expected {
				lengthened, size = lengthened+1, len(got)
			}
			d.Uncache(name, int64(len(want)/2))
		}
		if lengthened > 12 {
			t.Errorf("%d writes lengthened the file", lengthened)
		}
	}
}
