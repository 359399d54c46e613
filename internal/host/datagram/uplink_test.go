package datagram

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/known"
)

const uplinkRate = 2_000_000 // bytes a second

// uplink is a coordinator's links to four parties, which share one way out. So none fills its own window.
type uplink struct {
	*road
	links [4]*end
}

func newUplink(w *world, delay time.Duration) *uplink {
	u := &uplink{road: &road{world: w, delay: delay, mtu: 1472, rate: uplinkRate, buffer: 200_000}}
	for i := range u.links {
		u.links[i], _ = w.connect(Urgent, road{delay: delay})
		u.links[i].road = u.road
	}
	w.run(time.Second)
	return u
}

// load fills two thirds of the whole uplink, and returns the share of batches that were late or not sent.
// Like a coordinator, it holds back while much is on its way.
func (u *uplink) load(d time.Duration) float64 {
	const every, size = 16 * ms, 4800
	missed, first := 0, len(u.links[0].sizes)
	u.every(every, d, func() {
		for _, a := range u.links {
			if len(a.sizes)-len(a.peer.delays) > 16 {
				missed++
				return
			}
		}
		for _, a := range u.links {
			a.send(size)
		}
	})
	u.run(d)
	for i, took := range u.links[0].peer.delays {
		if i >= first && took > u.delay+50*ms {
			missed++
		}
	}
	return float64(missed) / float64(d/every)
}

// afterThinSpell halves the uplink for 8 s, and returns the share that is missed long after.
func (u *uplink) afterThinSpell() float64 {
	u.load(5 * time.Second)
	if missed := u.load(5 * time.Second); missed > 0.01 {
		u.t.Fatalf("the whole uplink missed %.0f%%", 100*missed)
	}
	u.rate /= 2
	u.load(8 * time.Second)
	u.rate = uplinkRate
	u.load(10 * time.Second)
	return u.load(5 * time.Second)
}

func TestLinksThatShareAnUplinkRecoverOnceItIsWhole(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{ms / 10, 10 * ms, 35 * ms} {
		if missed := newUplink(newWorld(t, 1), delay).afterThinSpell(); missed > 0.01 {
			t.Errorf("across %v, %.0f%% were still missed", delay, 100*missed)
		}
	}
}

// A coordinator's seven links fill two thirds of an uplink with a short queue, which is far too thin for a while.
// Their TLS connections share that queue.
func TestLinksRecoverOnceAnUplinkWithAShortQueueIsWhole(t *testing.T) {
	t.Parallel()
	const delay, every, whole, promise = 2 * ms, 16 * ms, 2_250_000, 250 * ms
	w := newWorld(t, 1)
	shared := &road{world: w, delay: delay, mtu: 1472, rate: whole, buffer: 80_000, carriesTLS: true}
	var links [7]*end
	for i := range links {
		links[i], _ = w.connect(Urgent, road{delay: delay})
		links[i].road = shared
	}
	w.run(time.Second)
	// load returns the share of batches that came in time. Like a coordinator, it sends little to a party that is far behind.
	load := func(rate int, d time.Duration) float64 {
		shared.rate = rate
		var earlier [len(links)]int
		for i, a := range links {
			earlier[i] = len(a.peer.delays)
		}
		rounds := 0
		w.every(every, d, func() {
			rounds++
			for _, a := range links {
				behind := time.Duration(len(a.sizes)-len(a.peer.delays)) * every
				if behind < 6*promise || rounds%8 == 0 {
					a.send(3300)
				}
			}
		})
		w.run(d)
		inTime := 0
		for i, a := range links {
			for _, took := range a.peer.delays[earlier[i]:] {
				if took < promise/2 {
					inTime++
				}
			}
		}
		return float64(inTime) / float64(len(links)*rounds)
	}
	load(whole, time.Second)
	if before := load(whole, 3*time.Second); before < 0.99 {
		t.Fatalf("the whole uplink had %.0f%% in time", 100*before)
	}
	load(whole/3, 6*time.Second)
	load(whole, 10*time.Second)
	var miss error
	if after := load(whole, 3*time.Second); after < 0.99 {
		miss = fmt.Errorf("%.0f%% were in time long after", 100*after)
	}
	known.Bug(t, "full-uplink-never-recovers", miss)
}
