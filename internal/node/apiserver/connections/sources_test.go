package connections

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodOfHellosHoldsUpOnlyItsOwnSource(t *testing.T) {
	const handshake, flood = time.Millisecond, 500
	for name, flooder := range map[string]func(i int) netip.Addr{
		"one address": func(int) netip.Addr { return netip.MustParseAddr("::ffff:192.0.2.1") },
		"one IPv6 network": func(i int) netip.Addr {
			return netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 14: byte(i >> 8), 15: byte(i)})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := newFairTurnstile(2)
			shake := func(address netip.Addr, port int) time.Duration {
				begun := time.Now()
				if leave := gate.enter(net.TCPAddrFromAddrPort(netip.AddrPortFrom(address, uint16(port))), ReadTimeout); leave != nil {
					time.Sleep(handshake)
					leave()
				}
				return time.Since(begun)
			}
			var all sync.WaitGroup
			for i := range flood {
				all.Go(func() { shake(flooder(i), i) })
			}
			synctest.Wait()
			if took := shake(netip.MustParseAddr("::ffff:192.0.2.2"), 1); took < handshake || took > 3*handshake {
				t.Errorf("behind a flood from %s, a handshake took %v", name, took)
			}
			if all.Wait(); len(gate.sources) != 0 || gate.shared.free != 2 {
				t.Errorf("%d sources and %d turns are left", len(gate.sources), gate.shared.free)
			}
		})
	}
}
