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
	"keelway.example/oncesig/internal/protocol/wire"
)

var datagramClasses = [classes]datagram.Class{urgent: datagram.Urgent, bulk: datagram.Bulk}

// datagrams gives a connection's datagram.Session its socket, clock and locks.
type datagrams struct {
	network *Network
	conn    *conn
	start   time.Time
	due     atomic.Int64 // by the clock of the network's alarms

	mu      sync.Mutex // never held while waiting for a step
	session *datagram.Session
	socket  *udpSocket // nil until there is an address
	remote  netip.AddrPort
	closed  bool
	helped  bool // a goroutine is delivering for the reader

	// delivering keeps messages in order between the readers of TCP and UDP.
	delivering sync.Mutex
	payloads   [][]byte
	batch      []wire.Message
}

// newDatagrams is told how long the handshake took, which is one or two round trips.
func newDatagrams(n *Network, c *conn, handshake time.Duration) *datagrams {
	d := &datagrams{network: n, conn: c, start: time.Now()}
	d.due.Store(int64(datagram.Never))
	side := datagram.Listener
	if c.dialed {
		side = datagram.Dialer
	}
	var secret seal.Key
	rand.Read(secret[:])
	d.session = datagram.New(datagram.Config{
		Side: side, Class: datagramClasses[c.class], Secret: secret, Room: socketRoom(),
		WaitUntil: min(4*handshake+minDatagramWait, maxDatagramWait),
		Sink: func(datagrams []byte, size int) {
			if d.socket != nil {
				d.socket.send(datagrams, size)
			}
		},
	})
	return d
}

// use runs f under the lock, and then does whatever the session has left to do.
func (d *datagrams) use(f func(now time.Duration)) {
	defer console.EndOnPanic()
	d.mu.Lock()
	if d.closed {
		d.mu.Unlock()
		return
	}
	now, carried := time.Since(d.start), d.session.Carrying()
	f(now)
	d.network.alarms.set(d, d.session.Poll(now))
	err, control, fellBack := d.session.Err(), d.session.HasControl(), carried && !d.session.Carrying()
	if d.session.Backlog() > maxBacklog {
		err = errBacklog
	}
	d.mu.Unlock()
	if fellBack {
		d.network.log.Warn("datagrams no longer pass: the link falls back to TCP", "peer", d.conn.peer.String(), "peer_cell", d.conn.peer.Cell)
	}
	if err != nil {
		d.conn.fail(err)
	} else if control {
		d.conn.prod()
	}
}

// route takes frames from the connection's flusher, and returns what is for TLS.
func (d *datagrams) route(frames []byte) (tls []byte) {
	d.use(func(time.Duration) { tls = d.session.Write(frames) })
	return tls
}

// control takes a control frame from the connection's reader.
func (d *datagrams) control(frame []byte) {
	d.use(func(now time.Duration) {
		_, known := d.session.ID()
		d.session.Control(now, frame)
		switch id, ok := d.session.ID(); {
		case known || !ok:
		case d.conn.dialed:
			d.aim(now, netip.AddrPort{}, addrPort(d.conn.socket.RemoteAddr()))
		default:
			d.network.sessions.Store(id, d)
		}
	})
	d.deliver()
}

// aim points the session at an address. Without a socket, frames stay on TCP.
func (d *datagrams) aim(now time.Duration, from, to netip.AddrPort) {
	socket, err := dialUDP(from, to)
	if err != nil {
		return
	}
	if old := d.socket; old != nil {
		d.network.running.Go(func() { old.Close() })
	}
	d.socket, d.remote = socket, to
	d.session.Aim(now)
	d.network.running.Go(func() { socket.read(d.receive, d.deliverSoon) })
}

func (d *datagrams) receive(datagrams [][]byte) {
	d.use(func(now time.Duration) {
		for _, b := range datagrams {
			if d.session.Receive(now, b) {
				d.conn.heard()
			}
		}
	})
}

// receiveFrom takes a datagram that came to the listener from an address with no socket of its own.
func (d *datagrams) receiveFrom(from netip.AddrPort, b []byte) {
	d.use(func(now time.Duration) {
		if d.session.Receive(now, b) && !d.session.Carrying() && from != d.remote {
			d.aim(now, addrPort(d.conn.socket.LocalAddr()), from)
		}
	})
	d.deliver()
}

// deliverSoon is for the socket's reader. A socket drops what it cannot hold, so
// under load the reader leaves the steps to a goroutine, unless that is far behind.
func (d *datagrams) deliverSoon() {
	d.mu.Lock()
	ready, helped := d.session.Ready(), d.helped
	d.helped = helped || ready >= handOverBytes
	d.mu.Unlock()
	switch {
	case ready == 0 || helped && ready < maxUndelivered:
	case helped || ready < handOverBytes:
		d.deliver()
	default:
		d.network.running.Go(func() {
			for more := true; more; {
				d.deliver()
				d.mu.Lock()
				more = d.session.Ready() > 0
				d.helped = more
				d.mu.Unlock()
			}
		})
	}
}

// deliver hands the machine the messages that have become whole.
func (d *datagrams) deliver() {
	d.delivering.Lock()
	defer d.delivering.Unlock()
	d.mu.Lock()
	d.session.Take(func(payload []byte) { d.payloads = append(d.payloads, payload) })
	d.mu.Unlock()
	for _, payload := range d.payloads {
		m, err := wire.Decode(payload)
		if err != nil {
			d.conn.fail(err)
			break
		}
		d.batch = append(d.batch, m)
	}
	clear(d.payloads)
	d.payloads, d.batch = d.payloads[:0], d.conn.deliver(d.batch)
}

func (d *datagrams) stats() datagram.Stats {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.session.Stats()
}

// close returns once the socket's reader has delivered its last. It is not for steps.
func (d *datagrams) close() {
	d.mu.Lock()
	d.closed = true
	d.network.alarms.remove(d)
	if id, ok := d.session.ID(); ok {
		d.network.sessions.CompareAndDelete(id, d)
	}
	d.mu.Unlock()
	if d.socket != nil {
		d.socket.Close()
	}
}

// serveDatagrams finds the sessions of datagrams from new addresses. It answers no stranger.
func (n *Network) serveDatagrams(at netip.AddrPort) {
	udp, err := listenUDP(at)
	if err != nil {
		n.log.Warn("cannot listen for datagrams: links to this party stay on TCP", "cause", err)
		return
	}
	n.running.Go(func() {
		<-n.ctx.Done()
		udp.Close()
	})
	n.running.Go(func() {
		for b := make([]byte, datagram.MaxRun); ; {
			size, from, err := udp.ReadFromUDPAddrPort(b)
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
