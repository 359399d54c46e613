package loop

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	eventsAtOnce = 128
	timerEvent   = -1 // the one that is not a socket's
)

// poller is an epoll set of the loop's own, which the runtime's poller watches as
// one file. Like rawconn, it makes its calls without telling the runtime.
type poller struct {
	set, timer int
	file       *os.File
	readers    map[int32]func() (more bool)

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
	l.file, l.readers = os.NewFile(uintptr(l.set), "loop"), map[int32]func() bool{}
	return err
}

// Watch has read called on the loop while a socket holds something. It must not
// wait, and reports whether it has left some unread.
func (l *Loop) Watch(socket int, read func() (more bool)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return os.ErrClosed
	}
	l.readers[int32(socket)] = read
	return unix.EpollCtl(l.set, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket)})
}

// Forget is for before a socket is closed. Its read may still be called once.
func (l *Loop) Forget(socket int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.readers, int32(socket)); !l.closed {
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
		if read := l.readers[e.Fd]; read != nil {
			l.ready = append(l.ready, read)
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

func (l *Loop) wakeIn(d time.Duration) {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(l.timer), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0) // it cannot fail
}

func (l *Loop) shut() {
	l.file.Close()
	unix.Close(l.timer)
}
