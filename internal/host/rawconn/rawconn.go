// Package rawconn reads and writes TCP without telling the runtime of each
// system call. The socket never blocks, so it need not know, and telling it
// wakes its monitor thread, which costs as much as the call itself.
package rawconn

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
)

// Conn is a net.Conn.
type Conn struct {
	*net.TCPConn
	Raw syscall.RawConn
	// Each direction has one call at a time, and its callbacks are made once.
	in, out            call
	read, write, offer func(fd uintptr) bool
}

type call struct {
	sync.Mutex
	b   []byte
	n   int
	err error
}

func again(err error) bool { return errors.Is(err, syscall.EAGAIN) }

// Wrap takes a connection over.
func Wrap(tcp *net.TCPConn) (*Conn, error) {
	raw, err := tcp.SyscallConn()
	c := &Conn{TCPConn: tcp, Raw: raw}
	c.read = func(fd uintptr) bool {
		c.in.n, c.in.err = ReadNow(fd, c.in.b)
		return !again(c.in.err)
	}
	c.write = func(fd uintptr) bool {
		for c.out.err = nil; c.out.n < len(c.out.b) && c.out.err == nil; {
			var n int
			n, c.out.err = WriteNow(fd, c.out.b[c.out.n:])
			c.out.n += max(n, 0)
		}
		return !again(c.out.err)
	}
	c.offer = func(fd uintptr) bool {
		if !c.write(fd) {
			c.out.err = nil
		}
		return true
	}
	return c, err
}

func (k *call) run(b []byte, with func(func(uintptr) bool) error, f func(uintptr) bool) (int, error) {
	k.Lock()
	defer k.Unlock()
	k.b, k.n, k.err = b, 0, nil
	err := with(f)
	if k.b = nil; err != nil {
		return k.n, err
	}
	return k.n, k.err
}

func (c *Conn) Read(b []byte) (int, error) {
	n, err := c.in.run(b, c.Raw.Read, c.read)
	if n == 0 && err == nil && len(b) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(b []byte) (int, error) { return c.out.run(b, c.Raw.Write, c.write) }

// Offer writes as much as the kernel takes at once.
func (c *Conn) Offer(b []byte) (int, error) { return c.out.run(b, c.Raw.Write, c.offer) }

// Listener wraps the connections that it accepts.
type Listener struct{ *net.TCPListener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	tcp, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return Wrap(tcp)
}
