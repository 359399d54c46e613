package coordinator

import (
	"time"

	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/protocol/presence"
)

const (
	minWindow, firstWindow, maxWindow = 32, 512, 32768

	// queueTarget is how much longer than the network explains a batch may take.
	queueTarget = 60 * time.Millisecond
	// leastAllowed keeps a busy machine's jitter from shedding load that could be on time.
	leastAllowed = 130 * time.Millisecond
	minShrink    = 0.5
	// calmAfter is the time since the last shrinking from which growth is fast again.
	calmAfter = time.Second
	restAfter = 5 * time.Second
	// headroom is the seconds of recent throughput that a calm window allows, so
	// that the backlog of a failover goes out at once.
	headroom = 0.4
	// restingRate is the requests a second that a calm window lets cross the network
	// on top of firstWindow, so that a far coordinator can take up load as fast as a near one.
	restingRate = 40000
	maxDistance = 100 * time.Millisecond
)

// window is the weight of requests that may be with the parties at once. It shrinks when
// batches queue, so that overload waits at the door, where it can be shed.
type window struct {
	size     float64
	limited  bool // it held requests back at the last dispatch
	shrunkAt time.Duration
	finished presence.Fading
}

func newWindow() window {
	return window{size: firstWindow, shrunkAt: -restAfter, finished: presence.Fading{HalfLife: time.Second}}
}

func resting(l *lane) float64 { return firstWindow + restingRate*min(l.network, maxDistance).Seconds() }

// open is told of each batch as it is sent.
func (w *window) open(b *batch) {
	if b.sentAt-w.shrunkAt > restAfter {
		w.size = max(w.size, resting(b.lane))
	}
}

func (w *window) observe(b *batch, took, now time.Duration, level admit.Level) {
	n, allowed := float64(b.weight), b.lane.network+queueTarget
	if level != admit.Shedding {
		allowed = max(allowed, leastAllowed)
	}
	if took > allowed {
		w.shrink(b, max(minShrink, float64(allowed)/float64(took)), now)
		return
	}
	w.finished.Add(now, n)
	calm, roomy := now-w.shrunkAt > calmAfter, max(resting(b.lane), headroom*w.finished.PerSecond(now))
	switch {
	case calm && w.size < roomy:
		w.size += n
	case calm && w.limited:
		// Doubling blindly would fill the links three times over before one batch
		// came back late. This one's pace shows how much would be on time.
		onTime := float64(b.company) * float64(b.lane.network+queueTarget) / float64(max(took, 1))
		w.size = max(w.size+n/8, min(w.size+n, onTime))
	case w.limited:
		w.size += n / 8
	case w.size > roomy:
		w.size = max(roomy, w.size-n/8)
	}
	w.size = min(w.size, maxWindow)
}

// shrink acts once for each round of batches. A slow batch that had little
// ahead of it says nothing about the window.
func (w *window) shrink(b *batch, factor float64, now time.Duration) {
	if b.sentAt > w.shrunkAt && float64(b.company) > w.size/2 {
		w.size, w.shrunkAt = max(w.size*factor, minWindow), now
	}
}
