package datagram

import (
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
	for _, delay := range []time.Duration{ms / 10, 10 * ms, 35 * ms} {
		if missed := newUplink(newWorld(t, 1), delay).afterThinSpell(); missed > 0.01 {
			t.Errorf("across %v, %.0f%% were still missed", delay, 100*missed)
		}
	}
}
