package connections

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/paced"
)

// http2Start is how the HTTP/2 preface begins. No HTTP/1 method does.
const http2Start = "PRI "

// linger is how long a connection is read after its last reply. Closing it with
// input unread would reset it, and the client could lose the reply.
const linger = 500 * time.Millisecond

// session is a connection after TLS. One that speaks HTTP/2 is handed to the gRPC server. Any
// other is served in the turns of its link, and between requests holds no goroutine or buffer.
type session struct {
	net.Conn
	link    *paced.Conn
	port    *Port
	conn    *admission.Conn
	greeted bool // its protocol is known
	http2   bool
	heavy   bool // it has been charged for large buffers

	in        *reader // nil while it would be empty
	busy      bool    // with a request
	idleUntil time.Time
	pipe      *http.Transport          // for gRPC over HTTP/1.1
	near      atomic.Pointer[net.Conn] // its end of that
}

// welcome serves a connection that has been let in.
func (s *Port) welcome(c *admission.Conn) {
	s.serving.Add(1)
	w := &session{port: s, conn: c}
	w.link = paced.NewConn(c.Socket, s.cfg.Crew, ReadTimeout, w.step)
	c.Link, w.Conn, w.idleUntil = w.link, w.link, time.Now().Add(ReadTimeout)
	if s.secure != nil {
		w.link.Aside(w.shakeHands)
	}
	w.link.Start()
}

func (w *session) shakeHands() {
	under := &records{Conn: w.link, session: w, secure: w.port.secure}
	defer under.endComputing()
	secured := tls.Server(under, under.secure.config)
	w.Conn = secured
	_ = w.SetDeadline(w.idleUntil)
	w.conn.Shaking.Store(true)
	defer w.conn.Shaking.Store(false)
	switch {
	case w.port.closing.Err() == nil && secured.Handshake() == nil:
	case under.plain != nil:
		w.answerPlain(under.plain)
	default:
		w.close()
	}
}

// step waits for a request. The first bytes of a connection say what protocol follows.
func (w *session) step() time.Time {
	if w.busy {
		return time.Time{}
	}
	need := 1
	if !w.greeted {
		need = len(http2Start)
	}
	blank := w.reader().skipBlankLines()
	start, err := w.in.Peek(need)
	switch now := time.Now(); {
	case w.port.closing.Err() != nil:
		w.close()
	case errors.Is(err, paced.ErrDrained) && now.Before(w.idleUntil):
		if w.shelve(); w.link.Spilled() {
			w.weigh()
		}
		return w.idleUntil
	case err != nil, blank && !now.Before(w.idleUntil):
		w.close()
	case start[0] == '\r' || start[0] == '\n': // more have come since
		w.link.Wake()
	case string(start) == http2Start:
		w.greeted, w.http2 = true, true
		w.charge()
		w.link.Release(func() {
			m := newMeter(handed{w}, w)
			w.conn.Dismiss.Store(new(func() { w.port.cfg.Crew.Go(m.dismiss) }))
			w.port.toGRPC.give(m)
			w.port.serving.Done()
		})
	default:
		if !w.greeted {
			w.greeted = true
			w.charge()
		}
		w.exchange(now)
	}
	return time.Time{}
}

// handed is a wire as the gRPC server has it.
type handed struct{ *session }

// Read drops its buffer where TLS has one.
func (h handed) Read(p []byte) (int, error) {
	if h.in != nil && h.port.secure != nil {
		h.shelve()
	}
	if h.in == nil {
		return h.Conn.Read(p)
	}
	return h.in.Read(p)
}

func (h handed) Close() error {
	defer h.port.admission.Leave(h.conn)
	return h.Conn.Close()
}

// weigh charges the connection for large buffers, or for a goroutine, from now on.
func (w *session) weigh() {
	if !w.heavy {
		if w.heavy = true; w.greeted {
			w.charge()
		}
	}
}

func (w *session) charge() {
	cost := admission.LightHTTP1Cost
	switch {
	case w.pipe != nil:
		cost = admission.TunnelCost
	case w.http2 && w.heavy:
		cost = admission.HTTP2Cost
	case w.http2:
		cost = admission.LightHTTP2Cost
	case w.heavy:
		cost = admission.HTTP1Cost
	}
	w.port.admission.Reprice(w.conn, cost)
}

// aside goes on with f where it may wait for the peer, until a deadline.
func (w *session) aside(deadline time.Time, f func()) {
	w.weigh()
	w.link.Aside(func() {
		_ = w.SetDeadline(deadline)
		f()
	})
}

// part closes the connection once its output has gone. If the peer may still be
// sending, that is first read for a while.
func (w *session) part(unread bool) {
	if !unread && !w.link.Spilled() {
		w.close()
		return
	}
	w.link.Aside(func() {
		if half, ok := w.Conn.(interface{ CloseWrite() error }); ok && unread && half.CloseWrite() == nil {
			_ = w.SetReadDeadline(time.Now().Add(linger))
			_, _ = io.Copy(io.Discard, w.link)
		}
		w.close()
	})
	w.weigh()
}

func (w *session) close() {
	w.busy = true // for good
	_ = w.Close()
	if near := w.near.Load(); near != nil {
		_ = (*near).Close()
	}
	w.port.admission.Leave(w.conn)
	w.port.serving.Done()
}

const unlimited = 1<<63 - 1

// reader buffers a usual request. Longer ones are read past it.
type reader struct {
	*bufio.Reader
	limit io.LimitedReader
}

var readers = sync.Pool{New: func() any {
	r := new(reader)
	r.Reader = bufio.NewReaderSize(&r.limit, admission.FreeBytes)
	return r
}}

func (w *session) reader() *reader {
	if w.in == nil {
		w.in = readers.Get().(*reader)
		w.in.limit = io.LimitedReader{R: w.Conn, N: unlimited}
	}
	return w.in
}

// skipBlankLines drops those that have come, and reports whether there were any. Some clients
// send one after a body, and a reply to it would be taken for that of their next request.
func (r *reader) skipBlankLines() bool {
	_, _ = r.Peek(1) // the caller peeks too
	held, _ := r.Peek(r.Buffered())
	n, _ := r.Discard(len(held) - len(bytes.TrimLeft(held, "\r\n")))
	return n > 0
}

func (r *reader) giveBack() {
	r.limit.R = nil
	r.Reset(&r.limit)
	readers.Put(r)
}

// shelve gives the reader back, if it is empty.
func (w *session) shelve() {
	if w.in != nil && w.in.Buffered() == 0 {
		w.in.giveBack()
		w.in = nil
	}
}
