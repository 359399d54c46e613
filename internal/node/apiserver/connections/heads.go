package connections

import (
	"bufio"
	"bytes"
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"sync/atomic"

	"golang.org/x/net/http/httpguts"
)

// maxKnownHead is the longest head that is remembered.
const maxKnownHead = 1 << 10

// heads remembers how net/http read some requests' first line and headers. A gateway's callers send
// the same few over and over, and parsing one costs a tenth of a call. It is safe for concurrent use.
type heads struct {
	slots [1024]atomic.Pointer[head]
}

// head is never changed, nor is anything that its request points to.
type head struct {
	text    []byte
	request http.Request // well-formed, with a body of known length
}

var headSeed = maphash.MakeSeed()

func (h *heads) slot(text []byte) *atomic.Pointer[head] {
	return &h.slots[maphash.Bytes(headSeed, text)%uint64(len(h.slots))]
}

// read returns the next request, given the head that has come, if one has. The request may be shared, so its body is returned apart.
func (h *heads) read(in *bufio.Reader, text []byte) (*http.Request, io.Reader, error) {
	if len(text) == 0 || len(text) > maxKnownHead {
		return parse(in)
	}
	slot := h.slot(text)
	if known := slot.Load(); known != nil && bytes.Equal(known.text, text) {
		_, _ = in.Discard(len(text)) // it is buffered
		return &known.request, &sized{in, known.request.ContentLength}, nil
	}
	text = bytes.Clone(text)
	before := in.Buffered()
	r, body, err := parse(in)
	// net/http also ends a head at a bare line feed, and may then have read less.
	if err == nil && r.ContentLength >= 0 && before-in.Buffered() == len(text) && !isGRPC(r) {
		known := &head{text, *r}
		known.request.Body = nil
		slot.Store(known)
	}
	return r, body, err
}

var errMalformed = errors.New("not well-formed HTTP/1.1")

// parse makes the check that http.ReadRequest leaves to its caller. A proxy might
// take "Content-Length : 5" for a length, and so disagree on where a request ends.
func parse(in *bufio.Reader) (*http.Request, io.Reader, error) {
	r, err := http.ReadRequest(in)
	if err != nil {
		return nil, nil, err
	}
	for name := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return nil, nil, errMalformed
		}
	}
	if r.ProtoMajor != 1 {
		return nil, nil, errMalformed
	}
	return r, r.Body, nil
}

// sized is a body of known length. Like net/http's, it says that it has ended with its last byte.
type sized struct {
	in   *bufio.Reader
	left int64
}

func (s *sized) Read(p []byte) (n int, err error) {
	if s.left > 0 {
		n, err = s.in.Read(p[:min(int64(len(p)), s.left)])
	}
	switch s.left -= int64(n); {
	case s.left == 0:
		return n, io.EOF
	case err == io.EOF:
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}
