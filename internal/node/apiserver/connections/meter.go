package connections

import (
	"encoding/binary"
	"net"
	"sync"

	"golang.org/x/net/http2"
)

const frameHeaderSize = 9

// meter counts the bytes that each gRPC call is sent, as gRPC reads them. gRPC
// itself would buffer a whole window for every call, and tells nobody how much
// it holds. The meter reads only the lengths of frames and messages, and changes nothing.
//
// gRPC must read without a buffer of its own. Then, when it announces a call,
// the last HEADERS frame to have passed is that call's. And when it asks for a
// frame, it has passed the one before on to its call.
type meter struct {
	net.Conn
	session *session

	header [frameHeaderSize]byte
	filled int // of header
	left   int // of the preface or payload
	padded bool
	data   int      // of the payload, without its padding
	ends   bool     // the frame is its call's last
	to     *Arrival // whose DATA frame it is
	opened uint32

	mu    sync.Mutex
	calls map[uint32]*Arrival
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
	n, err := m.Conn.Read(p)
	m.scan(p[:n])
	return n, err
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
	kind, flags := http2.FrameType(m.header[3]), http2.Flags(m.header[4])
	id := binary.BigEndian.Uint32(m.header[5:]) &^ (1 << 31)
	m.filled, m.left = 0, int(binary.BigEndian.Uint32(m.header[:])>>8)
	m.to, m.padded, m.ends, m.data = nil, false, false, 0
	if kind == http2.FrameHeaders {
		m.opened = id
	}
	if kind != http2.FrameData {
		return
	}
	m.mu.Lock()
	m.to = m.calls[id]
	m.mu.Unlock()
	if m.to == nil {
		return
	}
	if m.padded, m.ends = flags.Has(http2.FlagDataPadded), flags.Has(http2.FlagDataEndStream); !m.padded {
		m.data = m.left
		m.to.add(m.data)
	}
}

// follow counts the input of the call that has just been opened, until forget is called.
func (m *meter) follow(a *Arrival) (forget func()) {
	id := m.opened
	m.mu.Lock()
	defer m.mu.Unlock()
	m.calls[id] = a
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.calls, id)
	}
}
