package datagram

import (
	"time"

	"keelway.example/oncesig/internal/host/congestion"
)

const (
	// rareRepair is the share of groups that may need a resend before messages must expect one.
	rareRepair = 0.01
)

// Stats describes a session's path.
type Stats struct {
	Size      int     // of a datagram; zero while packets go over TCP
	Loss      float64 // the share of datagrams lately lost, in the worse direction
	RoundTrip time.Duration
	Distance  time.Duration // the round trip without queues
	// Delay is what a message must expect beyond the bare path, one time in a hundred.
	Delay  time.Duration
	Window int
	Unsent int
}

// Stats describes the path at the last Poll.
func (s *Session) Stats() Stats {
	stats := Stats{RoundTrip: s.out.trip.Smooth, Distance: s.out.trip.Distance(), Delay: s.delay(), Window: s.sender.window.Size(), Unsent: s.Backlog()}
	if s.Carrying() {
		stats.Size, stats.Loss = s.path.size, max(s.out.loss.recent(), s.inLoss.recent())
	}
	return stats
}

func (s *Session) delay() time.Duration {
	t, w := &s.out.trip, &s.sender.window
	delay := max(0, t.Smooth+2*t.Spread-t.Least()-congestion.CalmDelay)
	delay += time.Duration(float64(t.Smooth) * float64(s.Backlog()) / float64(w.Size()))
	switch {
	case s.sender.repairs.above(rareRepair):
		delay += t.Least() + gapDelay + ackDelay/2
	case s.route.way == overTCP: // even where it now does well, more load would meet slow start or a loss
		delay += t.Least()
	}
	if len(s.sender.flights) > 0 {
		delay = max(delay, s.polledAt-s.sender.progressAt-t.Late()-ackDelay-congestion.CalmDelay)
	}
	return delay
}

// Written is the bytes of the stream so far.
func (s *Session) Written() uint64 { return s.sender.taken + uint64(s.sender.waiting()) }

// Arrived is how many of those the peer has acknowledged.
func (s *Session) Arrived() uint64 { return s.sender.arrived }

// TakeHoldUp returns the longest that the stream has stood still and then gone on, since the last call.
func (s *Session) TakeHoldUp() (took time.Duration) {
	took, s.sender.heldUp = s.sender.heldUp, 0
	return took
}
