package connections

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

// messagePrefix is what gRPC puts before each message: a flag, and its length.
const messagePrefix = 5

// What gRPC keeps for a call, and for each of its headers beyond the text.
const stateCost, headerCost = 3 << 10, 64

// A call that has ended is reset if its peer sends maxSurplus more, and its status has not gone within statusGrace.
// A reset drops the status, so it must not follow from what was already on its way.
const maxSurplus, statusGrace = 2 * pb.MaxRequestBytes, time.Second

var origin = time.Now()

// Arrival is a gRPC call's way through admission. Its pass stays open until its last frame has been written.
type Arrival struct {
	port   *Port
	pass   *admission.Pass
	state  int             // what gRPC keeps of it besides input and output
	most   int             // input that it may hold
	ctx    context.Context // ends, with a refusal as its cause, when it may go no further
	refuse context.CancelCauseFunc
	whole  chan struct{} // closed when its last byte has come
	leave  func()        // says that its handler has returned

	dropped atomic.Bool  // gRPC has been told to reset it
	due     atomic.Int64 // when its reply must have gone, since origin; zero until its handler returns

	ready  atomic.Int32 // messages that can be read without waiting
	ended  atomic.Bool
	notify atomic.Pointer[func()] // called when there is more input

	// These are the meter's.
	prefix   [messagePrefix]byte
	filled   int   // of prefix
	left     int   // of the message
	surplus  int   // input that has come since it was refused, or ended
	messages int32 // whole, and not yet in ready
}

type arrivalKey struct{}

// ArrivalOf returns that of the call that a context is for.
func ArrivalOf(ctx context.Context) *Arrival { return ctx.Value(arrivalKey{}).(*Arrival) }

// OnInput has f called whenever more input has come.
func (a *Arrival) OnInput(f func()) { a.notify.Store(&f) }

// tapCall admits a call on its connection's reader, when only its headers have been
// read. A refusal is left to its handler: gRPC leaks a call that is refused here.
func tapCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	from, _ := peer.FromContext(ctx)
	m := from.Addr.(meterAddr).meter
	streaming, rank := info.FullMethodName == pb.Signer_SignStream_FullMethodName, admission.AtWork
	if streaming {
		rank = admission.StandingBy
	}
	open := Public(info.FullMethodName)
	p, no := m.session.port.admission.Admit(m.session.conn, *cmp.Or(header(info.Header, "authorization"), new(string)), open, rank)
	a := &Arrival{port: m.session.port, pass: p, most: pb.MaxRequestBytes + messagePrefix, whole: make(chan struct{}), leave: func() {}}
	if a.ctx, a.refuse = context.WithCancelCause(ctx); no != nil {
		a.refuse(no)
		return context.WithValue(ctx, arrivalKey{}, a), nil
	}
	p.IdempotencyKey = header(info.Header, "idempotency-key", "x-idempotency-key")
	p.Timing.Arrived, p.Timing.Traceparent = time.Now(), info.Header["traceparent"]
	p.ToFreeze = len(info.Header[service.ToFreezeHeader]) > 0
	switch {
	case open:
		a.most = admission.FreeBytes
	case streaming:
		a.most = unlimited
		p.AsStream(a.refuse)
	}
	a.state = stateCost
	for name, values := range info.Header {
		for _, value := range values {
			a.state += headerCost + len(name) + len(value)
		}
	}
	m.follow(a)
	leave := func() { a.due.Store(int64(time.Since(origin) + ReadTimeout)) }
	stop := context.AfterFunc(ctx, leave) // for a call that never reaches its handler
	a.leave = func() { stop(); leave() }
	return context.WithValue(ctx, arrivalKey{}, a), nil
}

// header returns the value of the first of some headers that is there, even if it is empty.
// Lines that differ are joined, as any hop may have done, so that none is silently preferred.
func header(headers map[string][]string, names ...string) *string {
	for _, name := range names {
		if values := headers[name]; len(values) > 0 {
			return new(strings.Join(slices.Compact(slices.Clone(values)), ", "))
		}
	}
	return nil
}

func (a *Arrival) add(n int) {
	no := a.pass.Read(n)
	if no == nil && a.pass.Unread() > a.most {
		no = tooLarge()
	}
	if no != nil {
		a.refuse(no)
	}
}

// overdue reports whether gRPC should drop what it still has of the call: its reply has
// waited too long, or its peer goes on sending and does not take it.
func (a *Arrival) overdue(now time.Duration) bool {
	due := time.Duration(a.due.Load())
	return due != 0 && (now > due || a.surplus > maxSurplus && now > due-ReadTimeout+statusGrace)
}

// scan finds the ends of messages in the call's input.
func (a *Arrival) scan(p []byte) {
	for len(p) > 0 {
		if a.filled < messagePrefix {
			n := copy(a.prefix[a.filled:], p)
			if p, a.filled = p[n:], a.filled+n; a.filled < messagePrefix {
				return
			}
			if a.left = int(binary.BigEndian.Uint32(a.prefix[1:])); a.left > pb.MaxRequestBytes {
				a.refuse(tooLarge())
			}
		}
		n := min(a.left, len(p))
		if p, a.left = p[n:], a.left-n; a.left == 0 {
			a.filled, a.messages = 0, a.messages+1
		}
	}
}

// deliver says that gRPC has all that has been scanned.
func (a *Arrival) deliver(last bool) {
	a.ready.Add(a.messages)
	if a.messages = 0; last && !a.ended.Swap(true) {
		close(a.whole)
	}
	if notify := a.notify.Load(); notify != nil {
		(*notify)()
	}
}

// tellTiming ends a unary call's time, and puts it in the trailers, which go with a refusal too. A trailer
// that differs each time adds 3% to a cluster's CPU, so only a call that is slow or traced gets one (journal/stages.md).
func (a *Arrival) tellTiming(ctx context.Context, method string) {
	a.pass.Timing.Method = method
	took := time.Since(a.pass.Timing.Arrived)
	times := a.port.cfg.Timed(a.pass, took)
	if took <= timing.Promise && len(a.pass.Timing.Traceparent) == 0 {
		return
	}
	text := admission.AppendServerTiming(make([]byte, 0, 256), took, &times)
	_ = grpc.SetTrailer(ctx, metadata.MD{"server-timing": {string(text)}}) // the caller has gone
}

// Readable reports whether a message, or the end, can be read without waiting.
func (a *Arrival) Readable() bool { return a.ended.Load() || a.ready.Load() > 0 }

// Whole is how many messages can be.
func (a *Arrival) Whole() int { return int(a.ready.Load()) }

// await waits until a unary call can be read without blocking.
func (a *Arrival) await() error {
	select {
	case <-a.whole:
	default:
		late := time.NewTimer(ReadTimeout)
		defer late.Stop()
		select {
		case <-a.whole:
		case <-a.ctx.Done():
		case <-late.C:
			return ErrCutShort()
		}
	}
	return a.Refusal()
}

// Refusal says why the call may go no further, or is nil.
func (a *Arrival) Refusal() error {
	if err := context.Cause(a.ctx); err != nil {
		return refusal.Of(err)
	}
	return nil
}
