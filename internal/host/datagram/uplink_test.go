package datagram

import (
	"fmt"
	"testing"
	"time"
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

// afterSqueeze has a coordinator's seven links fill two thirds of an uplink, which is far too thin for a while. Their
// TLS connections share its queue. It returns the share of batches that come in time before that, and some time after.
func afterSqueeze(w *world, path road, later time.Duration) (before, after float64) {
	const every, whole, promise = 16 * ms, 2_250_000, 250 * ms
	shared := &road{world: w, delay: path.delay, mtu: path.mtu, rate: whole, buffer: path.buffer, carriesTLS: true}
	var links [7]*end
	for i := range links {
		links[i], _ = w.connect(Urgent, road{delay: path.delay, jitter: path.jitter, mtu: path.mtu})
		links[i].road = shared
		if path.mtu == udpShut {
			links[i].openPipes()
		}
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
	before = load(whole, 3*time.Second)
	load(whole/3, 6*time.Second)
	load(whole, later)
	return before, load(whole, 3*time.Second)
}

func TestLinksRecoverOnceAnUplinkWithAShortQueueIsWhole(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{ms / 10, 2 * ms, 10 * ms, 35 * ms} {
		for _, buffer := range []int{40_000, 80_000, 200_000} {
			t.Run(fmt.Sprint(delay, "/", buffer), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(4) {
					jitter := time.Duration(seed) * ms
					before, after := afterSqueeze(newWorld(t, seed+1), road{delay: delay, jitter: jitter, buffer: buffer, mtu: 1472}, 10*time.Second)
					if min(before, after) < 0.99 {
						t.Errorf("with %v of jitter, %.0f%% were in time before, and %.0f%% long after", jitter, 100*before, 100*after)
					}
				}
			})
		}
	}
}
