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

// socket is a Socket on a descriptor that never blocks.
type socket struct {
	fresh   atomic.Bool // there may be input
	hungUp  atomic.Bool // perhaps: an event may be about an earlier socket with this descriptor
	hurried atomic.Bool
	notify  func() // under the listener's mutex

	mu     sync.RWMutex // read-locked while fd is in use, since a closed one is soon another's
	fd     int
	begun  sync.Once
	failed error // why it could not begin
	closed bool

	in, out       side
	listener      *listener
	local, remote net.Addr
}

// side is one direction, for callers that wait.
type side struct {
	deadline atomic.Int64  // since origin, or zero
	ready    chan struct{} // something has happened that is worth a look
	turn     sync.Mutex
	waiting  atomic.Bool
	awaited  atomic.Pointer[sync.WaitGroup] // is told once the caller that waits has woken
}

var origin = time.Now()

func (s *side) set(t time.Time) error {
	deadline := int64(0)
	if !t.IsZero() {
		deadline = int64(t.Sub(origin)) | 1
	}
	s.deadline.Store(deadline)
	s.rouse()
	return nil
}

func (s *side) rouse() {
	if s.waiting.Load() {
		signal(s.ready)
	}
}

// summon is rouse, and counts the caller among woken until it runs.
func (s *side) summon(woken *sync.WaitGroup) {
	if !s.waiting.Load() {
		return
	}
	woken.Add(1)
	if earlier := s.awaited.Swap(woken); earlier != nil {
		earlier.Done()
	}
	signal(s.ready)
	if !s.waiting.Load() { // it has left meanwhile, perhaps without looking
		s.report()
	}
}

func (s *side) report() {
	if woken := s.awaited.Swap(nil); woken != nil {
		woken.Done()
	}
}

func (c *socket) join(set int) error {
	return unix.EpollCtl(set, unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: interest, Fd: int32(c.fd)})
}

// begin is called with mu read-locked.
func (c *socket) begin() error {
	c.begun.Do(func() {
		_ = unix.SetsockoptInt(c.fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // it fails only if the peer has gone
		// Multipath TCP has no such option, and there the caller's deadlines must do.
		_ = unix.SetsockoptInt(c.fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(c.listener.cfg.UserTimeout.Milliseconds()))
		c.failed = c.join(c.listener.slow)
	})
	return c.failed
}

// notice is called with the listener's mutex held. If there is a woken, it counts a reader that waited.
func (c *socket) notice(events uint32, woken *sync.WaitGroup) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.hungUp.Store(true)
	}
	if events&^unix.EPOLLOUT != 0 {
		if c.fresh.Store(true); c.notify != nil {
			c.notify()
		}
		if woken != nil {
			c.in.summon(woken)
		} else {
			c.in.rouse()
		}
	}
	c.out.rouse()
}

// transfer tries to read or write. The runtime is not told of the call, which
// cannot block: telling it costs as much as the call itself.
func (c *socket) transfer(op string, call func(uintptr, []byte) (int, error), p []byte) (n int, again bool, err error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.closed {
		err = net.ErrClosed
	} else if err = c.begin(); err == nil {
		n, err = call(uintptr(c.fd), p)
	}
	if err == nil || errors.Is(err, unix.EAGAIN) {
		return max(n, 0), err != nil, nil
	}
	return 0, false, c.failure(op, err)
}

func (c *socket) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *socket) ReadNow(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	// After a short read, only a new event can bring more. The peer's end may have come with the last one.
	if !c.fresh.Swap(false) && !c.hungUp.Load() {
		return 0, ErrDrained
	}
	n, again, err := c.transfer("read", rawconn.ReadNow, p)
	switch {
	case again:
		return 0, ErrDrained
	case n == 0 || n == len(p):
		if c.fresh.Store(true); n == 0 && err == nil {
			err = io.EOF
		}
	}
	return n, err
}

func (c *socket) WriteNow(p []byte) (int, error) {
	n, _, err := c.transfer("write", rawconn.WriteNow, p)
	return n, err
}

// persist calls try until it reports that it is done, or the deadline passes.
func (c *socket) persist(s *side, op string, try func() bool) error {
	s.turn.Lock()
	defer s.turn.Unlock()
	s.waiting.Store(true)
	defer s.report()
	defer s.waiting.Store(false)
	for {
		s.report()
		deadline := time.Duration(s.deadline.Load())
		left := deadline - time.Since(origin)
		if deadline != 0 && left <= 0 {
			return c.failure(op, os.ErrDeadlineExceeded)
		}
		if try() {
			return nil
		}
		if deadline == 0 {
			<-s.ready
			continue
		}
		select {
		case <-s.ready:
		case <-time.After(left):
		}
	}
}

func (c *socket) Read(p []byte) (n int, err error) {
	if late := c.persist(&c.in, "read", func() bool {
		n, err = c.ReadNow(p)
		return !errors.Is(err, ErrDrained)
	}); late != nil {
		return 0, late
	}
	return n, err
}

func (c *socket) Write(p []byte) (written int, err error) {
	if late := c.persist(&c.out, "write", func() bool {
		for n := 1; n > 0 && written < len(p); written += n {
			n, err = c.WriteNow(p[written:])
		}
		return written == len(p) || err != nil
	}); late != nil {
		return written, late
	}
	return written, err
}

func (c *socket) Notify(f func()) {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.notify = f
}

func (c *socket) Hurry() {
	if c.hurried.Load() || c.hurried.Swap(true) {
		return
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	if !c.closed && c.begin() == nil && c.join(c.listener.prompt) == nil {
		_ = unix.EpollCtl(c.listener.slow, unix.EPOLL_CTL_DEL, c.fd, nil) // being in both is harmless
	}
}

func (c *socket) Gone() bool {
	if !c.hungUp.Load() {
		return false
	}
	n, again, _ := c.transfer("read", func(fd uintptr, p []byte) (int, error) {
		n, _, err := unix.Recvfrom(int(fd), p, unix.MSG_PEEK)
		return n, err
	}, make([]byte, 1))
	return n == 0 && !again
}

func (c *socket) CloseWrite() error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.closed {
		return net.ErrClosed
	}
	return unix.Shutdown(c.fd, unix.SHUT_WR)
}

func (c *socket) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed = true
	c.listener.leave(c)
	return unix.Close(c.fd)
}

func (c *socket) LocalAddr() net.Addr                { return c.local }
func (c *socket) RemoteAddr() net.Addr               { return c.remote }
func (c *socket) SetReadDeadline(t time.Time) error  { return c.in.set(t) }
func (c *socket) SetWriteDeadline(t time.Time) error { return c.out.set(t) }

func (c *socket) SetDeadline(t time.Time) error {
	_ = c.in.set(t)
	return c.out.set(t)
}
