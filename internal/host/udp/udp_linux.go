package udp

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/host/loop"
)

const (
	buffer      = 4 << 20 // asked for; the kernel may grant less
	maxSegments = 64      // that the kernel cuts from one write
	readsAtOnce = 16
)

// Socket is connected to one peer, and used by one goroutine at a time. The
// runtime knows nothing of it: the loop watches it, and its calls never block.
type Socket struct {
	fd   int
	loop *loop.Loop

	message unix.Msghdr
	vector  unix.Iovec
	segment segmentOption
}

// segmentOption is the control message that says how large each datagram of a run is.
type segmentOption struct {
	unix.Cmsghdr
	size [8]byte
}

func sharePort(_, _ string, raw syscall.RawConn) (err error) {
	if closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }); closed != nil {
		return closed
	}
	return err
}

// Listen opens the socket that hears from addresses for which Dial has made none.
func Listen(at netip.AddrPort) (*net.UDPConn, error) {
	conn, err := (&net.ListenConfig{Control: sharePort}).ListenPacket(context.Background(), "udp", at.String())
	socket, _ := conn.(*net.UDPConn)
	return socket, err
}

// Dial connects from any port or, at a listener, from the listener's own.
// Each peer then has its own buffer, which strangers cannot fill.
func Dial(from, to netip.AddrPort, l *loop.Loop, readable func() (more bool)) (*Socket, error) {
	var dialer net.Dialer
	if from.IsValid() {
		dialer = net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(from), Control: sharePort}
	}
	conn, err := dialer.Dial("udp", to.String())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	s := &Socket{loop: l}
	if s.fd, err = takeOver(conn.(*net.UDPConn), to.Addr().Is4()); err != nil {
		return nil, err
	}
	s.message.Iov, s.message.Iovlen = &s.vector, 1
	s.segment.Level, s.segment.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	s.segment.SetLen(unix.CmsgLen(2))
	s.message.Control = (*byte)(unsafe.Pointer(&s.segment))
	s.message.SetControllen(unix.CmsgSpace(2))
	if err := l.Watch(s.fd, readable); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close ends the watch too.
func (s *Socket) Close() {
	s.loop.Forget(s.fd)
	unix.Close(s.fd)
}

// Room is the buffer that the kernel grants, by default 416 KiB on many. It is zero if unknown.
var Room = sync.OnceValue(func() (room int) {
	if fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err == nil {
		defer unix.Close(fd)
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, buffer)
		room, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	}
	return max(room, 0)
})

// takeOver returns a second descriptor of the socket. It forbids fragments, so
// that probes find the true MTU. The other settings only save time.
func takeOver(conn *net.UDPConn, ipv4 bool) (own int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	_, _ = conn.SetReadBuffer(buffer), conn.SetWriteBuffer(buffer)
	_ = sharePort("", "", raw) // a chance port must not keep a party from listening on it
	closed := raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1)
		if ipv4 {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
		} else {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
		}
		if err == nil {
			own, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	return own, errors.Join(closed, err)
}

// Send is a datagram.Sink. What the kernel refuses is lost, like any other packet.
func (s *Socket) Send(datagrams []byte, size int) {
	for run := range slices.Chunk(datagrams, maxSegments*size) {
		// Not every device lets the kernel cut a run.
		if errno := s.sendRun(run, size); errno != 0 && errno != unix.EAGAIN && len(run) > size {
			for datagram := range slices.Chunk(run, size) {
				_ = s.sendRun(datagram, size)
			}
		}
	}
}

func (s *Socket) sendRun(run []byte, size int) syscall.Errno {
	if len(run) <= size { // the kernel has less to read for this call
		_, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(&run[0])), uintptr(len(run)), 0, 0, 0)
		return errno
	}
	s.vector.Base = &run[0]
	s.vector.SetLen(len(run))
	binary.NativeEndian.PutUint16(s.segment.size[:], uint16(size))
	_, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&s.message)), 0)
	return errno
}

// lot is the memory for one recvmmsg.
type lot struct {
	messages [readsAtOnce]struct {
		unix.Msghdr
		length uint32
	}
	vectors  [readsAtOnce]unix.Iovec
	segments [readsAtOnce]segmentOption
	buffers  *[readsAtOnce][1 << 16]byte
}

// spareLots keeps a lot for each of a few threads that read at once. A sync.Pool would
// drop them, at random under the race detector, and each takes a megabyte to make.
var spareLots [4]atomic.Pointer[lot]

func takeLot() *lot {
	for i := range spareLots {
		in := spareLots[i].Swap(nil)
		if in != nil {
			return in
		}
	}
	return newLot()
}

// release puts a lot where it is taken first, while it is still in the cache.
func (in *lot) release() {
	for i := range spareLots {
		if spareLots[i].CompareAndSwap(nil, in) {
			return
		}
	}
}

func newLot() *lot {
	in := &lot{buffers: new([readsAtOnce][1 << 16]byte)}
	for i := range in.messages {
		m := &in.messages[i]
		m.Iov, m.Iovlen, m.Control = &in.vectors[i], 1, (*byte)(unsafe.Pointer(&in.segments[i]))
		m.Iov.Base = &in.buffers[i][0]
		m.Iov.SetLen(len(in.buffers[i]))
		m.SetControllen(unix.CmsgSpace(4))
	}
	return in
}

// Read lends receive some datagrams, and reports whether the socket may hold more. An
// error is news of an earlier datagram's fate, which the session learns in its own way.
func (s *Socket) Read(receive func(datagram []byte)) (more bool) {
	in := takeLot()
	defer in.release()
	n, _, errno := syscall.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&in.messages)), readsAtOnce, 0, 0, 0)
	if errno != 0 {
		return errno != unix.EAGAIN
	}
	for i := range n {
		m := &in.messages[i]
		size := int(m.length)
		if m.Controllen > 0 { // the kernel joined a run
			size = int(binary.NativeEndian.Uint32(in.segments[i].size[:]))
		}
		for datagram := range slices.Chunk(in.buffers[i][:m.length], max(size, 1)) {
			receive(datagram)
		}
		m.SetControllen(unix.CmsgSpace(4))
	}
	return n == readsAtOnce
}
