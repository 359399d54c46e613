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

// heads remembers how net/http read some requests' first line and headers. Callers send the same few
// over and over, but for their credentials, and parsing one costs a sixth of a call. It is safe for concurrent use.
type heads struct {
	slots [1024]atomic.Pointer[head]
}

// head is never changed, nor is anything that its request points to.
type head struct {
	before, after []byte       // its credential
	request       http.Request // well-formed, with a body of known length
}

// parsed is a request, which may be shared, and the parts of it that never are.
type parsed struct {
	request       *http.Request // with no Authorization header
	authorization string
	body          io.Reader
	ambiguous     bool // it had several such headers, and the first counts
}

var headSeed = maphash.MakeSeed()

func (h *heads) slot(before, after []byte) *atomic.Pointer[head] {
	sum := maphash.Bytes(headSeed, before) + maphash.Bytes(headSeed, after)
	return &h.slots[sum%uint64(len(h.slots))]
}

// read returns the next request, given the head that has come, if one has.
func (h *heads) read(in *bufio.Reader, text []byte) (parsed, error) {
	before, credential, after := cutCredential(text)
	if len(text) == 0 || len(before)+len(after) > maxKnownHead {
		return parse(in)
	}
	slot := h.slot(before, after)
	if known := slot.Load(); known != nil && bytes.Equal(known.before, before) && bytes.Equal(known.after, after) {
		p := parsed{request: &known.request, authorization: string(credential), body: &sized{in, known.request.ContentLength}}
		_, _ = in.Discard(len(text)) // it is buffered
		return p, nil
	}
	before, credential, after = cutCredential(bytes.Clone(text)) // net/http changes its input
	held := in.Buffered()
	p, err := parse(in)
	// net/http also ends a head at a bare line feed, and may then have read less.
	readAlike := err == nil && held-in.Buffered() == len(text) && p.authorization == string(credential) && !p.ambiguous
	if readAlike && p.request.ContentLength >= 0 && !isGRPC(p.request) {
		known := &head{bytes.Clone(before), bytes.Clone(after), *p.request}
		known.request.Body = nil
		slot.Store(known)
	}
	return p, err
}

// The spellings of the header that nearly all clients use.
var authorizations = [][]byte{[]byte("\r\nAuthorization: "), []byte("\r\nauthorization: ")}

// cutCredential splits a head around the value of its Authorization header. The value must be printable
// ASCII with no space at either end, so that net/http would read any other such value in just the same way.
// If there is none, all of the head comes before it.
func cutCredential(text []byte) (before, credential, after []byte) {
	for _, name := range authorizations {
		_, rest, found := bytes.Cut(text, name)
		if !found {
			continue
		}
		n := 0
		for n < len(rest) && ' ' <= rest[n] && rest[n] <= '~' {
			n++
		}
		if n > 0 && rest[0] != ' ' && rest[n-1] != ' ' {
			return text[:len(text)-len(rest)], rest[:n], rest[n:]
		}
	}
	return text, nil, nil
}

var errMalformed = errors.New("not well-formed HTTP/1.1")

// parse makes the check that http.ReadRequest leaves to its caller. A proxy might
// take "Content-Length : 5" for a length, and so disagree on where a request ends.
func parse(in *bufio.Reader) (parsed, error) {
	r, err := http.ReadRequest(in)
	if err != nil {
		return parsed{}, err
	}
	for name := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return parsed{}, errMalformed
		}
	}
	if r.ProtoMajor != 1 {
		return parsed{}, errMalformed
	}
	p := parsed{request: r, authorization: r.Header.Get("Authorization"), body: r.Body, ambiguous: len(r.Header["Authorization"]) > 1}
	if !isGRPC(r) { // which is passed on whole
		delete(r.Header, "Authorization")
	}
	return p, nil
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
