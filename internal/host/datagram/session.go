// Package datagram moves the frames of one TLS connection onto datagrams, where
// a lost packet costs no time, and back when datagrams do not pass. Messages
// arrive once and in order throughout.
//
// The stream is cut into groups of equal shards, with as much Reed-Solomon
// parity as the measured loss calls for. What parity cannot restore is resent.
// Each side offers a secret over TLS, and the keys come from both.
//
// A Session has no socket, clock or lock.
package datagram

import (
	"encoding/binary"
	"time"

	"keelway.example/oncesig/internal/crypto/seal"
)

// Session is one end. Each call may leave it with something for Poll to send,
// and with control frames for TLS.
type Session struct {
	side    Side
	offers  offers
	in      *receiver // nil until the peer's offer
	out     output
	sender  sender
	path    path
	private seal.Key
	tokens  uint64

	route      route
	waitUntil  time.Duration
	routeSince time.Duration
	rest       time.Duration
	control    []byte
	asked      uint64
	asking     bool
	giveUpAt   time.Duration

	census   census
	newestAt time.Duration
	inLoss   lossMeter
	ackAt    time.Duration // by which any packet must acknowledge what came
	reportAt time.Duration // by which a report must
	eager    bool          // the report was asked for
	gaps     []gap
	pongs    []packet
	err      error
}

// Config describes one end.
type Config struct {
	Side   Side
	Class  Class
	Secret seal.Key // fresh and random
	Sink   Sink
	// WaitUntil is when frames go over TLS, if datagrams have not yet passed.
	WaitUntil time.Duration
	// Room is the bytes that this end's socket holds. Zero means plenty.
	Room int
}

// New returns a session with its offer ready to send.
func New(c Config) *Session {
	s := &Session{side: c.Side, waitUntil: c.WaitUntil, out: output{sink: c.Sink}, path: path{pingAt: Never}, ackAt: Never, reportAt: Never, giveUpAt: Never}
	s.sender = sender{out: &s.out, window: window{class: c.Class, size: minWindow}, resendAt: Never}
	s.private, s.offers[c.Side] = c.Secret, c.Secret.Derive("offer")
	s.control = control{verbOffer, uint64(c.Room), s.offers[c.Side][:]}.appendFrame(nil)
	return s
}

// ID is known once the peer's offer has come.
func (s *Session) ID() (ID, bool) {
	if s.in == nil {
		return ID{}, false
	}
	return s.in.box.id, true
}

// Aim reports that the sink now leads to a new address, which has yet to prove
// itself. It is for after ID is known, while it is not Carrying.
func (s *Session) Aim(at time.Duration) {
	s.tokens++
	// The peer knows both offers, but must not be able to guess a token.
	key := s.private.Derive("token", binary.BigEndian.AppendUint64(nil, s.tokens))
	s.path = path{token: token(key[:]), pingAt: at}
}

// Carrying reports whether frames go by datagram.
func (s *Session) Carrying() bool { return s.route == draining || s.route == overDatagrams }

// Write takes whole frames, and returns what must be written to TLS now: control
// frames, and these too unless they go by datagram.
func (s *Session) Write(frames []byte) (tls []byte) {
	if s.route != overTLS {
		s.sender.unsent.Write(frames)
		frames = nil
	}
	if s.control != nil {
		frames, s.control = append(s.control, frames...), nil
	}
	return frames
}

// HasControl reports whether Write has control frames to return.
func (s *Session) HasControl() bool { return s.control != nil }

// Backlog is the bytes that wait for room in the window.
func (s *Session) Backlog() int { return s.sender.unsent.Len() }

// Control takes in a control frame. All messages that came before it over TLS must have been delivered.
func (s *Session) Control(now time.Duration, frame []byte) {
	c, ok := parseControl(frame)
	switch {
	case !ok || (c.verb == verbOffer) != (s.in == nil):
		s.err = ErrProtocol
	case c.verb == verbOffer:
		s.offers[s.side.Other()] = seal.Key(c.body)
		if s.sender.window.room = maxWindow; c.number > 0 {
			s.sender.window.room = int(min(max(c.number, minWindow), maxWindow))
		}
		s.in, s.out.box = newReceiver(newBox(&s.offers, s.side.Other())), newBox(&s.offers, s.side)
	case c.verb == verbSpill:
		s.in.spill(c.number, c.body)
	case c.verb == verbAsk:
		s.control = control{verb: verbAnswer, number: c.number}.appendFrame(s.control)
	default:
		s.answered(now, c.number)
	}
}

// Receive takes in a datagram, and reports whether it was authentic and new.
func (s *Session) Receive(now time.Duration, datagram []byte) bool {
	if s.in == nil || s.Err() != nil {
		return false
	}
	before, room := s.in.seen.newest, borrowRoom()
	defer rooms.Put(room)
	p := s.in.open(room, datagram)
	if p == nil {
		return false
	}
	if s.in.seen.newest > before {
		s.newestAt = now
		s.acknowledge(now, p)
	}
	switch p.kind {
	case kindShard, kindEagerShard:
		s.in.shard(p.group, p.shape, p.index, p.bytes)
		s.owe(now, p.kind == kindEagerShard)
	case kindPing:
		if len(s.pongs) < maxPongs {
			s.pongs = append(s.pongs, packet{kind: kindPong, token: p.token, time: p.time, size: p.size})
		}
	case kindPong:
		s.path.pong(now, p, &s.out.trip)
	}
	return true
}

func (s *Session) acknowledge(now time.Duration, p *packet) {
	if p.newest > s.out.number {
		s.err = ErrProtocol
		return
	}
	oldest := s.sender.base
	if err := s.sender.acknowledge(now, p); err != nil {
		s.err = err
	}
	if sample, packets, lost, ok := s.out.measure(now, p.ack); ok && s.route == overDatagrams {
		s.sender.window.acknowledged(now, &s.out.trip, sample, packets, lost)
	}
	if s.sender.base > oldest {
		s.asking, s.giveUpAt = false, Never
	}
}

// owe plans the acknowledgement of a shard.
func (s *Session) owe(now time.Duration, eager bool) {
	s.ackAt = min(s.ackAt, now+ackDelay)
	switch {
	case eager:
		s.reportAt, s.eager = now, true
	case s.in.hasGaps():
		s.reportAt = min(s.reportAt, now+gapDelay)
	case !s.eager:
		s.reportAt = Never
	}
}

// Ready is the bytes that Take would hand over.
func (s *Session) Ready() int {
	if s.in == nil {
		return 0
	}
	return s.in.ready
}

// Take hands over the messages that have become whole.
func (s *Session) Take(emit func(message []byte)) {
	if s.in != nil {
		s.in.take(emit)
	}
}

// Err is why the session cannot go on.
func (s *Session) Err() error {
	if s.err == nil && s.in != nil {
		return s.in.err
	}
	return s.err
}

// Poll sends what is due, and returns when it must next be called.
func (s *Session) Poll(now time.Duration) (deadline time.Duration) {
	if s.out.number > maxCounter/2 {
		s.err = ErrExhausted
	}
	if s.Err() != nil {
		return Never
	}
	if s.in == nil {
		return s.steer(now)
	}
	packets, lost := s.census.update(now, &s.in.seen)
	s.inLoss.add(now, packets, lost)
	s.out.ack = ack{s.in.seen.newest, s.census.lost, now - s.newestAt, s.in.next}
	before := s.out.number
	for i := range s.pongs {
		s.out.send(now, &s.pongs[i])
	}
	s.pongs = s.pongs[:0]
	deadline = s.steer(now)
	s.path.poll(now, &s.out)
	if s.route == overDatagrams {
		if err := s.sender.poll(now, s.path.size); err != nil {
			s.err = err
		}
		deadline = min(deadline, s.sender.deadline())
	}
	if now >= s.reportAt || now >= s.ackAt && s.out.number == before {
		report := packet{kind: kindReport}
		report.gaps, report.group = s.in.report(s.gaps[:0])
		s.out.send(now, &report)
		s.gaps, s.reportAt, s.eager = report.gaps, Never, false
	}
	if s.out.number > before {
		s.ackAt = Never
	}
	s.out.flush()
	return min(deadline, s.path.pingAt, s.reportAt, s.ackAt)
}

// Stats describes a session's path.
type Stats struct {
	Size      int     // of a datagram; zero while frames go over TLS
	Loss      float64 // the share of packets lately lost, in the worse direction
	RoundTrip time.Duration
	Window    int
	Unsent    int
}

// Stats describes the path now.
func (s *Session) Stats() Stats {
	if !s.Carrying() {
		return Stats{}
	}
	return Stats{s.path.size, max(s.out.loss.recent(), s.inLoss.recent()), s.out.trip.smooth, s.sender.window.size, s.sender.unsent.Len()}
}
