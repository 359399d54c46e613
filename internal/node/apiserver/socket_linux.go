package apiserver

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// dropWhenSilent makes the kernel give a connection up once its peer has acknowledged
// nothing for readTimeout. By default that takes a quarter of an hour.
func dropWhenSilent(socket net.Conn) {
	tcp, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if this fails, the server's own deadlines still hold
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(readTimeout.Milliseconds()))
		})
	}
}
