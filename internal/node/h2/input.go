package h2

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/net/http2"
)

const errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)

// Feed takes input, and calls the streams' receivers.
func (c *Conn) Feed(p []byte) {
	if c.broken {
		return
	}
	held := c.in.Len() > 0
	if held {
		_, _ = c.in.Write(p)
		p = c.in.Bytes()
	}
	n, err := c.parse(p)
	switch {
	case err != nil:
		code := http2.ErrCodeProtocol
		if cause, ok := errors.AsType[http2.ConnectionError](err); ok {
			code = http2.ErrCode(cause)
		}
		c.goAway(code)
		c.Close()
	case held:
		c.in.Drop(n)
	default:
		_, _ = c.in.Write(p[n:])
	}
	if c.widened {
		c.unblock()
	}
}

// parse returns how much of p it has used.
func (c *Conn) parse(p []byte) (n int, _ error) {
	if !c.greeted {
		if n = min(len(p), len(http2.ClientPreface)); !strings.HasPrefix(http2.ClientPreface, string(p[:n])) {
			return 0, errProtocol
		}
		if c.greeted = n == len(http2.ClientPreface); !c.greeted {
			return 0, nil
		}
	}
	for n < len(p) {
		frame, size, err := c.frames().read(p[n:])
		if err != nil || frame == nil {
			return n, err
		}
		if err := c.handle(frame); err != nil {
			return n, err
		}
		n, c.heard, c.pinged = n+size, c.now, false
	}
	return n, nil
}

func (c *Conn) handle(frame http2.Frame) error {
	if f, ok := frame.(*http2.SettingsFrame); ok {
		return c.settle(f)
	}
	if !c.settled {
		return errProtocol
	}
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.begin(f)
	case *http2.DataFrame:
		return c.receive(f)
	case *http2.WindowUpdateFrame:
		return c.widen(f)
	case *http2.RSTStreamFrame:
		s, err := c.find(f.StreamID)
		if s != nil {
			s.close()
		}
		return err
	case *http2.PingFrame:
		if !f.IsAck() {
			return c.frames().WritePing(true, f.Data)
		}
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return errProtocol
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// find returns nil for a stream that has closed, which the peer may not know yet.
func (c *Conn) find(id uint32) (*Stream, error) {
	if id > c.lastID || id%2 == 0 {
		return nil, errProtocol
	}
	return c.streams[id], nil
}

func (c *Conn) settle(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	c.settled = true
	if err := f.ForeachSetting(func(s http2.Setting) error {
		if s.ID == http2.SettingInitialWindowSize {
			c.streamWindow, c.widened = int(s.Val), true
		}
		return s.Valid()
	}); err != nil {
		return err
	}
	return c.frames().WriteSettingsAck()
}

func (c *Conn) begin(f *http2.MetaHeadersFrame) error {
	if f.StreamID%2 == 0 || f.Priority.StreamDep == f.StreamID {
		return errProtocol
	}
	if f.StreamID <= c.lastID {
		return c.trailers(f)
	}
	if c.lastID = f.StreamID; c.leaving || len(c.streams) >= c.cfg.MaxStreams {
		return c.frames().WriteRSTStream(f.StreamID, http2.ErrCodeRefusedStream)
	}
	s := &Stream{conn: c, id: f.StreamID, room: c.cfg.Window, ended: f.StreamEnded()}
	c.streams[s.id] = s
	if c.open(s, f); s.ended {
		s.deliver(nil)
	}
	return nil
}

// trailers end a request, and are not passed on.
func (c *Conn) trailers(f *http2.MetaHeadersFrame) error {
	s := c.streams[f.StreamID]
	switch {
	case !f.StreamEnded() || len(f.PseudoFields()) > 0:
		return errProtocol
	case s == nil:
	case s.ended:
		return http2.ConnectionError(http2.ErrCodeStreamClosed)
	default:
		s.ended = true
		s.deliver(nil)
	}
	return nil
}

// receive reopens the connection's window at once: streams' windows bound what is held.
func (c *Conn) receive(f *http2.DataFrame) error {
	size := int(f.Length)
	if c.received += size; c.received >= c.cfg.Window/2 {
		_ = c.frames().WriteWindowUpdate(0, uint32(c.received))
		c.received = 0
	}
	s, err := c.find(f.StreamID)
	switch {
	case s == nil:
		return err
	case s.ended:
		return http2.ConnectionError(http2.ErrCodeStreamClosed)
	case size > s.room:
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	s.room, s.ended = s.room-size, f.StreamEnded()
	s.Consume(size - len(f.Data())) // the padding
	s.deliver(f.Data())
	return nil
}

func (c *Conn) widen(f *http2.WindowUpdateFrame) error {
	window, base := &c.window, 0
	if f.StreamID != 0 {
		s, err := c.find(f.StreamID)
		if s == nil {
			return err
		}
		window, base = &s.credit, c.streamWindow
	}
	if *window, c.widened = *window+int(f.Increment), true; base+*window > maxWindow {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	return nil
}

// unblock sends what the windows now allow, oldest first.
func (c *Conn) unblock() {
	c.widened = false
	for _, s := range slices.Clone(c.blocked) {
		s.resume()
	}
}
