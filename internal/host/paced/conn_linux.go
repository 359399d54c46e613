package paced

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/host/rawconn"
)

// conn is a net.Conn on a socket that never blocks.
type conn struct {
	in, out       side
	listener      *listener
	local, remote net.Addr
	hungUp        atomic.Bool // perhaps: an event may be about an earlier socket with this descriptor
	hurried       atomic.Bool
	drained       bool // the last read took all that there was; under in.turn

	mu     sync.RWMutex // read-locked while fd is in use, since a closed one is soon another's
	fd     int
	begun  sync.Once
	failed error // why it could not begin
	closed bool
}

// side is one direction.
type side struct {
	deadline atomic.Int64  // by clock, or zero
	ready    chan struct{} // something has happened that is worth a look
	turn     sync.Mutex
}

var origin = time.Now()

func clock() int64 { return int64(time.Since(origin)) }

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *side) late(now int64) bool {
	deadline := s.deadline.Load()
	return deadline != 0 && deadline <= now
}

func (s *side) expire(now int64) {
	if s.late(now) {
		signal(s.ready)
	}
}

func (s *side) set(t time.Time) error {
	deadline := int64(0)
	if !t.IsZero() {
		deadline = int64(t.Sub(origin)) | 1
	}
	s.deadline.Store(deadline)
	s.expire(clock())
	return nil
}

func (c *conn) join(set int) error {
	return unix.EpollCtl(set, unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: interest, Fd: int32(c.fd)})
}

// begin is called with mu read-locked.
func (c *conn) begin() error {
	c.begun.Do(func() {
		_ = unix.SetsockoptInt(c.fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // it fails only if the peer has gone
		// Multipath TCP has no such option, and there the caller's deadlines must do.
		_ = unix.SetsockoptInt(c.fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(c.listener.cfg.UserTimeout.Milliseconds()))
		c.failed = c.join(c.listener.slow)
	})
	return c.failed
}

func (c *conn) notice(events uint32) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.hungUp.Store(true)
	}
	if events&^unix.EPOLLOUT != 0 {
		signal(c.in.ready)
	}
	signal(c.out.ready)
}

// transfer reads or writes once the socket allows it. The runtime is not told of the
// call, which cannot block: telling it costs as much as the call itself.
func (c *conn) transfer(s *side, op string, call func(uintptr, []byte) (int, error), p []byte, wait bool) (int, error) {
	for ; ; wait = true {
		if wait {
			<-s.ready
		}
		var n int
		var errno error
		c.mu.RLock()
		closed, late := c.closed, s.late(clock())
		if !closed && !late && c.begin() == nil {
			n, errno = call(uintptr(c.fd), p)
		}
		c.mu.RUnlock()
		var err error
		switch {
		case closed:
			err = net.ErrClosed
		case late:
			err = os.ErrDeadlineExceeded
		case c.failed != nil:
			err = c.failed
		case errno == nil:
			return n, nil
		case errors.Is(errno, unix.EAGAIN):
			continue
		default:
			err = errno
		}
		return 0, &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
	}
}

func (c *conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.in.turn.Lock()
	defer c.in.turn.Unlock()
	// After a short read, only a new event can bring more. The peer's end may have come with the last one.
	n, err := c.transfer(&c.in, "read", rawconn.ReadNow, p, c.drained && !c.hungUp.Load())
	if c.drained = 0 < n && n < len(p); n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	c.out.turn.Lock()
	defer c.out.turn.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = c.transfer(&c.out, "write", rawconn.WriteNow, p[written:], false)
		written += n
	}
	return written, err
}

// Hurry implements Hurrier.
func (c *conn) Hurry() {
	if c.hurried.Load() || c.hurried.Swap(true) {
		return
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	if !c.closed && c.begin() == nil && c.join(c.listener.prompt) == nil {
		_ = unix.EpollCtl(c.listener.slow, unix.EPOLL_CTL_DEL, c.fd, nil) // being in both is harmless
	}
}

// CloseWrite ends the output.
func (c *conn) CloseWrite() error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.closed {
		return net.ErrClosed
	}
	return unix.Shutdown(c.fd, unix.SHUT_WR)
}

func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed = true
	c.listener.leave(c.fd)
	signal(c.in.ready)
	signal(c.out.ready)
	return unix.Close(c.fd)
}

func (c *conn) LocalAddr() net.Addr                { return c.local }
func (c *conn) RemoteAddr() net.Addr               { return c.remote }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.in.set(t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.out.set(t) }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.in.set(t)
	return c.out.set(t)
}
