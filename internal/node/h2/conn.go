// Package h2 keeps the state of a server's HTTP/2 connection: its streams, windows
// and deadlines. Frames and headers are read and written by golang.org/x/net/http2.
//
// It does no I/O, and has no goroutine, lock or timer. Its user feeds it input and
// the time, and takes its output. An idle connection thus holds about a kilobyte.
//
// A peer that breaks any rule of the protocol loses its whole connection.
package h2

import (
	"io"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The protocol's own numbers. A server need never use other sizes than the first ones.
const (
	firstWindow = 1<<16 - 1
	maxWindow   = 1<<31 - 1
	frameSize   = 16 << 10
	tableSize   = 4096
)

// Config is shared by a server's connections.
type Config struct {
	MaxStreams     int
	MaxHeaderBytes int
	// Window is how much of a stream's input may be unconsumed.
	Window int
	// Patience is how long the peer may take to answer a ping, or to make room for output.
	Patience time.Duration
	// Quiet is the silence after which the peer is pinged.
	Quiet time.Duration
	// Idle is how long a connection lasts without streams.
	Idle time.Duration
}

// Conn is one connection. Only one goroutine at a time may use it and its streams.
type Conn struct {
	cfg     *Config
	open    func(*Stream, *http2.MetaHeadersFrame)
	streams map[uint32]*Stream
	in      Pile // less than a frame, or than a block of headers
	out     Pile
	framer  *framer // borrowed until Flush
	decoder *hpack.Decoder

	now, due    time.Time
	heard, used time.Time // when a frame last came, and a stream last closed

	window       int // for output
	streamWindow int // for the output of a new stream
	received     int // since the peer's window was last reopened
	blocked      []*Stream
	widened      bool // some window has grown
	lastID       uint32

	greeted, settled bool // the peer's preface has come, and its first settings
	sized            bool // a block of headers has been sent
	pinged, leaving  bool
	broken           bool
}

// NewConn returns a connection whose greeting is ready for Flush. open is given each
// new stream, and must call its Accept or its Finish. It must not keep the frame.
func NewConn(cfg *Config, now time.Time, open func(*Stream, *http2.MetaHeadersFrame)) *Conn {
	c := &Conn{
		cfg: cfg, open: open, streams: map[uint32]*Stream{}, decoder: hpack.NewDecoder(tableSize, nil),
		now: now, due: now, heard: now, used: now, window: firstWindow, streamWindow: firstWindow,
	}
	// Here and below, a framer's writes go to a pile and cannot fail.
	_ = c.frames().WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(cfg.MaxStreams)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(cfg.MaxHeaderBytes)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(cfg.Window)},
	)
	_ = c.frames().WriteWindowUpdate(0, uint32(2*cfg.Window-firstWindow))
	return c
}

// Tick tells the time, and acts on the deadlines that have passed.
func (c *Conn) Tick(now time.Time) {
	if c.now = now; now.Before(c.due) || c.broken {
		return
	}
	c.due = now.Add(c.cfg.Quiet)
	switch {
	case !c.pinged && c.passed(c.heard.Add(c.cfg.Quiet)):
		_ = c.frames().WritePing(false, [8]byte{})
		c.pinged, c.heard = true, now
		c.expect(now.Add(c.cfg.Patience))
	case c.pinged && c.passed(c.heard.Add(c.cfg.Patience)):
		c.Close()
	}
	for _, s := range c.streams {
		s.tick()
	}
	if len(c.streams) == 0 && c.passed(c.used.Add(c.cfg.Idle)) {
		c.Leave()
	}
}

// passed reports whether a deadline has, and otherwise sees that Due is no later. Zero is no deadline.
func (c *Conn) passed(deadline time.Time) bool {
	if deadline.IsZero() {
		return false
	}
	if c.now.Before(deadline) {
		c.expect(deadline)
		return false
	}
	return true
}

func (c *Conn) expect(deadline time.Time) {
	if deadline.Before(c.due) {
		c.due = deadline
	}
}

// Due is when Tick is next needed.
func (c *Conn) Due() time.Time { return c.due }

// Held is how much input is waiting for the rest of its frame.
func (c *Conn) Held() int { return c.in.Len() }

// Leave takes no more streams, and tells the peer so.
func (c *Conn) Leave() { c.goAway(http2.ErrCodeNo) }

func (c *Conn) goAway(code http2.ErrCode) {
	if !c.leaving {
		c.leaving = true
		_ = c.frames().WriteGoAway(c.lastID, code, nil)
	}
}

// Done reports whether the connection is to be closed after the next Flush.
func (c *Conn) Done() bool { return c.broken || c.leaving && len(c.streams) == 0 }

// Close closes every stream. Further input is ignored.
func (c *Conn) Close() {
	c.broken = true
	for _, s := range c.streams {
		s.close()
	}
}

// Flush makes one write of all the output, if there is any.
func (c *Conn) Flush(w io.Writer) (err error) {
	if c.framer != nil {
		c.framer.giveBack()
		c.framer = nil
	}
	if n := c.out.Len(); n > 0 {
		_, err = w.Write(c.out.Bytes())
		c.out.Drop(n)
	}
	return err
}

func (c *Conn) frames() *framer {
	if c.framer == nil {
		c.framer = borrowFramer(c)
	}
	return c.framer
}
