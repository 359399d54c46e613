//go:build !linux

package transport

import (
	"errors"
	"net"
	"net/netip"

	"keelway.example/oncesig/internal/host/loop"
)

// udpSocket exists only on Linux. Elsewhere links stay on TCP.
type udpSocket struct{}

func socketRoom() int { return 0 }

func listenUDP(netip.AddrPort) (*net.UDPConn, error) { return nil, errors.ErrUnsupported }

func dialUDP(_, _ netip.AddrPort, _ *loop.Loop, _ bool, _ func() bool) (*udpSocket, error) {
	return nil, errors.ErrUnsupported
}

func (*udpSocket) send([]byte, int)       {}
func (*udpSocket) read(func([]byte)) bool { return false }
func (*udpSocket) close()                 {}
