package transport_test

import (
	"crypto/rand"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/process"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/rig"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// end is a real process whose ticks the test gives.
type end struct {
	*process.Process
	*transport.Network
	self    ident.Peer
	address string

	downs   atomic.Int32
	receive func(wire.Message) // set in a step
}

func (*end) LinkUp(ident.Peer)                      {}
func (e *end) LinkDown(ident.Peer)                  { e.downs.Add(1) }
func (e *end) Receive(_ ident.Peer, m wire.Message) { e.receive(m) }

func (e *end) send(to *end, m wire.Message) { e.Step(func() { e.Process.Send(to.self, m) }) }

func (e *end) onUDP(to *end) (is bool) {
	e.Step(func() { is = e.Process.Path(to.self).Datagram > 0 })
	return is
}

func startEnd(t *testing.T, c *fixture.Cluster, party ident.Party) *end {
	credentials, err := transport.NewCredentials(c.Parties[party-1])
	if err != nil {
		t.Fatal(err)
	}
	tcp, udp, err := rig.ListenBoth("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	udp.Close()
	e := &end{self: ident.Peer{Party: party}, address: tcp.Addr().String()}
	e.receive = func(m wire.Message) { t.Errorf("a message of type %d came", m.Type()) }
	rand.Read(e.self.Incarnation[:])
	log := slog.New(slog.DiscardHandler)
	e.Network = transport.New(e.self, credentials, c.Manifest, log)
	e.Process = process.New(e.Network, log)
	e.Start(e.Process, e)
	e.StopTicks()
	e.Serve(tcp)
	t.Cleanup(func() {
		e.Close()
		e.Stop()
	})
	return e
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

func startPair(t *testing.T) (a, b *end) {
	c, err := fixture.New(rand.Reader, 2, 3, 1, frost.RFC9591)
	if err != nil {
		t.Fatal(err)
	}
	a, b = startEnd(t, c, 1), startEnd(t, c, 2)
	a.Update(c.Manifest, []transport.Target{{Party: 2, Address: b.address}})
	b.Update(c.Manifest, []transport.Target{{Party: 1, Address: a.address}})
	eventually(t, "both ends took UDP", func() bool { return a.onUDP(b) && b.onUDP(a) })
	a.downs.Store(0) // of a handshake that the dialer, on a slow machine, had given up
	b.downs.Store(0)
	return a, b
}

// No tick comes until each end has heard what would carry it past that tick.
func TestIdleLinkStaysUp(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	for range 2 * transport.SilentTicks {
		time.Sleep(transport.TickLength)
		eventually(t, "a keep-alive came", func() bool { return max(a.Silence(), b.Silence()) < transport.SilentTicks-1 })
		a.Tick()
		b.Tick()
	}
	if a.downs.Load()+b.downs.Load() > 0 || !a.onUDP(b) || !b.onUDP(a) {
		t.Error("the link did not stay as it was")
	}
}

func TestIdleConnectionsRestOnlyWhileThePeerIsHeard(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	eventually(t, "both bulk connections rested", func() bool {
		if a.Silence() < 2 {
			a.Tick()
		}
		if b.Silence() < 2 {
			b.Tick()
		}
		return a.Resting() == 2
	})
	stalled := make(chan struct{})
	resume := make(chan struct{})
	defer close(resume)
	b.Loop().NewAlarm(func() { close(stalled); <-resume }).Set(0)
	<-stalled
	eventually(t, "they woke", func() bool {
		a.Tick()
		return a.Resting() == 0
	})
	if a.downs.Load() > 0 {
		t.Error("they rested until the link was given up")
	}
}

// The stall lasts for a second of the other end's ticks, and of real time at least.
func TestAStalledMachineKeepsItsLinkOnUDP(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	stalled, resume := make(chan struct{}), make(chan struct{})
	defer close(resume)
	b.Step(func() {
		b.receive = func(m wire.Message) {
			if m.Type() == wire.TypeStatusQuery {
				close(stalled)
				<-resume // most likely on the loop
			}
		}
	})
	a.send(b, &wire.StatusQuery{})
	<-stalled
	const pause = 10 * time.Millisecond
	for elapsed := pause; elapsed <= time.Second; elapsed += pause {
		a.send(b, &wire.StatusReply{JSON: make([]byte, 150_000)})
		time.Sleep(pause)
		if elapsed%transport.TickLength == 0 {
			a.Tick()
		}
		if !a.onUDP(b) {
			t.Fatal("it left UDP")
		}
	}
}
