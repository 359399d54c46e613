package datagram

import (
	"time"

	"keelway.example/oncesig/internal/host/congestion"
)

// way is how packets travel.
type way uint8

const (
	waiting way = iota // for a first verdict on UDP, since a new TCP connection is slow
	overUDP
	overTCP
)

// route chooses the way. It leaves UDP only for a trial's verdict, and never for
// a stall alone: a paused peer or a dead path would stall TCP too.
type route struct {
	way       way
	since     time.Duration
	waitUntil time.Duration
	rest      time.Duration // of UDP, when it was last left
	trial     trial
	choked    bool
	trialAt   time.Duration // the earliest for the next, unless UDP stalls
	pause     time.Duration // between trials that change nothing
}

// steer chooses the way, and returns when to look again.
func (s *Session) steer(now time.Duration) time.Duration {
	r := &s.route
	switch {
	case r.way == waiting && s.path.size > 0:
		s.take(now, overUDP)
	case r.way == waiting && now < r.waitUntil:
		return r.waitUntil
	case r.way == waiting:
		s.take(now, overTCP)
	}
	stallAt := Never
	if r.way == overUDP && len(s.sender.flights) > 0 {
		stallAt = s.sender.progressAt + max(minStall, 2*s.out.trip.Overdue()+ackDelay)
	}
	stalled := now >= stallAt
	// Once choked, a session sees its trial through, even if the window opens again meanwhile.
	r.choked = r.way == overUDP && (s.choked() || r.choked && r.trial.underWay())
	doubtful := r.way == overTCP && s.path.size > 0 || r.way == overUDP && s.lossy() || r.choked
	switch {
	case r.trial.underWay() && (stalled || doubtful):
		return s.try(now, stalled)
	case stalled || doubtful && now >= r.trialAt:
		r.trial.begin(s.ask())
		return Never
	}
	r.trial.end()
	if doubtful {
		return min(stallAt, r.trialAt)
	}
	return stallAt
}

// lossy reports whether UDP loses enough that TCP might do better, and not because this session fills the path.
func (s *Session) lossy() bool {
	return !s.sender.window.Pressed(&s.out.trip) && s.out.loss.above(doubtfulLoss)
}

// choked reports whether severe loss goes on though the window is all but shut. A starved
// machine's delays make every path seem full, but one that is would have stopped losing.
func (s *Session) choked() bool {
	return s.sender.window.Size() <= 2*congestion.MinWindow && s.out.loss.above(severeLoss)
}

// try carries a trial on, and acts on its verdict.
func (s *Session) try(now time.Duration, stalled bool) time.Duration {
	r, t := &s.route, &s.route.trial
	if t.probeDue(now) {
		size := probeSizes[0]
		if stalled { // perhaps the MTU has shrunk
			size = min(s.sender.flights[0].size+overhead, s.path.size)
		}
		s.ask()
		s.out.send(now, &packet{kind: kindPing, token: s.path.token, time: now, size: size}, overUDP)
	}
	dead := stalled && t.udpIsDead(s.sender.gainedAt)
	if next := t.next(&s.out.trip); now < next && !dead {
		return next
	}
	best := t.better(r.way)
	switch {
	case dead || r.way == overUDP && best == overTCP:
		s.fallBack(now)
	case best != r.way:
		s.take(now, best)
	default:
		r.pause = min(max(2*r.pause, minTrialPause), maxTrialPause)
		if r.trialAt = now + r.pause; r.way == overTCP && len(t.udp) == 0 {
			s.Aim(r.trialAt)
		}
	}
	t.end()
	return s.steer(now)
}

func (s *Session) ask() uint64 {
	s.asked++
	s.out.control = control{verb: verbAsk, number: s.asked}.appendFrame(s.out.control)
	return s.asked
}

func (s *Session) fallBack(now time.Duration) {
	r := &s.route
	if now-r.since > maxRest {
		r.rest = 0
	}
	r.rest = min(max(2*r.rest, minRest), maxRest)
	s.take(now, overTCP)
	s.out.settledAt = now + s.out.trip.Least() + settleTime
	s.Aim(now + r.rest)
}

// take changes the way. What was learned about the other says nothing about this one.
func (s *Session) take(now time.Duration, w way) {
	s.route.way, s.route.since, s.route.pause, s.route.trialAt = w, now, 0, now
	s.out.loss = lossMeter{}
	s.out.cover = cover{shared: s.out.cover.shared}
	s.inLoss = lossMeter{}
	s.sender.reroute(now, w)
}
