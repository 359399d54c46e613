package apiserver

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/host/paced"
	"keelway.example/oncesig/internal/protocol/service"
)

// http2Start is how the HTTP/2 preface begins. No HTTP/1 method does.
const http2Start = "PRI "

const (
	// acceptors are enough to turn a crowd away before the kernel's backlog overflows.
	acceptors   = 4
	acceptPause = 50 * time.Millisecond
	// readBuffer holds a usual request. Longer ones are read past it.
	readBuffer = 2 << 10
)

// Pace makes a listener for Serve that reads a signer's callers when it needs their calls.
func Pace(l *net.TCPListener, signer service.Signer) (net.Listener, error) {
	return paced.Listen(l, paced.Config{Pace: signer.Pace, UserTimeout: readTimeout})
}

func (s *Server) accept(l net.Listener) error {
	for {
		socket, err := l.Accept()
		switch {
		case err == nil:
			if c := s.door.enter(socket); c != nil {
				s.serving.Go(func() { s.route(c) })
			} else {
				_ = socket.Close() // even a refusal would need room
			}
		case s.closing.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// The machine's running out of descriptors passes; it must not end the server.
			time.Sleep(acceptPause)
		}
	}
}

// route hands a connection to the server for its protocol.
func (s *Server) route(c *conn) {
	defer console.EndOnPanic()
	w := &wire{Conn: c.socket, door: s.door, conn: c}
	if s.tls != nil {
		w.Conn = tls.Server(c.socket, s.tls)
	}
	w.limit = io.LimitedReader{R: w.Conn, N: unlimited}
	w.in = bufio.NewReaderSize(&w.limit, readBuffer)
	start, err := s.await(w, len(http2Start), readTimeout)
	switch {
	case err != nil:
		s.door.leave(c)
	case string(start) != http2Start:
		s.door.reprice(c, http1Cost)
		s.serveHTTP1(w)
	default:
		s.toGRPC.give(newMeter(w, c))
	}
}

// await waits for a connection's next bytes, unless the server is stopping.
func (s *Server) await(w *wire, n int, patience time.Duration) ([]byte, error) {
	_ = w.SetDeadline(time.Now().Add(patience))
	w.conn.idle.Store(true)
	defer w.conn.idle.Store(false)
	if err := s.closing.Err(); err != nil {
		return nil, err
	}
	return w.in.Peek(n)
}

const unlimited = 1<<63 - 1

// wire is a connection after TLS, with a small buffer.
type wire struct {
	net.Conn
	door  *door
	conn  *conn
	limit io.LimitedReader
	in    *bufio.Reader
	pipe  *http.Transport // for gRPC over HTTP/1.1
}

func (w *wire) Read(p []byte) (int, error) { return w.in.Read(p) }

func (w *wire) Close() error {
	defer w.door.leave(w.conn)
	if near := w.conn.near.Load(); near != nil {
		_ = (*near).Close()
	}
	return w.Conn.Close()
}

// handoff is a net.Listener fed by route.
type handoff struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newHandoff() *handoff { return &handoff{conns: make(chan net.Conn), closed: make(chan struct{})} }

func (h *handoff) give(c net.Conn) {
	_ = c.SetDeadline(time.Time{})
	select {
	case h.conns <- c:
	case <-h.closed:
		_ = c.Close()
	}
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handoff) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

func (*handoff) Addr() net.Addr { return &net.TCPAddr{} }
