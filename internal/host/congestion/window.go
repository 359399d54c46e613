// Package congestion decides how fast a link may send, from its round trips and its loss.
package congestion

import (
	"math"
	"time"
)

// What a link and its window must agree on.
const (
	// AckDelay is just over the time between beats, which carry acknowledgements for free.
	AckDelay = 55 * time.Millisecond
	// ReorderTime is how long a missing packet may be merely late.
	ReorderTime = 20 * time.Millisecond
	// CalmDelay is how far a round trip wanders on a sound path between busy processes.
	CalmDelay = 10 * time.Millisecond
	// MaxCovered keeps parity from feeding a path that loses because it is full.
	MaxCovered = 0.05
	// ReaderAbsence is how long the peer may leave its socket unread without loss.
	ReaderAbsence = 8 * time.Millisecond
	// MinWindow is the fewest bytes that may be in flight.
	MinWindow = 16 << 10
	// MaxWindow is the most.
	MaxWindow = 16 << 20
)

const (
	never       = time.Duration(math.MaxInt64)
	smallPacket = 1232
	longestTrip = 16 * time.Second
	// MaxSteadyLoss is the most that is put down to a path itself.
	MaxSteadyLoss = 0.35

	maxBurst = 256 << 10 // more overflows the queues of devices
	minRound = 2 * ReorderTime

	// heavyLoss, for two rounds, is congestion even without a queue: a policer, or a very short buffer.
	heavyLoss  = 0.08
	heavyCount = 6 // packets; a quiet link can lose any share by chance
	// Loss that a path also has while the window has room says nothing, up to maxUsualLoss.
	maxUsualLoss = 0.03
	usualMemory  = 1 << 12 // packets
	// crowdedLoss is enough on a path that was lately full.
	crowdedLoss = 0.015
	// ShortQueue is the shortest that is not noise. One of longQueue is congestion even without loss.
	ShortQueue = 2500 * time.Microsecond
	longQueue  = 100 * time.Millisecond

	// A session may keep shortShare bytes in a queue before a loss counts against it.
	// It keeps longShare in a long queue, which TCP would otherwise take from it whole.
	shortShare = 4 << 10
	longShare  = 320 << 10

	stillRounds = 2
	levelRounds = 4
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

// Window is the congestion controller, after TCP Veno and YeAH. It judges once a
// round trip. More loss than usual means congestion if this session fills its
// window and has its share waiting in a queue. While there is a queue it grows as
// TCP does, and so shares with TCP; while there is none it grows fast. Idleness
// never shrinks it.
type Window struct {
	// Overflowing says that the loss has the pattern of a full queue.
	Overflowing bool
	// Wary says that a queue has lately been full.
	Wary bool

	class  Class
	room   int  // in the peer's socket
	size   int  // bytes that may be unacknowledged
	full   bool // it was cut, and has not grown warm again
	calm   int  // rounds without a queue since then
	uncut  int  // rounds with one
	filled int  // rounds in a row without room
	still  int  // rounds in which a queue has not moved
	// level is the rounds in a row whose shortest trip has been near to levelAt.
	level   int
	levelAt time.Duration

	beneathTCP bool
	// steady is the heavy loss that went on when the rate fell, and so is the path's own.
	steady float64
	// gotThrough is the rate, in packets a second, at the first of the cuts that heavy loss is causing.
	gotThrough float64

	usual       Tally // of the loss while the window has room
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
func (w *Window) warm(t *Trip) int {
	return min(int(float64(w.class.warmRate)*(t.Least()+AckDelay/2).Seconds()), MaxWindow)
}

// NewWindow returns a window for a peer whose socket holds room bytes. It must be opened.
func NewWindow(class Class, room int, beneathTCP bool) Window {
	return Window{class: class, room: room, size: MinWindow, beneathTCP: beneathTCP}
}

// Size is the bytes that may be unacknowledged.
func (w *Window) Size() int { return w.size }

// FreeAt is when the pacer lets more leave.
func (w *Window) FreeAt() time.Duration { return w.freeAt }

// Delivered notes bytes that have been acknowledged.
func (w *Window) Delivered(bytes int) { w.round.delivered += bytes }

// Sent notes what is in flight and what waits, once all has been sent that may be.
func (w *Window) Sent(inFlight, unsent int) {
	r := &w.round
	r.peak, r.limited = max(r.peak, inFlight), r.limited || inFlight >= w.size || unsent > w.size/4
}

// Open readies the window for a path whose round trip has just been measured.
func (w *Window) Open(now time.Duration, t *Trip) {
	if !w.full {
		w.size = max(w.size, w.warm(t))
	}
	w.round, w.last = round{start: now, low: never}, round{}
}

// Acknowledged notes a round trip, and the fate of the packets since the last one.
func (w *Window) Acknowledged(now time.Duration, t *Trip, sample time.Duration, packets, lost int) {
	if w.beneathTCP { // a packet that counts as lost is only late, and each connection has slowed down for it
		lost = 0
	}
	r := &w.round
	r.low, r.packets, r.lost = min(r.low, sample), r.packets+packets, r.lost+lost
	if now-r.start >= max(t.Smooth, minRound) {
		recovering := w.judge(now, t)
		w.last, w.round = w.round, round{start: now, low: never, recovering: recovering}
	}
}

func (w *Window) judge(now time.Duration, t *Trip) (cut bool) {
	r := &w.round
	// Only a delay that every packet of two rounds met is a queue, and not jitter or a busy peer.
	low := min(r.low, w.last.low)
	queue, queued := low-t.Least(), 0
	rate := float64(r.delivered) / (now - r.start).Seconds()
	noise := ShortQueue
	if w.full { // a small window has few samples, and their jitter must not keep it small
		noise = min(max(noise, t.Spread), CalmDelay)
	}
	if queue > noise && r.limited {
		queued = int(rate * queue.Seconds())
	}
	// A queue that holds still while the window has room is not ours: most likely the route is longer.
	if w.still++; queue <= ShortQueue || r.limited || (r.low-w.last.low).Abs() > queue/8 {
		w.still = 0
	} else if w.still >= stillRounds {
		t.restart(low)
	}
	w.followRoute(t)
	// Only traffic that fits its window may go on through heavy loss.
	if w.filled++; !r.limited {
		w.filled = 0
	} else if w.filled > maxFilled && w.steady > 0 {
		w.steady, w.usual = 0, Tally{}
	}
	if w.Overflowing {
		w.steady = 0
	}
	heavy := w.steady + heavyLoss
	if !r.limited && !w.last.limited && !r.loses(heavy, 2) {
		w.usual.Add(max(0, 1-float64(r.packets)/usualMemory), r.packets, r.lost)
	}
	usual := w.usual.Lost / max(w.usual.Packets, 1)
	w.steady = min(w.steady, 1.25*usual)
	unusual := r.loses(min(usual, max(maxUsualLoss, w.steady)), 3)
	if !r.recovering && !r.loses(heavy/2, 0) {
		w.gotThrough = 0
	}
	switch {
	case r.recovering:
	case !w.Pressed(t) && !t.Queued() && !r.limited && !w.full && r.loses(heavy, 1):
		// Traffic that fits its window, meets no queue, and loses packets one by one, has not filled the path.
		if !w.Wary && t.Standing() <= CalmDelay && w.last.loses(heavy, 0) {
			w.bear()
		}
	case r.loses(heavy, 2) && w.last.loses(heavy, 2) && min(r.lost, w.last.lost) >= heavyCount || w.gotThrough > 0 && r.loses(heavy, 1):
		if w.isSteady(now, t, queue) {
			return false
		}
		w.size = min(w.size, r.peak) * max(r.packets-r.lost, 0) / max(r.packets, 1) // what got through
		fallthrough
	case rate > float64(w.class.keptRate) && unusual && (queued > shortShare || w.Crowded() && r.loses(w.steady+crowdedLoss, 2)),
		queue > longQueue && queued > longShare:
		w.size, w.full, w.calm, w.uncut = max(w.size*3/4, MinWindow), true, 0, 0
		return true
	case queued > shortShare/2 && !w.full:
		w.size += w.size / 8
	case queued > shortShare/2: // like CUBIC, this undoes a cut in about 50 rounds
		w.calm, w.uncut = 0, w.uncut+1
		w.size += max(smallPacket, w.size*min(w.uncut, 512)/4096)
	case !w.full:
		if w.size = max(w.size, w.warm(t)); r.limited {
			w.size *= 2
		}
	case r.limited || w.size < w.warm(t):
		w.calm++
		w.size += max(smallPacket, w.size*min(w.calm*w.calm, 128)/512)
	case queue < longQueue/2:
		w.full = false
	}
	if w.size = min(w.size, MaxWindow); w.steady > MaxCovered { // loss is then a poor sign of a full path
		w.size = min(w.size, w.warm(t))
	}
	return false
}

// followRoute takes a delay for the route's own once it has stayed level. A queue does that only while it overflows,
// which TCP would hide.
func (w *Window) followRoute(t *Trip) {
	r := &w.round
	if w.level++; (r.low-w.levelAt).Abs() > CalmDelay/2 || r.loses(heavyLoss, 1) || w.Overflowing || w.beneathTCP {
		w.level, w.levelAt = 1, r.low
	} else if w.level >= levelRounds && t.Queued() {
		t.bare = r.low
	}
}

// isSteady tells a path that loses heavily by itself from one that is full, and
// reopens the window on the first kind. A full path stops losing once much less
// is sent than got through it before.
func (w *Window) isSteady(now time.Duration, t *Trip, queue time.Duration) bool {
	r := &w.round
	seconds := (now - r.start).Seconds()
	if w.gotThrough == 0 {
		w.gotThrough = max(float64(r.packets-r.lost)/seconds, 1)
		return false
	}
	both := w.twoRounds()
	loss := both.Lost / both.Packets
	if w.Overflowing || queue > CalmDelay || loss > MaxSteadyLoss+heavyLoss || both.Packets/(now-w.last.start).Seconds() > w.gotThrough*3/4 && w.size > MinWindow {
		return false
	}
	w.bear()
	w.size, w.full = max(w.size, w.warm(t)), false
	return true
}

func (w *Window) twoRounds() Tally {
	return Tally{float64(w.round.packets + w.last.packets), float64(w.round.lost + w.last.lost)}
}

// bear takes the loss of the last two rounds for the path's own.
func (w *Window) bear() {
	w.usual = w.twoRounds()
	w.steady = min(w.usual.Lost/max(w.usual.Packets, 1), MaxSteadyLoss)
	w.gotThrough = 0
	w.filled = 0
}

// Covered is the most loss that parity may make up for.
func (w *Window) Covered(t *Trip) float64 {
	if w.Pressed(t) {
		return MaxCovered
	}
	return MaxSteadyLoss
}

// Pressed reports whether loss may be this session's own doing.
func (w *Window) Pressed(t *Trip) bool {
	return w.Overflowing || w.steady <= MaxCovered && (w.full || w.round.limited || w.last.limited || t.recent.least() > t.Least()+4*CalmDelay)
}

// Steady reports whether heavy loss has gone on when the rate fell, and so is the path's own.
func (w *Window) Steady() bool { return w.steady > MaxCovered }

// Crowded reports whether the path, and not the traffic, sets the rate.
func (w *Window) Crowded() bool { return w.full && w.last.limited }

// Burst is the most that leaves at once.
func (w *Window) Burst() int {
	if w.full {
		return min(w.size/32, maxBurst, w.room/4)
	}
	return min(w.size/8, maxBurst, w.room/4)
}

// pace is the time for which some bytes hold up the next ones. It spreads a
// window over half a round trip, or over nearly all of it if the path was full.
func (w *Window) pace(t *Trip, bytes int) time.Duration {
	part := 0.5
	if w.full {
		part = 0.9
	}
	return time.Duration(float64(bytes) * max(part*float64(t.Smooth)/float64(w.size), float64(ReaderAbsence)/float64(w.room)))
}

// Spend charges bytes to the pacer.
func (w *Window) Spend(now time.Duration, t *Trip, bytes int) {
	w.freeAt = max(w.freeAt, now-w.pace(t, w.Burst())) + w.pace(t, bytes)
}
