package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
)

// socket lies between TLS and TCP. Once gathering, it collects the records that
// TLS writes, so that they leave in one system call that need not block.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// beforeRead and afterRead surround each read that goes to the kernel.
	beforeRead, afterRead func()

	// Owned by the reader.
	into     []byte
	got      int
	readErr  error
	readOnce func(fd uintptr) bool

	mu        sync.Mutex
	gathering bool
	records   []byte

	// Owned by whoever is flushing.
	spare, unsent []byte
	writeErr      error
	writeOnce     func(fd uintptr) bool
}

func newSocket(tcp *net.TCPConn) (*socket, error) {
	raw, err := tcp.SyscallConn()
	s := &socket{TCPConn: tcp, raw: raw, beforeRead: func() {}, afterRead: func() {}}
	s.writeOnce = func(fd uintptr) bool {
		n, err := writeNow(fd, s.unsent)
		if err == nil {
			s.unsent = s.unsent[n:]
		} else if !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
			s.writeErr = err
		}
		return true
	}
	s.readOnce = func(fd uintptr) bool {
		s.got, s.readErr = readNow(fd, s.into)
		return !errors.Is(s.readErr, syscall.EAGAIN)
	}
	return s, err
}

func (s *socket) Read(b []byte) (int, error) {
	s.beforeRead()
	defer s.afterRead()
	s.into = b
	if err := s.raw.Read(s.readOnce); err != nil {
		return 0, err
	}
	if s.got == 0 && s.readErr == nil {
		return 0, io.EOF
	}
	return s.got, s.readErr
}

func (s *socket) Write(b []byte) (int, error) {
	if !s.gathering {
		return s.TCPConn.Write(b)
	}
	// TLS also writes while it reads, to answer a key update.
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.records) > 2*maxBacklog {
		return 0, errBacklog
	}
	s.records = append(s.records, b...)
	return len(b), nil
}

// trySend gives the kernel as much of the records as it takes at once, and
// reports whether that was all. If not, finishSend must follow.
func (s *socket) trySend() (bool, error) {
	s.mu.Lock()
	s.unsent, s.records = s.records, s.spare
	s.mu.Unlock()
	s.spare = reusable(s.unsent)
	if err := s.raw.Write(s.writeOnce); err != nil {
		return false, err
	}
	if len(s.unsent) == 0 {
		s.unsent = nil
	}
	return s.unsent == nil, s.writeErr
}

func (s *socket) finishSend() error {
	_, err := s.TCPConn.Write(s.unsent)
	s.unsent = nil
	return err
}

// reusable empties a buffer, or lets go of one that a burst made large.
func reusable(b []byte) []byte {
	if cap(b) > maxKeptBuffer {
		return nil
	}
	return b[:0]
}
