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
	// The events of the main set that are not sockets'.
	timerEvent, lazyEvent = -1, -2
)

// lazyPause is how long a busy lazy socket may go unread. A signer wakes about as often for other reasons.
const lazyPause = 10 * time.Millisecond

// poller is an epoll set of the loop's own, which the runtime's poller watches as
// one file. Like rawconn, it makes its calls without telling the runtime.
type poller struct {
	set, timer int
	// lazy is a second set. It wakes the loop once, and from then on is read in every round
	// and at least every lazyPause, until it and the loop have been quiet for that long.
	lazy    int
	file    *os.File
	readers map[int32]func() (more bool)

	// These belong to the loop's goroutine.
	events    [eventsAtOnce]unix.EpollEvent
	ready     []func() bool
	dozing    bool // the lazy set wakes nobody
	lazyRead  bool // it held something in this round
	lazyWoke  bool
	lazyAlarm *Alarm
}

func (l *Loop) open() (err error) {
	if l.set, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if l.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK); err != nil {
		return err
	}
	if l.lazy, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	l.lazyAlarm = l.NewAlarm(l.doze)
	// On an edge, the timer need never be read.
	err = errors.Join(unix.SetNonblock(l.set, true), l.heedLazy(unix.EPOLL_CTL_ADD),
		unix.EpollCtl(l.set, unix.EPOLL_CTL_ADD, l.timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: timerEvent}))
	l.file, l.readers = os.NewFile(uintptr(l.set), "loop"), map[int32]func() bool{}
	return err
}

// Watch has read called on the loop while a socket holds something. It must not
// wait, and reports whether it has left some unread. While a lazy socket is busy, what it
// holds may wait some milliseconds for the loop to wake for something else.
func (l *Loop) Watch(socket int, lazy bool, read func() (more bool)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return os.ErrClosed
	}
	l.readers[int32(socket)] = read
	set := l.set
	if lazy {
		set = l.lazy
	}
	return unix.EpollCtl(set, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket)})
}

// Forget is for before a socket is closed. Its read may still be called once.
func (l *Loop) Forget(socket int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.readers, int32(socket)); !l.closed {
		_, _ = unix.EpollCtl(l.set, unix.EPOLL_CTL_DEL, socket, nil), unix.EpollCtl(l.lazy, unix.EPOLL_CTL_DEL, socket, nil) // it is in one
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

func (l *Loop) heedLazy(op int) error {
	return unix.EpollCtl(l.set, op, l.lazy, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: lazyEvent})
}

// doze goes on without waking for the lazy set, if that is still busy.
func (l *Loop) doze() {
	if l.dozing = l.lazyRead; l.dozing {
		l.lazyAlarm.Set(l.Clock() + lazyPause)
	} else {
		_ = l.heedLazy(unix.EPOLL_CTL_MOD) // fails only once the loop is closed
	}
}

// collect lists the readers of a set's ready sockets, and reports whether it may have missed some.
func (l *Loop) collect(set int) (more bool) {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&l.events)), eventsAtOnce, 0, 0, 0)
	if errno != 0 {
		return true // interrupted
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range l.events[:n] {
		if read := l.readers[e.Fd]; read != nil {
			l.ready = append(l.ready, read)
		}
		l.lazyWoke = l.lazyWoke || e.Fd == lazyEvent
	}
	return n == eventsAtOnce
}

func (l *Loop) read() (more bool) {
	if more = l.collect(l.set); l.lazyWoke {
		l.lazyWoke, l.dozing = false, true
	}
	if prompt := len(l.ready); l.dozing {
		more = l.collect(l.lazy) || more
		l.lazyRead = len(l.ready) > prompt
		if now := l.Clock(); now < time.Duration(l.lazyAlarm.due.Load()) {
			l.lazyAlarm.Set(now + lazyPause) // so it rings only if nothing else has woken the loop for that long
		}
	}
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
	unix.Close(l.lazy)
}
