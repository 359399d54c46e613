package pages

import (
	"errors"
	"io"
	"io/fs"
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
