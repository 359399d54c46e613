package datagram

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"
)

const (
	// udpShut is an MTU that no datagram fits.
	udpShut = 1

	tcpHeaders   = 52
	firstWindow  = 10 // segments
	leastTimeout = 200 * ms
)

// pipe is a TCP connection through its end's bottleneck. It keeps order, halves its window at
// a loss, and sends the lost segment again after a timeout that doubles.
type pipe struct {
	from     *end
	window   float64
	segments []*segment // yet to be read, oldest first
	flying   int
}

type segment struct {
	packet        []byte
	sent, arrived bool
}

// openPipes gives an end as many pipes as a busy link begins with. Each packet takes the one with most room.
func (e *end) openPipes() {
	pipes := make([]*pipe, 16)
	for i := range pipes {
		pipes[i] = &pipe{from: e, window: firstWindow}
	}
	e.UsePipes(e.now, func(packet []byte) {
		p := slices.MaxFunc(pipes, func(a, b *pipe) int { return cmp.Compare(a.room(), b.room()) })
		p.segments = append(p.segments, &segment{packet: slices.Clone(packet)})
		p.fill()
	})
}

func (p *pipe) room() float64 { return p.window - float64(len(p.segments)) }

func (p *pipe) fill() {
	for _, s := range p.segments {
		if !s.sent && p.flying < int(p.window) {
			s.sent = true
			p.flying++
			p.transmit(s, leastTimeout)
		}
	}
}

func (p *pipe) transmit(s *segment, timeout time.Duration) {
	r := p.from.road
	wait, fits := r.enqueue(len(s.packet) + tcpHeaders)
	if !fits {
		p.window = max(p.window/2, 1)
		r.after(2*r.delay+timeout, func() { p.transmit(s, 2*timeout) })
		return
	}
	r.after(wait+r.delay, func() { p.arrive(s) })
	r.after(wait+2*r.delay, func() {
		p.window = min(p.window+1/p.window, firstWindow)
		p.flying--
		p.fill()
	})
}

func (p *pipe) arrive(s *segment) {
	s.arrived = true
	to := p.from.peer
	for len(p.segments) > 0 && p.segments[0].arrived {
		packet := p.segments[0].packet
		p.segments = p.segments[1:]
		to.do(func() { to.ReceivePiped(to.now, packet) })
	}
}

// It is the case tcp of BenchmarkSqueezedUplink in package process, which has real connections.
func TestLinksWithoutUDPRecoverOnceAnUplinkIsWhole(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2 * ms, 10 * ms, 35 * ms} {
		for _, buffer := range []int{40_000, 80_000, 200_000} {
			t.Run(fmt.Sprint(delay, "/", buffer), func(t *testing.T) {
				t.Parallel()
				for _, later := range []time.Duration{10 * time.Second, 22 * time.Second} {
					before, after := afterSqueeze(newWorld(t, 1), road{delay: delay, buffer: buffer, mtu: udpShut}, later)
					if min(before, after) < 0.99 {
						t.Errorf("%.0f%% were in time before, and %.0f%% from %v after", 100*before, 100*after, later)
					}
				}
			})
		}
	}
}
