package pages

import (
	"bytes"
	"errors"
	"strings"
)

// Condition is the state of what should be a page.
type Condition int

// A crash can leave a page Torn or Blank, but never Altered.
const (
	Intact  Condition = iota
	Torn              // it is cut short, or one of its sectors is zeros
	Blank             // it starts with zeros
	Altered           // something else was written there
)

// sector is the least that a disk writes whole.
const sector = 512

// Probe examines the page at offset in a file of the given size.
func (r *Reader) Probe(src Source, f File, size, offset int64) (Condition, error) {
	if _, err := r.Read(src, f, size, offset, sector); !errors.Is(err, ErrDamaged) {
		return Intact, err
	}
	if offset >= size {
		return Torn, nil
	}
	header, err := r.see(src, f, size, offset, headerSize, 0)
	if err != nil {
		return Intact, err
	}
	n := max(length(header), headerSize)
	data, err := r.see(src, f, size, offset, n, 0)
	if err != nil {
		return Intact, err
	}
	data = data[:min(n, len(data))]
	switch start := data[:min(len(data), len(marker))]; {
	case zeros(start):
		return Blank, nil
	case len(data) < n && strings.HasPrefix(marker, string(start)), data[len(data)-1] == 0:
		return Torn, nil
	}
	if HasBlankSector(data, offset) {
		return Torn, nil
	}
	return Altered, nil
}

// HasBlankSector reports whether data, which lies at offset in a file, has only zeros in one of its sectors.
func HasBlankSector(data []byte, offset int64) bool {
	for n := sector - int(offset%sector); len(data) > 0; n = sector {
		n = min(n, len(data))
		if zeros(data[:n]) {
			return true
		}
		data = data[n:]
	}
	return false
}

func zeros(b []byte) bool { return len(bytes.TrimRight(b, "\x00")) == 0 }

// Sample is a file whose first page is to be probed.
type Sample struct {
	File
	Size int64
	// Own means that this run wrote that page, so no crash can have torn it.
	Own bool
	// Kept reports, in a step, whether the file's owner still counts on it.
	Kept func() bool
	// Abandon tells the owner, in a step, that the file is damaged and should not be added to.
	Abandon func()
}

// Filled is where the zeros at the end of a file begin, or from if they begin before that.
func Filled(src Source, name string, from, size int64) (int64, error) {
	buffer := make([]byte, min(max(size-from, 0), 64<<10))
	for size > from {
		b := buffer[:min(size-from, int64(len(buffer)))]
		size -= int64(len(b))
		if err := src.ReadAt(name, b, size); err != nil {
			return 0, err
		}
		if n := len(bytes.TrimRight(b, "\x00")); n > 0 {
			return size + int64(n), nil
		}
	}
	return from, nil
}
