//go:build !linux

package links

import (
	"net"
	"net/netip"
)

// Outside Linux, nodes send no datagrams.

func tune(*net.UDPConn) error { return nil }

type room struct{}

func newRoom() *room { return &room{} }

func (*room) read(udp *net.UDPConn) (run, netip.AddrPort, error) {
	_, from, err := udp.ReadFromUDPAddrPort(nil)
	return run{size: 1}, from, err
}

func writeRun(*net.UDPConn, run, netip.AddrPort) {}
