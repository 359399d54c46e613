// Package datagram carries the messages of one TLS connection in sealed packets:
// by UDP, where a lost packet costs no time, or by TCP when trials show that to
// be better. Messages arrive once and in order throughout.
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
	"keelway.example/oncesig/internal/host/congestion"
)

// Session is one end. Each call may leave it with something for Poll to send,
// and with control frames for TLS.
type Session struct {
	side    Side
	offers  offers
	in      *receiver // nil until the peer's offer
	out     output
	marker  *marker
	sender  sender
	path    path
	route   route
	private seal.Key
	tokens  uint64
	asked   uint64

	polledAt time.Duration
	cameBy   way // the newest shard
	census   census
	newestAt time.Duration
	inLoss   lossMeter
	ackAt    time.Duration // by which any packet must acknowledge what came
	reportAt time.Duration // by which a report must
	answered bool          // see TakeAnswered
	eager    bool          // the report was asked for
	gaps     []gap
	pongs    []packet
	err      error
}

// Class is the kind of traffic that a session carries.
type Class = congestion.Class

// The classes.
var (
	Urgent = congestion.Urgent
	Bulk   = congestion.Bulk
)

// Config describes one end.
type Config struct {
	Side   Side
	Class  Class
	Secret seal.Key // fresh and random
	Sink   Sink
	// WaitUntil is when packets go over TCP, if datagrams have not yet passed.
	WaitUntil time.Duration
	// Room is the bytes that this end's socket holds. Zero means plenty.
	Room int
	// SharedLoss may be nil.
	SharedLoss *SharedLoss
}

// New returns a session with its offer ready to send.
func New(c Config) *Session {
	s := &Session{side: c.Side, route: route{waitUntil: c.WaitUntil}, out: output{sink: c.Sink}, path: path{pingAt: Never}, ackAt: Never, reportAt: Never}
	s.sender = sender{out: &s.out, class: c.Class, window: congestion.NewWindow(c.Class, 0, false), resendAt: Never}
	s.private, s.offers[c.Side] = c.Secret, c.Secret.Derive("offer")
	s.out.cover.shared = c.SharedLoss
	s.marker = newMarker(s.offers[c.Side])
	s.out.control = control{verbOffer, uint64(c.Room), s.offers[c.Side][:]}.appendFrame(nil)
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
	s.path = path{token: token(key[:]), pingAt: at, aimedAt: at}
	s.route.trial.end()
}

// Stale reports whether pings have gone unanswered for so long that the sink should
// send from another port. A NAT or firewall may hold a dead entry for this one, which they keep alive.
func (s *Session) Stale(now time.Duration) bool {
	return s.in != nil && s.route.way == overTCP && !s.path.proven && now >= s.path.aimedAt+staleAfter
}

// Carrying reports whether packets go by UDP.
func (s *Session) Carrying() bool { return s.route.way == overUDP }

// OnTCP reports whether they go by TCP. A new session waits before it uses either.
func (s *Session) OnTCP() bool { return s.route.way == overTCP }

// Knock returns a packet that the peer can take once, to prove that a new pipe is this session's.
func (s *Session) Knock() []byte {
	s.out.pings++
	return s.out.appendSealed(nil, &packet{kind: kindPing, number: s.out.pings})
}

// UsePipes has the packets that go by TCP given to send, which may lose or reorder
// them as it spreads them over many connections. With nil they go over TLS again.
func (s *Session) UsePipes(now time.Duration, send func(packet []byte)) {
	if s.out.pipes = send; s.route.way == overTCP {
		s.sender.reroute(now, overTCP)
	}
}

// Queue takes whole frames for Poll to send.
func (s *Session) Queue(frames []byte) {
	if s.sender.takeWhole(s.polledAt, frames) {
		return
	}
	for unsent := &s.sender.unsent; len(frames) > 0; {
		size := int(binary.BigEndian.Uint32(frames))
		unsent.Grow(frameHeader + size + tagSize)
		unsent.Write(s.marker.appendFrame(unsent.AvailableBuffer(), frames[frameHeader:][:size]))
		frames = frames[frameHeader+size:]
	}
}

// Write is Queue, and also returns the control frames that must be written to TLS now.
func (s *Session) Write(frames []byte) (tls []byte) {
	s.Queue(frames)
	tls, s.out.control = s.out.control, nil
	return tls
}

// HasControl reports whether Write has control frames to return.
func (s *Session) HasControl() bool { return s.out.control != nil }

// Backlog is the bytes that wait for room in the window, or for TLS.
func (s *Session) Backlog() int { return s.sender.waiting() + len(s.out.control) }

// Control takes in the payload of a frame that came over TLS, which it may keep.
func (s *Session) Control(now time.Duration, frame []byte) {
	c, ok := parseControl(frame)
	switch {
	case s.in != nil && !isControl(frame): // see Observer.Forge
		s.in.accept(frame)
	case !ok || (c.verb == verbOffer) != (s.in == nil):
		s.err = ErrProtocol
	case c.verb == verbOffer:
		s.offers[s.side.Other()] = seal.Key(c.body)
		if s.sender.room = congestion.MaxWindow; c.number > 0 {
			s.sender.room = int(min(max(c.number, congestion.MinWindow), congestion.MaxWindow))
		}
		s.in, s.out.box = newReceiver(newBox(&s.offers, s.side.Other())), newBox(&s.offers, s.side)
	case c.verb == verbPacket:
		s.receive(now, c.body, overTCP)
	case c.verb == verbAsk:
		s.out.control = control{verb: verbAnswer, number: c.number}.appendFrame(s.out.control)
	default:
		s.route.trial.answered(now, c.number)
	}
}

// Receive takes in a datagram, and reports whether it was authentic and new.
func (s *Session) Receive(now time.Duration, datagram []byte) bool {
	return s.receive(now, datagram, overUDP)
}

// ReceivePiped is Receive for a packet that came through a pipe.
func (s *Session) ReceivePiped(now time.Duration, packet []byte) bool {
	return s.receive(now, packet, overTCP)
}

func (s *Session) receive(now time.Duration, sealed []byte, by way) bool {
	if s.in == nil || s.Err() != nil {
		return false
	}
	before, room := s.in.seen.newest, borrowRoom()
	defer rooms.Put(room)
	p := s.in.open(room, sealed)
	if p == nil {
		return false
	}
	if s.in.seen.newest > before {
		s.newestAt = now
		s.acknowledge(now, p)
	} else if !p.kind.probes() {
		s.census.arrived(p.number)
	}
	switch {
	case p.kind == kindReport, p.kind.probes() && by != overUDP:
	case p.kind == kindPing:
		if len(s.pongs) < maxPongs {
			s.pongs = append(s.pongs, packet{kind: kindPong, token: p.token, time: p.time, size: p.size})
		}
	case p.kind == kindPong:
		if s.path.pong(now, p, &s.out.trip) {
			s.route.trial.ponged(now, p.time)
		}
	case by == overTCP || s.in.ready <= maxReady:
		s.in.shard(p.group, p.shape, p.index, p.bytes)
		s.cameBy = by
		s.owe(now, p.kind == kindEagerShard)
	}
	return true
}

func (s *Session) acknowledge(now time.Duration, p *packet) {
	if p.newest > s.out.number {
		s.err = ErrProtocol
		return
	}
	if err := s.sender.acknowledge(now, p); err != nil {
		s.err = err
	}
	if sample, packets, lost, ok := s.out.measure(now, p.ack, s.route.way, s.sender.queued(now)); ok && s.route.way != waiting {
		s.sender.window.Overflowing = s.out.cover.overflowing(now)
		s.sender.window.Wary = s.out.cover.wary(now)
		s.sender.window.Acknowledged(now, &s.out.trip, sample, packets, lost)
	}
}

// owe plans the acknowledgement of a shard.
func (s *Session) owe(now time.Duration, eager bool) {
	s.ackAt = min(s.ackAt, (now+ackDelay)/ackGrid*ackGrid)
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

// TakeAnswered reports whether a packet has been sent only to acknowledge, since the last call. It does
// not count while the two ends use different ways, since then this end's way needs a test of its own.
func (s *Session) TakeAnswered() (answered bool) {
	answered, s.answered = s.answered, false
	return answered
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
	if s.polledAt = now; s.Err() != nil || s.in == nil {
		return Never
	}
	counted := s.census.update(now, &s.in.seen)
	if counted.packets > 0 {
		s.inLoss.add(now, counted.packets, counted.lost)
	}
	s.out.ack = ack{s.in.seen.newest, s.census.lost, s.census.runs, now - s.newestAt, s.in.next}
	before := s.out.number
	for i := range s.pongs {
		s.out.send(now, &s.pongs[i], overUDP)
	}
	s.pongs = s.pongs[:0]
	deadline = s.steer(now)
	s.path.poll(now, &s.out)
	if s.route.way != waiting {
		s.sender.poll(now, s.path.size)
		deadline = min(deadline, s.sender.deadline())
	}
	if now >= s.reportAt || now >= s.ackAt && s.out.number == before {
		report := packet{kind: kindReport}
		report.gaps, report.group = s.in.report(s.gaps[:0])
		s.out.send(now, &report, max(s.route.way, s.cameBy)) // by TCP if either end has reason to use it
		s.gaps, s.reportAt, s.eager = report.gaps, Never, false
		s.answered = s.route.way == s.cameBy
	}
	if s.out.number > before {
		s.ackAt = Never
	}
	s.out.flush()
	return min(deadline, s.path.pingAt, s.reportAt, s.ackAt)
}
