// Package links is the network between nodes. It holds every secret, so it ends
// TLS on each link, shows every message to an observer, whether it travels in a
// frame or in datagrams, and then delays, holds, drops or reroutes it as the workload's sites and faults say.
package links

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/packets"
	"keelway.example/oncesig/internal/testing/rig"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// Observer sees messages in the clear, on many goroutines. It must not keep them.
type Observer interface {
	// Sent sees every message that leaves a process, before it is passed on.
	Sent(from, to ident.Peer, message []byte)
	// Delivered sees it again just before its recipient can.
	Delivered(from, to ident.Peer, message []byte)
}

// Config describes a network.
type Config struct {
	Cluster  *fixture.Cluster
	Sites    *workload.Cluster
	Observer Observer
	// Forge, if set, sees each message as Delivered does. What it returns goes back
	// to the sender at once, as if the recipient had answered. Unless the network is Direct,
	// the sender gets it before any true answer.
	Forge func(from ident.Peer, message []byte) (answer []byte)
	Seed  uint64
	// Direct forwards on the reading goroutine, which is cheaper. It is for
	// networks without sites or faults.
	Direct bool
	// Packets, if set, carries each connection from its dialer to the harness, which
	// then stands beside the party and forwards at once. Sites and faults act on
	// its packets.
	Packets *packets.Network
}

// End is an original node or a clone.
type End struct {
	Node    workload.Node
	Address string // where a party listens
	// A clone has these.
	Original *End
	Fork     *workload.Occurrence

	clones    []*End // live ones, oldest first
	listeners []io.Closer
}

// Net is safe for concurrent use.
type Net struct {
	cfg         Config
	manifest    *manifest.Manifest
	credentials map[ident.Peer]*transport.Credentials // by party or coordinator number alone
	forwarders  sync.Map                              // by datagram.ID
	misled      misled
	turns       turns
	forwarded   atomic.Int64 // bytes of datagrams

	mu      sync.Mutex
	parties map[ident.Peer]*End
	ends    []*End
	cables  []cable
	imposed []*workload.Occurrence
	pairs   map[*pair]bool
	serial  uint64
	routes  int
	lossy   bool
	closed  bool
	running sync.WaitGroup
}

// New returns a network without nodes.
func New(cfg Config) (*Net, error) {
	n := &Net{
		cfg: cfg, manifest: cfg.Cluster.Manifest,
		credentials: map[ident.Peer]*transport.Credentials{}, parties: map[ident.Peer]*End{}, pairs: map[*pair]bool{},
	}
	n.turns.free = max(1, runtime.GOMAXPROCS(0)/2)
	n.cfg.Direct = cfg.Direct || cfg.Packets != nil
	var errs []error
	add := func(who ident.Peer, s transport.Secret) {
		c, err := transport.NewCredentials(s)
		n.credentials[who], errs = c, append(errs, err)
	}
	for _, s := range cfg.Cluster.Parties {
		add(ident.Peer{Party: s.Number}, s)
	}
	for _, s := range cfg.Cluster.Coordinators {
		add(ident.Peer{Coordinator: s.Number}, s)
	}
	return n, errors.Join(errs...)
}

// Targets lists the parties that a node dials.
func Targets(m *manifest.Manifest, node ident.Peer) []transport.Target {
	if node.IsParty() {
		return transport.Targets(m, node)
	}
	var targets []transport.Target
	for _, cell := range m.Cells {
		node.Cell = cell.Number
		targets = append(targets, transport.Targets(m, node)...)
	}
	return targets
}

// AddParty says where an original party listens. It precedes any Listen for that party.
func (n *Net) AddParty(cell ident.Cell, e *End) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.parties[ident.Peer{Cell: cell, Party: ident.Party(e.Node.Number)}] = e
}

// Listen accepts e's connections to one party. It returns the route with the
// address that it got, which differs if the port was 0.
func (n *Net) Listen(e *End, route config.Route) (config.Route, error) {
	if n.cfg.Packets != nil {
		route.Address = netip.AddrPortFrom(packets.FarHost, 0).String()
	}
	l, front, err := rig.ListenBoth(route.Address)
	if err != nil {
		return route, err
	}
	if err := tune(front); err != nil {
		return route, errors.Join(err, l.Close(), front.Close())
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if e.listeners = append(e.listeners, l, front); len(e.listeners) == 2 {
		n.ends = append(n.ends, e)
	}
	n.routes++
	rank := n.routes
	n.running.Go(func() { n.serveDatagrams(front) })
	n.running.Go(func() {
		for {
			conn, err := l.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				time.Sleep(10 * time.Millisecond) // out of descriptors, for now
				continue
			}
			n.running.Go(func() { n.serve(e, ident.Peer{Cell: route.Cell, Party: route.Party}, rank, conn) })
		}
	})
	if route.Address = l.Addr().String(); n.cfg.Packets != nil {
		return n.lay(e, route)
	}
	return route, nil
}

// change applies an edit, and then brings every connection into line with it.
func (n *Net) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	for p := range n.pairs {
		if n.closed || !linked(p.dialer, p.listener) {
			p.sever()
		}
		p.out.setPath(n.imitated(p.dialer, p.listener))
		p.back.setPath(n.imitated(p.listener, p.dialer))
	}
	for _, c := range n.cables {
		n.condition(c)
	}
}

// AddClone makes the nodes that a clone serves reconnect to it.
func (n *Net) AddClone(e *End) {
	n.change(func() { e.Original.clones = append(e.Original.clones, e) })
}

// RemoveClone restores the routes.
func (n *Net) RemoveClone(e *End) {
	n.change(func() {
		e.Original.clones = slices.DeleteFunc(e.Original.clones, func(c *End) bool { return c == e })
		e.closeListeners()
	})
}

// BeginLoss starts the loss of the workload's network.
func (n *Net) BeginLoss() { n.change(func() { n.lossy = true }) }

// Impose starts a fault that acts on links.
func (n *Net) Impose(o *workload.Occurrence) { n.change(func() { n.imposed = append(n.imposed, o) }) }

// Lift ends it.
func (n *Net) Lift(o *workload.Occurrence) {
	n.change(func() { n.imposed = slices.DeleteFunc(n.imposed, func(i *workload.Occurrence) bool { return i == o }) })
}

// Close returns once the observer has been called for the last time.
func (n *Net) Close() {
	n.change(func() {
		n.closed = true
		for _, e := range n.ends {
			e.closeListeners()
		}
	})
	n.running.Wait()
}

func (e *End) closeListeners() {
	for _, l := range e.listeners {
		l.Close()
	}
}

func (e *End) original() *End {
	if e.Original != nil {
		return e.Original
	}
	return e
}

// view is the process that e reaches when it asks for a node, or nil. A clone
// reaches the nodes that it serves or shares, and other clones that serve one of those.
func (e *End) view(node *End) *End {
	if e.Fork != nil && (e.Fork.Serves.Has(node.Node) || e.Fork.Shares.Has(node.Node)) {
		return node
	}
	for _, clone := range slices.Backward(node.clones) {
		if e.Fork == nil && clone.Fork.Serves.Has(e.Node) ||
			e.Fork != nil && (e.Fork == clone.Fork || slices.ContainsFunc(e.Fork.Serves, clone.Fork.Serves.Has)) {
			return clone
		}
	}
	if e.Fork != nil {
		return nil
	}
	return node
}

func linked(a, b *End) bool {
	return b != nil && a.view(b.original()) == b && (b.view(a.original()) == a || a.Fork != nil && a.Fork.Shares.Has(b.Node))
}

// side is e's place in a partition, or -1.
func (e *End) side(sides []workload.Nodes) int {
	node := e.Node
	if e.Fork != nil && len(e.Fork.Serves) > 0 && len(e.Fork.Shares) == 0 {
		node = e.Fork.Serves[0]
	}
	return slices.IndexFunc(sides, func(side workload.Nodes) bool { return side.Has(node) })
}

// path is what happens to packets from one process to another.
type path struct {
	delay     time.Duration
	roundTrip time.Duration
	loss      float64 // 1 while it is cut
	udpLoss   float64 // on top of that
}

// imitated is the part of a path that no packet network provides.
func (n *Net) imitated(from, to *End) path {
	if n.cfg.Packets != nil {
		return path{}
	}
	return n.path(from, to)
}

func (n *Net) path(from, to *End) path {
	p := path{roundTrip: n.cfg.Sites.RoundTrip(from.Node, to.Node)}
	p.delay = p.roundTrip / 2
	if network := n.cfg.Sites.Network; network != nil && n.lossy && n.cfg.Sites.Apart(from.Node, to.Node) {
		p.loss = network.Loss
	}
	hit := func(o *workload.Occurrence, by workload.Verb, e *End) bool {
		return o.Do == by && e.Fork == nil && o.On.Has(e.Node)
	}
	for _, o := range n.imposed {
		if a, b := from.side(o.Sides), to.side(o.Sides); a >= 0 && b >= 0 && (a < b || a > b && !o.OneWay) {
			p.loss = 1
		}
		if hit(o, workload.SlowLink, from) {
			p.delay, p.roundTrip = p.delay+o.Delay.Duration(), p.roundTrip+o.Delay.Duration()
			p.loss = 1 - (1-p.loss)*(1-*o.Loss)
		}
		if hit(o, workload.BlockUDP, from) || hit(o, workload.BlockUDP, to) {
			p.udpLoss = 1 - (1-p.udpLoss)*(1-*o.Loss)
		}
		if hit(o, workload.SlowLink, to) {
			p.roundTrip += o.Delay.Duration()
		}
	}
	return p
}
