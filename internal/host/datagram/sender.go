package datagram

import (
	"bytes"
	"math/bits"
	"time"

	"keelway.example/oncesig/internal/host/congestion"
)

// flight is a group that has been sent.
type flight struct {
	group              // without a buffer once the receiver has it
	first, last uint64 // the packets that last carried it
	resendAt    time.Duration
	owed, index int  // shards that are still to be sent this time, and where to go on
	judged      bool // its first sending's fate is known, or no longer can be
}

func (f *flight) cost() int { return f.shards() * (f.size + overhead) }

// sender cuts a stream into groups, and sees that each arrives.
type sender struct {
	out    *output
	way    way
	size   int // the largest datagram
	window congestion.Window
	class  Class
	room   int // in the peer's socket
	coder  coder
	whole  group // if it has a buffer, it is the next to be sent
	unsent bytes.Buffer

	flights  []flight
	base     uint64 // the number of flights[0]
	inFlight int    // bytes
	unasked  int    // of those, since the receiver was asked to acknowledge at once

	taken, arrived uint64        // bytes of the stream that have been cut, and acknowledged
	heldUp         time.Duration // the longest that the oldest group has been overdue
	repairs        lossMeter     // of groups, and those that were resent
	outages        outages

	resendAt   time.Duration // the earliest of the flights'
	sentAt     time.Duration
	nudges     int           // since the last acknowledgement
	progressAt time.Duration // when flights[0] became the oldest
	gainedAt   time.Duration // when any shard was last found to have arrived
}

// maxKeptUnsent is the largest buffer that is kept while it is empty.
const maxKeptUnsent = 2 << 20

// onTLS reports whether packets take one connection, which loses none and keeps their order.
func (s *sender) onTLS() bool { return s.way == overTCP && s.out.pipes == nil }

// pipesQueued reports whether packets take pipes, and wait in all of them or overflow a queue that is too short
// to stand. TCP will bring one that is missing, and a copy or parity would only keep the queue full.
func (s *sender) pipesQueued() bool {
	if s.way != overTCP || s.onTLS() {
		return false
	}
	t := &s.out.trip
	return t.Standing() > congestion.CalmDelay || t.Smooth > t.Distance()+congestion.ShortQueue && s.out.loss.above(overflowLoss)
}

// reroute starts afresh on a way. What is in flight is sent again if it might never arrive.
func (s *sender) reroute(now time.Duration, w way) {
	if len(s.flights) > 0 {
		s.heldUp = max(s.heldUp, now-s.progressAt)
	}
	s.way, s.repairs, s.progressAt, s.nudges = w, lossMeter{}, now, 0
	s.window = congestion.NewWindow(s.class, s.room, w == overTCP)
	if s.window.Open(now, &s.out.trip); w == overTCP {
		for i := range s.flights {
			s.flights[i].owed, s.flights[i].resendAt, s.resendAt = 0, now, now
		}
	}
}

// acknowledge takes in what the receiver says that it has.
func (s *sender) acknowledge(now time.Duration, p *packet) error {
	end := s.base + uint64(len(s.flights))
	if p.next > end || p.kind == kindReport && p.group > end {
		return ErrProtocol
	}
	if since := max(s.progressAt, s.gainedAt); len(s.flights) > 0 && now-since > s.out.trip.Overdue()+2*ackDelay {
		s.outages.note(now, since, end)
	}
	for ; s.base < p.next; s.base++ {
		s.land(now, &s.flights[0])
		s.arrived += uint64(s.flights[0].length())
		s.heldUp = max(s.heldUp, now-s.progressAt-s.out.trip.Least()-ackDelay)
		s.flights, s.progressAt, s.nudges = rest(s.flights), now, 0
	}
	if p.kind == kindReport {
		s.review(now, p)
	}
	return nil
}

// rest drops a queue's first item. In the usual case of one at a time, it keeps the array.
func rest[T any](queue []T) []T {
	if len(queue) == 1 {
		return queue[:0]
	}
	return queue[1:]
}

func (s *sender) land(now time.Duration, f *flight) {
	if f.buffer != nil {
		s.inFlight -= f.cost()
		s.window.Delivered(f.cost())
		f.release()
		s.gainedAt = now
	}
}

// review plans a resend for each gap that later packets have passed.
func (s *sender) review(now time.Duration, report *packet) {
	gaps, trip := report.gaps, s.out.trip.Smooth
	s.nudges = 0
	var among fate
	failures := 0
	for number := max(s.base, report.next); number < report.group; number++ {
		f := &s.flights[number-s.base]
		for len(gaps) > 0 && gaps[0].group < number {
			gaps = gaps[1:]
		}
		complete := len(gaps) == 0 || gaps[0].group != number
		if !f.judged && report.newest >= f.last {
			f.judged = true
			among.packets += f.shards()
			if !complete {
				missing := ^gaps[0].have & (1<<f.shards() - 1)
				among.lost += bits.OnesCount64(missing)
				among.runs += bits.OnesCount64(missing &^ (missing << 1))
				failures++
			}
		}
		if complete {
			s.land(now, f)
			continue
		}
		if f.have != gaps[0].have {
			f.have, s.gainedAt = gaps[0].have, now
		}
		switch {
		case f.owed > 0:
		case s.pipesQueued():
			f.resendAt = min(f.resendAt, now+tlsNudgePause)
		case report.newest >= f.last:
			f.resendAt = min(f.resendAt, now+trip/16) // a little longer, for reordering
		case report.newest >= f.first && !s.onTLS():
			f.resendAt = now + trip/4 + 2*gapDelay // the rest may be on its way
		}
		s.resendAt = min(s.resendAt, f.resendAt)
	}
	if failures > 0 && s.way == overUDP && !s.queued(now) && !s.out.cover.wary(now) {
		began := s.out.cover.fail(now, failures, among, s.repairs.above(rareRepair))
		s.reinforce(now, began)
	}
}

// reinforce plans more parity for the groups on their way, if the loss has leapt since they left.
// Each would otherwise be repaired a round trip late.
func (s *sender) reinforce(now time.Duration, resentToo bool) {
	loss := s.covered(now)
	for i := range s.flights {
		f := &s.flights[i]
		if f.buffer == nil || f.owed > 0 || f.judged && !resentToo {
			continue
		}
		if f.judged {
			f.resendAt = now
			s.resendAt = now
			continue
		}
		parity := min(parityFor(f.data, loss, s.out.trip.Distance()), f.mostParity())
		if parity > 2*f.parity+1 {
			f.judged = true
			f.index = f.shards()
			f.owed = parity - f.parity
			f.resendAt = now
			s.resendAt = now
			s.widen(f, parity)
		}
	}
}

func (s *sender) widen(f *flight, parity int) {
	s.inFlight -= f.cost()
	f.widen(parity)
	s.coder.encode(&f.group)
	s.inFlight += f.cost()
}

// nudgeAt is when silence suggests that the last packets were lost.
func (s *sender) nudgeAt() time.Duration {
	if s.inFlight == 0 {
		return Never
	}
	wait := s.out.trip.Late() + ackDelay
	if s.onTLS() || s.pipesQueued() {
		wait += tlsNudgePause
	}
	return s.sentAt + max(wait, min(wait<<min(s.nudges, 4), maxNudgePause))
}

// waiting is the bytes that have yet to be sent.
func (s *sender) waiting() int { return s.whole.length() + s.unsent.Len() }

func (s *sender) mayCut() bool {
	return s.waiting() > 0 && s.inFlight < s.window.Size() && len(s.flights) < maxSpan
}

func (s *sender) deadline() time.Duration {
	at := s.resendAt
	if s.mayCut() {
		at = 0
	}
	return min(max(at, s.window.FreeAt()), s.nudgeAt())
}

// poll sends what is due, in datagrams of at most size bytes.
func (s *sender) poll(now time.Duration, size int) {
	s.size = size
	if now >= s.resendAt {
		s.resendAt = Never
		for i := range s.flights {
			if f := &s.flights[i]; f.buffer != nil {
				for now >= max(f.resendAt, s.window.FreeAt()) {
					s.resend(now, i, max(1, f.lacks()))
				}
				s.resendAt = min(s.resendAt, f.resendAt)
			}
		}
	}
	for s.mayCut() && now >= s.window.FreeAt() {
		s.cut(now)
	}
	s.window.Sent(s.inFlight, s.waiting())
	if now >= s.nudgeAt() {
		s.nudge(now)
	}
}

// nudge resends a little of the newest group, which makes the receiver report every gap before it.
func (s *sender) nudge(now time.Duration) {
	s.nudges++
	for i := len(s.flights) - 1; i >= 0; i-- {
		if s.flights[i].buffer != nil {
			s.flights[i].owed = 0
			s.resend(now, i, 1)
			return
		}
	}
}

// queued reports whether loss is more likely a queue's than the path's own.
func (s *sender) queued(now time.Duration) bool {
	t := &s.out.trip
	return t.Queued() || s.out.cover.wary(now) && t.Standing() > congestion.ShortQueue && !s.window.Steady()
}

// covered is the loss that parity is to make up for.
func (s *sender) covered(now time.Duration) float64 {
	return min(s.out.cover.loss(now), s.window.Covered(&s.out.trip))
}

// plan is the shape of the next group, which takes as many of some bytes as it can.
func (s *sender) plan(now time.Duration, bytes int) shape {
	room, loss := s.size-overhead, s.covered(now)
	mostData, mostParity, trip := maxData, maxParity, s.out.trip.Distance()
	switch {
	case s.onTLS():
		room, mostParity = probeSizes[len(probeSizes)-1]-overhead, 0
	case s.pipesQueued():
		room, mostParity = pipeSize-overhead, 0
	case s.way == overTCP: // one pipe at a time is held up by a loss
		room, mostParity, trip = pipeSize-overhead, 1, s.out.trip.Least()
		if parityFor(pipeShards, loss, trip) > 0 { // for a single shard, parity would double the bytes
			room = min(room, max(leastPipeShard, (bytes+pipeShards-1)/pipeShards))
		}
	case loss > congestion.MaxCovered:
		mostData = lossyData
	}
	length := min(bytes, max(1, min(min(max(groupBytes, 2*room), s.window.Burst())/room, mostData))*room)
	sh := shape{data: (length + room - 1) / room}
	sh.size = (length + sh.data - 1) / sh.data
	sh.padding = sh.data*sh.size - length
	if !s.window.Crowded() { // where messages wait for room, parity only takes it
		sh.parity = min(parityFor(sh.data, loss, trip), mostParity, maxGroup/sh.size-sh.data)
	}
	return sh
}

// takeWhole takes frames that are next in line and fit in one packet, and reports whether these were such.
func (s *sender) takeWhole(now time.Duration, frames []byte) bool {
	if len(frames) == 0 || len(frames) > s.size-overhead || s.way == waiting || s.waiting() > 0 {
		return false
	}
	sh := s.plan(now, len(frames))
	if sh.data > 1 || sh.length() < len(frames) {
		return false
	}
	sh.whole = true
	s.whole = newGroup(sh)
	s.whole.fill(frames)
	return true
}

// next removes the next group from what waits.
func (s *sender) next(now time.Duration) group {
	g := s.whole
	if g.buffer != nil {
		s.whole = group{}
		return g
	}
	g = newGroup(s.plan(now, s.unsent.Len()))
	g.fill(s.unsent.Next(g.length()))
	if s.unsent.Len() == 0 && s.unsent.Cap() > maxKeptUnsent {
		s.unsent = bytes.Buffer{}
	}
	return g
}

// cut sends the next group.
func (s *sender) cut(now time.Duration) {
	s.repairs.add(now, 1, 0)
	if len(s.flights) == 0 {
		s.progressAt = now
	}
	s.flights = append(s.flights, flight{group: s.next(now)})
	i := len(s.flights) - 1
	f := &s.flights[i]
	s.coder.encode(&f.group)
	s.taken += uint64(f.length())
	s.inFlight += f.cost()
	s.unasked = min(s.unasked+f.cost(), s.inFlight)
	f.first, f.owed = s.out.number+1, f.shards()
	s.send(now, i, f.owed, s.unasked >= s.window.Size()/4 || s.inFlight >= s.window.Size())
}

// resend sends more shards than are needed, where a second loss would be costly.
// It takes several calls if the window has shrunk since the group was cut.
func (s *sender) resend(now time.Duration, i, needed int) {
	f := &s.flights[i]
	if f.owed == 0 {
		spare := min(f.parity, 1)
		if s.way == overUDP {
			spare = max(spare, parityFor(needed, s.covered(now), s.out.trip.Distance()))
		}
		spare = min(spare, f.mostParity())
		if needed+spare > f.lacks()+f.parity && spare > f.parity {
			s.widen(f, spare)
		}
		f.judged = true
		f.first = s.out.number + 1
		f.owed = needed + spare
		f.index = 0
		if s.base+uint64(i) >= s.outages.excused {
			s.repairs.add(now, 0, 1)
		}
	}
	count := min(f.owed, s.window.Burst()/f.size+1)
	s.send(now, i, count, count == f.owed)
}

// send sends count of the shards that the receiver lacks.
func (s *sender) send(now time.Duration, i, count int, eager bool) {
	f := &s.flights[i]
	f.owed, f.resendAt, s.sentAt = f.owed-count, Never, now
	if f.owed > 0 {
		f.resendAt, s.resendAt = now, min(s.resendAt, now)
	}
	s.window.Spend(now, &s.out.trip, count*(f.size+overhead))
	p := packet{kind: kindShard, group: s.base + uint64(i), shape: f.shape, index: f.index}
	by := s.way
	if f.size+overhead > s.size { // it was cut for TCP, or for a larger MTU
		by = overTCP
	}
	for ; count > 0 && p.index < f.shards(); p.index++ {
		if f.holds(p.index) {
			continue
		}
		if count--; count == 0 && eager {
			p.kind, s.unasked = kindEagerShard, 0
		}
		p.bytes = f.shard(p.index)
		s.out.send(now, &p, by)
	}
	f.last, f.index = s.out.number, p.index
}
