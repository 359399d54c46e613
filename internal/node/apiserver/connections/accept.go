package connections

import (
	"errors"
	"net"
	"time"

	"keelway.example/oncesig/internal/node/paced"
)

const (
	// acceptors are enough to turn a crowd away before the kernel's backlog overflows.
	acceptors   = 4
	acceptPause = 50 * time.Millisecond
)

func (s *Port) accept(l net.Listener) error {
	for {
		socket, err := l.Accept()
		switch {
		case err == nil:
			if c := s.admission.Enter(paced.SocketOf(socket)); c != nil {
				s.welcome(c)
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
