package rig

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// ThreadTime is the CPU time that the calling thread has used.
func ThreadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // every kernel has this clock
	return time.Duration(t.Nano())
}

// mayUse reports whether this process may run on a core.
func mayUse(core int) bool {
	var allowed unix.CPUSet
	return unix.SchedGetaffinity(0, &allowed) != nil || allowed.IsSet(core)
}

// Sleep is time.Sleep without its rounding up to a millisecond on an idle process.
func Sleep(d time.Duration) {
	end := time.Now().Add(d)
	time.Sleep(d - 1500*time.Microsecond)
	for d = time.Until(end); d > 0; d = time.Until(end) {
		t := unix.NsecToTimespec(d.Nanoseconds())
		_ = unix.Nanosleep(&t, nil) // a signal may cut it short
	}
}

// inSync reports whether a thread is waiting for the disk to sync. It changes no
// file, and will stop before it runs again.
func inSync(thread string) bool {
	call, _ := os.ReadFile(filepath.Join(thread, "syscall"))
	first, _, _ := bytes.Cut(call, []byte(" "))
	return number(first) == unix.SYS_FSYNC || number(first) == unix.SYS_FDATASYNC
}

// identify tells a file from a later one that reuses its inode.
func identify(path string) (id fileID, err error) {
	var stat unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return fileID{stat.Ino, stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)}, os.NewSyscallError("statx", err)
}

// The kernel's seccomp_notif and seccomp_notif_resp.
type (
	notification struct {
		id            uint64
		thread, flags uint32
		call, arch    uint32
		address       uint64
		args          [6]uint64
	}
	response struct {
		id           uint64
		value        int64
		errno, flags uint32
	}
)

// interceptSyncs makes every fsync and fdatasync of the calling thread, and of
// the processes that it starts, wait for syncing. That is given a path to the
// open file, and returns a function to call if the sync then went ahead.
func interceptSyncs(syncing func(path string) (durable func())) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 6},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 5},
		// Only root may see the open files of an undumpable process, so that request is merely acknowledged.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_PRCTL, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: 16}, // its first argument
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.PR_SET_DUMPABLE, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("lose_unsynced and slow_disk need seccomp notifications (Linux 5.8): %w", errno)
	}
	go serveSyncs(listener, syncing)
	return nil
}

// serveSyncs ends when no thread with the filter is left.
func serveSyncs(listener uintptr, syncing func(path string) func()) {
	var handlers sync.WaitGroup
	defer unix.Close(int(listener))
	defer handlers.Wait()
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if ready[0].Revents&unix.POLLIN == 0 {
			return
		}
		n := new(notification)
		if ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(n)) != 0 {
			continue // a signal took the caller out of the call, which it will repeat
		}
		handlers.Go(func() {
			durable := syncing(fmt.Sprintf("/proc/%d/fd/%d", n.thread, n.args[0]))
			if ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&n.id)) == 0 {
				durable()
			}
			r := &response{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(r))
		})
	}
}

func ioctl(fd, request uintptr, argument unsafe.Pointer) unix.Errno {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(argument)); errno != unix.EINTR {
			return errno
		}
	}
}

func uncache(f *os.File) error { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }
