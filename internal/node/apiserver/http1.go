package apiserver

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

// linger is how long a connection is read after its last reply. Closing it with
// input unread would reset it, and the client could lose the reply.
const linger = 500 * time.Millisecond

// serveHTTP1 answers a connection's requests in turn. Package net/http parses
// them, but its Server is not used: that starts a goroutine to watch the socket
// during each request, which costs more than the rest of a call to sign.
func (s *Server) serveHTTP1(w *wire) {
	defer w.Close()
	for s.exchange(w) {
		if _, err := s.await(w, 1, idleTimeout); err != nil {
			return
		}
	}
}

// exchange answers one request, and reports whether another may follow.
func (s *Server) exchange(w *wire) bool {
	_ = w.SetReadDeadline(time.Now().Add(readTimeout))
	w.limit.N = maxHeaderBytes
	r, err := http.ReadRequest(w.in)
	tooLong := w.limit.N <= 0
	w.limit.N = unlimited

	out := replies.Get().(*reply)
	defer out.release()
	keep, unread := false, true
	switch {
	case err != nil && tooLong:
		writeRefusal(out, invalid("headers", "the limit is %d bytes", maxHeaderBytes).withHTTP(http.StatusRequestHeaderFieldsTooLarge))
	case err != nil && cutShort(err):
		writeRefusal(out, errCutShort())
	case err != nil || !wellFormed(r):
		writeRefusal(out, invalid("request", "not well-formed HTTP/1.1"))
	case isGRPC(r):
		return s.relay(w, r)
	default:
		body := &body{Reader: r.Body}
		body.done.Store(r.ContentLength == 0)
		if r.ProtoAtLeast(1, 1) && strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
			body.invite = w
		}
		r.Body = body
		s.router.serve(w.conn, out, r)
		if !body.done.Load() && r.ContentLength > 0 && r.ContentLength <= int64(w.in.Buffered()) {
			_, _ = io.Copy(io.Discard, body) // done says whether it worked
		}
		unread = !body.done.Load()
		keep = !unread && !r.Close && r.ProtoAtLeast(1, 1) && !out.closes() && s.closing.Err() == nil
	}
	_ = w.SetWriteDeadline(time.Now().Add(readTimeout))
	if _, err := w.Write(out.encode(keep, r != nil && r.Method == http.MethodHead)); err != nil {
		return false
	}
	if half, ok := w.Conn.(interface{ CloseWrite() error }); ok && unread && half.CloseWrite() == nil {
		_ = w.SetReadDeadline(time.Now().Add(linger))
		_, _ = io.Copy(io.Discard, w.in)
	}
	return keep
}

// wellFormed makes the check that http.ReadRequest leaves to its caller. A proxy
// might take "Content-Length : 5" for a length, and so disagree on where a request ends.
func wellFormed(r *http.Request) bool {
	for name := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return false
		}
	}
	return r.ProtoMajor == 1
}

// body notes whether a request was read to its end.
type body struct {
	io.Reader
	invite io.Writer // set while the client waits to be asked for it
	done   atomic.Bool
}

func (b *body) Read(p []byte) (int, error) {
	if b.invite != nil {
		_, _ = io.WriteString(b.invite, "HTTP/1.1 100 Continue\r\n\r\n") // the read will fail too
		b.invite = nil
	}
	n, err := b.Reader.Read(p)
	if err == io.EOF {
		b.done.Store(true)
	}
	return n, err
}

func (*body) Close() error { return nil }

// reply is an http.ResponseWriter that gathers the whole reply for one write.
type reply struct {
	status      int
	header      http.Header
	body, whole bytes.Buffer
}

var replies = sync.Pool{New: func() any { return &reply{header: http.Header{}, status: http.StatusOK} }}

func (r *reply) Header() http.Header         { return r.header }
func (r *reply) WriteHeader(status int)      { r.status = status }
func (r *reply) Write(p []byte) (int, error) { return r.body.Write(p) }

func (r *reply) closes() bool { return len(r.header["Connection"]) > 0 }

func (r *reply) encode(keep, headOnly bool) []byte {
	b := strconv.AppendInt(append(r.whole.AvailableBuffer(), "HTTP/1.1 "...), int64(r.status), 10)
	b = append(append(append(b, ' '), http.StatusText(r.status)...), "\r\nContent-Length: "...)
	b = time.Now().UTC().AppendFormat(append(strconv.AppendInt(b, int64(r.body.Len()), 10), "\r\nDate: "...), http.TimeFormat)
	r.whole.Write(append(b, "\r\n"...))
	if !keep {
		r.header.Set("Connection", "close")
	}
	_ = r.header.Write(&r.whole) // a buffer cannot fail
	if r.whole.WriteString("\r\n"); !headOnly {
		r.whole.Write(r.body.Bytes())
	}
	return r.whole.Bytes()
}

func (r *reply) release() {
	if r.whole.Cap() > 4*freeBytes {
		return
	}
	clear(r.header)
	r.status = http.StatusOK
	r.body.Reset()
	r.whole.Reset()
	replies.Put(r)
}
