package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// gateways is enough coordinators for them to share their leases: three on each machine.
const gateways = 3 * machines

func withGateways(t *testing.T, seed uint64, listed int, script func(*world)) {
	t.Helper()
	t.Parallel()
	r := play(seed, shape{4, machines, frost.FROST3}, Options{coordinators: listed}, script)
	if r.Err != nil {
		t.Error(r.Err)
	}
}

// newSpareEstate has the callers of each machine use its first coordinator. They fail over to others, which have never had a call.
func (w *world) newSpareEstate() *estate {
	e := &estate{world: w}
	w.appoint(1024)
	w.size(ident.MaxBlockSize/standsFor, 0)
	w.filter = e.carry
	w.boot(2 * machines)
	for home := range w.cluster.Everyone().All() {
		s := e.sdkAt(home)
		for i := 1; i < machines; i++ {
			s.order[i] += machines
		}
		e.sdks = append(e.sdks, s)
	}
	w.run(2 * time.Second)
	return e
}

// The bar is that of TestCallsStayInTimeWhenAnyThreeMachinesLosePower.
func TestCallsThatMoveToRestingCoordinatorsStayInTime(t *testing.T) {
	const allowed = 10 * estateRate * 3 / 1000
	for seed, lost := range []ident.PartySet{set(1, 2, 3), set(1, 4, 6), set(2, 5, 7), set(4, 5, 6), set(1, 6, 7), set(3, 4, 5)} {
		t.Run(lost.String(), func(t *testing.T) {
			withGateways(t, uint64(seed), gateways, func(w *world) {
				e := w.newSpareEstate()
				calls := e.load(time.Second + w.upTo(promise))
				e.cutOff(lost)
				late, slowest := e.tardy(append(calls, e.load(3*promise)...))
				t.Logf("%v: %d calls were late, and the slowest took %v", lost, late, slowest.Round(ms))
				w.require(late <= allowed, "%d calls were late, and %d may be", late, allowed)
			})
		})
	}
}

func TestAStrangersLaterTryBurnsNoNonce(t *testing.T) {
	withGateways(t, 1, gateways, func(w *world) {
		c1, _ := w.open()
		spends := tap[*wire.Spend](w)
		r := w.fresh(c1)
		c := &service.Call{Client: ident.Client{1}, ID: r.id, Key: r.key, Sending: 2, Caller: nobody{}}
		c1.step(func(p *process) { p.coordinator.Submit([]*service.Call{c}) })
		w.run(time.Second)
		w.require(c.Refusal != nil && len(*spends) == 0, "it got %v after %d spends", c.Refusal, len(*spends))
	})
}

// No party can warn of this, since only the coordinator's own links fail.
func TestARestingCoordinatorFindsOutInTimeThatItsLaneIsOutOfReach(t *testing.T) {
	withGateways(t, 1, gateways, func(w *world) {
		c1, _ := w.open()
		spends := tap[*wire.Spend](w)
		for range 5 {
			w.mustSign(c1, w.fresh(c1))
			w.run(time.Second + w.upTo(promise))
			// One member is lost, and the two that are next in line for its place.
			var lane ident.PartySet
			for _, s := range (*spends)[len(*spends)-w.cluster.Threshold:] {
				lane = lane.With(s.to.Party)
			}
			others := slices.Collect((w.cluster.Everyone() &^ lane).All())
			lost := set((*spends)[len(*spends)-1].to.Party, others[0], others[1])
			release := w.hold(func(pc parcel) bool { return lost.Has(pc.from().peer.Party) && pc.to.owner == c1 })
			began := w.now
			w.mustSign(c1, w.fresh(c1))
			w.require(w.now-began < 150*ms, "the call took %v", w.now-began)
			release()
			w.settle()
		}
	})
}

func TestABusyCellSendsARestingCoordinatorFewBeats(t *testing.T) {
	withGateways(t, 1, gateways, func(w *world) {
		c1, c2 := w.open()
		beats := 0
		w.filter = func(pc parcel) bool {
			if pc.kind == wire.TypeBeat && pc.to.owner == c2 {
				beats++
			}
			return true
		}
		for range 200 {
			w.submit(c1, w.fresh(c1))
			w.run(10 * ms)
		}
		w.require(beats <= 2*5*machines, "it got %d in two seconds", beats)
	})
}

func TestAnIdleCoordinatorSetsFewTimers(t *testing.T) {
	withGateways(t, 1, gateways, func(w *world) {
		c1, _ := w.open()
		w.run(10 * time.Second)
		before := c1.lastTask
		w.run(10 * time.Second)
		w.require(c1.lastTask-before <= 70, "it set %d in ten seconds", c1.lastTask-before)
	})
}

// The three that die include the whole of its lane but one. It may have been warned of that, or not yet.
func TestADozingCoordinatorServesItsFirstCallsInTimeAfterPartiesDie(t *testing.T) {
	for seed, after := range []time.Duration{0, 20 * ms, 100 * ms, 300 * ms, 700 * ms, 1200 * ms, 3 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			withGateways(t, uint64(seed), gateways, func(w *world) {
				c1, _ := w.open()
				spends := tap[*wire.Spend](w)
				w.mustSign(c1, w.fresh(c1))
				w.run(10*time.Second + w.upTo(time.Second))
				for _, s := range (*spends)[len(*spends)-3:] {
					for _, p := range w.all(func(p *process) bool { return p.peer.Party == s.to.Party }) {
						w.end(p, 2*time.Second)
					}
				}
				w.run(after)
				for range 3 {
					began := w.now
					w.mustSign(c1, w.fresh(c1))
					w.require(w.now-began < 150*ms, "a call took %v", w.now-began)
				}
			})
		})
	}
}

// The parties judge a coordinator by the beats that it has promised, and a call makes it promise them sooner.
func TestACoordinatorThatStopsDozingKeepsItsPromises(t *testing.T) {
	withGateways(t, 1, gateways, func(w *world) {
		c1, _ := w.open()
		due := map[ident.Party]time.Duration{}
		w.spies = append(w.spies, func(from *process, to ident.Peer, m wire.Message) {
			if b, ok := m.(*wire.Beat); ok && from == c1 {
				last := due[to.Party]
				w.require(last == 0 || b.Sent < last+5*ms, "a beat left %v late", b.Sent-last)
				due[to.Party] = b.Sent + b.Next
			}
		})
		for range 10 {
			w.run(2*time.Second + w.upTo(time.Second))
			for range 40 {
				w.submit(c1, w.fresh(c1))
				w.run(2 * ms)
			}
		}
	})
}

// stepTimes is about what a party's one step takes for a message, where a verification takes 100 µs.
var stepTimes = map[wire.Type]time.Duration{
	wire.TypeSpend: 180 * time.Microsecond, wire.TypePublish: 60 * time.Microsecond, wire.TypeInquiry: 50 * time.Microsecond,
	wire.TypePropose: 60 * time.Microsecond, wire.TypeVoted: 20 * time.Microsecond,
	wire.TypeBeat: 20 * time.Microsecond, wire.TypeLease: 40 * time.Microsecond, wire.TypeDescribe: 30 * time.Microsecond,
}

// leap has so many idle coordinators each get a rate of calls at random moments, from parties that take time for each message.
func (w *world) leap(coordinators uint16, rate float64, length time.Duration) *loaded {
	l := &loaded{world: w, refusals: map[string]int{}}
	w.appoint(1024)
	w.size(256, 0)
	w.boot(coordinators)
	w.run(time.Second)
	w.filter = func(pc parcel) bool {
		p := pc.to.owner.peer.Party
		if p == 0 {
			return true
		}
		l.linkFreeAt[p] = max(l.linkFreeAt[p], w.now) + stepTimes[pc.kind]
		w.after(l.linkFreeAt[p]-w.now, pc.deliver)
		return false
	}
	l.homes = w.coordinators()
	l.start = w.now
	l.offerEach(rate, length)
	return l
}

func (l *loaded) offerEach(rate float64, length time.Duration) {
	for end := l.now + length; l.now < end && !l.failed(); l.run(ms) {
		for _, via := range l.homes {
			if l.chance(rate * ms.Seconds()) {
				l.offer(via, 1)
			}
		}
	}
}

// In 96 ms, each is sent about one beat by each member of its lane. If it did not rest, all seven would send two.
func TestACrowdGetsFewBeatsUnderLoadAndStillFailsOverInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it signs at a real rate")
	}
	const coordinators, rate = presence.Crowd + 2, 30
	withGateways(t, 1, coordinators, func(w *world) {
		l := w.leap(coordinators, rate, 0)
		w.run(4 * time.Second) // to lease every lane
		for _, warned := range []bool{false, true} {
			l.offerEach(rate, 4*promise)
			beats := tap[*wire.Beat](w)
			l.offerEach(rate, 10*presence.Period)
			got := len(slices.DeleteFunc(*beats, func(s sighting[*wire.Beat]) bool { return s.to.IsParty() })) / coordinators
			w.require(got <= 40, "each got %d beats in ten periods", got)
			w.spies = w.spies[:len(w.spies)-1]

			// If only the coordinators' links fail, no party can warn them.
			lost := set(2, 5, 6)
			release := w.hold(func(pc parcel) bool { return lost.Has(pc.from().peer.Party) && (warned || !pc.to.owner.peer.IsParty()) })
			l.offerEach(rate, promise)
			w.run(promise)
			w.require(l.inTime == l.offered, "%d calls were late", l.offered-l.inTime)
			release()
			w.run(2 * time.Second)
		}
	})
}

// A batch from each on every beat would take more than all of a party's time.
func TestAHundredCoordinatorsThatLeapTogetherStayInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it signs at a real rate")
	}
	withGateways(t, 1, 100, func(w *world) {
		l := w.leap(100, 300, 2*promise)
		w.run(promise)
		batches := 0
		for _, c := range l.homes {
			batches += int(c.coordinator.Local().BatchesTotal)
		}
		t.Logf("%.2f%% were in time, and %d requests took %d batches", 100*l.shareInTime(), l.offered, batches)
		w.require(batches < l.offered/12, "the batches are as small as if one left on every beat")
		w.require(l.shareInTime() >= 0.9, "%.1f%% were in time, and it refused %v", 100*l.shareInTime(), l.refusals)
	})
}

func TestOneOfAHundredCoordinatorsLeasesLittleAndSlowly(t *testing.T) {
	withGateways(t, 1, 100, func(w *world) {
		const blockSize, lanes = 128, 35
		w.size(blockSize, 0)
		leased := tap[*wire.Leased](w)
		blocks := func() int { return len(*leased) / w.cluster.Threshold }
		w.boot(1)
		w.run(2 * time.Second)
		w.require(blocks()*blockSize <= 2500, "it leased %d blocks of each member in two seconds", blocks())
		w.run(4 * time.Second)
		w.require(blocks() == lanes, "it leased %d blocks of each member for %d lanes", blocks(), lanes)
	})
}

func TestABusyCrowdAsksItsCallersToSendOnTheBeat(t *testing.T) {
	const coordinators = presence.Crowd + 2
	withGateways(t, 1, coordinators, func(w *world) {
		for _, c := range w.leap(coordinators, 400, 2*promise).homes {
			w.require(c.coordinator.Spacing() == timing.WideSpacing, "%v asks for a spacing of %v", c.peer, c.coordinator.Spacing())
		}
	})
}
