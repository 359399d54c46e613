package process_test

import (
	"crypto/rand"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/process"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// patience bounds a wait for something that must happen. It measures nothing.
const patience = 20 * time.Second

// node is a process whose machine reports to the test.
type node struct {
	*process.Process
	self     ident.Peer
	cluster  *fixture.Cluster
	net      *transport.Network
	address  string
	up, down chan ident.Peer
	inbox    chan wire.Message
	receive  func(ident.Peer, wire.Message) // replaces the inbox; set in a step
	close    func()
}

func (n *node) LinkUp(p ident.Peer)   { n.up <- p }
func (n *node) LinkDown(p ident.Peer) { n.down <- p }
func (n *node) Receive(from ident.Peer, m wire.Message) {
	if n.receive != nil {
		n.receive(from, m)
		return
	}
	n.inbox <- m
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newCluster() *fixture.Cluster { return must(fixture.New(rand.Reader, 2, 3, 1, frost.RFC9591)) }

// listen takes a port that is free for UDP too.
func listen() *net.TCPListener {
	for {
		l := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		if twin, err := net.ListenPacket("udp", l.Addr().String()); err == nil {
			twin.Close()
			return l
		}
		l.Close()
	}
}

func startNode(t testing.TB, c *fixture.Cluster, self ident.Peer) *node {
	return startNodeOn(t, c, self, listen())
}

func startNodeOn(t testing.TB, c *fixture.Cluster, self ident.Peer, l *net.TCPListener) *node {
	var secret transport.Secret = c.Coordinators[0]
	if self.IsParty() {
		secret = c.Parties[self.Party-1]
	}
	rand.Read(self.Incarnation[:])
	log := slog.New(slog.DiscardHandler)
	n := &node{
		self: self, cluster: c, address: l.Addr().String(),
		net: transport.New(self, must(transport.NewCredentials(secret)), c.Manifest, log),
		up:  make(chan ident.Peer, 100), down: make(chan ident.Peer, 100), inbox: make(chan wire.Message, 100),
	}
	n.Process = process.New(n.net, log)
	n.net.Start(n, n)
	n.net.Serve(l)
	n.close = sync.OnceFunc(func() {
		n.net.Close()
		n.Stop()
	})
	t.Cleanup(n.close)
	return n
}

func (n *node) dial(to *node, address string) {
	n.net.Update(n.cluster.Manifest, []transport.Target{{Cell: to.self.Cell, Party: to.self.Party, Address: address}})
}

func (n *node) send(to *node, m wire.Message) { n.Step(func() { n.Send(to.self, m) }) }

func next[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("it never happened")
		panic("unreachable")
	}
}

func linked(t testing.TB, a, b *node) {
	t.Helper()
	if atA, atB := next(t, a.up), next(t, b.up); atA != b.self || atB != a.self {
		t.Fatalf("%v and %v know each other as %v and %v", a.self, b.self, atB, atA)
	}
}

func startPair(t testing.TB) (a, b *node) {
	c := newCluster()
	a, b = startNode(t, c, ident.Peer{Party: 1}), startNode(t, c, ident.Peer{Party: 2})
	a.dial(b, b.address)
	b.dial(a, a.address)
	linked(t, a, b)
	return a, b
}
