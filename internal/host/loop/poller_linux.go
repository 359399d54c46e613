package loop

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	eventsAtOnce = 128
	timerEvent   = -1 // the one that is not a socket's
)

// reader is a watched socket. A free place has no function.
type reader struct {
	socket int
	read   func() (more bool)
}

// poller is an epoll set of the loop's own, which the runtime's poller watches as
// one file. Like rawconn, it makes its calls without telling the runtime.
type poller struct {
	set, timer int
	file       *os.File
	readers    []reader // an event names its place here

	// These belong to the loop's goroutine.
	events [eventsAtOnce]unix.EpollEvent
	ready  []func() bool
}

func (l *Loop) open() (err error) {
	if l.set, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if l.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK); err != nil {
		return err
	}
	// On an edge, the timer need never be read.
	err = errors.Join(unix.SetNonblock(l.set, true),
		unix.EpollCtl(l.set, unix.EPOLL_CTL_ADD, l.timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: timerEvent}))
	l.file = os.NewFile(uintptr(l.set), "loop")
	return err
}

// Watch has read called on the loop while a socket holds something, and seldom otherwise. It must not
// wait, and reports whether it has left some unread.
func (l *Loop) Watch(socket int, read func() (more bool)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return os.ErrClosed
	}
	place := slices.IndexFunc(l.readers, func(r reader) bool { return r.read == nil })
	if place < 0 {
		place = len(l.readers)
		l.readers = append(l.readers, reader{})
	}
	l.readers[place] = reader{socket, read}
	return unix.EpollCtl(l.set, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(place)})
}

// Forget is for before a socket is closed. Its read may still be called once.
func (l *Loop) Forget(socket int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for place, r := range l.readers {
		if r.socket == socket {
			l.readers[place].read = nil
		}
	}
	if !l.closed {
		_ = unix.EpollCtl(l.set, unix.EPOLL_CTL_DEL, socket, nil) // fails only if it was not watched
	}
}

func (l *Loop) run() {
	raw, err := l.file.SyscallConn()
	// Waiting inside one call of Read keeps the runtime's word that more has come,
	// and so saves a system call that would find nothing.
	round := func(uintptr) (again bool) {
		more := l.read()
		return l.finish() || more
	}
	for err == nil {
		err = raw.Read(round)
	}
}

// collect lists the readers of the ready sockets, and reports whether it may have missed some.
func (l *Loop) collect() (more bool) {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.set), uintptr(unsafe.Pointer(&l.events)), eventsAtOnce, 0, 0, 0)
	if errno != 0 {
		return true // interrupted
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range l.events[:n] {
		if e.Fd != timerEvent && l.readers[e.Fd].read != nil {
			l.ready = append(l.ready, l.readers[e.Fd].read)
		}
	}
	return n == eventsAtOnce
}

func (l *Loop) read() (more bool) {
	more = l.collect()
	for _, read := range l.ready {
		more = read() || more
	}
	clear(l.ready)
	l.ready = l.ready[:0]
	return more
}

func (l *Loop) wakeIn(d time.Duration) { RingIn(l.timer, d) }

// RingIn sets a timerfd.
func RingIn(timer int, d time.Duration) {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(timer), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0) // it cannot fail
}

func (l *Loop) shut() {
	l.file.Close()
	unix.Close(l.timer)
}
