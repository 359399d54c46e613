package transport

import (
	"context"
	"net"
	"time"

	"keelway.example/oncesig/internal/protocol/ident"
)

// A new TCP connection may have only ten packets in flight, and doubles that
// each time it uses them all. A link to a far party that nobody has needed yet
// would therefore meet a failover with five round trips of delay. So each end
// opens the window beforehand, with keep-alives as padding.
const (
	coordinatorWindow = 1 << 20   // batches, which carry the messages to be signed
	partyWindow       = 128 << 10 // shares and receipts
	nearby            = 2 * time.Millisecond
	// maxWarmTicks ends the attempt on a path that cannot reach the goal.
	maxWarmTicks = 16
)

// window is the kernel's account of a connection, in bytes.
type window struct {
	size, used int
	growing    bool // it is in slow start, and has lost nothing
	roundTrip  time.Duration
}

// padding is what to send now to grow the window towards goal. It always fits,
// so no message waits a round trip behind it.
func (w window) padding(goal int) int {
	if !w.growing || w.size >= goal || w.roundTrip < nearby {
		return 0
	}
	return max(0, w.size*7/8-w.used) / headerSize * headerSize
}

// warm is called on each tick for the connection that a link sends urgent messages on.
func (n *Network) warm(c *conn) {
	if c.warmTicks == maxWarmTicks {
		return
	}
	c.warmTicks++
	if size := c.socket.window().padding(windowGoal(n.self)); size > 0 && c.pad(size) {
		n.outbox.add(c)
	}
}

func windowGoal(sender ident.Peer) int {
	if sender.IsParty() {
		return partyWindow
	}
	return coordinatorWindow
}

// Warm opens a connection's window for a relay, as the sender would have opened
// its own. It hands keep-alives to send, and returns within a few seconds.
func Warm(ctx context.Context, tcp *net.TCPConn, sender ident.Peer, send func(frames []byte)) {
	s, err := newSocket(tcp)
	for i := 0; err == nil && i < maxWarmTicks && pause(ctx, tick); i++ {
		if size := s.window().padding(windowGoal(sender)); size > 0 {
			send(make([]byte, size))
		}
	}
}

// pad queues keep-alives on an idle connection, and reports whether the caller must see to a flush.
func (c *conn) pad(size int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.flushing {
		return false
	}
	c.backlog, c.flushing = append(c.backlog, make([]byte, size)...), true
	return true
}
