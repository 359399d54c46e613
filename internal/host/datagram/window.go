package datagram

import (
	"math"
	"time"
)

const (
	minWindow = 16 << 10
	maxWindow = 16 << 20
	maxBurst  = 256 << 10 // more overflows the queues of devices
	// readerAbsence is how long the peer may leave its socket unread without loss.
	readerAbsence = 8 * time.Millisecond
	minRound      = 2 * reorderTime

	// heavyLoss, for two rounds, is congestion even without a queue: a policer, or a very short buffer.
	heavyLoss  = 0.08
	heavyCount = 6 // packets; a quiet link can lose any share by chance
	// Loss that a path also has while the window has room says nothing, up to maxUsualLoss.
	maxUsualLoss = 0.03
	usualMemory  = 1 << 12 // packets
	// crowdedLoss is enough on a path that was lately full.
	crowdedLoss = 0.015
	// A queue of less than shortQueue is noise, and one of longQueue is congestion even without loss.
	shortQueue = 2500 * time.Microsecond
	longQueue  = 100 * time.Millisecond

	// A session may keep shortShare bytes in a queue before a loss counts against it.
	// It keeps longShare in a long queue, which TCP would otherwise take from it whole.
	shortShare = 4 << 10
	longShare  = 320 << 10

	stillRounds = 2
	maxFilled   = 16 // rounds, which are enough to work off a backlog
)

// Class is the kind of traffic that a session carries.
type Class struct {
	// warmRate, in bytes a second, needs no slow start on a path that is not known to be full.
	warmRate int
	// keptRate is given up only to heavy loss, or BBR beside it would take nearly all.
	keptRate int
}

// The classes.
var (
	Urgent = Class{warmRate: 16 << 20, keptRate: 640 << 10}
	Bulk   = Class{warmRate: 4 << 20}
)

// window is the congestion controller, after TCP Veno and YeAH. It judges once a
// round trip. More loss than usual means congestion if this session fills its
// window and has its share waiting in a queue. While there is a queue it grows as
// TCP does, and so shares with TCP; while there is none it grows fast. Idleness
// never shrinks it.
type window struct {
	class  Class
	room   int  // in the peer's socket
	size   int  // bytes that may be unacknowledged
	full   bool // it was cut, and has not grown warm again
	calm   int  // rounds without a queue since then
	uncut  int  // rounds with one
	filled int  // rounds in a row without room
	still  int  // rounds in which a queue has not moved

	beneathTCP bool
	// steady is the heavy loss that went on when the rate fell, and so is the path's own.
	steady float64
	// gotThrough is the rate, in packets a second, at the first of the cuts that heavy loss is causing.
	gotThrough float64

	usual       tally // of the loss while the window has room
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

// loses reports whether more than a share was lost, by more than some standard deviations of chance.
func (r *round) loses(share, deviations float64) bool {
	expected := share * float64(r.packets)
	return float64(r.lost) > expected+deviations*math.Sqrt(expected)
}

// warm is the window that carries the class's rate, with time for acknowledgements to gather.
func (w *window) warm(t *trip) int {
	return min(int(float64(w.class.warmRate)*(t.least()+ackDelay/2).Seconds()), maxWindow)
}

// open readies the window for a path whose round trip has just been measured.
func (w *window) open(now time.Duration, t *trip) {
	if !w.full {
		w.size = max(w.size, w.warm(t))
	}
	w.round, w.last = round{start: now, low: Never}, round{}
}

// acknowledged notes a round trip, and the fate of the packets since the last one.
func (w *window) acknowledged(now time.Duration, t *trip, sample time.Duration, packets, lost int) {
	if w.beneathTCP { // a packet that counts as lost is only late, and each connection has slowed down for it
		lost = 0
	}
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
	low := min(r.low, w.last.low)
	queue, queued := low-t.least(), 0
	rate := float64(r.delivered) / (now - r.start).Seconds()
	if queue > shortQueue && r.limited {
		queued = int(rate * queue.Seconds())
	}
	// A queue that holds still while the window has room is not ours: most likely the route is longer.
	if w.still++; queue <= shortQueue || r.limited || (r.low-w.last.low).Abs() > queue/8 {
		w.still = 0
	} else if w.still >= stillRounds {
		t.restart(low)
	}
	// Only traffic that fits its window may go on through heavy loss.
	if w.filled++; !r.limited {
		w.filled = 0
	} else if w.filled > maxFilled && w.steady > 0 {
		w.steady, w.usual = 0, tally{}
	}
	heavy := w.steady + heavyLoss
	if !r.limited && !w.last.limited && !r.loses(heavy, 2) {
		w.usual.add(max(0, 1-float64(r.packets)/usualMemory), r.packets, r.lost)
	}
	usual := w.usual.lost / max(w.usual.packets, 1)
	w.steady = min(w.steady, 1.25*usual)
	unusual := r.loses(min(usual, max(maxUsualLoss, w.steady)), 3)
	if !r.recovering && !r.loses(heavy/2, 0) {
		w.gotThrough = 0
	}
	switch {
	case r.recovering:
	case r.loses(heavy, 2) && w.last.loses(heavy, 2) && min(r.lost, w.last.lost) >= heavyCount || w.gotThrough > 0 && r.loses(heavy, 1):
		if w.isSteady(now, t, queue) {
			return false
		}
		w.size = min(w.size, r.peak) * max(r.packets-r.lost, 0) / max(r.packets, 1) // what got through
		fallthrough
	case rate > float64(w.class.keptRate) && unusual && (queued > shortShare || w.crowded() && r.loses(w.steady+crowdedLoss, 2)),
		queue > longQueue && queued > longShare:
		w.size, w.full, w.calm, w.uncut = max(w.size*3/4, minWindow), true, 0, 0
		return true
	case queued > shortShare/2 && !w.full:
		w.size += w.size / 8
	case queued > shortShare/2: // like CUBIC, this undoes a cut in about 50 rounds
		w.calm, w.uncut = 0, w.uncut+1
		w.size += max(probeSizes[0], w.size*min(w.uncut, 512)/4096)
	case !w.full:
		if w.size = max(w.size, w.warm(t)); r.limited {
			w.size *= 2
		}
	case r.limited || w.size < w.warm(t):
		w.calm++
		w.size += max(probeSizes[0], w.size*min(w.calm*w.calm, 128)/512)
	case queue < longQueue/2:
		w.full = false
	}
	if w.size = min(w.size, maxWindow); w.steady > maxCovered { // loss is then a poor sign of a full path
		w.size = min(w.size, w.warm(t))
	}
	return false
}

// isSteady tells a path that loses heavily by itself from one that is full, and
// reopens the window on the first kind. A full path stops losing once much less
// is sent than got through it before.
func (w *window) isSteady(now time.Duration, t *trip, queue time.Duration) bool {
	r := &w.round
	seconds := (now - r.start).Seconds()
	if w.gotThrough == 0 {
		w.gotThrough = max(float64(r.packets-r.lost)/seconds, 1)
		return false
	}
	both := tally{float64(r.packets + w.last.packets), float64(r.lost + w.last.lost)}
	loss := both.lost / both.packets
	if queue > calmDelay || loss > maxSteadyLoss+heavyLoss || both.packets/(now-w.last.start).Seconds() > w.gotThrough*3/4 && w.size > minWindow {
		return false
	}
	w.steady, w.usual, w.gotThrough, w.filled = min(loss, maxSteadyLoss), both, 0, 0
	w.size, w.full = max(w.size, w.warm(t)), false
	return true
}

// covered is the most loss that parity may make up for.
func (w *window) covered(t *trip) float64 {
	if w.pressed(t) {
		return maxCovered
	}
	return maxSteadyLoss
}

// pressed reports whether loss may be this session's own doing.
func (w *window) pressed(t *trip) bool {
	return w.steady <= maxCovered && (w.full || w.round.limited || w.last.limited || t.smooth > t.least()+4*calmDelay)
}

// crowded reports whether the path, and not the traffic, sets the rate.
func (w *window) crowded() bool { return w.full && w.last.limited }

// burst is the most that leaves at once.
func (w *window) burst() int {
	if w.full {
		return min(w.size/32, maxBurst, w.room/4)
	}
	return min(w.size/8, maxBurst, w.room/4)
}

// pace is the time for which some bytes hold up the next ones. It spreads a
// window over half a round trip, or over nearly all of it if the path was full.
func (w *window) pace(t *trip, bytes int) time.Duration {
	part := 0.5
	if w.full {
		part = 0.9
	}
	return time.Duration(float64(bytes) * max(part*float64(t.smooth)/float64(w.size), float64(readerAbsence)/float64(w.room)))
}

// spend charges bytes to the pacer.
func (w *window) spend(now time.Duration, t *trip, bytes int) {
	w.freeAt = max(w.freeAt, now-w.pace(t, w.burst())) + w.pace(t, bytes)
}
