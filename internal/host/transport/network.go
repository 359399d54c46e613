// Package transport carries wire messages between processes, over mutual
// TLS 1.3 that is pinned to the manifest.
//
// A dial is one connection for each class of message, and both ends send on them.
// A link is all the connections to one incarnation of a peer. It sends each class
// on its oldest connection, so order is kept within a class; when a connection
// breaks, what was in it is lost. A connection's messages travel in the packets of
// package datagram: by UDP, or else by TLS and, once that is busy, by pipes.
//
// A link also guarantees these:
//
//   - A message arrives as it was sent. A host that clones a process's memory cannot join two copies'
//     packets into a new message. Cloning repeats no nonce of the packets either.
//   - Messages arrive once and in order while a connection lasts. A silent one is closed after about
//     1.5 s, and dialed again.
//   - Urgent messages wait behind nothing large, and an idle link may send 130 Mbit/s at once.
//   - Random loss seldom costs time, since a link adds parity packets from which lost ones are
//     rebuilt. A burst of loss costs a round trip.
//   - A full path is shared. A link slows down when it sees a long queue, or loss that it causes.
//   - A peer's address gets only small packets until it has answered one.
//
// If several processes run with one node's secret, as in a fork, a party accepts links from up to
// eight of them. If a name has several addresses, each is tried in turn.
package transport

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/host/datagram"
	"keelway.example/oncesig/internal/host/loop"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

var (
	errLinkDown = errors.New("another of the link's connections is gone")
	errTooMany  = errors.New("too many connections from one identity")
)

// link is the connections to one peer, oldest first in each class.
type link struct {
	peer  ident.Peer
	conns [][]*conn // by class
	up    bool
	ready chan struct{} // closed once up
	sound int           // ticks since there was any sign of trouble
}

// Turn runs a machine's steps, in the order in which they are asked for. Each
// must end by calling TakeOutbox and flushing the result.
type Turn interface {
	// Step returns once f has run.
	Step(f func())
	// Leave only asks for f. Its caller is the loop, or goes on to call Run.
	Leave(f func())
	// Run runs the steps that wait, unless somebody else is doing so.
	Run()
	// Loop is what wakes for the machine's sockets and timers.
	Loop() *loop.Loop
}

// Network is one process's links within one cell.
type Network struct {
	self        ident.Peer
	credentials *Credentials
	log         *slog.Logger
	loss        datagram.SharedLoss
	answer      Answerer
	manifest    atomic.Pointer[manifest.Manifest]
	complained  atomic.Int64 // when a refused handshake was last logged
	holdUp      atomic.Pointer[holdUp]

	sessions sync.Map // datagram.ID to *datagrams, for accepted connections

	ctx     context.Context
	cancel  context.CancelFunc
	running console.Group

	turn    Turn
	machine host.Machine

	// Used only in steps.
	links    map[ident.Peer]*link
	recent   [32]*link          // some that are up, by their peer's number, which is quicker than hashing
	accepted map[ident.Peer]int // by identity
	dialers  map[Target]context.CancelFunc
	outbox   Outbox
	results  []byte // scratch
	ticker   *loop.Alarm
}

// New returns a network that has no links until Start.
func New(self ident.Peer, credentials *Credentials, m *manifest.Manifest, log *slog.Logger) *Network {
	n := &Network{
		self: self, credentials: credentials, log: log,
		links: map[ident.Peer]*link{}, accepted: map[ident.Peer]int{}, dialers: map[Target]context.CancelFunc{},
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.manifest.Store(m)
	return n
}

// Start names the machine and the way to take its turn. It precedes Serve and Update.
func (n *Network) Start(turn Turn, machine host.Machine) {
	n.turn, n.machine = turn, machine
	sweep := n.sweep
	n.ticker = turn.Loop().NewAlarm(func() { turn.Leave(sweep); turn.Run() })
	n.ticker.Set(0)
}

// Update sets whom to accept and whom to dial. Links to processes that m no
// longer lists are cut. It is not to be called from a step.
func (n *Network) Update(m *manifest.Manifest, targets []Target) {
	n.turn.Step(func() {
		n.manifest.Store(m)
		for t, stop := range n.dialers {
			if !slices.Contains(targets, t) {
				stop()
				delete(n.dialers, t)
			}
		}
		for _, t := range targets {
			if n.dialers[t] == nil {
				ctx, stop := context.WithCancel(n.ctx)
				n.dialers[t] = stop
				n.running.Go(func() { n.keepDialing(ctx, t) })
			}
		}
		n.eachConn(func(c *conn) {
			if err := n.admit(c); err != nil {
				c.fail(err)
			}
		})
	})
}

// Close gives what was sent a moment to arrive, ends every connection and waits for the network's goroutines.
func (n *Network) Close() {
	var conns []*conn
	if n.turn != nil && n.ctx.Err() == nil {
		n.turn.Step(func() { n.eachConn(func(c *conn) { conns = append(conns, c) }) })
	}
	patience, giveUp := context.WithTimeout(n.ctx, lastWords)
	defer giveUp()
	var checks []func() bool
	for _, c := range conns {
		for c.flushDue() && pause(patience, time.Millisecond) {
		}
		checks = append(checks, c.datagrams.sent())
	}
	for _, arrived := range checks {
		for !arrived() && pause(patience, time.Millisecond) {
		}
	}
	n.cancel()
	n.running.Wait()
}

// linkTo returns the link to an incarnation, if it is up.
func (n *Network) linkTo(peer ident.Peer) *link {
	recent := &n.recent[(uint(peer.Party)-uint(peer.Coordinator))%uint(len(n.recent))]
	if l := *recent; l != nil && l.peer == peer {
		return l
	}
	l := n.links[peer]
	if l == nil || !l.up {
		return nil
	}
	*recent = l
	return l
}

// Send queues m if the link to that very incarnation is up. It is for steps.
func (n *Network) Send(to ident.Peer, m wire.Message) {
	l := n.linkTo(to)
	if l == nil {
		return
	}
	c := l.conns[classOf(m.Type(), Class(len(l.conns)))][0]
	if c.class == Results && m.Type() == wire.TypePublish {
		n.sendResults(l, m)
	} else {
		n.sendOn(c, m)
	}
}

// sendResults lets a few results share the urgent connection's packets and acknowledgements, unless it is behind.
func (n *Network) sendResults(l *link, m wire.Message) {
	frame, err := appendFrame(n.results, m)
	n.results = reusable(frame, maxKeptBacklog[Results])
	c := l.conns[Urgent][0]
	if len(frame) > fewResults || c.datagrams.backlog.Load() > 0 {
		c = l.conns[Results][0]
	}
	mustFlush := false
	if err == nil {
		mustFlush, err = c.queueFrame(frame)
	}
	n.queued(c, m, mustFlush, err)
}

func (n *Network) sendOn(c *conn, m wire.Message) {
	mustFlush, err := c.queue(m)
	n.queued(c, m, mustFlush, err)
}

func (n *Network) queued(c *conn, m wire.Message, mustFlush bool, err error) {
	if c.quiet = 0; m != nil {
		c.quiet = -1 // the present tick is not a quiet one, or a keep-alive would go between each two beats of a rest
	}
	switch {
	case mustFlush:
		n.outbox.add(c)
	case errors.Is(err, ErrFrameTooLong):
		n.log.Error("dropped a message that is too long to send", "peer", c.peer.String(), "type", m.Type())
	case err != nil:
		c.fail(err)
	}
}

// Path describes how messages reach a peer. It is for steps.
func (n *Network) Path(to ident.Peer) host.Path {
	l := n.linkTo(to)
	if l == nil {
		return host.Path{}
	}
	stats := l.conns[Urgent][0].datagrams.stats()
	large := l.conns[classOf(wire.TypeLargeFindings, Class(len(l.conns)))][0].datagrams.backlog.Load()
	return host.Path{Datagram: stats.Size, Loss: stats.Loss, Unsent: stats.Unsent, UnsentLarge: int(large), Delay: stats.Delay}
}

// TakeOutbox returns what the current step has sent.
func (n *Network) TakeOutbox() Outbox {
	o := n.outbox
	n.outbox = Outbox{}
	return o
}

func (n *Network) eachConn(f func(*conn)) {
	for _, l := range n.links {
		for _, conns := range l.conns {
			for _, c := range conns {
				f(c)
			}
		}
	}
}

// HoldUp returns the longest that urgent messages to a peer were held up since the last call. Any goroutine may call it.
func (n *Network) HoldUp() (ident.Peer, time.Duration) {
	if h := n.holdUp.Swap(nil); h != nil {
		return h.peer, h.took
	}
	return ident.Peer{}, 0
}

type holdUp struct {
	peer ident.Peer
	took time.Duration
}

// run serves a connection until it fails or ctx ends, and returns the cause.
func (n *Network) run(ctx context.Context, c *conn) error {
	defer console.EndOnPanic()
	defer context.AfterFunc(ctx, func() { c.fail(context.Cause(ctx)) })()
	defer c.datagrams.close()
	n.turn.Step(func() { n.attach(c) })
	if c.link == nil {
		c.fail(errTooMany)
		return context.Cause(c.live)
	}
	// Nothing is read before LinkUp. If the other connections never come, sweep ends the wait.
	select {
	case <-c.link.ready:
		c.prod()
		c.fail(c.read())
		c.datagrams.drain() // the peer's last words
		c.inbox.deliver(false)
	case <-c.live.Done():
	}
	n.turn.Step(func() { n.detach(c) })
	return context.Cause(c.live)
}

func (n *Network) attach(c *conn) {
	// The manifest may have changed since the handshake.
	if err := n.admit(c); err != nil {
		c.fail(err)
		return
	}
	among := classesBetween(n.self, c.peer)
	if !c.dialed {
		if n.accepted[c.peer.Identity()] == maxIncarnations*int(among) {
			return
		}
		n.accepted[c.peer.Identity()]++
	}
	l := n.links[c.peer]
	if l == nil {
		l = &link{peer: c.peer, conns: make([][]*conn, among), ready: make(chan struct{})}
		n.links[c.peer] = l
	}
	l.sound = 0
	c.link, c.attached, l.conns[c.class] = l, true, append(l.conns[c.class], c)
	if !l.up && !slices.ContainsFunc(l.conns, func(conns []*conn) bool { return len(conns) == 0 }) {
		l.up = true
		close(l.ready)
		n.log.Info("link up", "peer", c.peer.String(), "peer_cell", c.peer.Cell)
		n.machine.LinkUp(c.peer)
	}
}

func (n *Network) detach(c *conn) {
	if !c.dialed {
		n.accepted[c.peer.Identity()]--
	}
	l := c.link
	c.attached = false
	l.sound = 0
	l.conns[c.class] = slices.DeleteFunc(l.conns[c.class], func(o *conn) bool { return o == c })
	if len(l.conns[c.class]) > 0 || n.links[c.peer] != l {
		return
	}
	delete(n.links, c.peer)
	clear(n.recent[:])
	for _, other := range slices.Concat(l.conns...) {
		other.fail(errLinkDown)
	}
	if l.up {
		l.up = false
		if n.ctx.Err() == nil {
			n.log.Warn("link down", "peer", c.peer.String(), "peer_cell", c.peer.Cell, "cause", context.Cause(c.live))
		}
		n.machine.LinkDown(c.peer)
	}
}

// pause waits, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
