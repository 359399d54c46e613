package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// onThreeSeeds runs a loaded case on a few seeds.
func onThreeSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	if testing.Short() {
		t.Skip("it signs at a real rate")
	}
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func (l *loaded) refusedInAll() (n int) {
	for _, some := range l.refusals {
		n += some
	}
	return n
}

// stall pauses a process for a part of every period.
func (l *loaded) stall(p *process, pause, period time.Duration) {
	p.pause()
	l.after(pause, p.resume)
	l.after(period, func() { l.stall(p, pause, period) })
}

func TestACoordinatorThatStallsRefusesNothingThatThePartiesCouldSign(t *testing.T) {
	onThreeSeeds(t, func(t *testing.T, seed uint64) {
		c := loadCase{seconds: 3, strike: func(l *loaded) { l.stall(l.homes[0], 100*ms, 150*ms) }}
		c.prepare = func(l *loaded) {
			l.homes, l.rate = l.homes[2:], steadily(10000)
		}
		l := c.mustRun(t, seed)
		t.Log(l.figures(&c), l.signedIn[:c.seconds])
		if l.refusedInAll() > 0 {
			t.Errorf("of %d calls it refused %v", l.offered, l.refusals)
		}
	})
}

func TestACutBetweenPartiesThatStallHasNoCallRefused(t *testing.T) {
	onThreeSeeds(t, func(t *testing.T, seed uint64) {
		c := loadCase{seconds: 9}
		c.prepare = func(l *loaded) {
			oneSite(l)
			l.homes, l.rate = l.homes[:1], steadily(1000)
		}
		c.strike = func(l *loaded) {
			parties := l.parties()
			for i, p := range parties {
				l.after(time.Duration(i)*29*ms, func() { l.stall(p, 35*ms, 100*ms) })
				next := parties[(i+1)%len(parties)]
				l.after(time.Duration(i+1)*time.Second, func() { l.cuts = []cut{{p, next}, {next, p}} })
			}
		}
		l := c.mustRun(t, seed)
		if t.Log(l.figures(&c)); l.refusedInAll() > 0 {
			t.Errorf("of %d calls it refused %v", l.offered, l.refusals)
		}
	})
}

// Each batch costs a party as much as ten do on starved cores, so three quiet coordinators stand for thirty.
func TestSmallBatchesDoNotSwampStarvedParties(t *testing.T) {
	const rate, batchTime = 170, 40 * ms
	onThreeSeeds(t, func(t *testing.T, seed uint64) {
		c := loadCase{seconds: 12}
		c.prepare = func(l *loaded) {
			oneSite(l)
			l.rate = steadily(rate)
		}
		c.strike = func(l *loaded) {
			l.filter = func(pc parcel) bool {
				if to := pc.to.owner; pc.kind == wire.TypeSpend {
					to.busyUntil = max(to.busyUntil, l.now) + batchTime
				}
				return l.carry(pc)
			}
			l.after(10*time.Second, func() { l.filter = l.carry })
		}
		l := c.mustRun(t, seed)
		t.Log(l.figures(&c), l.signedIn[:c.seconds])
		const offered = rate * maxCoordinators
		if slices.Min(l.signedIn[4:10]) < offered/3 || l.signedIn[11] < offered*9/10 {
			t.Errorf("of %d calls in each second, it signed %v", offered, l.signedIn[:c.seconds])
		}
	})
}

// Only batches show the limit that the parties have recovered, and calls for stored signatures need none.
func TestStoredSignaturesAreServedAfterAnOverload(t *testing.T) {
	onThreeSeeds(t, func(t *testing.T, seed uint64) {
		var lookups []*call
		c := loadCase{seconds: 10, prepare: lastFour}
		c.strike = func(l *loaded) {
			l.pairTime[5] *= 40
			l.after(3*time.Second, func() { l.rate = steadily(0) })
			l.after(4*time.Second, func() { l.pairTime[5] = pairTime })
			for i, signed := range l.sent[:2000] {
				l.after(9*time.Second+time.Duration(i)*ms/2, func() {
					lookups = append(lookups, l.submit(l.homes[0], lookupOf(request{id: signed.ID}))...)
				})
			}
		}
		c.mustRun(t, seed)
		if refused := slices.DeleteFunc(lookups, (*call).signed); len(refused) > 0 {
			t.Errorf("six seconds after the overload, %d lookups got no signature, but %v", len(refused), refused[0].Refusal)
		}
	})
}

func TestACallsWaitForItsFirstStepCountsTowardItsSecond(t *testing.T) {
	for _, waited := range []time.Duration{430 * ms, 900 * ms} {
		t.Run(waited.String(), func(t *testing.T) {
			warm(t, func(w *world, c1, _ *process) {
				w.run(time.Second)
				w.filter = func(pc parcel) bool { return pc.kind != wire.TypeSpend }
				l := &loaded{world: w, refusals: map[string]int{}}
				c := l.callBy(c1, w.tagger, l)
				c1.step(func(p *process) { p.coordinator.SubmitAfter(waited, []*service.Call{c}) })
				w.run(950*ms - waited)
				w.require(c.Refusal != nil, "it has had no answer")
			})
		})
	}
}

func TestOneStallMakesNoCoordinatorSayThatItIsBehind(t *testing.T) {
	scenario(t, func(w *world) {
		w.sendLate(&roundTrips)
		w.boot(maxCoordinators)
		w.fill()
		w.run(2 * time.Second)
		for _, c := range w.coordinators() {
			for _, stall := range []time.Duration{130 * ms, 200 * ms, 400 * ms} {
				c.pause()
				w.after(stall, c.resume)
				w.require(w.behind(2*time.Second) == nil, "%v stalled once for %v, and is behind", c, stall)
			}
		}
	})
}

// Calls run out of time at every step while all the parties are swamped. Each is then repeated at another coordinator.
func TestAnOverloadLeavesNoIDInDoubt(t *testing.T) {
	onThreeSeeds(t, func(t *testing.T, seed uint64) {
		var repeats []*service.Call
		c := loadCase{seconds: 5, strike: func(l *loaded) {
			usual := l.pairTime
			l.each(l.cluster.Everyone(), func(p *process) { l.pairTime[p.peer.Party] *= 10 })
			l.after(time.Second, func() { l.rate, l.pairTime = steadily(0), usual })
			l.after(3*time.Second, func() {
				l.each(l.cluster.Everyone(), func(p *process) { l.require(p.busyUntil <= l.now, "%v is still swamped", p) })
				for _, first := range l.sent {
					if again := *first; first.Refusal != nil {
						again.Refusal, again.Caller = nil, nobody{}
						repeats = append(repeats, &again)
						l.after(time.Duration(len(repeats))*ms/4, func() { l.hand(l.homes[1], &again) })
					}
				}
			})
		}}
		if l := c.mustRun(t, seed); l.slowestRefusal < timing.Deadline {
			t.Fatalf("no call ran out of time: %v", l.refusals)
		}
		all := len(repeats)
		if left := slices.DeleteFunc(repeats, func(c *service.Call) bool { return c.Signature != [64]byte{} }); len(left) > 0 {
			t.Errorf("%d of %d repeats got no signature, but %v", len(left), all, left[0].Refusal)
		}
	})
}

// A party that cannot read one key refuses the batch as a busy one does, but reports no queue.
func TestARefusedBatchIsNoOverloadWithoutAQueue(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		refused := false
		w.rewrite(set(1), func(m wire.Message) {
			if shares, ok := m.(*wire.Shares); ok {
				*shares, refused = wire.Shares{Ticket: shares.Ticket, Fault: wire.FaultBusy}, true
			}
		})
		w.submit(c1, w.fresh(c1))
		w.run(100 * ms)
		w.require(refused, "party 1 was not in the lane")

		w.filter = func(pc parcel) bool { return pc.kind != wire.TypeShares }
		spends := tap[*wire.Spend](w)
		clump := make([]request, 2*admit.Least)
		for i := range clump {
			clump[i] = w.fresh(c1)
		}
		w.submit(c1, clump...)
		w.run(40 * ms)
		sent := map[string]bool{}
		for _, spend := range *spends {
			for _, item := range spend.m.Items {
				sent[string(item.Message)] = true
			}
		}
		w.require(len(sent) >= len(clump), "only %d calls of %d have left", len(sent), len(clump))
	})
}
