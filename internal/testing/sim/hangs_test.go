package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each scenario here has one caller's work, or a slow link, hold everything else up.

// The readings of the clock stand for the coordinator's work, since it reads it for each stamp that it looks at.
func TestIDsOfManyClosedStampsCostWorkInProportion(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.mustCarry(1, c1)
		requests := make([]request, 300)
		for i := range requests {
			requests[i] = w.fresh(c1)
			requests[i].id.Stamp.Panel = ident.PanelID{byte(i), byte(i >> 8), 1}
		}
		before := c1.readings
		calls := w.submit(c1, requests...)
		w.await(calls...)
		for _, c := range calls {
			w.require(c.final(), "an old ID got %v", c.Refusal)
		}
		each := (c1.readings - before) / len(requests)
		w.require(each < 2000, "the clock was read %d times for each ID", each)
	})
}

// The flood's verifications are slow, as they are on a coordinator whose cores they fill.
func TestAFloodOfLookupsWaitsAtTheDoor(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.settle()
		c1.slowness[host.Sign] = time.Second
		asked := tap[*wire.Inquiry](w)
		const flood = 10000
		for range flood / 100 {
			lookups := make([]request, 100)
			for i := range lookups {
				lookups[i] = lookupOf(r)
			}
			w.submit(c1, lookups...)
			w.run(ms / 10)
		}
		w.run(20 * ms)
		questions := 0
		for _, in := range *asked {
			questions += len(in.m.Questions)
		}
		w.require(questions/w.cluster.Parties < flood/2, "%d lookups were let in at once", questions/w.cluster.Parties)
	})
}

// A party closes a link that has 24 MiB waiting.
func TestAListingIsRefusedWithinASecond(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		for p := range set(1, 2, 3, 4).All() {
			w.first(p).pause()
		}
		r, a, answered := service.ListKeys{Group: service.DefaultGroup}, service.Approval{Client: w.tagger.Client()}, false
		w.tagger.Tags(r.Digest(w.cluster.ID), &a.Tags)
		c1.step(func(p *process) {
			p.coordinator.Desk().List(r, a, func(service.KeyPage, *service.Refusal) { answered = true })
		})
		w.require(w.runUntil(time.Second, func() bool { return answered }), "it has no answer after a second")
	})
}

// queue holds up every message of one type, as a thin link does once a backlog stands on it.
func (w *world) queue(kind wire.Type, wait time.Duration) {
	w.filter = func(pc parcel) bool {
		if pc.kind == kind {
			w.after(wait, pc.deliver)
		}
		return pc.kind != kind
	}
}

func TestCommitmentsThatComeLateAreUsed(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		w.queue(wire.TypeLeased, 2500*ms)
		c1 = w.restart(c1)
		w.require(w.runUntil(30*time.Second, c1.coordinator.Ready), "the coordinator is not ready after 30 s")
	})
}

func TestKeysThatComeLateAreUsed(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		w.queue(new(wire.Fetched).Type(), 3500*ms)
		p := w.replace(7, w.newDisk(nil, 0))
		w.require(w.runUntil(40*time.Second, func() bool { return p.party.Status().Keys == len(w.confirmed) }), "the party lacks keys after 40 s")
	})
}

func TestAPolicyThatIsOnItsWayIsAskedForLessAndLess(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		w.queue(wire.TypePolicyCopy, 10*time.Second)
		copies := tap[*wire.PolicyCopy](w)
		w.replace(7, w.newDisk(nil, 0))
		w.run(10 * time.Second)
		w.require(len(*copies) <= 8*(w.cluster.Parties-1), "%d copies of six policies were sent", len(*copies))
	})
}

// Each copy takes 2 s of a link that they share, as one of 2 MiB does at 8 Mbit/s.
func TestAPartyBehindAThinLinkGetsEveryLargePolicy(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		var free time.Duration
		w.filter = func(pc parcel) bool {
			if pc.kind != wire.TypePolicyCopy {
				return true
			}
			if free = max(free, w.now); len(pc.encoded) > 20 { // it is no echo
				free += 2 * time.Second
			}
			w.after(free-w.now, pc.deliver)
			return false
		}
		p := w.replace(7, w.newDisk(nil, 0))
		w.require(w.runUntil(30*time.Second, func() bool { return p.party.Status().Ready }), "the party is not ready after 30 s")
		w.require(free-w.now < 20*time.Second, "copies will fill its link for %v more", free-w.now)
	})
}

// faultIn runs the scenario of an open bug, and returns the fault that it saw.
func faultIn(t *testing.T, script func(w *world, c1, c2 *process) error) (fault error) {
	t.Helper()
	if testing.Short() {
		t.Skip("a scenario runs in one goroutine, and takes long under the race detector")
	}
	t.Parallel()
	if err := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		fault = script(w, c1, c2)
	}).Err; err != nil {
		t.Fatal(err)
	}
	return fault
}
