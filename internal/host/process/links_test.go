package process_test

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

func TestOrderIsKeptWithinAClass(t *testing.T) {
	a, b := startPair(t)
	const senders, each = 4, 500
	body := func(n int) []byte {
		if n%200 == 0 {
			return bytes.Repeat([]byte{byte(n)}, 700_000) // too much for a step's own goroutine
		}
		return bytes.Repeat([]byte{byte(n)}, n%3000)
	}
	var urgent, bulk int
	done := make(chan bool, 1)
	b.Step(func() {
		b.receive = func(_ ident.Peer, m wire.Message) {
			switch m := m.(type) {
			case *wire.StatusReply:
				if urgent++; int(m.Ticket) != urgent || !bytes.Equal(m.JSON, body(urgent)) {
					t.Errorf("urgent message %d is wrong", urgent)
				}
			case *wire.PolicyCopy:
				if bulk++; !bytes.Equal(m.Signed, body(bulk)) {
					t.Errorf("bulk message %d is wrong", bulk)
				}
			}
			if urgent+bulk == 2*senders*each {
				done <- true
			}
		}
	})
	sent := 0
	for range senders {
		go func() {
			for range each {
				a.Step(func() {
					sent++
					a.Send(b.self, &wire.PolicyCopy{Signed: body(sent)})
					a.Send(b.self, &wire.StatusReply{Ticket: wire.Ticket(sent), JSON: body(sent)})
				})
			}
		}()
	}
	next(t, done)
}

func TestClonesHaveLinksOfTheirOwn(t *testing.T) {
	original, b := startPair(t)
	clone := startNode(t, b.cluster, ident.Peer{Party: 1})
	clone.dial(b, b.address)
	linked(t, clone, b)
	b.send(clone, &wire.StatusQuery{Ticket: 1})
	b.send(original, &wire.StatusQuery{Ticket: 2})
	if next(t, clone.inbox).(*wire.StatusQuery).Ticket != 1 || next(t, original.inbox).(*wire.StatusQuery).Ticket != 2 {
		t.Error("a message went to the wrong incarnation")
	}
	clone.close()
	if gone := next(t, b.down); gone != clone.self {
		t.Errorf("lost %v, want %v", gone, clone.self)
	}
}

func TestSendToAStalledPeerResetsTheLink(t *testing.T) {
	a, b := startPair(t)
	stalled, release := make(chan bool), make(chan bool)
	go b.Step(func() { stalled <- true; <-release })
	<-stalled
	for range 200 {
		a.send(b, &wire.StatusReply{JSON: make([]byte, 1<<20)})
	}
	next(t, a.down)
	b.receive = func(ident.Peer, wire.Message) {}
	close(release)
	next(t, a.up)
}

func TestAPathShowsTheLargeFindingsThatWait(t *testing.T) {
	c := newCluster()
	a, b := startNode(t, c, ident.Peer{Coordinator: 1}), startNode(t, c, ident.Peer{Party: 2})
	a.dial(b, b.address)
	linked(t, a, b)
	stalled, release := make(chan bool), make(chan bool)
	defer close(release)
	go a.Step(func() { a.receive = func(ident.Peer, wire.Message) {}; stalled <- true; <-release })
	<-stalled
	large := &wire.LargeFindings{Findings: wire.Findings{Findings: []wire.Finding{{Verdict: wire.Settled, Result: &wire.Result{Message: make([]byte, ident.MaxMessage)}}}}}
	paths := make(chan host.Path, 1)
	for range 2000 {
		b.Step(func() { b.Send(a.self, large); paths <- b.Path(a.self) })
		if next(t, paths).UnsentLarge > 1<<20 {
			return
		}
		time.Sleep(time.Millisecond)
	}
	t.Error("it never showed them")
}

// blackHole relays connections. Those open while it is cut never carry another byte.
type blackHole struct {
	cut     atomic.Bool
	address string
}

func startBlackHole(t *testing.T, to string) *blackHole {
	l := listen()
	h := &blackHole{address: l.Addr().String()}
	var relays sync.WaitGroup
	t.Cleanup(func() { l.Close(); relays.Wait() })
	relay := func(dst, src net.Conn) {
		buf, dead := make([]byte, 1<<16), false
		for n, err := src.Read(buf); err == nil; n, err = src.Read(buf) {
			if dead = dead || h.cut.Load(); !dead {
				_, _ = dst.Write(buf[:n])
			}
		}
		if !dead {
			dst.Close()
		}
	}
	relays.Go(func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := net.Dial("tcp", to); err == nil {
				go relay(in, out)
				go relay(out, in)
			}
		}
	})
	return h
}

func TestSilentDeathIsNoticedAndHealed(t *testing.T) {
	t.Parallel()
	c := newCluster()
	a, b := startNode(t, c, ident.Peer{Coordinator: 1}), startNode(t, c, ident.Peer{Party: 2})
	hole := startBlackHole(t, b.address)
	a.dial(b, hole.address)
	linked(t, a, b)
	hole.cut.Store(true)
	next(t, a.down)
	next(t, b.down)
	time.Sleep(300 * time.Millisecond) // a handshake gets stuck too
	hole.cut.Store(false)
	linked(t, a, b)
	b.send(a, &wire.StatusQuery{})
	next(t, a.inbox)
}

func TestRemovedCoordinatorIsCutOff(t *testing.T) {
	c := newCluster()
	a, b := startNode(t, c, ident.Peer{Coordinator: 1}), startNode(t, c, ident.Peer{Party: 2})
	a.dial(b, b.address)
	linked(t, a, b)
	b.net.Update(must(c.Manifest.Revise(func(m *manifest.Contents) { m.Coordinators = nil })), nil)
	next(t, b.down)
	time.Sleep(300 * time.Millisecond)
	if len(b.up) != 0 {
		t.Error("it got back in")
	}
}

func TestOneIdentityHasFewConnections(t *testing.T) {
	c := newCluster()
	b := startNode(t, c, ident.Peer{Party: 2})
	for range 8 {
		a := startNode(t, c, ident.Peer{Party: 1})
		a.dial(b, b.address)
		linked(t, a, b)
	}
	startNode(t, c, ident.Peer{Party: 1}).dial(b, b.address)
	time.Sleep(300 * time.Millisecond)
	other := startNode(t, c, ident.Peer{Party: 3})
	other.dial(b, b.address)
	linked(t, other, b) // and not the ninth clone
}
