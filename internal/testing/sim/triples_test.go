package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
)

// Seven machines in three sites each have a party, a coordinator and an SDK beside them.
// Each call stands for several, and takes their time of a party's cores.

const (
	machines = 7
	// standsFor is how many of the peak's 30,000 calls a second each one here stands for.
	standsFor   = 32
	estateRate  = 30000 / standsFor
	requestTime = standsFor * 12 * time.Microsecond // of four cores together
	// lateAllowed is what ten seconds allow at 99.8%, and lateAllowedIfBusy at 99.7%.
	lateAllowed, lateAllowedIfBusy = 10 * estateRate * 2 / 1000, 10 * estateRate * 3 / 1000
)

// estate is such a cluster and its callers.
type estate struct {
	*world
	sdks        []*sdk
	requestTime time.Duration
}

func machineOf(p *process) ident.Party {
	return (max(p.peer.Party, ident.Party(p.peer.Coordinator))-1)%machines + 1
}

func tripBetween(a, b ident.Party) time.Duration { return roundTrips[siteOf(a)][siteOf(b)] }

func (w *world) newEstate() *estate {
	e := &estate{world: w, requestTime: requestTime}
	w.appoint(1024)
	w.size(ident.MaxBlockSize/standsFor, 0)
	w.filter = e.carry
	w.boot(machines)
	for home := range w.cluster.Everyone().All() {
		e.sdks = append(e.sdks, e.sdkAt(home))
	}
	w.run(2 * time.Second)
	return e
}

// sdkAt lists its own machine first, and then the others by their distance.
func (e *estate) sdkAt(home ident.Party) *sdk {
	var order []uint16
	for i := range uint16(machines) {
		order = append(order, (uint16(home)-1+i)%machines+1)
	}
	slices.SortStableFunc(order, func(a, b uint16) int {
		return cmp.Compare(tripBetween(home, ident.Party(a)), tripBetween(home, ident.Party(b)))
	})
	s := e.newSDK(order...)
	s.silent = true
	s.delay = func(via *process, _ bool) time.Duration { return tripBetween(home, machineOf(via)) / 2 }
	return s
}

func (e *estate) carry(pc parcel) bool {
	to, work := pc.to.owner, time.Duration(0)
	if pc.kind == wire.TypeSpend {
		m, _ := wire.Decode(pc.encoded)
		work = time.Duration(len(m.(*wire.Spend).Items)) * e.requestTime
	}
	e.after(tripBetween(machineOf(pc.from()), machineOf(to))/2, func() {
		to.busyUntil = max(to.busyUntil, e.now) + work
		pc.deliver()
	})
	return false
}

// load returns the calls that it has begun.
func (e *estate) load(length time.Duration) (calls []*errand) {
	for end := e.now + length; e.now < end && !e.failed(); e.run(time.Second / estateRate) {
		s := e.sdks[len(calls)%machines]
		r, ok := s.newRequest()
		e.require(ok, "an SDK has no stamp")
		calls = append(calls, s.sign(r, 2*time.Second))
	}
	return calls
}

// cutOff takes the power of some machines, and tells nobody.
func (e *estate) cutOff(lost ident.PartySet) {
	for _, p := range e.all(func(p *process) bool { return lost.Has(machineOf(p)) }) {
		if p.disk != nil {
			p.disk.LoseUnsynced(func(int) int { return 0 })
		}
		e.end(p, 2*time.Second)
	}
}

// tardy counts the calls that were late, all of which must have been signed.
func (e *estate) tardy(calls []*errand) (late int, slowest time.Duration) {
	e.awaitErrands(calls...)
	for _, c := range calls {
		e.require(c.signed(), "%q was not signed: %v", c.request.id.Name, c.err)
		slowest = max(slowest, c.ended-c.began)
		if c.ended-c.began > promise {
			late++
		}
	}
	return late, slowest
}

// triples is every set of three machines.
func triples() (all []ident.PartySet) {
	for bits := range 1 << machines {
		var lost ident.PartySet
		for m := range ident.Party(machines) {
			if bits>>m&1 == 1 {
				lost = lost.With(m + 1)
			}
		}
		if lost.Len() == 3 {
			all = append(all, lost)
		}
	}
	return all
}

// seedOf has a bit for each machine.
func seedOf(lost ident.PartySet) (seed uint64) {
	for m := range lost.All() {
		seed |= 1 << (m - 1)
	}
	return seed
}

// The calls around the fault may use up what ten seconds allow, so none after them may be late.
func TestCallsStayInTimeWhenAnyThreeMachinesLosePower(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 70 clusters under load")
	}
	for _, lost := range triples() {
		for _, api := range []string{"sdk", "json"} {
			t.Run(api+lost.String(), func(t *testing.T) {
				t.Parallel()
				r := play(seedOf(lost), shape{4, machines, frost.FROST3}, Options{coordinators: machines}, func(w *world) {
					e := w.newEstate()
					for _, s := range e.sdks {
						s.plain = api == "json"
					}
					around := e.load(time.Second + w.upTo(50*ms))
					e.cutOff(lost)
					around = append(around, e.load(promise)...)
					after := e.load(3 * promise)

					late, slowest := e.tardy(around)
					t.Logf("%s %v: %d calls were late, and the slowest took %v", api, lost, late, slowest.Round(ms))
					w.require(late <= lateAllowed, "%d calls were late, and %d may be", late, lateAllowed)
					late, slowest = e.tardy(after)
					w.require(late == 0, "%d calls after the failover were late, by up to %v", late, slowest-promise)
				})
				if r.Err != nil {
					t.Error(r.Err)
				}
			})
		}
	}
}

// Too few parties are late for an outage, so the coordinators must go by how unusual the silence is.
func TestCallsStayInTimeWhenOneOrTwoMachinesLosePower(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs clusters under load")
	}
	// Without machine 6, half the far site's calls must move, and all cross to the large site twice. So those have only the workloads' bar.
	for lost, allowed := range map[ident.PartySet]int{set(1): 0, set(4): lateAllowed, set(4, 7): lateAllowed, set(6): lateAllowedIfBusy, set(1, 6): lateAllowedIfBusy} {
		t.Run(lost.String(), func(t *testing.T) {
			t.Parallel()
			r := play(seedOf(lost), shape{4, machines, frost.FROST3}, Options{coordinators: machines}, func(w *world) {
				e := w.newEstate()
				w.run(30 * time.Second) // with no stall
				around := e.load(time.Second + w.upTo(50*ms))
				e.cutOff(lost)
				late, slowest := e.tardy(append(around, e.load(2*promise)...))
				t.Logf("%v: %d calls were late, and the slowest took %v", lost, late, slowest.Round(ms))
				w.require(late <= allowed, "%d calls were late, and %d may be", late, allowed)
			})
			if r.Err != nil {
				t.Error(r.Err)
			}
		})
	}
}

// A machine of each site fails. One packet in a thousand between the sites is lost, which holds its
// connection up until the kernel's timer. So a call that leaves its site for no gain is often late.
func TestCallsStayInTimeAfterAFailoverThoughCallersLosePackets(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster under load")
	}
	t.Parallel()
	r := play(1, shape{4, machines, frost.FROST3}, Options{coordinators: machines}, func(w *world) {
		e := w.newEstate()
		for _, s := range e.sdks {
			lossless := s.delay
			s.delay = func(via *process, outward bool) time.Duration {
				delay := lossless(via, outward)
				if delay > ms && w.chance(0.001*standsFor/4) { // four calls share a packet
					delay += 200 * ms
				}
				return delay
			}
		}
		e.load(time.Second)
		e.cutOff(set(1, 4, 6))
		e.load(promise)
		late, _ := e.tardy(e.load(4 * time.Second))
		w.require(late == 0, "%d calls after the failover were late", late)
	})
	if r.Err != nil {
		t.Error(r.Err)
	}
}

// An SDK whose answers take much longer than expected thinks its own link jammed, and then sends a standby few calls at once.
func TestCoordinatorsExpectTheTimeThatCallsTake(t *testing.T) {
	t.Parallel()
	r := play(1, shape{4, machines, frost.FROST3}, Options{coordinators: machines}, func(w *world) {
		e := w.newEstate()
		for _, lost := range []ident.PartySet{0, set(1, 4, 6)} {
			e.cutOff(lost)
			e.load(3 * promise)
			calls := e.load(promise / 5)
			e.awaitErrands(calls...)
			for _, c := range calls {
				took, expected := c.ended-c.began, c.answer.via.coordinator.Outlook().Expected
				w.require((took-expected).Abs() < 30*ms, "with %v down, %v expects %v, and a call took %v", lost, c.answer.via, expected, took)
			}
		}
	})
	if r.Err != nil {
		t.Error(r.Err)
	}
}

// The last four parties' cores are nine tenths full, so the backlog of the failover is slow to clear.
func TestCallsStayInTimeWhenThreeBusyMachinesLosePower(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster under load")
	}
	t.Parallel()
	miss := firstMiss(1, func(seed uint64) (miss error) {
		r := play(seed, shape{4, machines, frost.FROST3}, Options{coordinators: machines}, func(w *world) {
			e := w.newEstate()
			e.requestTime = time.Second / estateRate * 9 / 10
			calls := e.load(time.Second)
			e.cutOff(set(2, 5, 7))
			calls = append(calls, e.load(time.Second)...)

			late, slowest := e.tardy(calls)
			w.require(late <= 10*estateRate/200, "%d calls were late, which is worse than is known", late)
			if late > lateAllowedIfBusy {
				miss = fmt.Errorf("%d calls were late, and %d may be; the slowest took %v", late, lateAllowedIfBusy, slowest.Round(ms))
			}
		})
		if r.Err != nil {
			t.Fatal(r.Err)
		}
		return miss
	})
	known.Bug(t, "triple-failure-makes-calls-late", miss)
}
