// Package files finds audit exports on a disk, and reads their lines whether or not they are compressed.
package files

import (
	"bufio"
	"bytes"
	"compress/flate"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
)

// maxLine has room for the largest event, with every character escaped.
const maxLine = 512 << 10

// ErrBadExport means that a file is not a whole export signed by a party of the cluster.
var ErrBadExport = errors.New("not a valid export")

// ErrCutShort is the ErrBadExport of a file that ends too soon.
var ErrCutShort = fmt.Errorf("%w: it stops before its signature, so it was cut short", ErrBadExport)

// Input is an export's bytes, after gzip if it has been through that.
type Input struct {
	*bufio.Reader
	Lines int // read so far
}

// Open starts reading an export.
func Open(r io.Reader) (*Input, error) {
	in := &Input{Reader: bufio.NewReaderSize(r, 1<<20)}
	if magic, _ := in.Peek(2); string(magic) != "\x1f\x8b" {
		return in, nil
	}
	plain, err := gzip.NewReader(in.Reader)
	if err != nil {
		return nil, Blame(err)
	}
	return &Input{Reader: bufio.NewReaderSize(plain, 1<<20)}, nil
}

// Blame tells a damaged file from one that cannot be read.
func Blame(err error) error {
	_, corrupt := errors.AsType[flate.CorruptInputError](err)
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return ErrCutShort
	case corrupt, errors.Is(err, gzip.ErrHeader), errors.Is(err, gzip.ErrChecksum):
		return fmt.Errorf("%w: %w", ErrBadExport, err)
	}
	return err
}

// Line returns the next that is not blank, whatever a transfer did to its end. At the end it is empty.
func (in *Input) Line() ([]byte, error) {
	for {
		text, err := in.ReadSlice('\n')
		in.Lines++
		if len(text) > maxLine {
			return nil, fmt.Errorf("%w: line %d is longer than %d bytes", ErrBadExport, in.Lines, maxLine)
		}
		if err != nil && err != io.EOF { //nolint:errorlint // readers return it bare
			return nil, Blame(err)
		}
		if text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff"))); len(text) > 0 || err != nil {
			return text, nil
		}
	}
}
