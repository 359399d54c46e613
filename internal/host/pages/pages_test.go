package pages_test

import (
	"bytes"
	"errors"
	"testing"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/host/pages"
)

var file = pages.File{Box: seal.NewBox(&seal.Key{1}, 1, 0), Kind: "test", Name: "f"}

func build(sizes ...int) (data []byte, plain map[int64][]byte) {
	plain = map[int64][]byte{}
	for i, n := range sizes {
		at := int64(len(data))
		plain[at] = bytes.Repeat([]byte{byte(i)}, n)
		data = file.Append(data, at, plain[at])
	}
	return data, plain
}

// scan counts the pages in data, each of which must be one that was written.
func scan(t *testing.T, f pages.File, data []byte, plain map[int64][]byte) (found int) {
	d := memdisk.New(nil)
	_ = d.Replace(f.Name, data)
	var r pages.Reader
	var good int64
	skipped, err := r.Scan(d, f, int64(len(data)), 0, func(at int64, page []byte) error {
		if want, ok := plain[at]; !ok || !bytes.Equal(page, want) {
			t.Fatalf("wrong page at %d", at)
		}
		found++
		good += int64(len(page) + pages.Overhead)
		return nil
	})
	if err != nil || good+skipped != int64(len(data)) {
		t.Fatalf("read %d and skipped %d of %d bytes: %v", good, skipped, len(data), err)
	}
	return found
}

func TestEveryFlippedBitCostsOnePage(t *testing.T) {
	data, plain := build(10, 0, 40, 3)
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if found := scan(t, file, damaged, plain); found != 3 {
			t.Fatalf("bit %d: %d pages", bit, found)
		}
	}
}

func TestScanFindsAMarkerThatStraddlesTwoReads(t *testing.T) {
	for shift := range 12 {
		data, plain := build(1<<20-pages.Overhead-8+shift, 5, 3<<20)
		data[0] ^= 1
		if found := scan(t, file, data, plain); found != 2 {
			t.Fatalf("shift %d: %d pages", shift, found)
		}
	}
}

func TestPagesOpenOnlyInTheirPlace(t *testing.T) {
	data, plain := build(10, 10)
	half := len(data) / 2
	renamed, otherKind := file, file
	renamed.Name, otherKind.Kind = "g", "other"
	swapped := append(bytes.Clone(data[half:]), data[:half]...)
	if n := scan(t, file, swapped, plain) + scan(t, renamed, data, plain) + scan(t, otherKind, data, plain); n != 0 {
		t.Fatalf("%d misplaced pages opened", n)
	}
}

func TestReadWithAShortGuess(t *testing.T) {
	data, _ := build(1000)
	d := memdisk.New(nil)
	_ = d.Replace(file.Name, data)
	var r pages.Reader
	if page, err := r.Read(d, file, int64(len(data)), 0, 16); err != nil || len(page) != 1000 {
		t.Fatalf("%d bytes, %v", len(page), err)
	}
	if _, err := r.Read(d, file, int64(len(data)), int64(len(data)), 16); !errors.Is(err, pages.ErrDamaged) {
		t.Fatalf("past the end: %v", err)
	}
}

func FuzzScan(f *testing.F) {
	data, plain := build(10, 0, 40)
	f.Add(data)
	f.Add(data[:len(data)-1])
	f.Fuzz(func(t *testing.T, data []byte) { scan(t, file, data, plain) })
}
