package connections

import (
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

const frameHeaderSize = 9

type frameHeader [frameHeaderSize]byte

func (h *frameHeader) parts() (kind http2.FrameType, flags http2.Flags, id uint32, length int) {
	return http2.FrameType(h[3]), http2.Flags(h[4]), binary.BigEndian.Uint32(h[5:]) &^ (1 << 31), int(binary.BigEndian.Uint32(h[:]) >> 8)
}

// meter counts the bytes that each gRPC call is sent, as gRPC reads them. gRPC
// itself would buffer a whole window for every call, and tells nobody how much
// it holds. The meter reads only the lengths of frames and messages. It also sees when each call
// is really over (output.go).
//
// gRPC must read without a buffer of its own. Then, when it announces a call,
// the last HEADERS frame to have passed is that call's. And when it asks for a
// frame, it has passed the one before on to its call.
type meter struct {
	net.Conn
	session *session

	header frameHeader
	filled int // of header
	left   int // of the preface or payload
	padded bool
	data   int      // of the payload, without its padding
	ends   bool     // the frame is its call's last
	to     *Arrival // whose DATA frame it is
	opened uint32

	amidHeaders bool // no other frame may come next
	nextLook    time.Time
	resets      []byte // frames for gRPC, before any more of the peer's
	out         output

	mu        sync.Mutex
	calls     map[uint32]*Arrival // nil once it is closed
	taken     uint32              // the last call that was admitted
	dismissed bool                // and no other will be
}

func newMeter(inner net.Conn, w *session) *meter {
	return &meter{Conn: inner, session: w, left: len(http2.ClientPreface), calls: map[uint32]*Arrival{}}
}

// meterAddr lets a call find its meter, since gRPC passes the address on.
type meterAddr struct {
	net.Addr
	meter *meter
}

func (m *meter) RemoteAddr() net.Addr { return meterAddr{m.Conn.RemoteAddr(), m} }

func (m *meter) Read(p []byte) (int, error) {
	if m.left == 0 && m.to != nil {
		m.to.deliver(m.ends)
		m.to = nil
	}
	between := m.left == 0 && m.filled == 0
	if between && !m.amidHeaders && m.resetsWait() {
		n := copy(p, m.resets)
		m.resets = m.resets[n:]
		return n, nil
	}
	if between && len(p) >= frameHeaderSize {
		n, err := io.ReadFull(m.Conn, p[:frameHeaderSize])
		if err == nil {
			m.divert((*frameHeader)(p))
		}
		m.scan(p[:n])
		return n, err
	}
	n, err := m.Conn.Read(p)
	m.scan(p[:n])
	return n, err
}

// nowhere is a stream that never exists, since only a server could open it. gRPC drops its
// input, and gives the connection's window back.
const nowhere = 2

// divert readdresses input for a call that has been refused, or was never admitted. No account bears that, and gRPC
// would keep it until the call's handler has had a core and its status has gone. A short call is left to end cleanly.
func (m *meter) divert(h *frameHeader) {
	kind, flags, id, length := h.parts()
	if kind != http2.FrameData || id == 0 {
		return
	}
	a := m.call(id)
	if a != nil && a.ctx.Err() == nil || a == nil && flags.Has(http2.FlagDataEndStream) {
		return
	}
	if binary.BigEndian.PutUint32(h[5:], nowhere); a != nil {
		if a.surplus += length; a.surplus > maxSurplus {
			m.nextLook = time.Time{}
		}
	}
}

func (m *meter) scan(p []byte) {
	for len(p) > 0 {
		if m.left == 0 {
			n := copy(m.header[m.filled:], p)
			if p, m.filled = p[n:], m.filled+n; m.filled < frameHeaderSize {
				return
			}
			m.begin()
			continue
		}
		if m.padded {
			m.padded, m.data, m.left, p = false, max(m.left-1-int(p[0]), 0), m.left-1, p[1:]
			m.to.add(m.data)
		}
		n := min(m.left, len(p))
		if data := min(n, m.data); data > 0 {
			m.to.scan(p[:data])
			m.data -= data
		}
		p, m.left = p[n:], m.left-n
	}
}

func (m *meter) begin() {
	kind, flags, id, length := m.header.parts()
	m.filled, m.left = 0, length
	m.amidHeaders = (kind == http2.FrameHeaders || kind == http2.FrameContinuation) && !flags.Has(http2.FlagHeadersEndHeaders)
	m.to, m.padded, m.ends, m.data = nil, false, false, 0
	switch kind {
	case http2.FrameHeaders:
		m.opened = id
	case http2.FrameRSTStream:
		m.end(id)
	case http2.FrameData:
		m.to = m.call(id)
	}
	if m.to == nil {
		return
	}
	if m.padded, m.ends = flags.Has(http2.FlagDataPadded), flags.Has(http2.FlagDataEndStream); !m.padded {
		m.data = m.left
		m.to.add(m.data)
	}
}

// follow keeps the account of the call that has just been opened, until it ends.
func (m *meter) follow(a *Arrival) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.calls == nil || m.dismissed {
		a.refuse(refusal.New(service.Retry, noRoom))
		a.pass.Close()
		return
	}
	m.calls[m.opened], m.taken = a, m.opened
}

func (m *meter) call(id uint32) *Arrival {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.calls[id]
}

func (m *meter) end(id uint32) {
	m.mu.Lock()
	a := m.calls[id]
	delete(m.calls, id)
	m.mu.Unlock()
	if a != nil {
		a.pass.Close()
	}
}

func (m *meter) Close() error {
	m.mu.Lock()
	calls := m.calls
	m.calls = nil
	m.mu.Unlock()
	for _, a := range calls {
		a.pass.Close()
	}
	return m.Conn.Close()
}
