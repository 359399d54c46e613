package connections

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
)

// messagePrefix is what gRPC puts before each message: a flag, and its length.
const messagePrefix = 5

// Arrival is a gRPC call's way through admission.
type Arrival struct {
	pass   *admission.Pass
	most   int             // input that it may hold
	ctx    context.Context // ends, with a refusal as its cause, when it may go no further
	refuse context.CancelCauseFunc
	whole  chan struct{} // closed when its last byte has come
	leave  func()

	ready  atomic.Int32 // messages that can be read without waiting
	ended  atomic.Bool
	notify atomic.Pointer[func()] // called when there is more input

	// These are the meter's.
	prefix   [messagePrefix]byte
	filled   int   // of prefix
	left     int   // of the message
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
	p, no := m.session.port.admission.Admit(m.session.conn, *cmp.Or(first(info.Header, "authorization"), new(string)), open, rank)
	a := &Arrival{pass: p, most: pb.MaxRequestBytes + messagePrefix, whole: make(chan struct{}), leave: func() {}}
	if a.ctx, a.refuse = context.WithCancelCause(ctx); no != nil {
		a.refuse(no)
		return context.WithValue(ctx, arrivalKey{}, a), nil
	}
	p.IdempotencyKey = first(info.Header, "idempotency-key", "x-idempotency-key")
	switch {
	case open:
		a.most = admission.FreeBytes
	case streaming:
		a.most = unlimited
		p.AsStream(a.refuse)
	}
	forget := m.follow(a)
	leave := func() { forget(); p.Close() }
	stop := context.AfterFunc(ctx, leave) // for a call that never reaches its handler
	a.leave = func() { stop(); leave() }
	return context.WithValue(ctx, arrivalKey{}, a), nil
}

// first returns the value of the first of some headers that is there, even if it is empty.
func first(headers map[string][]string, names ...string) *string {
	for _, name := range names {
		if values := headers[name]; len(values) > 0 {
			return &values[0]
		}
	}
	return nil
}

func (a *Arrival) add(n int) {
	if no := a.pass.Read(n); no != nil {
		a.refuse(no)
	} else if a.pass.Unread() > a.most {
		a.refuse(tooLarge())
	}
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

// Readable reports whether a message, or the end, can be read without waiting.
func (a *Arrival) Readable() bool { return a.ended.Load() || a.ready.Load() > 0 }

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
