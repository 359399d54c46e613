//go:build !linux

package textfile

import (
	"errors"
	"io"
)

func createUnnamed(string, func(io.Writer) error) error { return errors.ErrUnsupported }
