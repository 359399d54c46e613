package transport

import (
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/host/datagram"
	"keelway.example/oncesig/internal/host/loop"
	"keelway.example/oncesig/internal/host/udp"
)

var datagramClasses = [classes]datagram.Class{Urgent: datagram.Urgent, Bulk: datagram.Bulk, Results: datagram.Urgent}

// datagrams gives a connection's datagram.Session its sockets, clock and lock.
type datagrams struct {
	conn  *conn
	loop  *loop.Loop
	alarm *loop.Alarm

	backlog atomic.Int64 // the session's, at its last poll

	mu      sync.Mutex // never held while waiting for a step
	session *datagram.Session
	socket  *udp.Socket // nil until there is an address
	remote  netip.AddrPort
	pipes   pipes
	onTCP   bool // as last logged
	closed  bool
}

// newDatagrams is told how long the handshake took, which is one or two round trips.
func newDatagrams(c *conn, handshake time.Duration) *datagrams {
	d := &datagrams{conn: c, loop: c.network.turn.Loop()}
	side := datagram.Listener
	if c.dialed {
		side = datagram.Dialer
	}
	var secret seal.Key
	rand.Read(secret[:])
	d.session = datagram.New(datagram.Config{
		Side: side, Class: datagramClasses[c.class], Secret: secret, Room: udp.Room(), SharedLoss: &c.network.loss,
		WaitUntil: d.loop.Clock() + min(4*handshake+minDatagramWait, maxDatagramWait),
		Sink: func(datagrams []byte, size int) {
			if d.pipes.beside[0] += len(datagrams); d.socket != nil {
				d.socket.Send(datagrams, size)
			}
		},
	})
	d.alarm = d.loop.NewAlarm(func() { d.use(func(time.Duration) {}) })
	return d
}

// use runs f under the lock, and then does whatever the session has left to do.
func (d *datagrams) use(f func(now time.Duration)) {
	if d.poll(f) {
		d.conn.prod()
	}
}

// poll is use, except that it only reports whether there are frames for TLS.
func (d *datagrams) poll(f func(now time.Duration)) (control bool) {
	defer console.EndOnPanic()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return false
	}
	now := d.loop.Clock()
	f(now)
	d.alarm.Set(d.session.Poll(now))
	d.backlog.Store(int64(d.session.Backlog()))
	if err := d.session.Err(); err != nil {
		go d.conn.fail(err)
	} else if d.session.Backlog() > maxBacklog {
		go d.conn.fail(errBacklog)
	}
	return d.session.HasControl()
}

// route takes frames from the connection's flusher, and returns what is for TLS.
func (d *datagrams) route(frames []byte) (tls []byte) {
	if d.poll(func(time.Duration) { d.session.Queue(frames) }) {
		d.mu.Lock()
		defer d.mu.Unlock()
		tls = d.session.Write(nil)
		d.backlog.Store(int64(d.session.Backlog()))
		d.carried(d.loop.Clock(), len(tls))
	}
	return tls
}

// control takes a frame from the connection's reader.
func (d *datagrams) control(frame []byte) {
	probe := datagram.IsProbe(frame)
	if probe {
		d.drain()
	}
	d.use(func(now time.Duration) {
		_, known := d.session.ID()
		d.session.Control(now, frame)
		if d.carried(now, len(frame)); probe {
			d.probed(now)
		}
		switch id, ok := d.session.ID(); {
		case known || !ok:
		case d.conn.dialed:
			d.aim(now, netip.AddrPort{}, addrPort(d.conn.socket.RemoteAddr()))
		default:
			d.conn.network.sessions.Store(id, d)
		}
	})
}

// aim points the session at an address, from a new socket. Without one, packets stay on TCP.
func (d *datagrams) aim(now time.Duration, from, to netip.AddrPort) {
	socket, err := udp.Dial(from, to, d.loop, func() bool {
		more := d.read()
		d.conn.inbox.deliver(true)
		return more
	})
	if d.session.Aim(now); err != nil {
		return
	}
	if d.socket != nil {
		d.socket.Close()
	}
	d.socket, d.remote = socket, to
}

// read takes in some datagrams, and reports whether more may wait.
func (d *datagrams) read() (more bool) {
	d.use(func(now time.Duration) {
		more = d.socket != nil && d.socket.Read(func(b []byte) {
			if d.session.Receive(now, b) {
				d.pipes.beside[0] += len(b)
				d.conn.heard()
			}
		})
	})
	return more
}

// drain takes in the datagrams that have arrived, for a caller that cannot count on the loop to have done so.
func (d *datagrams) drain() {
	for i := 0; i < maxDrainReads && d.read(); i++ {
	}
}

// receiveFrom takes a datagram that came to the listener from an address with no socket of its own.
func (d *datagrams) receiveFrom(from netip.AddrPort, b []byte) {
	d.use(func(now time.Duration) {
		if d.session.Receive(now, b) && !d.session.Carrying() && from != d.remote {
			d.aim(now, addrPort(d.conn.socket.LocalAddr()), from)
		}
	})
	d.conn.inbox.deliver(false)
}

// catchUp is for a reader of TCP, before it reads more. It waits while the machine is far behind.
func (d *datagrams) catchUp() {
	for d.conn.inbox.deliver(false); d.ready() >= maxReady && pause(d.conn.live, time.Millisecond); {
	}
}

func (d *datagrams) ready() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.session.Ready()
}

// take appends the messages that have become whole.
func (d *datagrams) take(payloads [][]byte) [][]byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.session.Take(func(payload []byte) { payloads = append(payloads, payload) })
	return payloads
}

func (d *datagrams) stats() datagram.Stats {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.session.Stats()
}

// state reports whether packets go by UDP, and whether the peer has all that was written.
func (d *datagrams) state() (onUDP, idle bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.session.Carrying(), d.session.Arrived() == d.session.Written()
}

// tend is called at each tick. It returns how long messages were last held up, if they now get through again.
func (d *datagrams) tend(now time.Duration) (heldUp time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := d.conn
	d.addPipes(now)
	d.retirePipes()
	if c.dialed && d.session.Stale(now) {
		go d.use(func(now time.Duration) { d.aim(now, netip.AddrPort{}, addrPort(c.socket.RemoteAddr())) })
	}
	if onTCP := d.session.OnTCP(); onTCP != d.onTCP && c.class == Urgent {
		if d.onTCP = onTCP; onTCP {
			c.network.log.Warn("datagrams no longer pass, or UDP loses too many: the link uses TCP", "peer", c.peer.String(), "peer_cell", c.peer.Cell)
		} else {
			c.network.log.Info("datagrams pass again: the link uses UDP", "peer", c.peer.String(), "peer_cell", c.peer.Cell)
		}
	}
	return d.session.TakeHoldUp()
}

// answered is as [datagram.Session.TakeAnswered].
func (d *datagrams) answered() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.session.TakeAnswered()
}

// sent returns a test of whether the peer has all that has been written by now.
func (d *datagrams) sent() (arrived func() bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	written := d.session.Written()
	return func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.closed || d.session.Arrived() >= written
	}
}

func (d *datagrams) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	d.alarm.Remove()
	if id, ok := d.session.ID(); ok {
		d.conn.network.sessions.CompareAndDelete(id, d)
	}
	if d.socket != nil {
		d.socket.Close()
	}
}

// serveDatagrams finds the sessions of datagrams from new addresses. It answers no stranger.
func (n *Network) serveDatagrams(at netip.AddrPort) {
	strangers, err := udp.Listen(at)
	if err != nil {
		n.log.Warn("cannot listen for datagrams: links to this party stay on TCP", "cause", err)
		return
	}
	n.running.Go(func() {
		<-n.ctx.Done()
		strangers.Close()
	})
	n.running.Go(func() {
		for b := make([]byte, datagram.MaxRun); ; {
			size, from, err := strangers.ReadFromUDPAddrPort(b)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			id, ok := datagram.IDOf(b[:max(size, 0)])
			if d, known := n.sessions.Load(id); ok && known {
				d.(*datagrams).receiveFrom(unmapped(from), b[:size])
			}
		}
	})
}

func addrPort(tcp net.Addr) netip.AddrPort { return unmapped(tcp.(*net.TCPAddr).AddrPort()) }

func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
