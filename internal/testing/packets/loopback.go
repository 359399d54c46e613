package packets

import (
	"encoding/binary"
	"net/netip"
)

var loopback = netip.MustParseAddr("127.0.0.1")

const (
	protocolTCP   = 6
	ipChecksumAt  = 10
	tcpChecksumAt = 16 // from the end of the IP header
)

// PathToLoopback returns a new path whose Far address leads to 127.0.0.1, for a
// server that listens nowhere else. It carries only TCP.
func (n *Network) PathToLoopback() (*Path, error) {
	if err := routeLoopback(); err != nil {
		return nil, err
	}
	return n.pathTo(loopback)
}

// replaceHost changes one address of a TCP packet, and mends its checksums (RFC 1624).
// It reports false for any other packet.
func replaceHost(packet []byte, addressAt int, host netip.Addr) bool {
	tcpChecksum := int(packet[0]&0xf)*4 + tcpChecksumAt
	if packet[protocolAt] != protocolTCP || len(packet) < tcpChecksum+2 {
		return false
	}
	before := binary.BigEndian.Uint32(packet[addressAt:])
	*(*[4]byte)(packet[addressAt:]) = host.As4()
	after := binary.BigEndian.Uint32(packet[addressAt:])
	for _, at := range [...]int{ipChecksumAt, tcpChecksum} {
		sum := uint64(^binary.BigEndian.Uint16(packet[at:])) + uint64(^before) + uint64(after)
		for sum > 0xffff {
			sum = sum>>16 + sum&0xffff
		}
		binary.BigEndian.PutUint16(packet[at:], ^uint16(sum))
	}
	return true
}
