package apitest

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/node/paced"
)

// socketBuffer is how many unread bytes a connection holds each way.
const socketBuffer = 256 << 10

// socket is one end of a connection in memory. It is a paced.Socket, so a server treats it as it does a real one.
type socket struct {
	changed *sync.Cond // shared with the peer; its lock guards both ends
	peer    *socket
	address net.Addr

	input           bytes.Buffer
	closed, shut    bool // shut: for writing
	readBy, writeBy deadline
	notify          func()
}

// deadline wakes those who wait when it passes.
type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d *deadline) passed() bool { return !d.at.IsZero() && !time.Now().Before(d.at) }

func newSockets(from, to net.Addr) (near, far *socket) {
	changed := sync.NewCond(new(sync.Mutex))
	near = &socket{changed: changed, address: from}
	far = &socket{changed: changed, address: to, peer: near}
	near.peer = far
	return near, far
}

// failure is an error in the form that real sockets give.
func failure(err error) error { return &net.OpError{Op: "transfer", Net: "tcp", Err: err} }

// locked takes the lock, and returns what frees it.
func (s *socket) locked() (unlock func()) {
	s.changed.L.Lock()
	return s.changed.L.Unlock
}

// rouse says that there may be something to read.
func (s *socket) rouse() {
	s.changed.Broadcast()
	if s.notify != nil {
		s.notify()
	}
}

func (s *socket) read(p []byte) (int, error) {
	switch {
	case s.closed:
		return 0, failure(net.ErrClosed)
	case s.input.Len() > 0 || len(p) == 0:
		s.changed.Broadcast()
		return s.input.Read(p)
	case s.peer.shut:
		return 0, io.EOF
	}
	return 0, paced.ErrDrained
}

func (s *socket) write(p []byte) (int, error) {
	switch {
	case s.closed:
		return 0, failure(net.ErrClosed)
	case s.shut || s.peer.closed:
		return 0, failure(syscall.EPIPE)
	}
	n := min(len(p), socketBuffer-s.peer.input.Len())
	if n > 0 {
		s.peer.input.Write(p[:n])
		s.peer.rouse()
	}
	return n, nil
}

func (s *socket) ReadNow(p []byte) (int, error) {
	defer s.locked()()
	return s.read(p)
}

func (s *socket) WriteNow(p []byte) (int, error) {
	defer s.locked()()
	return s.write(p)
}

func (s *socket) Read(p []byte) (int, error) {
	defer s.locked()()
	for !s.readBy.passed() {
		n, err := s.read(p)
		if !errors.Is(err, paced.ErrDrained) {
			return n, err
		}
		s.changed.Wait()
	}
	return 0, failure(os.ErrDeadlineExceeded)
}

func (s *socket) Write(p []byte) (written int, _ error) {
	defer s.locked()()
	for !s.writeBy.passed() {
		n, err := s.write(p[written:])
		written += n
		if err != nil || written == len(p) {
			return written, err
		}
		s.changed.Wait()
	}
	return written, failure(os.ErrDeadlineExceeded)
}

func (s *socket) set(d *deadline, at time.Time) error {
	defer s.locked()()
	if d.timer != nil {
		d.timer.Stop()
	}
	d.at = at
	if !at.IsZero() {
		d.timer = time.AfterFunc(time.Until(at), func() {
			defer s.locked()()
			s.changed.Broadcast()
		})
	}
	return nil
}

func (s *socket) SetReadDeadline(at time.Time) error  { return s.set(&s.readBy, at) }
func (s *socket) SetWriteDeadline(at time.Time) error { return s.set(&s.writeBy, at) }

func (s *socket) SetDeadline(at time.Time) error {
	return errors.Join(s.SetReadDeadline(at), s.SetWriteDeadline(at))
}

func (s *socket) Notify(f func()) {
	defer s.locked()()
	s.notify = f
}

func (*socket) Hurry() {}

func (s *socket) Gone() bool {
	defer s.locked()()
	return s.closed || s.peer.shut && s.input.Len() == 0
}

func (s *socket) CloseWrite() error {
	defer s.locked()()
	s.shut = true
	s.peer.rouse()
	return nil
}

func (s *socket) Close() error {
	defer s.locked()()
	if s.closed {
		return net.ErrClosed
	}
	s.closed = true
	s.shut = true
	s.rouse()
	s.peer.rouse()
	return nil
}

func (s *socket) LocalAddr() net.Addr  { return s.address }
func (s *socket) RemoteAddr() net.Addr { return s.peer.address }
