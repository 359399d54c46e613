package links

import (
	"net/netip"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/testing/packets"
)

// cable is the packets' path from a process to whichever copy of a party it reaches.
type cable struct {
	*packets.Path
	dialer, party *End
}

// lay puts a cable in front of a route's listener.
func (n *Net) lay(dialer *End, route config.Route) (config.Route, error) {
	path, err := n.cfg.Packets.Path()
	if err != nil {
		return route, err
	}
	c := cable{path, dialer, n.parties[ident.Peer{Cell: route.Cell, Party: route.Party}]}
	n.cables = append(n.cables, c)
	n.condition(c)
	route.Address = netip.AddrPortFrom(path.Far, netip.MustParseAddrPort(route.Address).Port()).String()
	return route, nil
}

func (n *Net) condition(c cable) {
	party := c.dialer.view(c.party)
	if party == nil {
		party = c.party // the harness will hang up
	}
	out, back := n.path(c.dialer, party), n.path(party, c.dialer)
	c.Out.Set(packets.Conditions{Delay: out.delay, Loss: out.loss, UDPLoss: out.udpLoss})
	c.Back.Set(packets.Conditions{Delay: back.delay, Loss: back.loss, UDPLoss: back.udpLoss})
}

// Carried is what the nodes have put on the packet network, with headers, parity and repeats.
type Carried struct {
	Bytes, BetweenSites, UDP int64
	packets.Errors
}

// Carried returns the totals so far. Without a packet network, it knows only the datagrams' payload.
func (n *Net) Carried() (total Carried) {
	if n.cfg.Packets == nil {
		return Carried{UDP: n.forwarded.Load()}
	}
	total.Errors = n.cfg.Packets.Errors()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.cables {
		out, back := c.Out.Counts(), c.Back.Counts()
		total.Bytes, total.UDP = total.Bytes+out.Bytes+back.Bytes, total.UDP+out.UDPBytes+back.UDPBytes
		if n.cfg.Sites.Apart(c.dialer.Node, c.party.Node) {
			total.BetweenSites += out.Bytes + back.Bytes
		}
	}
	return total
}
