package connections

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

var endOfHead = []byte("\r\n\r\n")

// exchange begins a request. Package net/http parses it, but its Server is not
// used: that takes two goroutines for each.
func (w *session) exchange(now time.Time) {
	w.busy = true
	x := &Exchange{session: w, dialect: &w.port.cfg.Dialect, arrived: w.link.Due(), deadline: now.Add(ReadTimeout)}
	held, _ := w.in.Peek(w.in.Buffered())
	if end := bytes.Index(held, endOfHead); end < 0 {
		w.aside(x.deadline, func() { x.begin(nil) })
	} else if x.begin(held[:end+len(endOfHead)]); !w.busy { // it has been answered already, and another may be waiting
		w.link.Wake()
	}
}

// Exchange is one request and its reply.
type Exchange struct {
	session  *session
	arrived  time.Time
	deadline time.Time     // for the request to arrive
	Request  *http.Request // shared, so never changed, and its Body is not used
	// Authorization is the header of that name, which Request lacks.
	Authorization string
	body          body
	dialect       *Dialect
	Pass          *admission.Pass
	out           *Reply
}

// begin reads the request's first line and headers. If it is not shown them, it may wait.
func (x *Exchange) begin(head []byte) {
	w := x.session
	w.in.limit.N = int64(maxHeaderBytes - w.in.Buffered())
	p, err := w.port.heads.read(w.in.Reader, head)
	tooLong := w.in.limit.N <= 0
	w.in.limit.N = unlimited
	r := p.request
	x.Request = r
	x.Authorization = p.authorization
	switch {
	case err != nil && tooLong:
		x.Finish(headersTooLarge())
	case err != nil && cutShort(err):
		x.Finish(ErrCutShort())
	case err != nil:
		x.Finish(refusal.Invalid("request", "%v", errMalformed))
	case isGRPC(r):
		w.aside(time.Time{}, func() { w.end(w.tunnel(r), false) }) // the call has its own deadlines
	default:
		x.body.Reader = p.body
		if x.body.done.Store(r.ContentLength == 0); x.hasCome() {
			x.serve()
			return
		}
		if r.ProtoAtLeast(1, 1) && strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
			x.body.invite = w
		}
		w.aside(x.deadline, x.serve)
	}
}

// hasCome reports whether the body can be read without waiting.
func (x *Exchange) hasCome() bool {
	return x.Request.ContentLength >= 0 && x.Request.ContentLength <= int64(x.session.in.Buffered())
}

func (x *Exchange) serve() {
	if x.session.port.dispatch(x); x.body.done.Load() {
		x.session.shelve()
	}
}

// Reply is where the reply is written.
func (x *Exchange) Reply() *Reply {
	if x.out == nil {
		x.out = replies.Get().(*Reply)
	}
	return x.out
}

// Finish sends the reply that has been written, or else a refusal.
func (x *Exchange) Finish(no *refusal.Refusal) {
	w, r, out := x.session, x.Request, x.Reply()
	defer out.release()
	if p := x.Pass; p != nil && no == nil && out.body.Len() > admission.FreeBytes {
		if no = p.Settle(out.body.Len()); no != nil {
			out.body.Reset()
		}
		defer w.afterOutput(p.Close)
	} else if p != nil {
		p.Close()
	}
	if no != nil {
		x.dialect.Refuse(out, no)
	}
	if x.body.Reader != nil && !x.body.done.Load() && x.hasCome() {
		_, _ = io.Copy(io.Discard, &x.body) // done says whether it worked
	}
	unread := !x.body.done.Load()
	keep := !unread && !r.Close && r.ProtoAtLeast(1, 1) && (no == nil || !no.Closes) && w.port.closing.Err() == nil
	now := time.Now()
	if out.took = now.Sub(x.arrived); x.Pass != nil {
		out.times = w.port.cfg.Timed(x.Pass, out.took)
	}
	_ = w.SetWriteDeadline(now.Add(ReadTimeout))
	_, err := w.Write(out.encode(now, keep, r != nil && r.Method == http.MethodHead))
	w.end(keep && err == nil, unread && err == nil)
}

// afterOutput calls f once all that has been written has gone to the socket, or has been given up.
func (w *session) afterOutput(f func()) {
	if w.link.Spilled() {
		w.link.Post(f) // there is no turn before that
	} else {
		f()
	}
}

// end follows a reply.
func (w *session) end(keep, unread bool) {
	if !keep {
		w.part(unread)
		return
	}
	w.busy, w.idleUntil = false, time.Now().Add(idleTimeout)
	if w.link.Spilled() {
		w.weigh()
	}
}

// body notes whether a request was read to its end.
type body struct {
	io.Reader
	invite io.Writer // set while the client waits to be asked for it
	done   atomic.Bool
}

func (b *body) Read(p []byte) (int, error) {
	if b.invite != nil {
		_, _ = io.WriteString(b.invite, "HTTP/1.1 100 Continue\r\n\r\n") // the read will fail too
		b.invite = nil
	}
	n, err := b.Reader.Read(p)
	if err == io.EOF {
		b.done.Store(true)
	}
	return n, err
}

func (*body) Close() error { return nil }

// Reply is an http.ResponseWriter that gathers the whole reply for one write.
type Reply struct {
	status      int
	header      http.Header
	body, whole bytes.Buffer
	took        time.Duration
	times       service.Times
}

var replies = sync.Pool{New: func() any { return &Reply{header: http.Header{}, status: http.StatusOK} }}

// Header takes one value for each name, and none that a caller chose.
func (r *Reply) Header() http.Header { return r.header }

// WriteHeader sets the status.
func (r *Reply) WriteHeader(status int) { r.status = status }

func (r *Reply) Write(p []byte) (int, error) { return r.body.Write(p) }

// AvailableBuffer is room to append to, and then to Write.
func (r *Reply) AvailableBuffer() []byte { return r.body.AvailableBuffer() }

func (r *Reply) encode(now time.Time, keep, headOnly bool) []byte {
	b := strconv.AppendInt(append(r.whole.AvailableBuffer(), "HTTP/1.1 "...), int64(r.status), 10)
	b = append(append(append(b, ' '), http.StatusText(r.status)...), "\r\nContent-Length: "...)
	b = append(append(strconv.AppendInt(b, int64(r.body.Len()), 10), "\r\nDate: "...), date(now)...)
	b = admission.AppendServerTiming(append(b, "\r\nServer-Timing: "...), r.took, &r.times)
	if !keep {
		b = append(b, "\r\nConnection: close"...)
	}
	// Every value is one of the server's own, so none needs the cleaning that Header.Write does.
	for name, values := range r.header {
		b = append(append(append(append(b, "\r\n"...), name...), ": "...), values[0]...)
	}
	if r.whole.Write(append(b, "\r\n\r\n"...)); !headOnly {
		r.whole.Write(r.body.Bytes())
	}
	return r.whole.Bytes()
}

func (r *Reply) release() {
	if r.whole.Cap() > 4*admission.FreeBytes {
		return
	}
	clear(r.header)
	r.status, r.times = http.StatusOK, service.Times{}
	r.body.Reset()
	r.whole.Reset()
	replies.Put(r)
}

type spelledSecond struct {
	unix int64
	text string
}

var lastDate atomic.Pointer[spelledSecond]

// date is the time as HTTP writes it.
func date(now time.Time) string {
	last := lastDate.Load()
	if last == nil || last.unix != now.Unix() {
		last = &spelledSecond{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}
