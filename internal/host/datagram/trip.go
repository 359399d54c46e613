package datagram

import "time"

// tripMemory is how long the shortest round trip is believed, at least.
const tripMemory = 10 * time.Second

// trip measures the round trip.
type trip struct {
	smooth, spread time.Duration
	lows           [2]time.Duration // the least in this period and in the last
	since          time.Duration
}

func (t *trip) add(now, sample time.Duration) {
	sample = min(max(sample, 10*time.Microsecond), maxHeldTime)
	if t.smooth == 0 {
		*t = trip{sample, sample / 4, [2]time.Duration{sample, sample}, now}
	}
	if now-t.since > tripMemory {
		t.lows, t.since = [2]time.Duration{sample, t.lows[0]}, now
	}
	t.lows[0] = min(t.lows[0], sample)
	t.spread += ((sample - t.smooth).Abs() - t.spread) / 4
	t.smooth += (sample - t.smooth) / 8
}

// restart forgets the round trips that were shorter than low.
func (t *trip) restart(low time.Duration) { t.lows = [2]time.Duration{low, low} }

// least is the round trip with empty queues.
func (t *trip) least() time.Duration { return min(t.lows[0], t.lows[1]) }

// late is a time that few round trips exceed.
func (t *trip) late() time.Duration { return t.smooth + max(4*t.spread, 2*time.Millisecond) }

// overdue is late, less what a pause has added to it. Datagrams that stop soon after one
// must be given up before the link is taken for dead.
func (t *trip) overdue() time.Duration { return min(t.late(), t.least()+3*longQueue) }
