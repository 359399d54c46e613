//go:build !linux

package transport

import (
	"errors"
	"net"
	"net/netip"
)

// udpSocket exists only on Linux. Elsewhere links stay on TCP.
type udpSocket struct{ *net.UDPConn }

func socketRoom() int { return 0 }

func listenUDP(netip.AddrPort) (*net.UDPConn, error)  { return nil, errors.ErrUnsupported }
func dialUDP(_, _ netip.AddrPort) (*udpSocket, error) { return nil, errors.ErrUnsupported }

func (*udpSocket) send([]byte, int)            {}
func (*udpSocket) read(func([][]byte), func()) {}
