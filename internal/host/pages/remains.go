package pages

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"sort"
)

// Failure is nil for an error which shows that what was sought is gone. Any
// other says nothing of it, and a later read may do better.
func Failure(err error) error {
	for _, gone := range []error{ErrDamaged, fs.ErrNotExist, io.EOF, io.ErrUnexpectedEOF} {
		if errors.Is(err, gone) {
			return nil
		}
	}
	return err
}

// Length is how much is left of a file that had a given size.
func Length(src Source, name string, size int64) (_ int64, err error) {
	var b [1]byte
	gone := func(offset int) bool {
		readErr := src.ReadAt(name, b[:], int64(offset))
		err = cmp.Or(err, Failure(readErr))
		return readErr != nil
	}
	switch {
	case size == 0 || gone(0): // first, since only that read looks whether the name still has the same file
		size = 0
	case gone(int(size - 1)):
		size = int64(sort.Search(int(size), gone))
	}
	return size, err
}

// Padded is a Source in which a file that was cut short goes on with zeros, so that a read past its end hides no page before that.
type Padded struct{ Source }

// ReadAt implements Source.
func (p Padded) ReadAt(name string, b []byte, offset int64) error {
	err := p.Source.ReadAt(name, b, offset)
	if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	clear(b)
	length, err := Length(p.Source, name, offset+int64(len(b)))
	if err != nil || length <= offset {
		return err
	}
	return p.Source.ReadAt(name, b[:length-offset], offset)
}
