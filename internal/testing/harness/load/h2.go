package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// HTTP/2's own defaults.
	firstWindow, frameSize, tableSize = 65535, 16384, 4096
	receiveWindow                     = 1 << 30
	messagePrefix                     = 5

	// As the SDK does, a connection pings after a silence, and is given up soon after.
	pingAfter, giveUpAfter = 10 * time.Second, 3 * time.Second
)

// h2 is as much of a gRPC client as the load needs, on one goroutine. The usual
// client takes five, and collecting the garbage of ten thousand such stalls the
// harness for longer than a request may take.
type h2 struct {
	conn      net.Conn
	authority string
	scheme    string
	done      chan struct{} // closed after the last callback

	mu       sync.Mutex
	err      error
	framer   *http2.Framer // writes to out
	out      bytes.Buffer
	spare    []byte
	flushing bool
	encoder  *hpack.Encoder // writes to headers
	headers  bytes.Buffer

	window, streamWindow, maxOpen int // as the server allows
	lastID                        uint32
	open                          map[uint32]*rpc
	blocked                       []*rpc // with something to send, oldest first
}

// rpc is one call. Its callbacks run on the connection's reader.
type rpc struct {
	method, authorization string
	unary                 bool
	// message must not keep the bytes.
	message func([]byte)
	// ended is called once, with the trailers, or with none if the call was cut off.
	ended func(trailers []hpack.HeaderField)

	id       uint32
	window   int
	unsent   []byte
	received []byte
	taken    int // since the receive window was last reopened
}

func newH2(conn net.Conn, scheme, authority string) *h2 {
	c := &h2{
		conn: conn, scheme: scheme, authority: authority, done: make(chan struct{}),
		window: firstWindow, streamWindow: firstWindow, maxOpen: 100, open: map[uint32]*rpc{},
	}
	in := bufio.NewReaderSize(conn, 2048)
	c.framer, c.encoder = http2.NewFramer(&c.out, in), hpack.NewEncoder(&c.headers)
	c.framer.ReadMetaHeaders = hpack.NewDecoder(tableSize, nil)
	c.framer.SetReuseFrames()
	c.out.WriteString(http2.ClientPreface)
	// A framer's writes to a buffer cannot fail.
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
	_ = c.framer.WriteWindowUpdate(0, receiveWindow-firstWindow)
	go c.run(in)
	return c
}

// send starts a call or adds a message to it, and may write to the socket. It
// reports false, and no callback follows for a new call, if the connection has ended.
func (c *h2) send(r *rpc, message []byte) bool {
	c.mu.Lock()
	if c.err != nil {
		c.mu.Unlock()
		return false
	}
	if len(r.unsent) == 0 {
		c.blocked = append(c.blocked, r)
	}
	r.unsent = append(binary.BigEndian.AppendUint32(append(r.unsent, 0), uint32(len(message))), message...)
	c.pump()
	c.mu.Unlock()
	c.flush()
	return true
}

// begin starts the connection's first call, without a message.
func (c *h2) begin(r *rpc) {
	c.mu.Lock()
	if c.err == nil {
		c.start(r)
	}
	c.mu.Unlock()
	c.flush()
}

// backlog is the bytes that a call has yet to send.
func (c *h2) backlog(r *rpc) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(r.unsent)
}

// pump frames what the server's limits allow.
func (c *h2) pump() {
	still := c.blocked[:0]
	for _, r := range c.blocked {
		if r.id == 0 && len(c.open) < c.maxOpen {
			c.start(r)
		}
		for r.id != 0 && min(len(r.unsent), r.window, c.window) > 0 {
			n := min(len(r.unsent), r.window, c.window, frameSize)
			_ = c.framer.WriteData(r.id, r.unary && n == len(r.unsent), r.unsent[:n])
			r.unsent, r.window, c.window = r.unsent[n:], r.window-n, c.window-n
		}
		if len(r.unsent) > 0 {
			still = append(still, r)
		}
	}
	clear(c.blocked[len(still):])
	c.blocked = still
}

func (c *h2) start(r *rpc) {
	c.lastID = (c.lastID + 1) | 1
	r.id, r.window, c.open[c.lastID] = c.lastID, c.streamWindow, r
	c.headers.Reset()
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", c.scheme}, {":path", r.method}, {":authority", c.authority},
		{"content-type", "application/grpc"}, {"te", "trailers"}, {"authorization", r.authorization},
	} {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: field[0] == "authorization"})
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: r.id, BlockFragment: c.headers.Bytes(), EndHeaders: true})
}

// flush writes what has been framed, unless another goroutine is doing so.
func (c *h2) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for !c.flushing && c.out.Len() > 0 {
		c.flushing, c.spare = true, append(c.spare[:0], c.out.Bytes()...)
		c.out.Reset()
		c.mu.Unlock()
		_, _ = c.conn.Write(c.spare) // the reader fails too, once it has read the server's last words
		c.mu.Lock()
		c.flushing = false
	}
}

func (c *h2) close() { c.conn.Close() }

// cause is why the connection ended, once it has.
func (c *h2) cause() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

func (c *h2) run(in *bufio.Reader) {
	defer close(c.done)
	var err error
	for taken := 0; err == nil; {
		if err = c.await(in); err == nil {
			err = c.read(&taken)
		}
	}
	c.close()
	c.mu.Lock()
	cut := c.blocked[:0:0]
	for _, r := range c.blocked {
		if r.id == 0 {
			cut = append(cut, r)
		}
	}
	for _, r := range c.open {
		cut = append(cut, r)
	}
	c.err, c.open, c.blocked = err, nil, nil
	c.mu.Unlock()
	for _, r := range cut {
		r.ended(nil)
	}
}

// await returns once a frame has begun to arrive.
func (c *h2) await(in *bufio.Reader) (err error) {
	for patience := pingAfter; in.Buffered() == 0; patience = giveUpAfter {
		if err := c.conn.SetReadDeadline(time.Now().Add(patience)); err != nil {
			return err
		}
		if _, err = in.Peek(1); !errors.Is(err, os.ErrDeadlineExceeded) || patience == giveUpAfter {
			return err
		}
		c.mu.Lock()
		_ = c.framer.WritePing(false, [8]byte{})
		c.mu.Unlock()
		go c.flush()
	}
	return nil
}

// read handles one frame.
func (c *h2) read(taken *int) error {
	frame, err := c.framer.ReadFrame()
	if err != nil {
		return err
	}
	c.mu.Lock()
	r, before := c.open[frame.Header().StreamID], c.out.Len()
	var trailers []hpack.HeaderField
	var data []byte
	ended := false
	switch f := frame.(type) {
	case *http2.DataFrame:
		if data = f.Data(); r != nil {
			c.reopen(r.id, &r.taken, f.Length)
		}
		c.reopen(0, taken, f.Length)
	case *http2.MetaHeadersFrame:
		trailers, ended = f.Fields, f.StreamEnded()
	case *http2.RSTStreamFrame:
		ended = true
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			c.window += int(f.Increment)
		} else if r != nil {
			r.window += int(f.Increment)
		}
	case *http2.SettingsFrame:
		c.settle(f)
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = c.framer.WritePing(true, f.Data)
		}
	case *http2.GoAwayFrame:
		err = fmt.Errorf("the coordinator is closing the connection: %v %s", f.ErrCode, f.DebugData())
		if why, ok := strings.CutPrefix(string(f.DebugData()), "retry: "); ok {
			err = &dismissal{last: f.LastStreamID, why: why}
		}
	}
	if ended && r != nil {
		if delete(c.open, r.id); len(r.unsent) > 0 {
			r.unsent = nil
			_ = c.framer.WriteRSTStream(r.id, http2.ErrCodeCancel)
		}
	}
	if c.pump(); c.out.Len() > before {
		go c.flush() // the reader must never wait for the socket
	}
	c.mu.Unlock()
	if r != nil {
		if r.receive(data); ended {
			r.ended(trailers)
		}
	}
	return err
}

func (c *h2) reopen(id uint32, taken *int, length uint32) {
	if *taken += int(length); *taken > receiveWindow/2 {
		_ = c.framer.WriteWindowUpdate(id, uint32(*taken))
		*taken = 0
	}
}

func (c *h2) settle(f *http2.SettingsFrame) {
	if f.IsAck() {
		return
	}
	if most, ok := f.Value(http2.SettingMaxConcurrentStreams); ok {
		c.maxOpen = int(min(most, 1<<20))
	}
	if size, ok := f.Value(http2.SettingHeaderTableSize); ok {
		c.encoder.SetMaxDynamicTableSizeLimit(size)
	}
	if window, ok := f.Value(http2.SettingInitialWindowSize); ok {
		for _, r := range c.open {
			r.window += int(window) - c.streamWindow
		}
		c.streamWindow = int(window)
	}
	_ = c.framer.WriteSettingsAck()
}

func (r *rpc) receive(data []byte) {
	rest := append(r.received, data...)
	for r.received = rest; len(rest) >= messagePrefix; {
		end := messagePrefix + int(binary.BigEndian.Uint32(rest[1:]))
		if end > len(rest) {
			break
		}
		r.message(rest[messagePrefix:end])
		rest = rest[end:]
	}
	if len(rest) < len(r.received) {
		r.received = append(r.received[:0], rest...)
	}
}

// dismissal ends a connection for which there is no room. It refuses every call after the last that was taken.
type dismissal struct {
	last uint32
	why  string
}

func (d *dismissal) Error() string { return d.why }

// call makes a unary call. Its error is a dismissal only if that refuses this call.
func (c *h2) call(ctx context.Context, method, authorization string, request []byte) (reply []byte, trailers []hpack.HeaderField, err error) {
	var got []byte
	ended := make(chan []hpack.HeaderField, 1)
	r := &rpc{
		method: method, authorization: authorization, unary: true,
		message: func(b []byte) { got = bytes.Clone(b) }, ended: func(t []hpack.HeaderField) { ended <- t },
	}
	if c.send(r, request) {
		select {
		case trailers = <-ended:
		case <-ctx.Done():
			if c.cause() == nil {
				return nil, nil, ctx.Err()
			}
			trailers = <-ended
		}
	}
	if trailers != nil {
		return got, trailers, nil
	}
	if no, ok := errors.AsType[*dismissal](c.cause()); ok && (r.id == 0 || r.id > no.last) {
		return nil, nil, no
	}
	return nil, nil, errors.New(fmt.Sprint("the call was cut off: ", c.cause()))
}
