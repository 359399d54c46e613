//go:build !linux

package udp

import (
	"errors"
	"net"
	"net/netip"

	"keelway.example/oncesig/internal/host/loop"
)

// Socket exists only on Linux. Elsewhere links stay on TCP.
type Socket struct{}

func Room() int { return 0 }

func Listen(netip.AddrPort) (*net.UDPConn, error) { return nil, errors.ErrUnsupported }

func Dial(_, _ netip.AddrPort, _ *loop.Loop, _ func() bool) (*Socket, error) {
	return nil, errors.ErrUnsupported
}

func (*Socket) Send([]byte, int)       {}
func (*Socket) Read(func([]byte)) bool { return false }
func (*Socket) Close()                 {}
