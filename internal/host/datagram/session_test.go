package datagram

import (
	"testing"
	"time"
)

func TestMessagesArriveOnTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		road     road
		p99      time.Duration
		overhead float64
		size     int
	}{
		"clean":           {road{delay: 35 * ms}, 36 * ms, 1.09, 1452},
		"0.1% loss":       {road{delay: 35 * ms, loss: 0.001}, 36 * ms, 1.2, 1452},
		"1% loss":         {road{delay: 35 * ms, loss: 0.01}, 36 * ms, 1.35, 1452},
		"5% loss":         {road{delay: 35 * ms, loss: 0.05}, 36 * ms, 1.65, 1452},
		"far":             {road{delay: 100 * ms, loss: 0.01}, 101 * ms, 1.45, 1452},
		"near":            {road{delay: 10 * ms, loss: 0.01}, 40 * ms, 1.3, 1452},
		"one room":        {road{delay: ms / 10, loss: 0.01}, 15 * ms, 1.1, 1452},
		"bursts":          {road{delay: 35 * ms, loss: 0.001, burst: 10}, 140 * ms, 1.35, 1452},
		"reordered":       {road{delay: 35 * ms, loss: 0.01, reorder: 0.2, duplicates: 0.1}, 46 * ms, 1.5, 1452},
		"jitter":          {road{delay: 35 * ms, loss: 0.01, jitter: 20 * ms}, 56 * ms, 1.7, 1452},
		"least MTU":       {road{delay: 35 * ms, loss: 0.01, mtu: 1232}, 36 * ms, 1.35, 1232},
		"large MTU":       {road{delay: 35 * ms, mtu: 59972}, 36 * ms, 1.25, 59900},
		"large and lossy": {road{delay: 35 * ms, mtu: 59972, loss: 0.01}, 36 * ms, 2.2, 59900},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newWorld(t, 1).connect(Urgent, c.road)
			a.run(2 * time.Second)
			converse(a, b, 30*time.Second)
			p99, overhead := quantile(b.delays, 0.99), float64(a.road.bytes)/float64(b.gotBytes)
			t.Logf("p99 %v, slowest %v, %.3f times the bytes, %+v", p99, quantile(b.delays, 1), overhead, a.Stats())
			if p99 > c.p99 || overhead > c.overhead || a.Stats().Size != c.size || a.tlsBytes > 1000 {
				t.Errorf("want at most %v and %.2f, in datagrams of %d; TLS carried %d bytes", c.p99, c.overhead, c.size, a.tlsBytes)
			}
		})
	}
}

// Each end writes a few milliseconds after every beat, as coordinators and signers do.
func TestBatchesCarryEveryAcknowledgement(t *testing.T) {
	t.Parallel()
	const beat, beats = 16 * ms, 300
	a, b := newWorld(t, 1).connect(Urgent, road{delay: ms / 10})
	a.run(150*beat + 2*ms - a.now)
	before := a.out.number + b.out.number
	a.every(beat, beats*beat, func() {
		a.send(1000)
		b.send(1000)
	})
	a.run(beats * beat)
	if packets := a.out.number + b.out.number - before; packets != 2*beats {
		t.Errorf("%d messages took %d packets", 2*beats, packets)
	}
}

func TestAnIdleLinkNeedsNoSlowStart(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 2).connect(Urgent, road{delay: 35 * ms, loss: 0.01})
	a.every(50*ms, time.Minute, func() { a.send(60); b.send(60) })
	a.run(time.Minute)
	a.send(500_000)
	a.run(time.Second)
	if took := b.delays[len(b.delays)-1]; b.gotBytes < 500_000 || took > 50*ms {
		t.Errorf("%d bytes arrived, the last after %v", b.gotBytes, took)
	}
}

func TestALostLastMessageIsResent(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 3).connect(Bulk, road{delay: 35 * ms})
	a.run(2 * time.Second)
	a.road.dropping = 3 // with its parity
	a.send(100)
	a.run(time.Second)
	if len(b.delays) != 1 || b.delays[0] > 250*ms || !a.Carrying() {
		t.Errorf("it took %v", b.delays)
	}
}

func TestWithoutDatagramsFramesStayOnTLS(t *testing.T) {
	t.Parallel()
	for name, block := range map[string]func(a, b *end){
		"none pass":       func(a, b *end) { a.road.mtu, b.road.mtu = 0, 0 },
		"none return":     func(_, b *end) { b.road.mtu = 0 },
		"only small ones": func(a, b *end) { a.road.mtu, b.road.mtu = 1231, 1231 },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newWorld(t, 4).connect(Urgent, road{delay: 35 * ms})
			block(a, b)
			a.send(100)
			a.run(patience)
			converse(a, b, 5*time.Second)
			if a.Carrying() || b.Carrying() || b.delays[0] != patience+35*ms || quantile(b.delays[1:], 1) != 35*ms {
				t.Errorf("the slowest took %v with %+v", quantile(b.delays, 1), a.Stats())
			}
		})
	}
}

func TestDatagramsStopAndComeBack(t *testing.T) {
	t.Parallel()
	for name, block := range map[string]func(a, b *end){
		"both ways": func(a, b *end) { a.road.mtu, b.road.mtu = 0, 0 },
		"outwards":  func(a, _ *end) { a.road.mtu = 0 },
		"homewards": func(_, b *end) { b.road.mtu = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newWorld(t, 5).connect(Urgent, road{delay: 35 * ms, loss: 0.01})
			a.after(2*time.Second, func() { block(a, b) })
			a.after(4*time.Second, func() {
				if a.Carrying() || b.Carrying() {
					t.Error("an end did not fall back")
				}
				a.road.mtu, b.road.mtu = 1472, 1472
			})
			converse(a, b, 8*time.Second)
			if slowest := max(quantile(a.delays, 1), quantile(b.delays, 1)); !a.Carrying() || !b.Carrying() || slowest > time.Second {
				t.Errorf("the slowest took %v, with %+v and %+v", slowest, a.Stats(), b.Stats())
			}
		})
	}
}

// The pause leaves long round trips in mind, and a link that is silent for 1.25 s may be given up.
func TestDatagramsThatStopAfterAPauseAreLeftInTime(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 5).connect(Urgent, road{delay: 10 * ms})
	a.after(time.Second, func() { b.freeze(time.Second) })
	a.after(2*time.Second+15*ms, func() { a.road.mtu, b.road.mtu = 0, 0 })
	heardAt, heard := 2*time.Second, 0
	a.every(10*ms, 6*time.Second, func() {
		if n := a.tlsBytes + len(b.delays); n != heard {
			heardAt, heard = a.now, n
		} else if a.now-heardAt > 1200*ms {
			t.Fatalf("nothing has got through since %v", heardAt)
		}
	})
	converse(a, b, 6*time.Second)
}

func TestAShrunkenMTUIsFound(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 6).connect(Urgent, road{delay: 35 * ms, mtu: 8972})
	a.after(2*time.Second, func() { a.road.mtu = 1252 })
	converse(a, b, 5*time.Second)
	if a.Stats().Size != 1232 || b.Stats().Size != 8848 {
		t.Errorf("got %+v and %+v", a.Stats(), b.Stats())
	}
}

func TestAPausedPeerCausesNoFallback(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 7).connect(Urgent, road{delay: 35 * ms, loss: 0.01})
	a.run(time.Second)
	a.after(time.Second, func() { b.freeze(time.Second) })
	converse(a, b, 4*time.Second)
	if last := b.delays[len(b.delays)*3/4:]; a.tlsBytes+b.tlsBytes > 1000 || quantile(last, 1) > 36*ms {
		t.Errorf("TLS carried %d bytes, and late messages took %v", a.tlsBytes+b.tlsBytes, quantile(last, 1))
	}
}

// Whatever the path does, converse sees each message once and in order.
func TestAnyWeather(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w := newWorld(t, seed)
		a, b := w.connect([]Class{Urgent, Bulk}[seed%2], road{delay: time.Duration(1+w.rand.IntN(100)) * ms})
		w.every(300*ms, 3*time.Second, func() {
			e := []*end{a, b}[w.rand.IntN(2)]
			r := e.road
			r.loss, r.burst, r.reorder, r.duplicates = w.rand.Float64()*0.3, w.rand.IntN(3), w.rand.Float64()/2, w.rand.Float64()/2
			r.jitter, r.mtu = time.Duration(w.rand.IntN(30))*ms, []int{0, 600, 1232, 1472, 1472, 9000, 60000}[w.rand.IntN(7)]
			e.send(1 + w.rand.IntN(600_000))
		})
		w.after(3*time.Second, func() { a.road.loss, b.road.loss = 0, 0 })
		converse(a, b, 3*time.Second)
	}
}

func TestANewLinkPutsNothingOnColdTLS(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 8).connect(Urgent, road{delay: 35 * ms})
	a.send(200_000)
	b.send(200_000)
	a.run(time.Second)
	if len(a.delays) != 1 || len(b.delays) != 1 || max(a.delays[0], b.delays[0]) > 220*ms || a.tlsBytes+b.tlsBytes > 200 {
		t.Errorf("they took %v and %v, and TLS carried %d bytes", a.delays, b.delays, a.tlsBytes+b.tlsBytes)
	}
}
