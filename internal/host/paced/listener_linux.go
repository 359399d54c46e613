package paced

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/host/console"
)

const interest = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET

// listener has two epoll sets. Go's poller watches prompt, which holds the hurried
// connections. The rest are in slow, which rings prompt only when asked to.
type listener struct {
	*net.TCPListener
	twin         *os.File // the listener again, since a net.Listener allows no raw reads
	accepting    syscall.RawConn
	cfg          Config
	prompt, slow int
	file         *os.File // prompt
	rung         chan struct{}
	closeOnce    sync.Once

	mu    sync.Mutex
	conns map[int32]*socket
	users int           // the listener and its connections
	done  chan struct{} // closed after the last has gone
}

// Listen takes a listener over. What it accepts are Sockets, which outlast it.
func Listen(tcp *net.TCPListener, cfg Config) (net.Listener, error) {
	l := &listener{TCPListener: tcp, cfg: cfg, conns: map[int32]*socket{}, users: 1, rung: make(chan struct{}, 1), done: make(chan struct{})}
	var err, promptErr, slowErr error
	if l.twin, err = tcp.File(); err != nil {
		return nil, err
	}
	l.accepting, err = l.twin.SyscallConn()
	l.prompt, promptErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.slow, slowErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err := errors.Join(err, promptErr, slowErr, unix.SetNonblock(l.prompt, true), l.ring(unix.EPOLL_CTL_ADD)); err != nil {
		_, _, _ = l.twin.Close(), unix.Close(l.prompt), unix.Close(l.slow)
		return nil, err
	}
	l.file = os.NewFile(uintptr(l.prompt), "epoll")
	go l.watchPrompt()
	go l.watchSlow()
	return l, nil
}

// ring asks to be told once when slow has something.
func (l *listener) ring(op int) error {
	return unix.EpollCtl(l.prompt, op, l.slow, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(l.slow)})
}

// Accept makes one system call, so that turning a crowd away is cheap. The rest waits for a connection's first use.
func (l *listener) Accept() (net.Conn, error) {
	c := &socket{listener: l, local: l.Addr()}
	var from unix.Sockaddr
	var err error
	if l.accepting.Read(func(fd uintptr) bool {
		c.fd, from, err = unix.Accept4(int(fd), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		return !errors.Is(err, unix.EAGAIN)
	}) != nil {
		return nil, net.ErrClosed
	}
	if err != nil {
		return nil, err
	}
	switch from := from.(type) {
	case *unix.SockaddrInet4:
		c.remote = &net.TCPAddr{IP: from.Addr[:], Port: from.Port}
	case *unix.SockaddrInet6:
		c.remote = &net.TCPAddr{IP: from.Addr[:], Port: from.Port}
	}
	c.in.ready, c.out.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	c.fresh.Store(true)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.users == 0 {
		return nil, errors.Join(net.ErrClosed, unix.Close(c.fd))
	}
	l.conns[int32(c.fd)], l.users = c, l.users+1
	return c, nil
}

func (l *listener) Close() error {
	l.closeOnce.Do(func() { l.leave(-1) })
	return errors.Join(l.twin.Close(), l.TCPListener.Close())
}

func (l *listener) leave(fd int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c := l.conns[int32(fd)]; c != nil {
		c.notice(unix.EPOLLHUP)
		delete(l.conns, int32(fd))
	}
	if l.users--; l.users == 0 {
		close(l.done)
	}
}

func (l *listener) watchPrompt() {
	defer console.EndOnPanic()
	events := make([]unix.EpollEvent, 128)
	if raw, err := l.file.SyscallConn(); err == nil {
		_ = raw.Read(func(uintptr) bool { // until the file is closed
			l.look(l.prompt, events)
			return false
		})
	}
}

func (l *listener) watchSlow() {
	defer console.EndOnPanic()
	defer unix.Close(l.slow)
	defer l.file.Close()
	events, due := make([]unix.EpollEvent, 512), time.NewTimer(0)
	for {
		select {
		case <-l.rung:
		case <-due.C:
		case <-l.done:
			return
		}
		found := l.look(l.slow, events)
		if next, period := l.cfg.Pace(); found && period >= minPeriod {
			due.Reset(untilLook(next, period))
		} else if l.ring(unix.EPOLL_CTL_MOD) != nil {
			due.Reset(minPeriod)
		}
	}
}

// look wakes whoever waits for the connections of a set that are ready, and reports whether any were.
func (l *listener) look(set int, events []unix.EpollEvent) (found bool) {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if errno != 0 { // it does not wait, so nothing interrupts it
			panic(errno)
		}
		l.mu.Lock()
		for _, e := range events[:n] {
			if c := l.conns[e.Fd]; c != nil {
				c.notice(e.Events)
			} else if int(e.Fd) == l.slow {
				signal(l.rung)
			}
		}
		l.mu.Unlock()
		if found = found || n > 0; int(n) < len(events) {
			return found
		}
	}
}
