package links

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tune makes a socket take runs whole, and drop what its path could carry only in fragments.
func tune(udp *net.UDPConn) error {
	const buffer = 4 << 20 // the kernel may grant less
	raw, err := udp.SyscallConn()
	if err != nil {
		return err
	}
	var set error
	err = raw.Control(func(fd uintptr) {
		set = errors.Join(
			unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1),
			unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE))
	})
	return errors.Join(err, set, udp.SetReadBuffer(buffer), udp.SetWriteBuffer(buffer))
}

// sizeOption is the control message that says how large the datagrams of a run are.
type sizeOption struct {
	unix.Cmsghdr
	size [8]byte
}

func (o *sizeOption) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(o)), unsafe.Sizeof(*o))
}

// room is the memory for one run.
type room struct {
	option sizeOption
	bytes  []byte
}

func newRoom() *room { return &room{bytes: make([]byte, 1<<16)} }

// read returns a run that is good until the next call.
func (r *room) read(udp *net.UDPConn) (run, netip.AddrPort, error) {
	n, optionLength, _, from, err := udp.ReadMsgUDPAddrPort(r.bytes, r.option.bytes())
	d := run{r.bytes[:max(n, 0)], max(n, 1)}
	if optionLength > 0 {
		d.size = int(binary.NativeEndian.Uint32(r.option.size[:]))
	}
	return d, from, err
}

// writeRun loses what the kernel refuses, as a network would. A connected socket takes no address.
func writeRun(udp *net.UDPConn, d run, to netip.AddrPort) {
	if len(d.bytes) > d.size {
		option := sizeOption{Cmsghdr: unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}}
		option.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(option.size[:], uint16(d.size))
		if _, _, err := udp.WriteMsgUDPAddrPort(d.bytes, option.bytes(), to); err == nil {
			return
		}
	}
	for one := range slices.Chunk(d.bytes, d.size) { // not every device lets the kernel cut a run
		_, _, _ = udp.WriteMsgUDPAddrPort(one, nil, to)
	}
}
