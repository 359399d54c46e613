package paced

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/host/loop"
)

const interest = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET

// helpAfter is how many connections are accepted for each time that another caller of Accept is woken.
const helpAfter = 32

// listener has two epoll sets. Go's poller watches prompt, which holds the hurried
// connections. The rest are in slow, which rings prompt only when asked to.
type listener struct {
	listening    *socket
	knock        chan struct{} // someone may be waiting to be accepted
	accepted     atomic.Uint32
	cfg          Config
	prompt, slow int
	timer        int      // rings prompt for the next look at slow. One of the runtime's would wake three threads.
	file         *os.File // prompt
	rung         chan struct{}
	woken        sync.WaitGroup // readers of a burst that have yet to run

	mu    sync.Mutex
	conns map[int32]*socket // the listening one too
	done  chan struct{}     // closed after the last has gone
}

// Listen takes a listener over. What it accepts are Sockets, which outlast it.
func Listen(tcp *net.TCPListener, cfg Config) (net.Listener, error) {
	defer tcp.Close() // or Go's poller would wake for each caller
	l := &listener{cfg: cfg, conns: map[int32]*socket{}, knock: make(chan struct{}, 1), rung: make(chan struct{}, 1), done: make(chan struct{})}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	fd := -1
	var dupErr, promptErr, slowErr, timerErr error
	err = raw.Control(func(old uintptr) { fd, dupErr = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	l.prompt, promptErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.slow, slowErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.timer, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err := errors.Join(err, dupErr, promptErr, slowErr, timerErr, unix.SetNonblock(l.prompt, true), l.ring(unix.EPOLL_CTL_ADD),
		unix.EpollCtl(l.prompt, unix.EPOLL_CTL_ADD, l.timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(l.slow)})); err != nil {
		_, _, _, _ = unix.Close(fd), unix.Close(l.prompt), unix.Close(l.slow), unix.Close(l.timer)
		return nil, err
	}
	l.listening = l.adopt(fd, tcp.Addr())
	l.listening.notify = func() { signal(l.knock) }
	l.file = os.NewFile(uintptr(l.prompt), "epoll")
	go l.watchPrompt()
	go l.watchSlow()
	return l, nil
}

func (l *listener) adopt(fd int, local net.Addr) *socket {
	c := &socket{listener: l, fd: fd, local: local}
	c.in.ready, c.out.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	c.fresh.Store(true)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns[int32(fd)] = c
	return c
}

// ring asks to be told once when slow has something.
func (l *listener) ring(op int) error {
	return unix.EpollCtl(l.prompt, op, l.slow, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(l.slow)})
}

// Accept makes one system call, so that turning a crowd away is cheap. The rest waits for a connection's first use.
func (l *listener) Accept() (net.Conn, error) {
	for ; ; <-l.knock {
		var c *socket
		_, again, err := l.listening.transfer("accept", func(own uintptr, _ []byte) (int, error) {
			fd, from, err := unix.Accept4(int(own), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
			if err == nil {
				c = l.adopt(fd, l.Addr())
				c.remote = addressOf(from)
			}
			return 0, err
		}, nil)
		if again {
			continue
		}
		// Other callers of Accept must hear of the end, and may help with a crowd.
		if err != nil || l.accepted.Add(1)%helpAfter == 0 {
			signal(l.knock)
		}
		if err != nil {
			return nil, err
		}
		return c, nil
	}
}

func addressOf(from unix.Sockaddr) net.Addr {
	switch from := from.(type) {
	case *unix.SockaddrInet4:
		return &net.TCPAddr{IP: from.Addr[:], Port: from.Port}
	case *unix.SockaddrInet6:
		return &net.TCPAddr{IP: from.Addr[:], Port: from.Port}
	}
	return nil
}

func (l *listener) Addr() net.Addr { return l.listening.local }
func (l *listener) Close() error   { return l.listening.Close() }

func (l *listener) leave(c *socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.notice(unix.EPOLLHUP, nil)
	if delete(l.conns, int32(c.fd)); len(l.conns) == 0 {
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
	defer unix.Close(l.timer)
	defer l.file.Close()
	for events := make([]unix.EpollEvent, 512); ; {
		select {
		case <-l.rung:
		case <-l.done:
			return
		}
		found := l.look(l.slow, events)
		if next, period := l.cfg.Pace(); found > 0 && period >= minPeriod {
			loop.RingIn(l.timer, untilLook(next, period, found))
		} else if l.ring(unix.EPOLL_CTL_MOD) != nil {
			loop.RingIn(l.timer, minPeriod)
		}
	}
}

// look wakes whoever waits for the connections of a set that are ready, and counts those.
func (l *listener) look(set int, events []unix.EpollEvent) (found int) {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if errno != 0 { // it does not wait, so nothing interrupts it
			panic(errno)
		}
		if set == l.slow && n > 1 {
			l.gather(events[:n])
		} else {
			l.announce(events[:n], nil)
		}
		if found += int(n); int(n) < len(events) {
			return found
		}
	}
}

// gather announces a burst, and holds the crew back until the readers that this wakes have had their
// turn. Otherwise each would start the crew, and then the coordinator, for its one call.
func (l *listener) gather(events []unix.EpollEvent) {
	l.cfg.Crew.hold(true)
	l.announce(events, &l.woken)
	l.woken.Wait()
	l.cfg.Crew.hold(false)
}

func (l *listener) announce(events []unix.EpollEvent, woken *sync.WaitGroup) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range events {
		if c := l.conns[e.Fd]; c != nil {
			c.notice(e.Events, woken)
		} else if int(e.Fd) == l.slow {
			signal(l.rung)
		}
	}
}
