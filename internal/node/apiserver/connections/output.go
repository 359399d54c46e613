package connections

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// gRPC keeps a reply, with all else of its call, for as long as the peer's window stays shut. It
// does not say when that ends, and has no deadline for it. So the meter follows its output too (rule 33).

// lookEvery is how often a connection that has input is searched for overdue calls. One
// that has none gets some with each keepalive ping.
const lookEvery = time.Second

// droppedCode is the only code of a reset that gRPC's clients report as UNAVAILABLE, which is retry. gRPC itself
// would send PROTOCOL_ERROR, and no status can follow half a message. It lets a library send the call again, as retry does.
const droppedCode = http2.ErrCodeRefusedStream

// output is the meter's place in what gRPC writes.
type output struct {
	sync.Mutex
	begun  bool
	header frameHeader
	filled int  // of header
	left   int  // of the payload
	recode bool // the payload is the code of a reset that the meter asked for
}

// Write ends each call before its peer can hear so, and thus before that sends the next.
func (m *meter) Write(whole []byte) (int, error) {
	m.out.Lock()
	defer m.out.Unlock()
	m.out.begun = true
	for o, p := &m.out, whole; len(p) > 0; {
		skipped := min(o.left, len(p))
		p, o.left = p[skipped:], o.left-skipped
		if o.recode && o.left == 0 {
			o.recode = false
			whole = slices.Clone(whole)
			whole[len(whole)-len(p)-1] = byte(droppedCode)
		}
		n := copy(o.header[o.filled:], p)
		if p, o.filled = p[n:], o.filled+n; o.filled < frameHeaderSize {
			break
		}
		kind, flags, id, length := o.header.parts()
		switch o.filled, o.left = 0, length; {
		case kind == http2.FrameRSTStream:
			a := m.call(id)
			o.recode = a != nil && a.dropped.Load()
			m.end(id)
		case kind == http2.FrameHeaders && flags.Has(http2.FlagHeadersEndStream):
			m.end(id)
		}
	}
	return m.Conn.Write(whole)
}

const (
	noRoom = "this coordinator has no room for the connection; use fewer, or another coordinator"
	// farewell is how long a dismissed connection's last output may take.
	farewell = 100 * time.Millisecond
)

// dismiss closes the connection to make room. A call may be on its way, so it first says which was
// the last that it took. That refuses all later ones, and gRPC's clients send them again (RFC 9113, 6.8).
func (m *meter) dismiss() {
	socket := m.session.conn.Socket
	defer socket.Close()
	defer time.AfterFunc(farewell, func() { _ = socket.Close() }).Stop()
	m.mu.Lock()
	m.dismissed = true
	last := m.taken
	m.mu.Unlock()
	m.out.Lock()
	defer m.out.Unlock()
	if m.out.filled > 0 || m.out.left > 0 { // amid a long reply
		return
	}
	frames := http2.NewFramer(m.Conn, nil)
	if !m.out.begun {
		_ = frames.WriteSettings() // if that fails, so does the next
	}
	_ = frames.WriteGoAway(last, http2.ErrCodeNo, []byte("retry: "+noRoom))
}

// resetsWait reports whether gRPC is to be told to reset some calls. Closing the connection would do too,
// but a proxy's is shared by many callers.
func (m *meter) resetsWait() bool {
	if now := time.Now(); len(m.resets) == 0 && !now.Before(m.nextLook) {
		m.nextLook = now.Add(lookEvery)
		m.mu.Lock()
		defer m.mu.Unlock()
		for id, a := range m.calls {
			if a.overdue(now.Sub(origin)) {
				a.dropped.Store(true)
				m.resets = appendReset(m.resets, id)
			}
		}
	}
	return len(m.resets) > 0
}

// appendReset adds a window update of zero. Whoever gets one must reset that call, and no other (RFC 9113, 6.9).
func appendReset(frames []byte, id uint32) []byte {
	frames = append(frames, 0, 0, 4, byte(http2.FrameWindowUpdate), 0)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(frames, id), 0)
}
