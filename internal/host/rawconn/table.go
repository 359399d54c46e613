package rawconn

import "golang.org/x/sys/unix"

// maxReserved costs a mebibyte of the kernel's memory.
const maxReserved = 1 << 17

// Reserve grows the process's table of descriptors to a size within its limit. Linux doubles
// it on demand, and each time holds up every new socket for tens of milliseconds. That would
// fall into a failover, when thousands of callers connect at once.
func Reserve(descriptors int) {
	if fd, err := unix.FcntlInt(uintptr(unix.Stdout), unix.F_DUPFD_CLOEXEC, min(descriptors, maxReserved)-1); err == nil {
		_ = unix.Close(fd)
	}
}
