package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// sendLate puts the nodes in three sites, and has some of them send 150 ms late.
func (w *world) sendLate(trips *[3][3]time.Duration, slow ...*process) {
	w.filter = func(pc parcel) bool {
		delay := trips[pc.from().site()][pc.to.owner.site()] / 2
		if slices.Contains(slow, pc.from()) {
			delay += 150 * ms
		}
		w.after(delay, pc.deliver)
		return false
	}
}

// behind is the numbers of the coordinators that say so at any time during d.
func (w *world) behind(d time.Duration) (numbers []uint16) {
	w.runUntil(d, func() bool {
		for _, c := range w.coordinators() {
			if c.coordinator.Outlook().Behind && !slices.Contains(numbers, c.peer.Coordinator) {
				numbers = append(numbers, c.peer.Coordinator)
			}
		}
		return false
	})
	return numbers
}

func TestOnlyACoordinatorThatIsSlowerThanOthersSaysThatItIsBehind(t *testing.T) {
	scenario(t, func(w *world) {
		w.sendLate(&roundTrips)
		w.boot(maxCoordinators)
		w.fill()
		w.require(w.behind(2*time.Second) == nil, "a sound coordinator is behind")
		for _, c := range w.coordinators() {
			sound := c.coordinator.Outlook().Expected
			w.sendLate(&roundTrips, c)
			w.run(800 * ms)
			outlook := c.coordinator.Outlook()
			w.require(outlook.Behind && outlook.Expected > sound+100*ms, "%v expected %v, and now says %+v", c, sound, outlook)
			w.require(len(w.behind(2*time.Second)) == 1, "others are behind too")
			w.sendLate(&roundTrips)
			w.run(2 * time.Second)
			w.require(w.behind(time.Second) == nil, "%v stays behind", c)
		}
		w.sendLate(&roundTrips, w.coordinators()...)
		w.run(2 * time.Second)
		w.require(w.behind(2*time.Second) == nil, "all are slow, and some are behind")

		w.sendLate(&roundTrips)
		w.run(2 * time.Second)
		for p := range set(1, 4, 6).All() {
			w.cutPower(w.first(p))
		}
		w.require(w.behind(2*time.Second) == nil, "three parties died, and coordinators are behind")
	})
}

func TestAQuietClusterSharesBatchesWithoutSlowingCallersThatWait(t *testing.T) {
	scenario(t, func(w *world) {
		w.size(64, 8)
		c1, _ := w.open()
		w.mustCarry(1, c1)
		for _, callers := range []int{1, 4} {
			var slowest time.Duration
			left := 100 * callers
			var next func(*call)
			next = func(last *call) {
				if last != nil {
					slowest = max(slowest, w.now-last.madeAt)
				}
				if left--; left >= 0 {
					r, _ := w.newRequest(c1, w.confirmed[0])
					w.submit(c1, r)[0].then = next
				}
			}
			for range callers {
				next(nil)
			}
			w.runUntil(10*time.Second, func() bool { return left <= -callers })
			w.require(left == -callers && slowest < 14*ms, "one of %d callers waited %v", callers, slowest)
		}

		spends := tap[*wire.Spend](w)
		const requests = 600
		offBeat := 0
		w.spies = append(w.spies, func(from *process, _ ident.Peer, m wire.Message) {
			if _, ok := m.(*wire.Spend); ok && len(*spends) > requests/2 && from.Now()%(16*ms) > ms {
				offBeat++
			}
		})
		for range requests {
			w.submit(c1, w.fresh(c1))
			w.run(w.upTo(10 * ms))
		}
		batches := len(*spends) / w.cluster.Threshold
		w.require(batches < requests/2, "%d requests took %d batches", requests, batches)
		for range requests / 10 {
			for range 8 {
				w.submit(c1, w.fresh(c1))
				w.run(w.upTo(4 * ms))
			}
			w.run(20 * ms) // a beat may go by unused
		}
		w.require(offBeat < 5*w.cluster.Threshold, "%d spends left between two beats", offBeat)
	})
}

// Its callers' SDKs choose a standby before the far party's silence can show that this is an outage.
func TestACoordinatorExpectsTheWorstOnceItsNeighbourIsLate(t *testing.T) {
	r := play(1, shape{4, machines, frost.FROST3}, Options{coordinators: machines}, func(w *world) {
		e := w.newEstate()
		e.load(time.Second)
		far := w.coordinators()[5].coordinator
		sound := far.Outlook().Expected
		e.cutOff(set(7))
		e.load(70 * ms)
		w.require(far.Outlook().Expected > max(sound, 2*roundTrips[0][2]), "it expected %v, and now %v", sound, far.Outlook().Expected)
	})
	if r.Err != nil {
		t.Error(r.Err)
	}
}

func TestNoCoordinatorStaysBehindAfterThePartiesStall(t *testing.T) {
	scenario(t, func(w *world) {
		w.sendLate(&roundTrips)
		w.boot(maxCoordinators)
		w.fill()
		w.run(2 * time.Second)
		for _, some := range [][]*process{w.parties()[3:], w.parties()} {
			for _, stall := range []time.Duration{230 * ms, 400 * ms, 900 * ms} {
				for _, p := range some {
					p.pause()
					w.after(stall, p.resume)
				}
				w.run(stall + 250*ms)
				behind := w.behind(3 * time.Second)
				w.require(behind == nil, "%d parties stalled for %v, and coordinators %v stay behind", len(some), stall, behind)
			}
		}
	})
}
