package links

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/host/datagram"
)

// lastWords is how long a forwarder listens for what a party sent before its connection ended.
const lastWords = 100 * time.Millisecond

// run is datagrams of one size, of which the last may be shorter. The kernel
// passes a run in one system call.
type run struct {
	bytes []byte
	size  int
}

// forwarder carries a pair's datagrams as a network would. It reads them with the
// secrets that passed over TLS, and never acknowledges, repeats or changes one.
type forwarder struct {
	onward    *net.UDPConn // to the party
	dialer    atomic.Pointer[origin]
	out, back chute
	closing   atomic.Bool
}

// origin is where the dialer's datagrams come from, and where they come to.
type origin struct {
	address netip.AddrPort
	front   *net.UDPConn
}

func (n *Net) newForwarder(p *pair, party net.Addr) (*forwarder, error) {
	onward, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(party.String())))
	if err != nil {
		return nil, err
	}
	r := &forwarder{onward: onward}
	r.out = chute{pipe: p.out, net: n, send: func(d run) { writeRun(onward, d, netip.AddrPort{}) }}
	r.back = chute{pipe: p.back, net: n, send: func(d run) {
		if to := r.dialer.Load(); to != nil {
			writeRun(to.front, d, to.address)
		}
	}}
	if err := tune(onward); err != nil {
		return nil, errors.Join(err, onward.Close())
	}
	return r, nil
}

// serveDatagrams passes on what dialers send to one route. A datagram of no known
// session could not be read, and so goes no further.
func (n *Net) serveDatagrams(front *net.UDPConn) {
	for room := newRoom(); ; {
		d, from, err := room.read(front)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		id, _ := datagram.IDOf(d.bytes)
		found, _ := n.forwarders.Load(id)
		if r, known := found.(*forwarder); known {
			if now, last := (origin{from, front}), r.dialer.Load(); last == nil || *last != now {
				r.dialer.Store(new(now))
			}
			r.out.pass(d)
		}
	}
}

// listen passes on what the party sends, until it has been silent since close.
func (f *forwarder) listen() {
	defer f.onward.Close()
	for room := newRoom(); ; {
		if f.closing.Load() {
			f.close()
		}
		switch d, _, err := room.read(f.onward); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return
		case err == nil: // other errors are news of a datagram that found no party
			f.back.pass(d)
		}
	}
}

func (f *forwarder) close() {
	f.closing.Store(true)
	_ = f.onward.SetReadDeadline(time.Now().Add(lastWords)) // fails only if listen has returned
}

// chute is one direction of a forwarder. It has the path and the observers of the pipe beside it.
type chute struct {
	*pipe
	net  *Net
	send func(run)

	lock    sync.Mutex
	flights []flight // the first is being waited for
}

type flight struct {
	run
	due time.Time
}

// pass is called by one goroutine at a time, and may change the run.
func (c *chute) pass(d run) {
	c.net.forwarded.Add(int64(len(d.bytes)))
	if c.sent.datagrams(d); c.severed.Err() != nil {
		return
	}
	if c.cfg.Direct {
		c.send(d)
		return
	}
	delay, d := c.thin(d)
	if len(d.bytes) == 0 {
		return
	}
	c.lock.Lock()
	defer c.lock.Unlock()
	if delay == 0 && len(c.flights) == 0 {
		c.arrive(d)
		return
	}
	d.bytes = slices.Clone(d.bytes)
	if c.flights = append(c.flights, flight{d, time.Now().Add(delay)}); len(c.flights) == 1 {
		first := c.flights[0]
		c.net.running.Go(func() { c.land(first) })
	}
}

// thin takes out the datagrams that the path loses.
func (p *pipe) thin(d run) (delay time.Duration, _ run) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if loss := 1 - (1-p.path.loss)*(1-p.path.udpLoss); loss > 0 {
		kept := d.bytes[:0]
		for one := range slices.Chunk(d.bytes, d.size) {
			if p.random.Float64() >= loss {
				kept = append(kept, one...)
			}
		}
		d.bytes = kept
	}
	return p.path.delay, d
}

func (c *chute) arrive(d run) {
	c.delivered.datagrams(d)
	c.send(d)
}

// land delivers flights in order, until there are none.
func (c *chute) land(next flight) {
	for more := true; more; {
		if wait := time.Until(next.due); wait > 0 {
			select {
			case <-time.After(wait):
			case <-c.severed.Done():
				return
			}
		}
		c.arrive(next.run)
		c.lock.Lock()
		c.flights[0], c.flights = flight{}, c.flights[1:]
		if more = len(c.flights) > 0; more {
			next = c.flights[0]
		}
		c.lock.Unlock()
	}
}
