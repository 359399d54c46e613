package apiserver

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// http2Start is how the HTTP/2 preface begins. No HTTP/1 method does.
const http2Start = "PRI "

const acceptPause = 50 * time.Millisecond

// split hands each connection to gRPC or to HTTP, by its first bytes.
func split(ctx context.Context, l net.Listener, toGRPC, toHTTP *handoff) error {
	for {
		conn, err := l.Accept()
		switch {
		case err == nil:
			go route(ctx, conn, toGRPC, toHTTP)
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// Running out of descriptors passes; it must not end the server.
			time.Sleep(acceptPause)
		}
	}
}

func route(ctx context.Context, conn net.Conn, toGRPC, toHTTP *handoff) {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	start := make([]byte, len(http2Start))
	_ = conn.SetDeadline(time.Now().Add(readTimeout))
	_, err := io.ReadFull(conn, start)
	if !stop() || err != nil || conn.SetDeadline(time.Time{}) != nil {
		_ = conn.Close()
		return
	}
	to := toHTTP
	if string(start) == http2Start {
		to = toGRPC
	}
	select {
	case to.conns <- &peekedConn{Conn: conn, start: start}:
	case <-to.closed:
		_ = conn.Close()
	}
}

// peekedConn gives back the bytes that route has read.
type peekedConn struct {
	net.Conn
	start []byte
}

func (c *peekedConn) Read(p []byte) (int, error) {
	if len(c.start) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.start)
	c.start = c.start[n:]
	return n, nil
}

// CloseWrite lets net/http deliver its refusal of a body that it has not read.
func (c *peekedConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// handoff is a net.Listener fed by route.
type handoff struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newHandoff(addr net.Addr) *handoff {
	return &handoff{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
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

func (h *handoff) Addr() net.Addr { return h.addr }
