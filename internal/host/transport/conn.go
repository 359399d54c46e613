package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/host/datagram"
	"keelway.example/oncesig/internal/protocol/wire"
)

var (
	errBacklog = errors.New("the peer is not reading")
	errSilent  = errors.New("the peer has gone silent")
)

// conn is one authenticated connection.
type conn struct {
	network  *Network
	peer     ident.Peer
	class    Class
	dialed   bool
	socket   *socket
	tls      *tls.Conn
	link     *link // set in the step that attaches it
	attached bool  // used in steps

	silent atomic.Int32 // ticks spent waiting for bytes; notWaiting while the reader is busy
	quiet  int          // ticks since something was sent; used in steps

	datagrams *datagrams
	inbox     inbox

	live context.Context // until it fails
	end  context.CancelCauseFunc

	mu       sync.Mutex
	parcels  []parcel // they precede the backlog
	parceled int      // their bytes
	backlog  []byte   // frames
	prodded  bool     // the session has frames for TLS
	flushing bool     // someone is bound to flush the backlog, and owns the fields below
	spare    []byte
	next     *conn // in an Outbox
}

// parcel is a heavy message, which is encoded by a goroutine, and the frames that precede it.
type parcel struct {
	before  []byte
	message wire.Message
	size    int // of both, or a little more
}

const notWaiting = -1 << 30

// fail ends the connection. The first cause is the one that counts.
func (c *conn) fail(cause error) {
	c.end(cause)
	c.socket.reset()
}

// queue adds a frame, and reports whether the caller must see to a flush.
func (c *conn) queue(m wire.Message) (mustFlush bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.full() {
		return false, errBacklog
	}
	if size := wire.Weight(m); size > maxInline && size < wire.MaxMessage {
		size += len(c.backlog)
		c.parcels, c.parceled, c.backlog = append(c.parcels, parcel{c.backlog, m, size}), c.parceled+size, nil
	} else if c.backlog, err = appendFrame(c.backlog, m); err != nil {
		return false, err
	}
	return c.claimFlush(), nil
}

// queueFrame is queue for a message that is encoded already.
func (c *conn) queueFrame(frame []byte) (mustFlush bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.full() {
		return false, errBacklog
	}
	c.backlog = append(c.backlog, frame...)
	return c.claimFlush(), nil
}

func (c *conn) full() bool { return c.parceled+len(c.backlog) > maxBacklog-wire.MaxMessage }

func (c *conn) claimFlush() (mustFlush bool) {
	mustFlush = !c.flushing
	c.flushing = true
	return mustFlush
}

// prod causes a flush, which carries the session's control frames.
func (c *conn) prod() {
	c.mu.Lock()
	mustFlush := c.claimFlush()
	c.prodded = true
	c.mu.Unlock()
	if mustFlush {
		c.flush()
	}
}

// flushDue reports whether frames have yet to reach the session.
func (c *conn) flushDue() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.flushing && c.live.Err() == nil
}

// heard notes a sign of life that did not come over TCP.
func (c *conn) heard() {
	if ticks := c.silent.Load(); ticks > 0 {
		c.silent.CompareAndSwap(ticks, 0)
	}
}

// take empties the backlog, and returns what of it is for TLS. If there was no backlog, the flush is over.
// If there are parcels it takes only the first, or else reports that they wait for a caller who has time.
func (c *conn) take(hasTime bool) (frames []byte, more, heavy bool) {
	c.mu.Lock()
	if len(c.parcels) > 0 {
		if !hasTime {
			c.mu.Unlock()
			return nil, true, true
		}
		p := c.parcels[0]
		c.parcels, c.parceled = slices.Delete(c.parcels, 0, 1), c.parceled-p.size
		c.mu.Unlock()
		frames, _ = appendFrame(slices.Grow(p.before, p.size), p.message) // its weight shows that it fits
		return c.datagrams.route(frames), true, true
	}
	frames = c.backlog
	if c.flushing = len(frames) > 0 || c.prodded; !c.flushing {
		c.mu.Unlock()
		return nil, false, false
	}
	c.backlog, c.spare, c.prodded = c.spare, reusable(frames, maxKeptBacklog[c.class]), false
	c.mu.Unlock()
	return c.datagrams.route(frames), true, false
}

// flush writes on the caller's goroutine, which saves waking another. Anything
// that might keep the caller long goes to a goroutine after all.
func (c *conn) flush() {
	for round := 0; ; round++ {
		frames, more, heavy := c.take(false)
		switch {
		case !more:
			return
		case heavy || round == 2 || len(frames) > maxInline:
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
	defer console.EndOnPanic()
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
			frames, more, _ = c.take(true)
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

// read gives the session its frames until the connection fails. The messages of all that
// arrived together are handed over together, just before it goes back to the kernel for more.
func (c *conn) read() error {
	c.socket.afterRead = func() { c.silent.Store(notWaiting) }
	c.socket.beforeRead = func() {
		c.datagrams.catchUp()
		c.silent.Store(0)
	}
	r, header := bufio.NewReaderSize(c.tls, readBuffer), new([headerSize]byte)
	for {
		payload, err := readFrame(r, header, datagram.MaxFrame)
		if err != nil {
			return err
		}
		if len(payload) > 0 {
			c.datagrams.control(payload)
		}
	}
}

// Outbox is the connections that a step wrote to.
type Outbox struct{ first, last *conn }

// add puts urgent connections ahead of the others, and otherwise keeps the order of sending.
func (o *Outbox) add(c *conn) {
	if o.last == nil {
		c.next, o.first = o.first, c
	} else {
		c.next, o.last.next = o.last.next, c
	}
	if c.class == Urgent {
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
