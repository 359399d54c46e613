package sim

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/protocol/service"
)

var errReset, errForged = errors.New("the connection was reset"), errors.New("the signature is invalid")

// sdk runs the SDK's own call path on the world's clock. It stands in for gRPC and the API server.
type sdk struct {
	*caller.Machine
	w     *world
	order []uint16 // the coordinators' numbers, by link
	armed time.Duration

	// delay is how long something takes to a coordinator (outward) or back.
	delay func(via *process, outward bool) time.Duration
	// silent makes a dead coordinator's connections hang instead of being reset.
	silent bool
	// plain has it send each request as JSON does, with no word of its earlier sendings.
	plain bool
	// forge is the chance that an answer's signature is spoiled on its way.
	forge float64

	// sent, if set, is shown each try.
	sent func(*caller.Try)
	// returned, if set, is called as a signature goes to its caller.
	returned func()

	errands []*errand
}

// errand is one call of Client.Sign.
type errand struct {
	caller.Call
	request      request
	began, ended time.Duration
	answer       *call // the answer that was checked last
	err          error
}

func (e *errand) signed() bool { return e.Over() && e.err == nil }

// stream keeps its order each way.
type stream struct {
	via     *process
	in, out time.Duration // when each way is free
	owed    int
	closed  bool
}

func streamOf(conn *caller.Conn) *stream { return conn.Owner.(*stream) }

func (w *world) newSDK(order ...uint16) *sdk {
	s := &sdk{w: w, order: order, armed: -1, delay: func(*process, bool) time.Duration { return w.latency }}
	s.Machine = caller.New(caller.Config{Links: len(order), Failover: 70 * ms, Seed: w.rand.Uint64()}, s, w.now)
	s.arm()
	return s
}

// arm follows whatever the machine is told.
func (s *sdk) arm() {
	if due := s.Due(); due != s.armed {
		s.armed = due
		s.w.after(max(due-s.w.now, 0), func() {
			if s.armed == due {
				s.armed = -1
				s.Tick(s.w.now)
				s.arm()
			}
		})
	}
}

func (s *sdk) sign(r request, timeout time.Duration) *errand {
	e := &errand{Call: caller.Call{Stamp: r.id.Stamp.String(), Size: 400, Deadline: s.w.now + timeout}, request: r, began: s.w.now}
	e.Owner, s.errands = e, append(s.errands, e)
	s.Start(s.w.now, &e.Call)
	s.arm()
	s.w.after(timeout, func() {
		if !e.Over() {
			s.Quit(s.w.now, &e.Call)
			e.err, e.ended = caller.ErrNoAnswer, s.w.now
			s.arm()
		}
	})
	return e
}

// newRequest is Client.NewRequestID. It reports false if there is no stamp.
func (s *sdk) newRequest() (request, bool) {
	stamp, err := ident.ParseStamp(s.Stamp(s.w.now))
	if err != nil {
		return request{}, false
	}
	s.w.names++
	name := fmt.Sprint("call-", s.w.names)
	return request{id: ident.RequestID{Stamp: stamp, Name: name}, key: pick(s.w, s.w.confirmed...), message: "pay " + name}, true
}

// toDoor runs f in the coordinator's step, once all that was sent before has arrived.
func (s *sdk) toDoor(conn *caller.Conn, f func(*process)) {
	st := streamOf(conn)
	st.out = max(st.out, s.w.now+s.delay(st.via, true))
	s.w.after(st.out-s.w.now, func() { st.via.step(f) })
}

// fromDoor sends a batch with the coordinator's news, and runs f when that has arrived.
func (s *sdk) fromDoor(conn *caller.Conn, f func(caller.News)) {
	st := streamOf(conn)
	outlook := st.via.coordinator.Outlook()
	news := caller.News{Ready: st.via.coordinator.Ready(), Behind: outlook.Behind, Shaken: outlook.Shaken, Expected: outlook.Expected}
	if stamp, ok := st.via.coordinator.Stamp(); ok {
		news.Stamp = stamp.String()
	}
	st.in = max(st.in, s.w.now+s.delay(st.via, false))
	s.w.after(st.in-s.w.now, func() {
		if !st.closed {
			f(news)
			s.arm()
		}
	})
}

func (s *sdk) beat(conn *caller.Conn) {
	s.fromDoor(conn, func(news caller.News) { s.Heard(s.w.now, conn, news) })
}

// mind plays the API server's heartbeat and news, and the end of the connection.
func (s *sdk) mind(conn *caller.Conn, wasReady bool) {
	st := streamOf(conn)
	switch ready := st.via.coordinator.Ready(); {
	case st.closed:
		return
	case st.via.dead && !s.silent:
		s.Closed(s.w.now, conn, errReset, false)
		s.arm()
	case !st.via.dead && !st.via.paused && (st.owed > 0 || ready != wasReady):
		s.beat(conn)
		wasReady = ready
	}
	s.w.after(25*ms, func() { s.mind(conn, wasReady) })
}

func (s *sdk) Dial(conn *caller.Conn) {
	st, began := new(stream), s.w.now
	conn.Owner = st
	for _, p := range s.w.coordinators() {
		if p.peer.Coordinator == s.order[conn.Link] && !p.paused {
			st.via = p
		}
	}
	if st.via == nil {
		s.w.after(50*ms, func() {
			s.Closed(s.w.now, conn, errReset, false)
			s.arm()
		})
		return
	}
	s.mind(conn, st.via.coordinator.Ready())
	s.fromDoor(conn, func(news caller.News) {
		s.Opened(s.w.now, conn, caller.Greeting{News: news, Took: 4 * (s.w.now - began)})
	})
}

func (s *sdk) HangUp(conn *caller.Conn) { streamOf(conn).closed = true }

func (s *sdk) Ping(conn *caller.Conn) { s.toDoor(conn, func(*process) { s.beat(conn) }) }

func (s *sdk) Send(t *caller.Try) {
	e, st := t.Call.Owner.(*errand), streamOf(t.Conn)
	c := s.w.newCall(st.via, e.request)
	if s.sent != nil {
		s.sent(t)
	}
	if !s.plain {
		c.Sending = t.Number
	}
	c.then = func(*call) {
		st.owed--
		s.fromDoor(t.Conn, func(news caller.News) {
			s.Heard(s.w.now, t.Conn, news)
			s.answer(t, c)
		})
	}
	s.toDoor(t.Conn, func(via *process) {
		st.owed++
		s.w.deliverCalls(via, c)
	})
}

func (s *sdk) answer(t *caller.Try, c *call) {
	switch {
	case c.Refusal == nil:
	case c.Refusal.Code == service.OutcomeUnknown:
		s.Answered(t.Conn, t.Ref, caller.Unknown, c.Refusal)
		return
	case c.Refusal.InDoubt:
		s.Answered(t.Conn, t.Ref, caller.InDoubt, c.Refusal)
		return
	case c.final():
		s.Answered(t.Conn, t.Ref, caller.Refused, c.Refusal)
		return
	default:
		s.Answered(t.Conn, t.Ref, caller.Retry, c.Refusal)
		return
	}
	signed := s.Answered(t.Conn, t.Ref, caller.Signed, nil)
	if signed == nil {
		return
	}
	e := signed.Owner.(*errand)
	var flaw error
	if e.answer = c; s.w.chance(s.forge) {
		spoiled := *c
		spoiled.Signature[40] ^= 1
		e.answer, flaw = &spoiled, errForged
	}
	s.w.after(s.w.upTo(2*ms), func() {
		s.Checked(s.w.now, signed, flaw)
		s.arm()
	})
}

func (s *sdk) Finish(c *caller.Call, err error) {
	e := c.Owner.(*errand)
	if e.err, e.ended = err, s.w.now; err != nil {
		return
	}
	s.w.say("the SDK returns %.8x for %q", e.answer.Signature[:4], e.request.id.Name)
	s.w.require(ed25519.Verify(e.request.key[:], []byte(e.request.message), e.answer.Signature[:]), "the SDK returned an invalid signature")
	if s.returned != nil {
		s.returned()
	}
}

func (*sdk) Ended(*caller.Try, bool, error) {}
func (*sdk) Changed()                       {}

func (w *world) awaitErrands(errands ...*errand) {
	for _, e := range errands {
		w.require(w.runUntil(time.Minute, e.Over), "%q never ends", e.request.id.Name)
	}
}
