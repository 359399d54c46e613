package h2

import (
	"slices"
	"time"

	"golang.org/x/net/http2"
)

// Receiver is told what becomes of a stream. After Finish it hears only Closed.
type Receiver interface {
	// Data must not keep p. With end, the peer will send no more.
	Data(p []byte, end bool)
	// Drained means that the stream is no longer Blocked.
	Drained()
	// Late means that its deadline has passed.
	Late()
	// Closed comes once, when the stream holds nothing more. That may be within Finish.
	Closed()
}

// Stream is one request and its response. Once it is finished or closed, writes do nothing.
type Stream struct {
	conn *Conn
	to   Receiver
	id   uint32

	ended    bool // by the peer
	closed   bool
	room     int // what the peer may still send
	consumed int // since room was last added to
	credit   int // its window for output, less the connection's streamWindow
	unsent   Pile
	last     Block // set by Finish

	deadline, stuck time.Time
}

// Accept names the stream's receiver.
func (s *Stream) Accept(to Receiver) { s.to = to }

// Over reports whether the stream has been finished or closed.
func (s *Stream) Over() bool { return s.closed || s.last != nil }

func (s *Stream) deliver(p []byte) {
	if !s.Over() {
		s.to.Data(p, s.ended)
	}
}

// Consume lets the peer send n more bytes.
func (s *Stream) Consume(n int) {
	if s.consumed += n; s.consumed >= s.conn.cfg.Window/4 && !s.ended && !s.closed {
		_ = s.conn.frames().WriteWindowUpdate(s.id, uint32(s.consumed))
		s.room, s.consumed = s.room+s.consumed, 0
	}
}

// Expect sets the stream's deadline, unless it has one.
func (s *Stream) Expect(within time.Duration) {
	if s.deadline.IsZero() {
		s.deadline = s.conn.now.Add(within)
		s.conn.expect(s.deadline)
	}
}

// Relax takes its deadline away.
func (s *Stream) Relax() { s.deadline = time.Time{} }

func (s *Stream) tick() {
	switch {
	case s.conn.passed(s.stuck):
		s.reset(http2.ErrCodeCancel)
	case !s.Over() && s.conn.passed(s.deadline):
		s.Relax()
		s.to.Late()
	}
}

// Header begins the response.
func (s *Stream) Header(b Block) {
	if !s.Over() {
		s.writeBlock(b, false)
	}
}

func (s *Stream) writeBlock(b Block, last bool) {
	if s.conn.sized {
		b = b[sizing:]
	}
	s.conn.sized = true
	n := min(len(b), frameSize)
	_ = s.conn.frames().WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: b[:n], EndHeaders: n == len(b), EndStream: last})
	for b = b[n:]; len(b) > 0; b = b[n:] {
		n = min(len(b), frameSize)
		_ = s.conn.frames().WriteContinuation(s.id, n == len(b), b[:n])
	}
}

// Write sends p, and keeps a copy of what the peer has no room for.
func (s *Stream) Write(p []byte) {
	if s.Over() {
		return
	}
	if !s.Blocked() {
		if p = p[s.frame(p):]; len(p) > 0 {
			s.stuck, s.conn.blocked = s.conn.now.Add(s.conn.cfg.Patience), append(s.conn.blocked, s)
			s.conn.expect(s.stuck)
		}
	}
	_, _ = s.unsent.Write(p)
}

// Blocked reports whether output is being kept. The receiver should then write no more.
func (s *Stream) Blocked() bool { return s.unsent.Len() > 0 }

// frame returns how much of p the windows let it send.
func (s *Stream) frame(p []byte) (sent int) {
	for c := s.conn; ; {
		n := min(len(p)-sent, c.window, c.streamWindow+s.credit, frameSize)
		if n <= 0 {
			return sent
		}
		_ = c.frames().WriteData(s.id, false, p[sent:sent+n])
		sent, c.window, s.credit = sent+n, c.window-n, s.credit-n
	}
}

func (s *Stream) resume() {
	if s.closed {
		return
	}
	if s.unsent.Drop(s.frame(s.unsent.Bytes())); s.Blocked() {
		return
	}
	if s.unqueue(); s.last != nil {
		s.conclude()
	} else {
		s.to.Drained()
	}
}

func (s *Stream) unqueue() {
	if !s.stuck.IsZero() {
		s.stuck, s.conn.blocked = time.Time{}, slices.DeleteFunc(s.conn.blocked, func(other *Stream) bool { return other == s })
	}
}

// Finish ends the response with a block, after whatever has been written.
func (s *Stream) Finish(b Block) {
	if s.Over() {
		return
	}
	if s.last = b; !s.Blocked() {
		s.conclude()
	}
}

func (s *Stream) conclude() {
	if s.writeBlock(s.last, true); s.ended {
		s.close()
	} else {
		s.reset(http2.ErrCodeNo) // the rest of the request is not wanted
	}
}

func (s *Stream) reset(code http2.ErrCode) {
	_ = s.conn.frames().WriteRSTStream(s.id, code)
	s.close()
}

func (s *Stream) close() {
	s.closed, s.conn.used = true, s.conn.now
	delete(s.conn.streams, s.id)
	s.unqueue()
	if s.unsent.Drop(s.unsent.Len()); s.to != nil {
		s.to.Closed()
	}
}
