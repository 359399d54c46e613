package audit

import (
	"bufio"
	"bytes"
	"compress/flate"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/journal"
)

const (
	maxLine = 4 << 10
	// maxFrame allows for a group whose every key is new, and so has a byte more than in the journal.
	maxFrame = 2 * pages.MaxPage
)

// input is an export's bytes, after gzip if it has been through that.
type input struct {
	*bufio.Reader
	lines int
}

func openInput(r io.Reader) (*input, error) {
	in := &input{Reader: bufio.NewReaderSize(r, 1<<20)}
	if magic, _ := in.Peek(2); string(magic) != "\x1f\x8b" {
		return in, nil
	}
	plain, err := gzip.NewReader(in.Reader)
	if err != nil {
		return nil, blame(err)
	}
	return &input{Reader: bufio.NewReaderSize(plain, 1<<20)}, nil
}

// blame tells a damaged file from one that cannot be read.
func blame(err error) error {
	_, corrupt := errors.AsType[flate.CorruptInputError](err)
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return errCutShort
	case corrupt, errors.Is(err, gzip.ErrHeader), errors.Is(err, gzip.ErrChecksum):
		return fmt.Errorf("%w: %w", ErrBadExport, err)
	}
	return err
}

// line returns the next that is not blank, whatever a transfer did to its end. At the end it is empty.
func (in *input) line() ([]byte, error) {
	for {
		text, err := in.ReadSlice('\n')
		in.lines++
		if len(text) > maxLine {
			return nil, fmt.Errorf("%w: line %d is longer than %d bytes", ErrBadExport, in.lines, maxLine)
		}
		if err != nil && err != io.EOF { //nolint:errorlint // readers return it bare
			return nil, blame(err)
		}
		if text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff"))); len(text) > 0 || err != nil {
			return text, nil
		}
	}
}

// readFrames takes the groups of a packed export: each is a length and that many
// bytes from a journal.Packer, and a length of zero ends them.
func (p *parser) readFrames(in *input) error {
	var packer journal.Packer
	for {
		head, err := in.Peek(binary.MaxVarintLen32)
		if err != nil {
			return blame(err)
		}
		size, n := binary.Uvarint(head)
		if n <= 0 || size > maxFrame {
			return errPacking
		}
		frame := make([]byte, n+int(size))
		if _, err := io.ReadFull(in, frame); err != nil {
			return blame(err)
		}
		if p.hash.Write(frame); size == 0 {
			return nil
		}
		if p.visit == nil {
			continue
		}
		g, hash := new(journal.Group), ident.Digest{}
		if codec.Decode(frame[n:], func(c *codec.Codec) { hash = packer.Code(g, c) }) != nil {
			return errPacking
		}
		if err := p.takeGroup(g, hash, 0); err != nil {
			return err
		}
	}
}
