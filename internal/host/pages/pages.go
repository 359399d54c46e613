// Package pages is the format of an append-only file of sealed pages:
//
//	marker (4 bytes) | length (4, big-endian) | sealed bytes
//
// The seal covers the file's identity and the page's offset, so a page that is
// moved or copied does not open (rule 4). The marker lets a reader find the
// next page after damage.
package pages

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"keelway.example/oncesig/internal/crypto/seal"
)

// MaxPage is the most plaintext that a page may hold.
const MaxPage = 16 << 20

const (
	marker     = "\xf5os1" // the last byte is the format's version
	headerSize = len(marker) + 4
	scanChunk  = 1 << 20
	visitChunk = 256 << 10
	// It costs less to read past this much than to make another read.
	closeBytes = 64 << 10
)

// Overhead is the size of a page beyond its plaintext.
const Overhead = headerSize + seal.Overhead

// ErrDamaged means that no page which this file wrote starts at the offset.
var ErrDamaged = errors.New("damaged page")

// Source is the part of host.Disk that reading needs.
type Source interface {
	ReadAt(name string, b []byte, offset int64) error
}

// Image is a file's content in memory.
type Image []byte

// ReadAt implements Source.
func (m Image) ReadAt(_ string, b []byte, offset int64) error {
	_, err := bytes.NewReader(m).ReadAt(b, offset)
	return err
}

// File identifies a file of pages. Its methods are safe for concurrent use.
type File struct {
	Box  *seal.Box
	Kind string // what the pages hold
	Name string
}

func (f File) id(offset int64) []byte {
	id := append(make([]byte, 0, len(f.Name)+8), f.Name...)
	return binary.BigEndian.AppendUint64(id, uint64(offset))
}

// Append appends to dst the page that belongs at offset in the file.
func (f File) Append(dst []byte, offset int64, plaintext []byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, marker...), uint32(len(plaintext)+seal.Overhead))
	return f.Box.Seal(dst, f.Kind, f.id(offset), plaintext)
}

// length is the size of the page that header claims to start, or 0.
func length(header []byte) int {
	if len(header) < headerSize || string(header[:len(marker)]) != marker {
		return 0
	}
	n := binary.BigEndian.Uint32(header[len(marker):])
	if n > MaxPage+seal.Overhead {
		return 0
	}
	return headerSize + int(n)
}

// Open appends to dst the plaintext of the page that data starts with.
func (f File) Open(dst []byte, offset int64, data []byte) ([]byte, error) {
	n := length(data)
	if n == 0 || n > len(data) {
		return nil, ErrDamaged
	}
	plaintext, err := f.Box.Open(dst, f.Kind, f.id(offset), data[headerSize:n])
	if err != nil {
		return nil, ErrDamaged
	}
	return plaintext, nil
}

// Reader reads pages into buffers that it reuses, so a plaintext is valid only
// until the next read. The zero value is ready.
type Reader struct {
	window    []byte // the file's bytes from start
	start     int64
	plaintext []byte
}

// see returns the file's bytes from offset: at least need of them, unless the
// file ends first. If it must read, it takes ahead bytes or more.
func (r *Reader) see(src Source, f File, size, offset int64, need, ahead int) ([]byte, error) {
	need = int(min(int64(need), size-offset))
	if offset < r.start || offset+int64(need) > r.start+int64(len(r.window)) {
		n := int(min(int64(max(need, ahead)), size-offset))
		r.window, r.start = slices.Grow(r.window[:0], n)[:n], offset
		if err := src.ReadAt(f.Name, r.window, offset); err != nil {
			return nil, err
		}
	}
	return r.window[offset-r.start:], nil
}

func (r *Reader) page(src Source, f File, size, offset int64, ahead int) ([]byte, error) {
	data, err := r.see(src, f, size, offset, headerSize, ahead)
	if err != nil {
		return nil, err
	}
	n := length(data)
	if int64(n) > size-offset {
		return nil, ErrDamaged
	}
	if data, err = r.see(src, f, size, offset, n, ahead); err != nil {
		return nil, err
	}
	plaintext, err := f.Open(r.plaintext[:0], offset, data)
	if err == nil {
		r.plaintext = plaintext
	}
	return plaintext, err
}

// Read returns the page at offset in a file of the given size. It makes one
// read if the page takes at most guess bytes, and two otherwise.
func (r *Reader) Read(src Source, f File, size, offset int64, guess int) ([]byte, error) {
	if offset < 0 || offset >= size {
		return nil, ErrDamaged
	}
	r.window = r.window[:0]
	return r.page(src, f, size, offset, guess)
}

// Visit reads the intact pages at some rising offsets, until visit returns false. Pages take
// about guess bytes at most, and those that lie close together share a read.
func (r *Reader) Visit(src Source, f File, size int64, offsets []uint32, guess int, visit func(offset int64, plaintext []byte) bool) error {
	r.window = r.window[:0]
	last := 0 // of the pages that are close to this one
	for i, offset := range offsets {
		last = max(last, i)
		for last+1 < len(offsets) && offsets[last+1]-offsets[last] <= closeBytes && offsets[last+1]-offset <= visitChunk {
			last++
		}
		plaintext, err := r.page(src, f, size, int64(offset), int(offsets[last]-offset)+guess)
		if errors.Is(err, ErrDamaged) {
			continue
		}
		if err != nil || !visit(int64(offset), plaintext) {
			return err
		}
	}
	return nil
}

// Scan visits every intact page between offset and size, and returns how many
// bytes it had to skip. It stops at the first error from src or visit.
func (r *Reader) Scan(src Source, f File, size, offset int64, visit func(offset int64, plaintext []byte) error) (skipped int64, err error) {
	r.window = r.window[:0]
	for offset < size {
		plaintext, err := r.page(src, f, size, offset, scanChunk)
		if errors.Is(err, ErrDamaged) {
			next, err := r.nextMarker(src, f, size, offset+1)
			if err != nil {
				return skipped, err
			}
			skipped, offset = skipped+next-offset, next
			continue
		}
		if err == nil {
			err = visit(offset, plaintext)
		}
		if err != nil {
			return skipped, err
		}
		offset += int64(len(plaintext) + Overhead)
	}
	return skipped, nil
}

func (r *Reader) nextMarker(src Source, f File, size, offset int64) (int64, error) {
	for offset+int64(headerSize) <= size {
		data, err := r.see(src, f, size, offset, headerSize, scanChunk)
		if err != nil {
			return 0, err
		}
		if i := bytes.Index(data, []byte(marker)); i >= 0 {
			return offset + int64(i), nil
		}
		offset += int64(len(data) - len(marker) + 1)
	}
	return size, nil
}
