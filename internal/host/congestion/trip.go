package congestion

import "time"

// tripMemory is how long the shortest round trip is believed, at least.
const tripMemory = 10 * time.Second

// Trip measures the round trip.
type Trip struct {
	Smooth, Spread time.Duration
	lows           [2]time.Duration // the least in this period and in the last
	since          time.Duration
	// bare is the shortest of all, since the route last grew longer. A queue that stands for long passes for Least, but not for this.
	bare time.Duration
}

// Add takes in a sample.
func (t *Trip) Add(now, sample time.Duration) {
	sample = min(max(sample, 10*time.Microsecond), longestTrip)
	if t.Smooth == 0 {
		*t = Trip{sample, sample / 4, [2]time.Duration{sample, sample}, now, sample}
	}
	if now-t.since > tripMemory {
		t.lows, t.since = [2]time.Duration{sample, t.lows[0]}, now
	}
	t.lows[0], t.bare = min(t.lows[0], sample), min(t.bare, sample)
	t.Spread += ((sample - t.Smooth).Abs() - t.Spread) / 4
	t.Smooth += (sample - t.Smooth) / 8
}

// restart forgets the round trips that were shorter than low.
func (t *Trip) restart(low time.Duration) { t.lows = [2]time.Duration{low, low} }

// Least is the round trip with empty queues.
func (t *Trip) Least() time.Duration { return min(t.lows[0], t.lows[1]) }

// Queued reports whether packets wait in a queue, which other sessions may have filled. Loss is then likely its overflow.
func (t *Trip) Queued() bool { return t.Smooth > t.bare+3*CalmDelay }

// Distance is Least, without any queue that has stood for so long that it counts there.
func (t *Trip) Distance() time.Duration {
	if t.Queued() {
		return t.bare
	}
	return t.Least()
}

// Late is a time that few round trips exceed.
func (t *Trip) Late() time.Duration { return t.Smooth + max(4*t.Spread, 2*time.Millisecond) }

// Overdue is late, less what a pause has added to it. Datagrams that stop soon after one
// must be given up before the link is taken for dead.
func (t *Trip) Overdue() time.Duration { return min(t.Late(), t.Least()+3*longQueue) }
