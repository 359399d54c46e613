package datagram

import "time"

// route is where frames go.
type route uint8

const (
	waiting route = iota // for a first verdict on datagrams: a new TCP connection is slow, and they could not overtake
	overTLS
	draining      // they wait until the peer has read all that went over TLS
	overDatagrams // and once those stall, the peer is asked over TLS whether it is there
)

// steer chooses the route, and returns when to look again. A stall alone does not
// end datagrams: a paused peer or a dead path would stall TLS too, and leave the
// frames on a connection that is slow to recover.
func (s *Session) steer(now time.Duration) time.Duration {
	doubtAt := s.sender.progressAt + max(minStall, 2*s.out.trip.overdue()+ackDelay)
	switch {
	case s.route == waiting && s.path.size > 0:
		s.open(now)
	case s.route == waiting && now < s.waitUntil:
		return s.waitUntil
	case s.route == waiting:
		s.route, s.control = overTLS, append(s.control, s.sender.unsent.Next(s.Backlog())...)
	case s.route == overTLS && s.path.size > 0:
		s.route = draining
		s.ask()
	case s.route != overDatagrams:
	case now >= s.giveUpAt:
		s.fallBack(now)
	case s.asking:
		return s.giveUpAt
	case len(s.sender.flights) == 0:
	case now >= doubtAt:
		s.ask()
	default:
		return doubtAt
	}
	return Never
}

func (s *Session) open(now time.Duration) {
	s.route, s.routeSince, s.asking = overDatagrams, now, false
	s.sender.window.open(now, &s.out.trip)
}

func (s *Session) ask() {
	s.asked, s.asking = s.asked+1, true
	s.control = control{verb: verbAsk, number: s.asked}.appendFrame(s.control)
}

func (s *Session) fallBack(now time.Duration) {
	if now-s.routeSince > maxRest {
		s.rest = 0
	}
	s.rest = min(max(2*s.rest, minRest), maxRest)
	s.route, s.asking, s.giveUpAt = overTLS, false, Never
	s.control = s.sender.spill(s.control)
	s.Aim(now + s.rest)
}

// answered takes in the answer to an ask.
func (s *Session) answered(now time.Duration, number uint64) {
	switch {
	case !s.asking || number != s.asked:
	case s.route == draining:
		s.open(now)
	case s.giveUpAt == Never:
		// The peer is there and TLS gets through. Datagrams get a last chance.
		s.giveUpAt = now + 3*s.out.trip.overdue() + 2*ackDelay
		s.sender.sentAt, s.sender.nudges = 0, 0
	}
}
