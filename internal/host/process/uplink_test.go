package process_test

import (
	"crypto/rand"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/packets"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// BenchmarkSqueezedUplink has a coordinator's links fill 70% of an uplink with a short queue, which is far too
// thin for a while. It reports the share of batches in time before that, and ten seconds after. It needs root.
func BenchmarkSqueezedUplink(b *testing.B) {
	if err := packets.Isolate(); err != nil {
		b.Skip(err)
	}
	b.Run("udp", func(b *testing.B) { squeezeUplink(b, false) })
	b.Run("tcp", func(b *testing.B) { squeezeUplink(b, true) })
}

func squeezeUplink(t *testing.B, blockUDP bool) {
	const every, promise = 16 * time.Millisecond, 250 * time.Millisecond
	whole := packets.Conditions{Delay: 2 * time.Millisecond, Rate: 18e6, Queue: 80_000, BlockUDP: blockUDP}
	network := must(packets.New(cubic))
	t.Cleanup(network.Close)
	path, c := must(network.Path()), must(fixture.New(rand.Reader, 4, 7, 1, frost.RFC9591))
	path.Back.Set(packets.Conditions{Delay: whole.Delay})
	a, began := startNode(t, c, ident.Peer{Coordinator: 1}), time.Now()
	var parties []*node
	var targets []transport.Target
	var inTime, newest [7]atomic.Int64 // when the newest to arrive was sent
	for i := range inTime {
		b := startNodeOn(t, c, ident.Peer{Party: ident.Party(i + 1)}, must(net.ListenTCP("tcp", nil)))
		b.Step(func() {
			b.receive = func(_ ident.Peer, m wire.Message) {
				sent := time.Duration(m.(*wire.StatusReply).Ticket)
				if newest[i].Store(int64(sent)); time.Since(began)-sent < promise/2 {
					inTime[i].Add(1)
				}
			}
		})
		address := netip.AddrPortFrom(path.Far, netip.MustParseAddrPort(b.address).Port())
		parties, targets = append(parties, b), append(targets, transport.Target{Party: b.self.Party, Address: address.String()})
	}
	a.net.Update(c.Manifest, targets)
	for range parties {
		next(t, a.up)
	}
	// load returns the share of batches that came in time. Like a coordinator, it sends little to a party that is far behind.
	load := func(conditions packets.Conditions, d time.Duration) float64 {
		path.Out.Set(conditions)
		ticks := time.Tick(every)
		for n := range d / every {
			<-ticks
			for i, b := range parties {
				if now := time.Since(began); now-time.Duration(newest[i].Load()) < 6*promise || n%8 == 0 {
					a.send(b, &wire.StatusReply{Ticket: wire.Ticket(now), JSON: make([]byte, 3300)})
				}
			}
		}
		var came int64
		for i := range inTime {
			came += inTime[i].Swap(0)
		}
		return float64(came) / float64(7*d/every)
	}
	thin := whole
	thin.Rate /= 3
	load(whole, time.Second)
	before := load(whole, 3*time.Second)
	load(thin, 6*time.Second)
	load(whole, 10*time.Second)
	t.ReportMetric(before, "before")
	t.ReportMetric(load(whole, 3*time.Second), "after")
	onUDP := 0.0
	for _, b := range parties {
		onUDP += float64(min(a.path(b).Datagram, 1))
	}
	t.ReportMetric(onUDP, "links-on-udp")
}
