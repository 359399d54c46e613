// Package transport carries wire messages between processes, over mutual
// TLS 1.3 that is pinned to the manifest.
//
// A dial is two connections, one for urgent messages and one for bulk, and both
// ends send on them. A link is all the connections to one incarnation of a peer.
// It sends each class on its oldest connection, so order is kept within a class;
// when a connection breaks, what was in it is lost. Wherever UDP passes, a
// connection's frames go by datagram instead: see package datagram.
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
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

type class uint8

const (
	urgent class = iota
	bulk
	classes
)

var (
	errLinkDown = errors.New("the link's other connection is gone")
	errTooMany  = errors.New("too many connections from one identity")
)

// link is the connections to one peer, oldest first in each class.
type link struct {
	conns [classes][]*conn
	up    bool
	ready chan struct{} // closed once up
}

// Turn runs a machine's steps, in the order in which they are asked for. Each
// must end by calling TakeOutbox and flushing the result.
type Turn interface {
	// Step returns once f has run.
	Step(f func())
	// Post may return sooner, with a channel that is closed once it has.
	Post(f func()) (pending <-chan struct{})
}

// Network is one process's links within one cell.
type Network struct {
	self        ident.Peer
	credentials *Credentials
	log         *slog.Logger
	manifest    atomic.Pointer[manifest.Manifest]
	complained  atomic.Int64 // when a refused handshake was last logged

	sessions sync.Map // datagram.ID to *datagrams, for accepted connections
	alarms   *alarms

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	turn    Turn
	machine host.Machine

	// Used only in steps.
	links    map[ident.Peer]*link
	accepted map[ident.Peer]int // by identity
	dialers  map[Target]context.CancelFunc
	outbox   Outbox
}

// New returns a network that has no links until Start.
func New(self ident.Peer, credentials *Credentials, m *manifest.Manifest, log *slog.Logger) *Network {
	n := &Network{
		self: self, credentials: credentials, log: log, alarms: newAlarms(),
		links: map[ident.Peer]*link{}, accepted: map[ident.Peer]int{}, dialers: map[Target]context.CancelFunc{},
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.manifest.Store(m)
	return n
}

// Start names the machine and the way to take its turn. It precedes Serve and Update.
func (n *Network) Start(turn Turn, machine host.Machine) {
	n.turn, n.machine = turn, machine
	n.running.Go(func() {
		for pause(n.ctx, tick) {
			n.turn.Step(n.sweep)
		}
	})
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

// Close ends every connection and waits for the network's goroutines.
func (n *Network) Close() {
	n.cancel()
	n.running.Wait()
}

// Send queues m if the link to that very incarnation is up. It is for steps.
func (n *Network) Send(to ident.Peer, m wire.Message) {
	l := n.links[to]
	if l == nil || !l.up {
		return
	}
	if m.Type().Bulk() {
		n.sendOn(l.conns[bulk][0], m)
	} else {
		n.sendOn(l.conns[urgent][0], m)
	}
}

func (n *Network) sendOn(c *conn, m wire.Message) {
	c.quiet = 0
	switch mustFlush, err := c.queue(m); {
	case mustFlush:
		n.outbox.add(c)
	case errors.Is(err, ErrFrameTooLong):
		n.log.Error("dropped a message that is too long to send", "peer", c.peer.String(), "type", m.Type())
	case err != nil:
		c.fail(err)
	}
}

// Path describes how urgent messages reach a peer. It is for steps.
func (n *Network) Path(to ident.Peer) host.Path {
	l := n.links[to]
	if l == nil || !l.up {
		return host.Path{}
	}
	stats := l.conns[urgent][0].datagrams.stats()
	return host.Path{Datagram: stats.Size, Loss: stats.Loss, Unsent: stats.Unsent}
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

func (n *Network) sweep() {
	n.eachConn(func(c *conn) {
		if c.silent.Add(1) >= silentTicks {
			c.fail(errSilent)
		} else if c.quiet++; c.quiet >= quietTicks {
			n.sendOn(c, nil)
		}
	})
}

// run serves a connection until it fails or ctx ends, and returns the cause.
func (n *Network) run(ctx context.Context, c *conn) error {
	defer console.EndOnPanic()
	defer context.AfterFunc(ctx, func() { c.fail(context.Cause(ctx)) })()
	n.alarms.add(c.datagrams)
	defer c.datagrams.close()
	n.turn.Step(func() { n.attach(c) })
	if c.link == nil {
		c.fail(errTooMany)
		return c.cause
	}
	// Nothing is read before LinkUp. If the other connection never comes, sweep ends the wait.
	select {
	case <-c.link.ready:
		c.deliver = n.deliverer(c)
		c.prod()
		c.fail(c.read())
	case <-c.failed:
	}
	n.turn.Step(func() { n.detach(c) })
	return c.cause
}

// deliverer makes a connection's deliver. That waits for the step of the batch
// before, which has mostly ended, so no thread is woken just to let a reader go on.
func (n *Network) deliverer(c *conn) func([]wire.Message) []wire.Message {
	var mu sync.Mutex
	var arrived []wire.Message
	var pending <-chan struct{}
	receive := func() {
		for _, m := range arrived {
			if c.link.up {
				n.machine.Receive(c.peer, m)
			}
		}
		clear(arrived)
	}
	return func(batch []wire.Message) []wire.Message {
		if len(batch) > 0 {
			mu.Lock()
			defer mu.Unlock()
			if pending != nil {
				<-pending
			}
			arrived, batch = batch, arrived
			pending = n.turn.Post(receive)
		}
		return batch[:0]
	}
}

func (n *Network) attach(c *conn) {
	// The manifest may have changed since the handshake.
	if err := n.admit(c); err != nil {
		c.fail(err)
		return
	}
	if !c.dialed {
		if n.accepted[c.peer.Identity()] == maxPerIdentity {
			return
		}
		n.accepted[c.peer.Identity()]++
	}
	l := n.links[c.peer]
	if l == nil {
		l = &link{ready: make(chan struct{})}
		n.links[c.peer] = l
	}
	c.link, l.conns[c.class] = l, append(l.conns[c.class], c)
	if !l.up && len(l.conns[urgent]) > 0 && len(l.conns[bulk]) > 0 {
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
	l.conns[c.class] = slices.DeleteFunc(l.conns[c.class], func(o *conn) bool { return o == c })
	if len(l.conns[c.class]) > 0 || n.links[c.peer] != l {
		return
	}
	delete(n.links, c.peer)
	for _, other := range l.conns[bulk-c.class] {
		other.fail(errLinkDown)
	}
	if l.up {
		l.up = false
		if n.ctx.Err() == nil {
			n.log.Warn("link down", "peer", c.peer.String(), "peer_cell", c.peer.Cell, "cause", c.cause)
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
