package process_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/packets"
)

var cubic = packets.Config{MTU: 1500, Congestion: "cubic"}

// batches sends what a busy coordinator would until told to stop, and returns each message's time on the way.
func batches(t testing.TB, a, b *node, enough func(sent int) bool) (delays []time.Duration) {
	began, arrived, sent := time.Now(), new(atomic.Int64), 0
	b.Step(func() {
		b.receive = func(from ident.Peer, m wire.Message) {
			delays = append(delays, time.Since(began)-time.Duration(m.(*wire.StatusReply).Ticket))
			b.Send(from, &wire.StatusQuery{})
			arrived.Add(1)
		}
	})
	a.Step(func() { a.receive = func(ident.Peer, wire.Message) {} })
	for ticks := time.Tick(12500 * time.Microsecond); !enough(sent); sent++ {
		<-ticks
		a.send(b, &wire.StatusReply{Ticket: wire.Ticket(time.Since(began)), JSON: make([]byte, 28_000)})
	}
	eventually(t, "all arrived", func() bool { return arrived.Load() == int64(sent) })
	return delays
}

// until runs batches until something holds.
func until(t testing.TB, a, b *node, what string, holds func() bool) {
	t.Helper()
	deadline := time.Now().Add(2 * patience)
	if batches(t, a, b, func(int) bool { return holds() || time.Now().After(deadline) }); time.Now().After(deadline) {
		t.Fatalf("it never happened that %s", what)
	}
}

// connections counts the established ends of TCP connections in the test's own network namespace.
func connections() (ends int) {
	for line := range strings.Lines(string(must(os.ReadFile("/proc/net/tcp"))) + string(must(os.ReadFile("/proc/net/tcp6")))) {
		if strings.Fields(line)[3] == "01" {
			ends++
		}
	}
	return ends
}

func TestABusyLinkWithoutUDPOpensPipesAndClosesThemAgain(t *testing.T) {
	t.Parallel()
	if !packets.Rerun(t) {
		return
	}
	conditions := packets.Conditions{Delay: 10 * time.Millisecond, Loss: 0.002, BlockUDP: true}
	a, b, path := startAcross(t, cubic, conditions)
	quiet := connections()
	until(t, a, b, "it had 16 pipes", func() bool { return connections() >= quiet+2*16 })
	batches(t, a, b, func(sent int) bool { return sent == 100 })
	if p := a.path(b); p.Datagram != 0 || p.Delay < 2*conditions.Delay {
		t.Errorf("the path is %+v", p)
	}
	conditions.BlockUDP = false
	path.Set(conditions)
	until(t, a, b, "it closed them", func() bool { return connections() <= quiet })
	if len(a.down)+len(b.down) > 0 {
		t.Error("the link went down")
	}
}

func TestALinkLeavesLossyUDP(t *testing.T) {
	t.Parallel()
	if !packets.Rerun(t) {
		return
	}
	a, b, path := startAcross(t, cubic, packets.Conditions{})
	awaitDatagrams(t, a, b, 1452)
	path.Set(packets.Conditions{UDPLoss: 0.3})
	until(t, a, b, "both ends took TCP", func() bool { return a.path(b).Datagram+b.path(a).Datagram == 0 })
}

func TestResultsOvertakeOtherBulk(t *testing.T) {
	t.Parallel()
	if !packets.Rerun(t) {
		return
	}
	a, b, _ := startAcross(t, cubic, packets.Conditions{Delay: 5 * time.Millisecond, Rate: 20e6, Queue: 100_000})
	awaitDatagrams(t, a, b, 1452)
	a.Step(func() {
		a.Send(b.self, &wire.PolicyCopy{Signed: make([]byte, 4<<20)})
		a.Send(b.self, &wire.Publish{})
	})
	if first := next(t, b.inbox); first.Type() != wire.TypePublish {
		t.Errorf("type %d came first", first.Type())
	}
}

func TestCloseLetsLastMessagesArrive(t *testing.T) {
	if !packets.Rerun(t) {
		return
	}
	a, b, _ := startAcross(t, cubic, packets.Conditions{Delay: 5 * time.Millisecond})
	awaitDatagrams(t, a, b, 1452)
	a.send(b, &wire.PolicyCopy{Signed: make([]byte, 400_000)}) // more than the window lets go at once
	a.close()
	next(t, b.inbox)
}

// BenchmarkBadPath sends 18 Mbit/s across 35 ms each way under CUBIC, and reports delays one way. It needs root.
func BenchmarkBadPath(b *testing.B) {
	if err := packets.Isolate(); err != nil {
		b.Skip(err)
	}
	for _, c := range []packets.Conditions{
		{Loss: 0.001}, {Loss: 0.001, UDPLoss: 1}, {Loss: 0.01, UDPLoss: 1}, {Loss: 0.001, UDPLoss: 0.3}, {Loss: 0.15},
	} {
		b.Run(fmt.Sprintf("loss=%v/udp=%v", c.Loss, c.UDPLoss), func(b *testing.B) {
			c.Delay = 35 * time.Millisecond
			near, far, path := startAcross(b, cubic, packets.Conditions{Delay: c.Delay, BlockUDP: c.UDPLoss == 1})
			time.Sleep(time.Second)
			path.Set(c)
			const onset, total = 320, 1200 // messages
			before := cpuTime()
			delays := batches(b, near, far, func(sent int) bool { return sent == total })
			b.ReportMetric(float64((cpuTime()-before).Microseconds())/total, "cpu-us/message")
			b.ReportMetric(float64(slices.Max(delays[:onset]).Milliseconds()), "onset-max-ms")
			delays = slices.Sorted(slices.Values(delays[onset:]))
			b.ReportMetric(float64(delays[len(delays)/2].Milliseconds()), "p50-ms")
			b.ReportMetric(float64(delays[len(delays)*99/100].Milliseconds()), "p99-ms")
			b.ReportMetric(float64(near.path(far).Datagram), "datagram-bytes")
		})
	}
}
