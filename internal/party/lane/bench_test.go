package lane

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// stopwatch times the steps that follow jobs, and leaves out the coding of shares.
type stopwatch struct {
	host.Host
	steps *time.Duration
}

func (s stopwatch) Work(class host.Class, job, done func()) {
	s.Host.Work(class, job, func() {
		begun := time.Now()
		done()
		*s.steps += time.Since(begun)
	})
}

func (s stopwatch) Send(to ident.Peer, m wire.Message) {
	if m.Type() != wire.TypeShares {
		s.Host.Send(to, m)
	}
}

// BenchmarkSpend takes batches through one member, from the spend to the stored
// result. Steps hold the party's mutex, so their time bounds its rate.
func BenchmarkSpend(b *testing.B) {
	const size = 256
	for name, offloadRate := range map[string]float64{"inline": math.Inf(1), "offloaded": 0} {
		b.Run(name, func(b *testing.B) {
			m, steps := newMember(b), time.Duration(0)
			m.lane.pending.blockSize, m.OffloadRate = size, offloadRate
			m.Host = stopwatch{m.h, &steps}
			step := func(f func()) {
				begun := time.Now()
				f()
				steps += time.Since(begun)
			}
			all := wire.Bits(slices.Repeat([]byte{0xff}, size/8))
			for n := uint64(1); b.Loop(); n++ {
				b.StopTimer()
				m.h.Outbox = nil
				m.stockUp(m.lane)
				m.accountOf(m.coordinator).debt = 0
				m.Lease(m.coordinator, &wire.Lease{Lane: m.lane.ID(), Done: n, Want: n + 1})
				m.leased = sent[*wire.Leased](m)[0]
				s := m.batch(wire.Ticket(n))
				s.Commitments, s.Tags, s.Items = m.leased.Commitments, make([]ident.Tag, size), slices.Repeat(s.Items[:1], size)
				for i := range s.Items {
					s.Items[i].Name, s.Items[i].Message = fmt.Sprint("payment-", n, "-", i), make([]byte, 254)
				}
				for i := 1; i < len(s.Blocks); i++ {
					s.Blocks[i].Index = uint32(n)
				}
				leasedTo(m.coordinator, s)
				b.StartTimer()

				step(func() { m.Spend(m.coordinator, s) })
				m.h.Run()
				b.StopTimer()
				receipt := sent[*wire.Receipt](m)[0]
				m.vouch(receipt, 2, 3)
				last, verified := m.receiptFrom(4, seedOf(4), receipt)
				b.StartTimer()
				step(func() { m.Receipt(last, receipt, verified) })
				m.h.Run()
				step(func() {
					m.Book.Record(1, m.Complete(m.coordinator, &wire.Sums{Ticket: s.Ticket, Signed: all, Sums: make([]frost.Share, size)}))
				})
				m.h.Advance(time.Millisecond)
				m.Tick()
			}
			if m.Totals.Shares != uint64(b.N*size) {
				b.Fatalf("%d shares in %d batches", m.Totals.Shares, b.N)
			}
			b.ReportMetric(float64(steps)/float64(b.N*size), "step-ns/sig")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/sig")
		})
	}
}
