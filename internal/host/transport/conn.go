package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/datagram"
	"keelway.example/oncesig/internal/protocol/wire"
)

var (
	errBacklog = errors.New("the peer is not reading")
	errSilent  = errors.New("the peer has gone silent")
)

// conn is one authenticated connection.
type conn struct {
	peer   ident.Peer
	class  class
	dialed bool
	socket *socket
	tls    *tls.Conn
	link   *link // set in the step that attaches it

	silent atomic.Int32 // ticks spent waiting for bytes; notWaiting while the reader is busy
	quiet  int          // ticks since something was sent; used in steps

	datagrams *datagrams
	// deliver hands messages to the machine, and returns the slice emptied. It is set before reading starts.
	deliver func([]wire.Message) []wire.Message

	failOnce sync.Once
	failed   chan struct{}
	cause    error

	mu       sync.Mutex
	backlog  []byte // frames
	flushing bool   // someone is bound to flush the backlog, and owns the fields below
	spare    []byte
	next     *conn // in an Outbox
}

const notWaiting = -1 << 30

// fail closes the connection with a reset, so that the kernel does not go on to
// deliver old messages after newer ones have taken another connection.
func (c *conn) fail(cause error) {
	c.failOnce.Do(func() {
		c.cause = cause
		close(c.failed)
		_ = c.socket.SetLinger(0) // fails only if the socket is closed already
		c.socket.Close()
	})
}

// queue adds a frame, and reports whether the caller must see to a flush.
func (c *conn) queue(m wire.Message) (mustFlush bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.backlog) > maxBacklog-wire.MaxMessage {
		return false, errBacklog
	}
	if c.backlog, err = appendFrame(c.backlog, m); err != nil {
		return false, err
	}
	mustFlush, c.flushing = !c.flushing, true
	return mustFlush, nil
}

// prod causes a flush, which carries the session's control frames.
func (c *conn) prod() {
	if mustFlush, _ := c.queue(nil); mustFlush { // with a full backlog a flush is under way
		c.flush()
	}
}

// heard notes a sign of life that did not come over TCP.
func (c *conn) heard() {
	if ticks := c.silent.Load(); ticks > 0 {
		c.silent.CompareAndSwap(ticks, 0)
	}
}

// take empties the backlog, and returns what of it is for TLS. If there was no backlog, the flush is over.
func (c *conn) take() (frames []byte, more bool) {
	c.mu.Lock()
	frames = c.backlog
	if c.flushing = len(frames) > 0; !c.flushing {
		c.mu.Unlock()
		return nil, false
	}
	c.backlog, c.spare = c.spare, reusable(frames, maxKeptBacklog[c.class])
	c.mu.Unlock()
	return c.datagrams.route(frames), true
}

// flush writes on the caller's goroutine, which saves waking another. Anything
// that might keep the caller long goes to a goroutine after all.
func (c *conn) flush() {
	for round := 0; ; round++ {
		frames, more := c.take()
		switch {
		case !more:
			return
		case round == 2 || len(frames) > maxInline:
			go c.flushSlowly(frames, true)
			return
		case len(frames) == 0:
			continue
		}
		sent, err := c.write(frames)
		if err != nil {
			c.fail(err)
			return
		}
		if !sent {
			go c.flushSlowly(nil, false)
			return
		}
	}
}

// flushSlowly sends what the socket still holds, then frames, then the backlog.
func (c *conn) flushSlowly(frames []byte, sent bool) {
	for more := true; more; {
		var err error
		if !sent {
			sent, err = true, c.socket.finishSend()
		} else if len(frames) > 0 {
			// Piece by piece, so that the encrypted copy stays small.
			piece := frames[:min(len(frames), maxInline)]
			frames = frames[len(piece):]
			sent, err = c.write(piece)
		} else {
			frames, more = c.take()
		}
		if err != nil {
			c.fail(err)
			return
		}
	}
}

func (c *conn) write(frames []byte) (sent bool, err error) {
	if _, err := c.tls.Write(frames); err != nil {
		return false, err
	}
	return c.socket.trySend()
}

// read decodes messages until the connection fails. All that arrived together
// are handed over together, just before it goes back to the kernel for more.
func (c *conn) read() error {
	var batch []wire.Message
	c.socket.afterRead = func() { c.silent.Store(notWaiting) }
	c.socket.beforeRead = func() {
		batch = c.deliver(batch)
		c.silent.Store(0)
	}
	defer c.socket.beforeRead()
	r, header := bufio.NewReaderSize(c.tls, readBuffer), new([headerSize]byte)
	for {
		payload, err := readFrame(r, header, wire.MaxMessage)
		if err != nil {
			return err
		}
		if len(payload) == 0 {
			continue
		}
		if datagram.IsControl(payload) {
			batch = c.deliver(batch)
			c.datagrams.control(payload)
			continue
		}
		m, err := wire.Decode(payload)
		if err != nil {
			return err
		}
		batch = append(batch, m)
	}
}

// Outbox is the connections that a step wrote to.
type Outbox struct{ first, last *conn }

// add puts urgent connections ahead of bulk ones, and otherwise keeps the order of sending.
func (o *Outbox) add(c *conn) {
	if o.last == nil {
		c.next, o.first = o.first, c
	} else {
		c.next, o.last.next = o.last.next, c
	}
	if c.class == urgent {
		o.last = c
	}
}

// Flush sends the step's messages, one write for each connection. It does not
// block. It must be called exactly once, and not within a step.
func (o Outbox) Flush() {
	for c := o.first; c != nil; {
		next := c.next // c has another owner once it is flushed
		c.flush()
		c = next
	}
}
