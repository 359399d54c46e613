package transport

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	udpBuffer   = 4 << 20 // asked for; the kernel may grant less
	maxSegments = 64      // that the kernel cuts from one write
	readsAtOnce = 16
)

// udpSocket is connected to one peer. Like rawconn, it makes its calls without telling the runtime.
type udpSocket struct {
	*net.UDPConn
	raw syscall.RawConn

	// Used by one sender at a time.
	message unix.Msghdr
	vector  unix.Iovec
	segment segmentOption
	errno   syscall.Errno
	write   func(fd uintptr)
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

// listenUDP opens the socket that hears from addresses for which dialUDP has made none.
func listenUDP(at netip.AddrPort) (*net.UDPConn, error) {
	conn, err := (&net.ListenConfig{Control: sharePort}).ListenPacket(context.Background(), "udp", at.String())
	udp, _ := conn.(*net.UDPConn)
	return udp, err
}

// dialUDP connects from any port or, at a listener, from the listener's own.
// Each peer then has its own buffer and reader, which strangers cannot fill.
func dialUDP(from, to netip.AddrPort) (*udpSocket, error) {
	var dialer net.Dialer
	if from.IsValid() {
		dialer = net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(from), Control: sharePort}
	}
	conn, err := dialer.Dial("udp", to.String())
	if err != nil {
		return nil, err
	}
	s := &udpSocket{UDPConn: conn.(*net.UDPConn)}
	if s.raw, err = s.SyscallConn(); err == nil {
		err = s.tune(to.Addr().Is4())
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	s.message.Iov, s.message.Iovlen = &s.vector, 1
	s.segment.Level, s.segment.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	s.segment.SetLen(unix.CmsgLen(2))
	s.message.Control = (*byte)(unsafe.Pointer(&s.segment))
	s.write = func(fd uintptr) {
		_, _, s.errno = syscall.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&s.message)), 0)
	}
	return s, nil
}

// socketRoom is the buffer that the kernel grants, by default 416 KiB on many. It is zero if unknown.
var socketRoom = sync.OnceValue(func() (room int) {
	if fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err == nil {
		defer unix.Close(fd)
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, udpBuffer)
		room, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	}
	return max(room, 0)
})

// tune forbids fragments, so that probes find the true MTU. The rest only saves time.
func (s *udpSocket) tune(ipv4 bool) (err error) {
	_, _ = s.SetReadBuffer(udpBuffer), s.SetWriteBuffer(udpBuffer)
	_ = sharePort("", "", s.raw) // a chance port must not keep a party from listening on it
	_ = s.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1)
		if ipv4 {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
		} else {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
		}
	})
	return err
}

// send is a datagram.Sink. What the kernel refuses is lost, like any other packet.
func (s *udpSocket) send(datagrams []byte, size int) {
	for run := range slices.Chunk(datagrams, maxSegments*size) {
		// Not every device lets the kernel cut a run.
		if errno := s.sendRun(run, size); errno != 0 && errno != unix.EAGAIN && len(run) > size {
			for datagram := range slices.Chunk(run, size) {
				_ = s.sendRun(datagram, size)
			}
		}
	}
}

func (s *udpSocket) sendRun(run []byte, size int) syscall.Errno {
	s.vector.Base = &run[0]
	s.vector.SetLen(len(run))
	s.message.SetControllen(0)
	if len(run) > size {
		binary.NativeEndian.PutUint16(s.segment.size[:], uint16(size))
		s.message.SetControllen(unix.CmsgSpace(2))
	}
	_ = s.raw.Control(s.write)
	return s.errno
}

// inbox is the memory for one recvmmsg.
type inbox struct {
	messages [readsAtOnce]struct {
		unix.Msghdr
		length uint32
	}
	vectors   [readsAtOnce]unix.Iovec
	segments  [readsAtOnce]segmentOption
	datagrams [][]byte
	buffers   *[readsAtOnce][1 << 16]byte
}

var inboxes = sync.Pool{New: func() any {
	in := &inbox{buffers: new([readsAtOnce][1 << 16]byte)}
	for i := range in.messages {
		m := &in.messages[i]
		m.Iov, m.Iovlen, m.Control = &in.vectors[i], 1, (*byte)(unsafe.Pointer(&in.segments[i]))
		m.Iov.Base = &in.buffers[i][0]
		m.Iov.SetLen(len(in.buffers[i]))
	}
	return in
}}

// fill reports whether the socket may hold more. An error is news of an earlier
// datagram's fate, which the session learns in its own way.
func (in *inbox) fill(fd uintptr) (more bool) {
	in.datagrams = in.datagrams[:0]
	for i := range in.messages {
		in.messages[i].SetControllen(unix.CmsgSpace(4))
	}
	n, _, errno := syscall.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&in.messages)), readsAtOnce, 0, 0, 0)
	if errno != 0 {
		return errno != unix.EAGAIN
	}
	for i, m := range in.messages[:n] {
		size := int(m.length)
		if m.Controllen > 0 { // the kernel joined a run
			size = int(binary.NativeEndian.Uint32(in.segments[i].size[:]))
		}
		in.datagrams = slices.AppendSeq(in.datagrams, slices.Chunk(in.buffers[i][:m.length], max(size, 1)))
	}
	return n == readsAtOnce
}

// read runs until the socket is closed. It lends each lot of datagrams to
// receive, and then calls deliver, which may take long. Close waits for both.
func (s *udpSocket) read(receive func(datagrams [][]byte), deliver func()) {
	// Waiting inside one call of Read keeps the poller's word that more has come,
	// and so saves a system call that would find nothing.
	lot := func(fd uintptr) (more bool) {
		in := inboxes.Get().(*inbox)
		more = in.fill(fd)
		some := len(in.datagrams) > 0
		if some {
			receive(in.datagrams)
		}
		if inboxes.Put(in); some {
			deliver()
		}
		return more
	}
	for s.raw.Read(lot) == nil {
	}
}
