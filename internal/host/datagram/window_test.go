package datagram

import (
	"fmt"
	"math"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host/congestion"
)

// flood keeps e's backlog from running dry.
func (e *end) flood(d time.Duration) {
	e.every(ms, d, func() {
		if e.Backlog() < 64<<10 {
			e.send(32 << 10)
		}
	})
}

// cubic is a bulk TCP flow after RFC 9438, which learns of each loss a round trip later.
type cubic struct {
	*road
	window, before float64 // packets
	cutAt          time.Duration
	inFlight, got  int
}

func (c *cubic) pump() {
	for ; float64(c.inFlight) < c.window; c.inFlight++ {
		sentAt, dropped := c.now, c.dropped
		c.carry(1472, func() {
			c.got += 1448
			c.after(c.delay, func() { c.inFlight--; c.grow(); c.pump() })
		})
		if c.dropped > dropped {
			c.after(max(c.freeAt-c.now, 0)+2*c.delay, func() {
				if c.inFlight--; sentAt > c.cutAt {
					c.before, c.window, c.cutAt = c.window, max(c.window*0.7, 2), c.now
				}
				c.pump()
			})
		}
	}
}

func (c *cubic) grow() {
	if c.before == 0 {
		c.window++
		return
	}
	since := c.now - c.cutAt
	target := 0.4*math.Pow(since.Seconds()-math.Cbrt(c.before*0.3/0.4), 3) + c.before
	target = max(target, 0.7*c.before+0.53*float64(since)/float64(2*c.delay))
	c.window += min(max(target-c.window, 0)/c.window, 0.5)
}

const capped = 2_500_000 // bytes a second

func TestAFullPathIsNotFlooded(t *testing.T) {
	t.Parallel()
	for _, buffer := range []int{15_000, 175_000, 5_000_000} {
		for name, class := range map[string]Class{"urgent": Urgent, "bulk": Bulk} {
			t.Run(fmt.Sprint(name, buffer), func(t *testing.T) {
				a, b := newWorld(t, 1).connect(class, road{delay: 35 * ms, rate: capped, buffer: buffer})
				a.run(time.Second)
				a.flood(20 * time.Second)
				a.run(5 * time.Second)
				got, sent, dropped := b.gotBytes, a.road.bytes, a.road.dropped
				a.run(15 * time.Second)
				used, lost := float64(b.gotBytes-got)/15/capped, float64(a.road.dropped-dropped)/float64(a.road.bytes-sent)
				t.Logf("used %.2f, lost %.3f, %+v", used, lost, a.Stats())
				if used < 0.6 || lost > 0.06 || a.Stats().RoundTrip > 300*ms || a.tlsBytes > 1000 {
					t.Error("want 0.6 or more of the path, little loss and a short queue")
				}
			})
		}
	}
}

func TestNeitherTCPNorDatagramsStarve(t *testing.T) {
	t.Parallel()
	// A buffer of ten packets shows next to no queue, so its loss is hard to tell from chance.
	for buffer, least := range map[int]float64{15_000: 0.1, 45_000: 0.15, 175_000: 0.15, 1_000_000: 0.15} {
		for name, class := range map[string]Class{"urgent": Urgent, "bulk": Bulk} {
			t.Run(fmt.Sprint(name, buffer), func(t *testing.T) {
				a, b := newWorld(t, 1).connect(class, road{delay: 35 * ms, rate: capped, buffer: buffer})
				tcp := &cubic{road: a.road, window: 10}
				a.run(time.Second)
				tcp.pump()
				a.flood(40 * time.Second)
				a.run(10 * time.Second)
				ours, theirs := b.gotBytes, tcp.got
				a.run(30 * time.Second)
				ourShare, theirShare := float64(b.gotBytes-ours)/30/capped, float64(tcp.got-theirs)/30/capped
				t.Logf("datagrams %.2f, TCP %.2f", ourShare, theirShare)
				if min(ourShare, theirShare) < least {
					t.Error("one of them starves")
				}
			})
		}
	}
}

func TestRandomLossDoesNotSlowBulk(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 1).connect(Bulk, road{delay: 35 * ms, loss: 0.01, rate: 4 * capped, buffer: 700_000})
	a.run(time.Second)
	a.flood(10 * time.Second)
	a.run(10 * time.Second)
	if used := float64(b.gotBytes) / 10 / (4 * capped); used < 0.7 {
		t.Errorf("it used %.2f of the path", used)
	}
}

func TestTheWindowReopensOnceThePathClears(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 1).connect(Urgent, road{delay: 35 * ms, rate: capped / 5, buffer: 100_000})
	a.after(4*time.Second, func() {
		if a.Stats().Window > 200_000 {
			t.Errorf("on a full path: %+v", a.Stats())
		}
		a.road.rate = 0
	})
	converse(a, b, 8*time.Second)
	if slowest := quantile(b.delays[len(b.delays)*3/4:], 1); slowest > 36*ms {
		t.Errorf("two seconds later a message took %v", slowest)
	}
}

func TestALongerRouteIsNotAQueue(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{15 * ms, 35 * ms, 100 * ms} {
		a, b := newWorld(t, 1).connect(Urgent, road{delay: ms / 4, loss: 0.01})
		a.after(2*time.Second, func() { a.road.delay, b.road.delay = delay, delay })
		a.after(5*time.Second, func() { a.every(12500*time.Microsecond, 3*time.Second, func() { a.send(100_000) }) })
		converse(a, b, 8*time.Second)
		if p99 := quantile(b.delays[len(b.delays)/2:], 0.99); p99 > delay+10*ms {
			t.Errorf("across %v, a later rise in load took %v", delay, p99)
		}
	}
}

// A busy peer or hypervisor adds a few milliseconds to every packet.
func TestASmallQueueDoesNotStopGrowth(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 1).connect(Bulk, road{delay: 35 * ms, mtu: 60_000})
	a.run(time.Second)
	warm := a.Stats().Window
	a.road.delay += 5 * ms
	a.flood(2 * time.Second)
	a.run(2 * time.Second)
	if a.Stats().Window < 3*warm {
		t.Errorf("the window went from %d to %d, and %d bytes arrived", warm, a.Stats().Window, b.gotBytes)
	}
}

func TestChanceDoesNotShutAQuietLink(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 1).connect(Urgent, road{delay: 10 * ms, loss: 0.02})
	a.run(time.Second)
	warm := a.Stats().Window
	a.every(50*ms, 10*time.Minute, func() {
		a.send(60)
		if b.send(60); a.Stats().Window < warm {
			t.Fatalf("at %v: %+v", a.now, a.Stats())
		}
	})
	a.run(10 * time.Minute)
}

// Starved processes make a queue that wanders, on a path that has room.
func TestUsualLossIsNotCongestionOnABusyMachine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		a, b := newWorld(t, seed).connect(Urgent, road{delay: 35 * ms, loss: 0.01})
		a.after(3*time.Second, func() {
			a.every(100*ms, 12*time.Second, func() { a.road.delay = time.Duration(42+a.rand.IntN(20)) * ms })
			a.every(12500*time.Microsecond, 12*time.Second, func() { a.send(30_000) })
			a.road.rate, a.road.buffer = capped, 1<<30
			a.after(2*time.Second, func() { a.road.rate = 0 })
		})
		converse(a, b, 15*time.Second)
		if slowest := quantile(b.delays[len(b.delays)*2/3:], 1); slowest > 200*ms {
			t.Errorf("seed %d: long after a squeeze, a message took %v", seed, slowest)
		}
	}
}

func TestASmallSocketIsFilledSlowly(t *testing.T) {
	t.Parallel()
	const room = 400_000
	a, _ := newWorld(t, 1).connect(Urgent, road{delay: 100 * ms, mtu: 60_000, room: room})
	a.run(time.Second)
	for range 30 {
		a.send(900_000)
	}
	for range 400 {
		before := a.road.bytes
		if a.run(congestion.ReaderAbsence / 2); a.road.bytes-before > room {
			t.Fatalf("%d bytes left at once", a.road.bytes-before)
		}
	}
	if a.Backlog() > 0 {
		t.Errorf("%d bytes still wait", a.Backlog())
	}
}
