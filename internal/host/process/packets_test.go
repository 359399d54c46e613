package process_test

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/packets"
)

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

func (n *node) path(to *node) (p host.Path) {
	n.Step(func() { p = n.Path(to.self) })
	return p
}

// awaitDatagrams waits until both ends use datagrams of some size, or TCP if it is zero.
func awaitDatagrams(t testing.TB, a, b *node, size int) {
	t.Helper()
	eventually(t, "both ends took the expected way", func() bool { return a.path(b).Datagram == size && b.path(a).Datagram == size })
}

// startAcross links a coordinator to a party over real packets.
func startAcross(t testing.TB, cfg packets.Config, conditions packets.Conditions) (a, b *node, path *packets.Path) {
	network := must(packets.New(cfg))
	t.Cleanup(network.Close)
	path = must(network.Path())
	path.Set(conditions)
	c := newCluster()
	a, b = startNode(t, c, ident.Peer{Coordinator: 1}), startNodeOn(t, c, ident.Peer{Party: 2}, must(net.ListenTCP("tcp", nil)))
	a.dial(b, netip.AddrPortFrom(path.Far, netip.MustParseAddrPort(b.address).Port()).String())
	linked(t, a, b)
	for len(b.down) > 0 {
		<-b.down // of a handshake that the dialer, on a slow machine, had given up
	}
	return a, b, path
}

func TestLoopbackGetsLargeDatagrams(t *testing.T) {
	a, b := startPair(t)
	awaitDatagrams(t, a, b, 59900)
}

func TestAStrangerGetsNoDatagram(t *testing.T) {
	a, b := startPair(t)
	stranger := must(net.Dial("udp", b.address))
	defer stranger.Close()
	for size := range 100 {
		must(stranger.Write(make([]byte, size)))
	}
	awaitDatagrams(t, a, b, 59900)
	_ = stranger.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	if n, err := stranger.Read(make([]byte, 100)); err == nil {
		t.Errorf("it got %d bytes", n)
	}
}

func TestNothingIsLostAsUDPComesAndGoes(t *testing.T) {
	t.Parallel()
	if !packets.Rerun(t) {
		return
	}
	open := packets.Conditions{Delay: 10 * time.Millisecond, Loss: 0.002, Reorder: 0.02, ReorderDelay: 5 * time.Millisecond, Duplicate: 0.02}
	blocked := packets.Conditions{Delay: open.Delay, BlockUDP: true}
	a, b, path := startAcross(t, packets.Config{MTU: 1280, Congestion: "cubic"}, blocked)
	body := func(n int64) []byte { return bytes.Repeat([]byte{byte(n)}, int(n*997%5000)) }
	var sent, echoed atomic.Int64
	b.Step(func() { b.receive = b.Send })
	a.Step(func() {
		a.receive = func(_ ident.Peer, m wire.Message) {
			if n := echoed.Add(1); !bytes.Equal(m.(*wire.StatusReply).JSON, body(n)) {
				t.Errorf("message %d is wrong", n)
			}
		}
	})
	stop, stopped := make(chan bool), make(chan bool)
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				return
			case <-time.After(5 * time.Millisecond):
				a.send(b, &wire.StatusReply{JSON: body(sent.Add(1))})
			}
		}
	}()
	for _, conditions := range []packets.Conditions{blocked, open, blocked, open} {
		path.Set(conditions)
		awaitDatagrams(t, a, b, map[bool]int{false: 1232}[conditions.BlockUDP])
		goal := sent.Load() + 100
		eventually(t, "messages were echoed", func() bool { return echoed.Load() > goal })
	}
	close(stop)
	<-stopped
	eventually(t, "all were echoed", func() bool { return echoed.Load() == sent.Load() })
	if len(a.down)+len(b.down) > 0 {
		t.Error("the link went down")
	}
}

func TestAVeryLongLinkStaysUp(t *testing.T) {
	t.Parallel()
	if !packets.Rerun(t) {
		return
	}
	long := packets.Conditions{Delay: 250 * time.Millisecond, BlockUDP: true}
	a, b, path := startAcross(t, packets.Config{MTU: 1500, Congestion: "cubic"}, long)
	for _, size := range []int{0, 1452} {
		long.BlockUDP = size == 0
		path.Set(long)
		awaitDatagrams(t, a, b, size)
		a.send(b, &wire.StatusQuery{})
		next(t, b.inbox)
	}
	if len(a.down)+len(b.down) > 0 {
		t.Error("the link went down")
	}
}

func TestLossIsReported(t *testing.T) {
	t.Parallel()
	if !packets.Rerun(t) {
		return
	}
	a, b, path := startAcross(t, packets.Config{MTU: 1500, Congestion: "cubic"}, packets.Conditions{Delay: 5 * time.Millisecond})
	awaitDatagrams(t, a, b, 1452)
	path.Out.Set(packets.Conditions{Delay: 5 * time.Millisecond, Loss: 0.04})
	for range 200 {
		a.send(b, &wire.StatusReply{JSON: make([]byte, 20_000)})
		next(t, b.inbox)
	}
	for _, loss := range []float64{a.path(b).Loss, b.path(a).Loss} {
		if loss < 0.02 || loss > 0.08 {
			t.Errorf("an end reports a loss of %.3f", loss)
		}
	}
}

// BenchmarkBesideTCP floods a path of 20 Mbit/s and 70 ms with both a link and
// the kernel's TCP, and reports each one's share. It needs root.
func BenchmarkBesideTCP(b *testing.B) {
	const rate, warmUp, measured = 20e6, 5 * time.Second, 15 * time.Second
	if err := packets.Isolate(); err != nil {
		b.Skip(err)
	}
	for _, congestion := range []string{"cubic", "bbr"} {
		for name, queue := range map[string]int{"18ms": 45_000, "70ms": 175_000, "280ms": 700_000} {
			b.Run(congestion+"/queue="+name, func(b *testing.B) {
				near, far, path := startAcross(b, packets.Config{MTU: 1500, Congestion: congestion},
					packets.Conditions{Delay: 35 * time.Millisecond, Rate: rate, Queue: queue})
				awaitDatagrams(b, near, far, 1452)
				var ours, theirs atomic.Int64
				chunk := &wire.StatusReply{JSON: make([]byte, 20_000)}
				far.Step(func() {
					far.receive = func(from ident.Peer, _ wire.Message) {
						ours.Add(int64(len(chunk.JSON)))
						far.Send(from, &wire.StatusQuery{})
					}
				})
				near.Step(func() { near.receive = func(from ident.Peer, _ wire.Message) { near.Send(from, chunk) } })
				l := must(net.Listen("tcp", packets.FarHost.String()+":9"))
				defer l.Close()
				source := must(net.Dial("tcp", path.Far.String()+":9"))
				defer source.Close()
				sink := must(l.Accept())
				defer sink.Close()
				go func() {
					for err := error(nil); err == nil; _, err = source.Write(chunk.JSON) {
					}
				}()
				go func() {
					for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, sink, 10_000) {
						theirs.Add(10_000)
					}
				}()
				for range 100 {
					near.send(far, chunk)
				}
				time.Sleep(warmUp)
				ours.Store(0)
				theirs.Store(0)
				time.Sleep(measured)
				b.ReportMetric(float64(ours.Load())*8/rate/measured.Seconds(), "link-share")
				b.ReportMetric(float64(theirs.Load())*8/rate/measured.Seconds(), "tcp-share")
			})
		}
	}
}
