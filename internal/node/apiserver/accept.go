package apiserver

import (
	"errors"
	"net"
	"time"

	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	// acceptors are enough to turn a crowd away before the kernel's backlog overflows.
	acceptors   = 4
	acceptPause = 50 * time.Millisecond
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
			if c := s.door.enter(paced.SocketOf(socket)); c != nil {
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
