package transport

import (
	"cmp"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"keelway.example/oncesig/internal/host/rawconn"
)

// socket lies between TLS and TCP. Once gathering, it collects the records that
// TLS writes, so that they leave in one system call that need not block.
type socket struct {
	*rawconn.Conn
	// beforeRead and afterRead surround each read that goes to the kernel.
	beforeRead, afterRead func()

	mu        sync.Mutex
	gathering bool
	records   []byte

	// Owned by whoever is flushing.
	spare, unsent []byte
}

func newSocket(tcp *net.TCPConn) (*socket, error) {
	conn, err := rawconn.Wrap(tcp)
	if err != nil {
		return nil, err
	}
	return &socket{Conn: conn, beforeRead: func() {}, afterRead: func() {}}, nil
}

func (s *socket) Read(b []byte) (int, error) {
	s.beforeRead()
	defer s.afterRead()
	return s.Conn.Read(b)
}

// peek waits for a byte, and leaves it unread.
func (s *socket) peek() (first byte, err error) {
	var b [1]byte
	closed := s.Raw.Read(func(fd uintptr) bool {
		var n int
		if n, _, err = syscall.Recvfrom(int(fd), b[:], syscall.MSG_PEEK); n == 0 && err == nil {
			err = io.EOF
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	return b[0], cmp.Or(closed, err)
}

// reset closes the connection so that the kernel does not go on to deliver old
// messages after newer ones have taken another.
func (s *socket) reset() {
	_ = s.SetLinger(0) // fails only if it is closed already
	s.Close()
}

func (s *socket) Write(b []byte) (int, error) {
	if !s.gathering {
		return s.Conn.Write(b)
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
	s.spare = reusable(s.unsent, 2*maxInline)
	n, err := s.Offer(s.unsent)
	if s.unsent = s.unsent[n:]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	return s.unsent == nil, err
}

func (s *socket) finishSend() error {
	_, err := s.Conn.Write(s.unsent)
	s.unsent = nil
	return err
}

// reusable empties a buffer, or lets go of one that a burst made large.
func reusable(b []byte, limit int) []byte {
	if cap(b) > limit {
		return nil
	}
	return b[:0]
}
