package paced

import (
	"errors"
	"net"
	"os"
)

const plainBuffer = 4 << 10

// SocketOf returns a connection as a Socket. One that is not from Listen then
// needs a goroutine to wait for its input, and only one caller may read at a time.
func SocketOf(c net.Conn) Socket {
	if socket, ok := c.(Socket); ok {
		return socket
	}
	return &plain{Conn: c, fetched: make(chan error, 1), buffer: make([]byte, plainBuffer)}
}

type plain struct {
	net.Conn
	notify       func()
	fetching     bool
	fetched      chan error
	buffer, rest []byte
	err          error // comes after rest
}

func (p *plain) Read(b []byte) (int, error)    { return p.read(b, true) }
func (p *plain) ReadNow(b []byte) (int, error) { return p.read(b, false) }

func (p *plain) read(b []byte, wait bool) (int, error) {
	for {
		if p.fetching {
			if !wait && len(p.fetched) == 0 {
				return 0, ErrDrained
			}
			p.err, p.fetching = <-p.fetched, false
		}
		if len(p.rest) > 0 {
			n := copy(b, p.rest)
			p.rest = p.rest[n:]
			return n, nil
		}
		// A deadline is only for those who wait.
		err := p.err
		if p.err = nil; err != nil && (wait || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return 0, err
		}
		p.fetching = true
		go func(notify func()) {
			n, err := p.Conn.Read(p.buffer)
			p.rest = p.buffer[:n]
			if p.fetched <- err; notify != nil {
				notify()
			}
		}(p.notify)
	}
}

func (*plain) WriteNow([]byte) (int, error) { return 0, nil }
func (p *plain) Notify(f func())            { p.notify = f }
func (*plain) Gone() bool                   { return false }
func (*plain) Hurry()                       {}

func (p *plain) CloseWrite() error {
	if half, ok := p.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}
