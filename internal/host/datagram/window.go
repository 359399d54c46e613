package datagram

import (
	"math"
	"time"
)

const (
	minWindow = 16 << 10
	maxWindow = 16 << 20
	minRound  = 10 * time.Millisecond

	// heavyLoss, for two rounds, is congestion even without a queue: a policer, or a very short buffer.
	heavyLoss = 0.08
	// longQueue is congestion even without loss.
	longQueue = 100 * time.Millisecond
)

// Class is the kind of traffic that a session carries.
type Class struct {
	parity bool
	// warmRate, in bytes a second, needs no slow start on a path that is not known to be full.
	warmRate int
	// share is the bytes that it may keep in a bottleneck's queue before a loss counts against it.
	share int
}

// The classes. Bulk waits for resends, and yields first.
var (
	Urgent = Class{parity: true, warmRate: 16 << 20, share: 32 << 10}
	Bulk   = Class{warmRate: 4 << 20, share: 16 << 10}
)

// window is the congestion controller, after TCP Veno and YeAH. It judges once a
// round trip. A loss means congestion only if this session has its share waiting
// in a queue. While there is a queue it grows as TCP does, and so shares with
// TCP; while there is none it grows fast. Idleness never shrinks it.
type window struct {
	class Class
	size  int // bytes that may be unacknowledged
	cut   bool

	round, last round
	freeAt      time.Duration // when the pacer lets more leave
}

// round is what happened in one round trip.
type round struct {
	start         time.Duration
	low           time.Duration // its shortest round trip
	packets, lost int
	delivered     int // bytes
	peak          int // in flight
	limited       bool
	recovering    bool // its losses are from before the last cut
}

// loses reports whether more than a share was lost, by more than chance explains.
func (r *round) loses(share float64) bool {
	expected := share * float64(r.packets)
	return float64(r.lost) > expected+2*math.Sqrt(expected)
}

// warm is the window that carries the class's rate, with time for acknowledgements to gather.
func (w *window) warm(t *trip) int {
	return min(int(float64(w.class.warmRate)*(t.least()+ackDelay/2).Seconds()), maxWindow)
}

// open readies the window for a path whose round trip has just been measured.
func (w *window) open(now time.Duration, t *trip) {
	if !w.cut {
		w.size = max(w.size, w.warm(t))
	}
	w.round, w.last = round{start: now, low: Never}, round{}
}

// acknowledged notes a round trip, and the fate of the packets since the last one.
func (w *window) acknowledged(now time.Duration, t *trip, sample time.Duration, packets, lost int) {
	r := &w.round
	r.low, r.packets, r.lost = min(r.low, sample), r.packets+packets, r.lost+lost
	if now-r.start >= max(t.smooth, minRound) {
		recovering := w.judge(now, t)
		w.last, w.round = w.round, round{start: now, low: Never, recovering: recovering}
	}
}

func (w *window) judge(now time.Duration, t *trip) (cut bool) {
	r := &w.round
	// Only a delay that every packet of two rounds met is a queue, and not jitter or a busy peer.
	queue, queued := min(r.low, w.last.low)-t.least(), 0
	if queue > max(3*time.Millisecond, t.least()/16) {
		queued = int(float64(r.delivered) * float64(queue) / float64(now-r.start))
	}
	switch {
	case r.recovering:
	case r.lost > 0 && queued > w.class.share,
		r.loses(heavyLoss) && w.last.loses(heavyLoss),
		queue > longQueue && queued > 8*w.class.share:
		w.size, w.cut = max(min(w.size, r.peak)*7/10, minWindow), true
		return true
	case queued > w.class.share/2 || r.loses(heavyLoss/2):
		if r.limited {
			w.size += probeSizes[0]
		}
	case r.limited && !w.cut:
		w.size *= 2
	case r.limited || w.size < w.warm(t):
		w.size += w.size / 4
	}
	w.size = min(w.size, maxWindow)
	return false
}

// burst is the most that leaves at once.
func (w *window) burst() int { return w.size / 8 }

// pace is the time for which some bytes hold up the next ones. It spreads a window over half a round trip.
func (w *window) pace(t *trip, bytes int) time.Duration {
	return time.Duration(float64(t.smooth) / 2 * float64(bytes) / float64(w.size))
}

// spend charges bytes to the pacer.
func (w *window) spend(now time.Duration, t *trip, bytes int) {
	w.freeAt = max(w.freeAt, now-w.pace(t, w.burst())) + w.pace(t, bytes)
}
