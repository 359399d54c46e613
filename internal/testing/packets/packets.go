// Package packets is a wide-area network on one machine. The kernel's own TCP
// and UDP send IP packets into a TUN device, and get them back from it late, or
// not at all.
//
// All of it happens in a network namespace of the process's own ([Isolate],
// [Rerun]), which takes root on Linux. A [Path] has two ends. What is sent to its
// Far address arrives at [FarHost] and seems to come from its Near address, and
// what is sent to that arrives at [NearHost]. Loopback stays as it is.
package packets

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// ErrUnavailable means that the process cannot have a network of its own.
var ErrUnavailable = errors.New("a packet network needs root on Linux, for a network namespace and a TUN device")

// The local addresses behind all paths. NearHost is one more than FarHost, and a
// path's Near is likewise one more than its Far in one 16-bit word, so turning a
// packet round changes no checksum.
var (
	NearHost = netip.MustParseAddr("192.0.2.2")
	FarHost  = netip.MustParseAddr("192.0.2.1")
)

// Paths take their addresses from the range that is set aside for benchmarks.
const (
	pathsByte         = 198
	farByte, nearByte = 18, 19
	maxPaths          = 1<<16 - 1
)

// Offsets in an IPv4 header.
const (
	protocolAt, sourceAt, destinationAt, headerSize = 9, 12, 16, 20
	protocolUDP                                     = 17
)

// Config describes a network.
type Config struct {
	MTU        int
	Congestion string // the TCP algorithm of every socket that does not choose its own
	Seed       uint64
}

// Conditions are what one direction of a path does to packets.
type Conditions struct {
	Delay time.Duration
	// Loss is the share of packets dropped; 1 cuts the path.
	Loss float64
	// Burst makes losses come in runs of this many packets on average. Zero makes
	// them independent.
	Burst float64
	// Rate caps the path, in bits a second. Packets that find Queue bytes waiting are dropped.
	Rate  float64
	Queue int
	// Reorder is the share of packets that take ReorderDelay longer.
	Reorder      float64
	ReorderDelay time.Duration
	// Duplicate is the share of packets that arrive twice.
	Duplicate float64
	// UDPLoss is the share of UDP packets dropped, on top of Loss. BlockUDP drops them all.
	UDPLoss  float64
	BlockUDP bool
}

// Counts are of the packets that were sent, whether or not they arrived.
type Counts struct{ Packets, Bytes, UDPBytes, Dropped int64 }

// Direction is one half of a path. It is safe for concurrent use.
type Direction struct {
	mu         sync.Mutex
	conditions Conditions
	counts     Counts
	random     *rand.Rand
	losing     bool          // the last packet was lost
	busyUntil  time.Duration // when the queue of a capped path will be empty
}

// Set applies to the packets that are sent from now on.
func (d *Direction) Set(c Conditions) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.conditions = c
}

// Counts returns the totals so far.
func (d *Direction) Counts() Counts {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.counts
}

// admit says when a packet arrives, and how many times.
func (d *Direction) admit(now time.Duration, size int, udp bool) (due time.Duration, copies int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := &d.conditions
	d.counts.Packets++
	if d.counts.Bytes += int64(size); udp {
		d.counts.UDPBytes += int64(size)
	}
	wait := max(d.busyUntil-now, 0)
	if udp && (c.BlockUDP || d.chance(c.UDPLoss)) || d.lose() || c.Rate > 0 && wait.Seconds()*c.Rate/8 > float64(c.Queue) {
		d.counts.Dropped++
		return 0, 0
	}
	if due = now + c.Delay; c.Rate > 0 {
		d.busyUntil = now + wait + time.Duration(float64(size)*8e9/c.Rate)
		due = d.busyUntil + c.Delay
	}
	if d.chance(c.Reorder) {
		due += c.ReorderDelay
	}
	if d.chance(c.Duplicate) {
		return due, 2
	}
	return due, 1
}

// lose follows Gilbert's model: one state that loses every packet, and one that loses none.
func (d *Direction) lose() bool {
	switch c := &d.conditions; {
	case c.Burst <= 1 || c.Loss <= 0 || c.Loss >= 1:
		d.losing = d.chance(c.Loss)
	case d.losing:
		d.losing = !d.chance(1 / c.Burst)
	default:
		d.losing = d.chance(c.Loss / (1 - c.Loss) / c.Burst)
	}
	return d.losing
}

func (d *Direction) chance(p float64) bool { return p > 0 && d.random.Float64() < p }

// Path joins two places. Any number of sockets and ports may share it.
type Path struct {
	Near, Far netip.Addr
	Out, Back Direction // to Far, and to Near

	host netip.Addr // behind Far
}

// Set gives both directions the same conditions.
func (p *Path) Set(c Conditions) {
	p.Out.Set(c)
	p.Back.Set(c)
}

// Network is safe for concurrent use. A process has one at a time.
type Network struct {
	cfg     Config
	began   time.Time
	made    atomic.Uint32
	paths   [maxPaths + 1]atomic.Pointer[Path]
	closed  atomic.Bool
	running sync.WaitGroup

	carried, late, refused atomic.Int64
}

// Path returns a new one, which passes packets at once until it is set.
func (n *Network) Path() (*Path, error) { return n.pathTo(FarHost) }

func (n *Network) pathTo(host netip.Addr) (*Path, error) {
	number := n.made.Add(1)
	if number >= maxPaths {
		return nil, errors.New("the packet network has run out of addresses")
	}
	address := func(end byte) netip.Addr {
		return netip.AddrFrom4([4]byte{pathsByte, end, byte(number >> 8), byte(number)})
	}
	p := &Path{Near: address(nearByte), Far: address(farByte), host: host}
	p.Out.random = rand.New(rand.NewPCG(n.cfg.Seed, uint64(2*number)))
	p.Back.random = rand.New(rand.NewPCG(n.cfg.Seed, uint64(2*number+1)))
	n.paths[number].Store(p)
	return p, nil
}

// turn readdresses a packet for its arrival, and returns the direction that it
// takes, or nil if it is on no path.
func (n *Network) turn(packet []byte) *Direction {
	if len(packet) < headerSize || packet[0]>>4 != 4 {
		return nil
	}
	source, destination := (*[4]byte)(packet[sourceAt:]), (*[4]byte)(packet[destinationAt:])
	switch p := n.paths[int(destination[2])<<8|int(destination[3])].Load(); {
	case p == nil:
	case *destination == p.Far.As4() && *source == NearHost.As4():
		*source, *destination = p.Near.As4(), FarHost.As4()
		if p.host != FarHost && !replaceHost(packet, destinationAt, p.host) {
			return nil
		}
		return &p.Out
	case *destination == p.Near.As4() && *source == p.host.As4():
		if p.host != FarHost && !replaceHost(packet, sourceAt, FarHost) {
			return nil
		}
		*source, *destination = p.Far.As4(), NearHost.As4()
		return &p.Back
	}
	return nil
}

// Close removes the device.
func (n *Network) Close() {
	n.closed.Store(true)
	n.running.Wait()
}

// Tolerance is how much later than its path says a packet may arrive and still be on time.
const Tolerance = 5 * time.Millisecond

// Errors are the network's own failings, which come from a machine that is too busy.
type Errors struct {
	Carried int64 // packets, as a yardstick
	Late    int64 // by more than Tolerance
	Lost    int64 // although no condition said so
}
