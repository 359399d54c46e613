package datagram

import (
	"fmt"
	"testing"
	"time"
)

// overSeeds runs a case on ten seeds, in a room and across sites.
func overSeeds(t *testing.T, run func(t *testing.T, a, b *end)) {
	for _, delay := range []time.Duration{ms / 10, 35 * ms} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10) {
				a, b := newWorld(t, seed).connect(Urgent, road{delay: delay})
				a.run(time.Second)
				if run(t, a, b); t.Failed() {
					t.Fatalf("seed %d: %+v and %+v", seed, a.Stats(), b.Stats())
				}
			}
		})
	}
}

func lastHalf(delays []time.Duration) []time.Duration { return delays[len(delays)/2:] }

func TestLossyUDPIsLeftForSoundTCP(t *testing.T) {
	t.Parallel()
	overSeeds(t, func(t *testing.T, a, b *end) {
		a.road.loss, b.road.loss = 0.3, 0.3
		converse(a, b, 10*time.Second)
		slowest := max(quantile(lastHalf(a.delays), 1), quantile(lastHalf(b.delays), 1))
		if a.Carrying() || b.Carrying() || slowest > a.road.delay {
			t.Errorf("in the end a message took %v", slowest)
		}
		a.road.loss, b.road.loss = 0, 0
		if a.run(maxTrialPause + 5*time.Second); !a.Carrying() || !b.Carrying() {
			t.Error("it did not return to UDP")
		}
	})
}

func TestTheMeterFollowsASuddenLoss(t *testing.T) {
	t.Parallel()
	var m lossMeter
	now := time.Duration(0)
	run := func(length time.Duration, lost int) {
		for end := now + length; now < end; now += 20 * ms {
			m.add(now, 20, lost)
		}
	}
	run(10*time.Second, 0)
	if run(20*ms, 3); m.above(doubtfulLoss) || m.expected() > 0.01 {
		t.Errorf("after one short burst it expects %.3f", m.expected())
	}
	if run(200*ms, 6); !m.above(doubtfulLoss) || m.expected() < 0.15 {
		t.Errorf("after 200 ms of losing 0.3 it expects %.3f", m.expected())
	}
}

func TestJitterOnBothWaysHidesNoVerdict(t *testing.T) {
	t.Parallel()
	overSeeds(t, func(t *testing.T, a, b *end) {
		a.every(130*ms, time.Minute, func() { b.freeze(time.Duration(60+a.rand.IntN(60)) * ms) }) // as when it is short of cores
		a.road.loss, b.road.loss = 0.3, 0.3
		if converse(a, b, 10*time.Second); a.Carrying() || b.Carrying() {
			t.Error("it stayed on lossy UDP")
		}
		a.road.loss, b.road.loss = 0, 0
		if a.run(maxTrialPause + 5*time.Second); !a.Carrying() || !b.Carrying() {
			t.Error("it did not return to UDP")
		}
	})
}

// Its delay and its backlog look like a path that it has filled itself.
func TestAStarvedSenderLeavesLossyUDP(t *testing.T) {
	t.Parallel()
	overSeeds(t, func(t *testing.T, a, b *end) {
		a.road.delay, a.road.jitter = a.road.delay+50*ms, 50*ms // as when every packet waits for a core
		a.road.loss, b.road.loss = 0.3, 0.3
		a.every(12*ms, 8*time.Second, func() { a.do(func() { a.send(28_000) }) })
		if a.run(8 * time.Second); a.Carrying() {
			t.Error("it stayed on lossy UDP")
		}
	})
}

func TestHeavyLossOfAllPacketsIsCoveredByParity(t *testing.T) {
	t.Parallel()
	overSeeds(t, func(t *testing.T, a, b *end) {
		a.road.loss, b.road.loss, a.tlsLoss, b.tlsLoss = 0.15, 0.15, 0.15, 0.15
		converse(a, b, 10*time.Second)
		p99 := max(quantile(lastHalf(a.delays), 0.99), quantile(lastHalf(b.delays), 0.99))
		if !a.Carrying() || !b.Carrying() || p99 > 3*a.road.delay+10*ms {
			t.Errorf("in the end the p99 was %v", p99)
		}
	})
}

// The fourth promise allows 100 ms of late calls in ten seconds.
func TestASuddenHeavyLossMakesFewMessagesLate(t *testing.T) {
	t.Parallel()
	const delay, every = 35 * ms, 12500 * time.Microsecond
	a, b := newWorld(t, 1).connect(Urgent, road{delay: delay})
	a.run(time.Second)
	a.every(every, 6*time.Second, func() { a.send(7000 + a.rand.IntN(14000)) })
	a.run(3 * time.Second)
	a.road.loss, b.road.loss = 0.3, 0.3
	a.run(5 * time.Second)
	var late time.Duration
	for _, took := range b.delays {
		if took > delay+40*ms {
			late += every
		}
	}
	if late > 100*ms {
		t.Errorf("the messages of %v were late", late)
	}
}

// The bound is that of TestHeavyLossOfAllPacketsIsCoveredByParity, and the seeds are others.
func TestHeavyLossIsCoveredByParityOnMoreSeeds(t *testing.T) {
	t.Parallel()
	for seed := uint64(10); seed < 50 && (seed < 20 || !testing.Short()); seed++ {
		a, b := newWorld(t, seed).connect(Urgent, road{delay: 35 * ms})
		a.run(time.Second)
		a.road.loss, b.road.loss, a.tlsLoss, b.tlsLoss = 0.15, 0.15, 0.15, 0.15
		converse(a, b, 10*time.Second)
		if p99 := max(quantile(lastHalf(a.delays), 0.99), quantile(lastHalf(b.delays), 0.99)); p99 > 3*a.road.delay+10*ms {
			t.Errorf("on seed %d the p99 was %v", seed, p99)
		}
	}
}

// The long round trips of a pause are no queue, and must not make heavy loss pass for its overflow.
func TestAPauseCostsALossyLinkNoParity(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		a, b := newWorld(t, seed).connect(Urgent, road{delay: 35 * ms, loss: 0.15})
		a.tlsLoss = 0.15
		b.tlsLoss = 0.15
		b.road.jitter = 4 * ms
		a.run(5 * time.Second)
		a.after(3*time.Second, func() { b.freeze(300 * ms) })
		converse(a, b, 8*time.Second)
		if p98 := quantile(lastHalf(b.delays), 0.98); p98 > a.road.delay+10*ms {
			t.Errorf("on seed %d the p98 was %v", seed, p98)
		}
	}
}

func TestALittleMoreDistanceCostsALossyLinkNoParity(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 1).connect(Urgent, road{delay: 25 * ms})
	a.run(time.Second)
	for _, e := range []*end{a, b} {
		e.road.delay = 35 * ms
		e.road.loss = 0.15
		e.tlsLoss = 0.15
	}
	converse(a, b, 8*time.Second)
	if p98 := quantile(lastHalf(b.delays), 0.98); p98 > a.road.delay+10*ms {
		t.Errorf("the p98 was %v", p98)
	}
}

// A peer that takes no messages still answers probes on both ways.
func TestAPeerThatCannotKeepUpCausesNoFallback(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 1).connect(Urgent, road{delay: ms, mtu: 60_000})
	a.run(time.Second)
	b.full = true
	for range 40 {
		a.send(900_000)
	}
	a.every(10*ms, 5*time.Second, func() {
		if !a.Carrying() || b.Ready() > maxReady+MaxFrame {
			t.Fatalf("at %v, with %d bytes ready: %+v", a.now, b.Ready(), a.Stats())
		}
	})
	a.run(5 * time.Second)
	b.full = false
	converse(a, b, time.Second)
}

func TestRepeatedPausesCauseNoFallback(t *testing.T) {
	t.Parallel()
	overSeeds(t, func(t *testing.T, a, b *end) {
		a.every(700*ms, 6*time.Second, func() { []*end{a, b}[a.rand.IntN(2)].freeze(time.Duration(200+a.rand.IntN(480)) * ms) })
		a.every(10*ms, 7*time.Second, func() {
			if !a.Carrying() || !b.Carrying() {
				t.Errorf("at %v it had left UDP", a.now)
			}
		})
		converse(a, b, 6*time.Second)
	})
}

func TestUnansweredPingsCallForAnotherPort(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 1).connect(Urgent, road{delay: ms})
	if converse(a, b, time.Second); a.Stale(a.now) {
		t.Error("a sound path is stale")
	}
	a.road.mtu = 0
	if converse(a, b, time.Second); !a.Stale(a.now) {
		t.Error("a dead path is not")
	}
}

func TestDelayIsZeroOnlyOnASoundPath(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		road        road
		least, most time.Duration
	}{
		"sound":   {road{loss: 0.01}, 0, 0},
		"bursts":  {road{loss: 0.003, burst: 10}, 70 * ms, time.Second},
		"too low": {road{rate: 500_000, buffer: 100_000}, 500 * ms, time.Minute},
		"no UDP":  {road{mtu: 1}, 70 * ms, 80 * ms},
	} {
		c.road.delay = 35 * ms
		a, b := newWorld(t, 1).connect(Urgent, c.road)
		a.after(4*time.Second, func() {
			if delay := a.Stats().Delay; delay < c.least || delay > c.most {
				t.Errorf("%s: %v", name, delay)
			}
			a.road.rate = 0
		})
		converse(a, b, 5*time.Second)
	}
}

// Pipes reorder and may break, and then their packets are resent.
func TestPipesComeAndGo(t *testing.T) {
	t.Parallel()
	overSeeds(t, func(t *testing.T, a, b *end) {
		a.road.mtu, b.road.mtu = 0, 0
		pipes, piped := &road{world: a.world, delay: a.road.delay, jitter: 30 * ms, loss: 0.05, mtu: MaxRun}, false
		a.every(400*ms, 4*time.Second, func() {
			var send func([]byte)
			if piped = !piped; piped {
				send = func(packet []byte) {
					packet = append([]byte(nil), packet...)
					a.observer.Datagram(a.side, packet, a.observe)
					pipes.carry(len(packet), func() { b.do(func() { b.ReceivePiped(b.now, packet) }) })
				}
			}
			a.do(func() { a.UsePipes(a.now, send) })
		})
		if converse(a, b, 4*time.Second); pipes.bytes < 500_000 {
			t.Errorf("the pipes carried %d bytes", pipes.bytes)
		}
	})
}

func TestAnAcknowledgementIsASignOfLifeOnlyWhileBothEndsUseOneWay(t *testing.T) {
	t.Parallel()
	overSeeds(t, func(t *testing.T, a, b *end) {
		answers := func() bool {
			b.TakeAnswered()
			a.do(func() { a.send(10) })
			a.run(time.Second)
			return b.TakeAnswered()
		}
		if !answers() || b.TakeAnswered() {
			t.Error("one acknowledgement did not count once")
		}
		b.road.loss = 1
		answers()
		if answers() && b.Carrying() {
			t.Error("an end whose datagrams are all lost has no reason to find that out")
		}
	})
}
