package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each scenario here is a way for a stranger, or one party, to use up what the
// others need (rule 15).

// flood sends requests from clients that no policy lists, and awaits their answers.
func (w *world) flood(via *process, n int, idOf func(i int) ident.RequestID) []*call {
	calls, inner := make([]*call, n), make([]*service.Call, n)
	for i := range calls {
		c := w.newCall(via, request{id: idOf(i), key: w.confirmed[0], forged: true})
		binary.BigEndian.PutUint32(c.Client[:], uint32(i))
		c.asked = w.referee.Ask(&c.Call)
		calls[i], inner[i] = c, &c.Call
	}
	via.step(func(p *process) { p.coordinator.Submit(inner) })
	w.await(calls...)
	return calls
}

func TestStrangersLockNobodyOutAndBurnNothing(t *testing.T) {
	for name, liars := range map[string]ident.PartySet{"alone": 0, "with three parties' help": set(1, 2, 3)} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				w.size(32, 2)
				c1, _ := w.open()
				w.rewrite(liars, finding(wire.Finding{Verdict: wire.Vacant}))
				spends := tap[*wire.Spend](w)
				calls := w.flood(c1, 1000, func(int) ident.RequestID { return w.fresh(c1).id })
				burning := len(*spends)
				w.mustSign(c1, w.fresh(c1))
				w.require(burning == 0, "%d spends were sent for strangers", burning)
				w.require(!slices.ContainsFunc(calls, func(c *call) bool { return c.Refusal.Code != service.Denied }), "a stranger was not denied")
			})
		})
	}
}

func TestStrangersCannotFillTheTableOfStamps(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1)
		r := w.fresh(c2)
		var amid *call
		w.after(ms, func() { amid = w.submit(c1, r)[0] })
		w.flood(c1, 9000, func(i int) (id ident.RequestID) {
			id.Name = "job"
			binary.BigEndian.PutUint32(id.Stamp.Panel[:], uint32(i))
			return id
		})
		w.await(amid)
		w.require(amid.signed(), "another coordinator's stamp was refused: %v", amid.Refusal)
	})
}

// mustCarryAndBurnNothing sends a load, which must cost party 2 only the nonces that it signs with.
func (w *world) mustCarryAndBurnNothing(via *process) {
	before := w.first(2).party.Status().BurnedTotal
	w.mustCarry(32, via)
	w.settle()
	burned := w.first(2).party.Status().BurnedTotal - before
	w.require(burned == 0, "party 2 burned %d nonces", burned)
}

func TestAPartyWithSmallBlocksBurnsNobodyElses(t *testing.T) {
	scenario(t, func(w *world) {
		w.size(16, 2)
		c1, _ := w.open()
		w.heal(set(1, 2, 3, 4))
		w.size(2, 8)
		w.restart(w.first(1))
		w.settle()
		w.mustCarryAndBurnNothing(c1)
	})
}

func TestALiarThatLeasesShortBlocksIsLeftOut(t *testing.T) {
	for name, every := range map[string]uint64{"all": 1, "every second": 2, "every third": 3} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				w.size(4, 2)
				short := 0
				w.rewrite(set(1), func(message wire.Message) {
					if m, ok := message.(*wire.Leased); ok && m.Number%(1<<32)%every == 0 {
						m.Commitments = m.Commitments[:1]
						short++
					}
				})
				c1, _ := w.open()
				w.mustCarryAndBurnNothing(c1)
				w.require(short > 0, "no block was short")
			})
		})
	}
}

// drainUnderTrickle drains party 1 while requests come under r's stamp, and
// reports whether that ended within the time that SIGTERM allows.
func (w *world) drainUnderTrickle(via *process, r request) (drained bool) {
	w.first(1).step(func(p *process) { p.party.Leave(func() { drained = true }) })
	for end := w.now + 3*time.Second; w.now < end && !w.failed(); w.run(100 * ms) {
		r.id.Name += "+"
		w.mustSign(via, r)
	}
	return drained
}

func TestADrainOutlastsRequestsThatNeedTheParty(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.require(w.drainUnderTrickle(c1, w.narrow(c1)), "the drain has not ended")
	})
}

func TestOneOfTheLastFourDoesNotDrain(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.heal(set(1, 2, 3, 4))
		w.settle()
		w.require(!w.drainUnderTrickle(c1, w.fresh(c1)), "the drain has ended")
	})
}

// Each restart ends ten of party 2's lanes, and every coordinator leases in their successors.
func TestAHostThatKeepsRestartingDrainsNobodysReserve(t *testing.T) {
	scenario(t, func(w *world) {
		w.size(1, 600)
		w.boot(maxCoordinators)
		w.fill()
		w.run(31 * time.Second)
		var before uint64
		for i := range 11 {
			if i == 1 { // the first restart may be an accident
				before = w.first(2).party.Status().DrawnTotal
			}
			w.restart(w.first(7))
			w.run(700 * ms)
		}
		drawn := w.first(2).party.Status().DrawnTotal - before
		w.require(before > 0 && drawn == 0, "party 2 drew %d nonces for the first restart, and %d for the next ten", before, drawn)
	})
}

// Party 7's restart ends ten of party 1's lanes, and their successors are drawn for.
func TestAPartyThatDrainsWhileItRestocksDiscardsNothing(t *testing.T) {
	// The exit may fall anywhere between two rounds of draws.
	for _, delay := range []time.Duration{0, 70 * ms, 140 * ms} {
		t.Run(delay.String(), func(t *testing.T) { drainWhileRestocking(t, delay) })
	}
}

func drainWhileRestocking(t *testing.T, delay time.Duration) {
	scenario(t, func(w *world) {
		w.size(1, 600)
		w.open()
		w.run(31 * time.Second)
		p, drained := w.first(1), false
		// So that the restocking outlasts the drain, and the deed lags behind it.
		p.lag, p.slowness[host.IO], p.slowness[host.Background] = 100*ms, 600*ms, 300*ms
		w.settle()
		w.restart(w.first(7))
		w.require(w.runUntil(recovery, func() bool { return p.party.Status().DrawnTotal > 0 }), "party 1 drew nothing")
		w.run(delay)
		p.step(func(p *process) {
			p.party.Drain(func(err error) {
				drained = err == nil
				w.after(0, func() { w.restart(p) })
			})
		})
		w.require(w.runUntil(recovery, func() bool { return drained }), "the drain has not ended")
		w.settle()
		kept := w.first(1).party.Status().DrawnTotal
		w.require(kept > 0 && w.marks[ReserveTrimmed] == 0, "the next run drew %d nonces, and discarded some %d times", kept, w.marks[ReserveTrimmed])
	})
}
