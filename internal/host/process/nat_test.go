package process_test

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// nat relays datagrams between each dialer and a listener, from a port of its own.
type nat struct {
	// era counts the times that it has forgotten its ports.
	era atomic.Int32
	// With stale, the entries that it has forgotten stay and swallow their packets.
	stale bool
}

func (n *nat) relay(inside *net.UDPConn, to string) {
	type mapping struct {
		from netip.AddrPort
		era  int32
	}
	ports := map[mapping]net.Conn{}
	for b := make([]byte, 1300); ; {
		size, from, err := inside.ReadFromUDPAddrPort(b)
		if err != nil {
			return
		}
		m := mapping{from, n.era.Load()}
		if n.stale && m.era > 0 && ports[mapping{from, 0}] != nil {
			continue
		}
		if ports[m] == nil {
			outside := must(net.Dial("udp", to))
			defer outside.Close()
			ports[m] = outside
			go func() {
				b := make([]byte, 1300)
				for size, err := outside.Read(b); err == nil && m.era == n.era.Load(); size, err = outside.Read(b) {
					_, _ = inside.WriteToUDPAddrPort(b[:size], m.from)
				}
			}()
		}
		_, _ = ports[m].Write(b[:size])
	}
}

func TestAListenerFollowsADialerToANewPort(t *testing.T) { crossNAT(t, new(nat)) }

func TestADialerGetsPastAStaleNATEntry(t *testing.T) { crossNAT(t, &nat{stale: true}) }

func crossNAT(t *testing.T, n *nat) {
	t.Parallel()
	c := newCluster()
	a, b := startNode(t, c, ident.Peer{Coordinator: 1}), startNode(t, c, ident.Peer{Party: 2})
	address, inside := "", (*net.UDPConn)(nil)
	for inside == nil { // until the TCP port is free for UDP too
		address = startBlackHole(t, b.address).address
		inside, _ = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	}
	defer inside.Close()
	go n.relay(inside, b.address)
	a.dial(b, address)
	linked(t, a, b)
	awaitDatagrams(t, a, b, 1232)
	n.era.Add(1)
	b.send(a, &wire.StatusQuery{Ticket: 1})
	next(t, a.inbox) // it can only have come over TCP
	awaitDatagrams(t, a, b, 1232)
	b.send(a, &wire.StatusQuery{Ticket: 2})
	if next(t, a.inbox).(*wire.StatusQuery).Ticket != 2 || len(a.down)+len(b.down) > 0 {
		t.Error("a message was repeated, or the link went down")
	}
}
