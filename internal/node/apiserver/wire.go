package apiserver

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"keelway.example/oncesig/internal/host/paced"
	"keelway.example/oncesig/internal/node/h2"
)

// http2Start is how the HTTP/2 preface begins. No HTTP/1 method does.
const http2Start = "PRI "

// linger is how long a connection is read after its last reply. Closing it with
// input unread would reset it, and the client could lose the reply.
const linger = 500 * time.Millisecond

// wire is a connection after TLS. All its code, and that of its calls, runs in the
// turns of its link. Between calls it holds no goroutine and no buffer but those of TLS.
type wire struct {
	net.Conn
	link   *paced.Conn
	server *Server
	conn   *conn
	h2     *h2.Conn // nil for HTTP/1.1
	closed bool
	piped  bool // it is a relay's, and conn is the relay's too
	heavy  bool // it has been charged for large buffers

	// These are for HTTP/1.1.
	in        *reader // nil while it would be empty
	busy      bool    // with a request
	idleUntil time.Time
	pipe      *pipe
}

func (s *Server) newWire(socket paced.Socket, c *conn) *wire {
	w := &wire{server: s, conn: c}
	w.link = paced.NewConn(socket, &s.crew, readTimeout, w.step)
	w.Conn = w.link
	return w
}

// welcome serves a connection that the door has let in.
func (s *Server) welcome(c *conn) {
	s.serving.Add(1)
	w := s.newWire(c.socket, c)
	if c.wake = w.link.Wake; s.tls != nil {
		w.Conn = tls.Server(records{w.link, w}, s.tls)
	}
	w.link.Aside(w.greet)
	w.link.Start()
}

// greet waits for the handshake and the first bytes, which say what protocol follows.
func (w *wire) greet() {
	_ = w.SetDeadline(time.Now().Add(readTimeout))
	w.conn.greeting.Store(true)
	var start []byte
	if w.server.closing.Err() == nil {
		start, _ = w.reader().Peek(len(http2Start))
	}
	w.conn.greeting.Store(false)
	if len(start) < len(http2Start) {
		w.close()
		return
	}
	if string(start) == http2Start {
		w.beginHTTP2()
	}
	w.charge()
	if w.h2 != nil {
		start, _ = w.in.Peek(w.in.Buffered())
		w.h2.Feed(start)
		w.in.giveBack()
		w.in = nil
	}
}

func (w *wire) step() (next time.Time) {
	switch {
	case w.closed:
	case w.h2 != nil:
		next = w.stepHTTP2()
	default:
		next = w.stepHTTP1()
	}
	if w.link.Spilled() {
		w.weigh()
	}
	return next
}

// weigh charges the connection for large buffers, or for a goroutine, from now on.
func (w *wire) weigh() {
	if !w.heavy {
		if w.heavy = true; !w.conn.greeting.Load() {
			w.charge()
		}
	}
}

func (w *wire) charge() {
	switch {
	case w.piped:
	case w.pipe != nil:
		w.server.door.reprice(w.conn, relayCost)
	case !w.heavy:
		w.server.door.reprice(w.conn, lightCost)
	case w.h2 == nil:
		w.server.door.reprice(w.conn, http1Cost)
	default:
		w.server.door.reprice(w.conn, http2Cost)
	}
}

// aside goes on with f where it may wait for the peer, until a deadline.
func (w *wire) aside(deadline time.Time, f func()) {
	w.weigh()
	w.link.Aside(func() {
		_ = w.SetDeadline(deadline)
		f()
	})
}

// part closes the connection once its output has gone. If the peer may still be
// sending, that is first read for a while.
func (w *wire) part(unread bool) {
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

func (w *wire) close() {
	if w.closed {
		return
	}
	w.closed = true
	_ = w.Close()
	if w.h2 != nil {
		w.h2.Close()
	}
	if w.pipe != nil {
		w.pipe.close()
	}
	if !w.piped {
		w.server.door.leave(w.conn)
		w.server.serving.Done()
	}
}

// records is what TLS reads from. Its buffer grows to hold the largest record, and never shrinks.
type records struct {
	*paced.Conn
	wire *wire
}

func (r records) Read(p []byte) (int, error) {
	if len(p) > lightBuffer {
		r.wire.weigh()
	}
	return r.Conn.Read(p)
}

const unlimited = 1<<63 - 1

// reader buffers a usual request. Longer ones are read past it.
type reader struct {
	*bufio.Reader
	limit io.LimitedReader
}

var readers = sync.Pool{New: func() any {
	r := new(reader)
	r.Reader = bufio.NewReaderSize(&r.limit, freeBytes)
	return r
}}

func (w *wire) reader() *reader {
	if w.in == nil {
		w.in = readers.Get().(*reader)
		w.in.limit = io.LimitedReader{R: w.Conn, N: unlimited}
	}
	return w.in
}

func (r *reader) giveBack() {
	r.limit.R = nil
	r.Reset(&r.limit)
	readers.Put(r)
}
