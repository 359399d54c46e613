package congestion

import "time"

const (
	// tripMemory is how long the shortest round trip is believed, at least.
	tripMemory = 10 * time.Second
	// standingFor is how long a queue must last to count as standing.
	standingFor = 200 * time.Millisecond
)

// lows is the least sample in this period and in the last.
type lows struct {
	this, last time.Duration
	since      time.Duration
}

func (l *lows) add(now, sample, period time.Duration) {
	if now-l.since > period {
		*l = lows{sample, l.this, now}
	}
	l.this = min(l.this, sample)
}

func (l *lows) least() time.Duration { return min(l.this, l.last) }

// Trip measures the round trip.
type Trip struct {
	Smooth, Spread time.Duration
	lows, recent   lows
	// bare is the shortest of all, since the route last grew longer. A queue that stands for long passes for Least, but not for this.
	bare time.Duration
}

// Add takes in a sample.
func (t *Trip) Add(now, sample time.Duration) {
	sample = min(max(sample, 10*time.Microsecond), longestTrip)
	if t.Smooth == 0 {
		first := lows{sample, sample, now}
		*t = Trip{sample, sample / 4, first, first, sample}
	}
	t.lows.add(now, sample, tripMemory)
	t.recent.add(now, sample, standingFor)
	t.bare = min(t.bare, sample)
	t.Spread += ((sample - t.Smooth).Abs() - t.Spread) / 4
	t.Smooth += (sample - t.Smooth) / 8
}

// restart forgets the round trips that were shorter than low.
func (t *Trip) restart(low time.Duration) { t.lows = lows{low, low, t.lows.since} }

// Least is the round trip with empty queues.
func (t *Trip) Least() time.Duration { return t.lows.least() }

// Queued reports whether packets wait in a queue, which other sessions may have filled. Loss is then likely its overflow.
func (t *Trip) Queued() bool { return t.Smooth > t.bare+3*CalmDelay }

// Standing is the queue that every packet has lately met. A busy peer delays only some.
func (t *Trip) Standing() time.Duration { return t.recent.least() - t.bare }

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
