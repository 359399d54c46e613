package apiserver

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// workers is how many goroutines are kept for gRPC calls. A call beyond that gets
// a new one, which spends a tenth of the call's cost on growing its stack.
const workers = 256

// messagePrefix is what gRPC puts before each message.
const messagePrefix = 5

func newGRPC(a *api, d *door) *grpc.Server {
	s := grpc.NewServer(
		grpc.InTapHandle(d.tap),
		grpc.ReadBufferSize(0), // see meter
		grpc.ForceServerCodecV2(newCodec()),
		grpc.NumStreamWorkers(workers),
		grpc.MaxRecvMsgSize(pb.MaxRequestBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxConcurrentStreams(maxCallsPerConn),
		grpc.StaticStreamWindowSize(flowWindow),
		grpc.StaticConnWindowSize(2*flowWindow),
		grpc.ConnectionTimeout(readTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: 30 * time.Second, Timeout: readTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	pb.RegisterSignerServer(guarded{s}, a)
	grpc_health_v1.RegisterHealthServer(guarded{s}, health{api: a})
	reflection.Register(guarded{s})
	return s
}

// public reports whether a method needs no Authorization header.
func public(method string) bool {
	return method == pb.Signer_GetCoordinator_FullMethodName || !strings.HasPrefix(method, "/"+pb.Signer_ServiceDesc.ServiceName+"/")
}

// arrival is a gRPC call's way through the door.
type arrival struct {
	pass   *pass
	most   int             // input that it may hold
	ctx    context.Context // ends, with a refusal as its cause, when it may go no further
	refuse context.CancelCauseFunc
	whole  chan struct{} // closed when its last byte has come
	ended  bool
	leave  func()
}

type arrivalKey struct{}

// tap admits a call on its connection's reader, when only its headers have been
// read. A refusal is left to its handler: gRPC leaks a call that is refused here.
func (d *door) tap(ctx context.Context, info *tap.Info) (context.Context, error) {
	from, _ := peer.FromContext(ctx)
	m := from.Addr.(meterAddr).meter
	p, no := d.admit(m.conn, first(info.Header, "authorization"), public(info.FullMethodName))
	a := &arrival{pass: p, most: pb.MaxRequestBytes + messagePrefix, whole: make(chan struct{}), leave: func() {}}
	if a.ctx, a.refuse = context.WithCancelCause(ctx); no != nil {
		a.refuse(no)
		return context.WithValue(ctx, arrivalKey{}, a), nil
	}
	p.end, p.idempotencyKey = a.refuse, first(info.Header, "idempotency-key", "x-idempotency-key")
	switch {
	case p.caller == nobody:
		a.most = freeBytes
	case info.FullMethodName == pb.Signer_SignStream_FullMethodName:
		a.most = unlimited
	}
	forget := m.follow(a)
	leave := func() { forget(); p.close() }
	stop := context.AfterFunc(ctx, leave) // for a call that never reaches its handler
	a.leave = func() { stop(); leave() }
	return context.WithValue(ctx, arrivalKey{}, a), nil
}

func first(headers metadata.MD, names ...string) string {
	for _, name := range names {
		if values := headers[name]; len(values) > 0 {
			return values[0]
		}
	}
	return ""
}

func (a *arrival) add(n int) {
	if no := a.pass.read(max(n, 0)); no != nil {
		a.refuse(no)
	} else if a.pass.unread() > a.most {
		a.refuse(tooLarge())
	}
}

func (a *arrival) end() {
	if !a.ended {
		a.ended = true
		close(a.whole)
	}
}

// await waits until a unary call can be read without blocking.
func (a *arrival) await() error {
	select {
	case <-a.whole:
	default:
		late := time.NewTimer(readTimeout)
		defer late.Stop()
		select {
		case <-a.whole:
		case <-a.ctx.Done():
		case <-late.C:
			return errCutShort()
		}
	}
	return a.refusal()
}

func (a *arrival) refusal() error {
	if err := context.Cause(a.ctx); err != nil {
		return refusalOf(err)
	}
	return nil
}

// guarded registers services so that each of their methods is behind the door.
type guarded struct{ *grpc.Server }

func (g guarded) RegisterService(desc *grpc.ServiceDesc, service any) {
	own := *desc
	own.Methods, own.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i := range own.Methods {
		own.Methods[i].Handler = guardUnary(own.Methods[i].Handler)
	}
	for i := range own.Streams {
		own.Streams[i].Handler = guardStream(own.Streams[i].Handler)
	}
	g.Server.RegisterService(&own, service)
}

func guardUnary(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		a := ctx.Value(arrivalKey{}).(*arrival)
		defer a.leave()
		if err := a.await(); err != nil {
			return nil, err
		}
		return handler(service, a.pass.into(ctx), func(request any) error {
			_, err := decode(receive, request.(proto.Message))
			return err
		}, nil)
	}
}

// guardStream runs the handler apart, since only returning from here unblocks its reads and writes.
func guardStream(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(service any, inner grpc.ServerStream) error {
		a := inner.Context().Value(arrivalKey{}).(*arrival)
		defer a.leave()
		if err := a.refusal(); err != nil {
			return err
		}
		defer a.pass.conn.streams.Add(-1)
		if a.pass.conn.streams.Add(1) > maxStreamsPerConn {
			return invalid("stream", "a connection carries at most %d at once", maxStreamsPerConn)
		}
		go func() { a.refuse(ending{handler(service, &guardedStream{inner, a, a.pass.into(a.ctx)})}) }()
		<-a.ctx.Done()
		if end, ok := context.Cause(a.ctx).(ending); ok { //nolint:errorlint // it is never wrapped
			return end.err
		}
		return a.refusal()
	}
}

// ending carries what a stream's handler returned, which may be nil.
type ending struct{ err error }

func (ending) Error() string { return "the stream has ended" }

type guardedStream struct {
	grpc.ServerStream
	*arrival
	withPass context.Context
}

func (s *guardedStream) Context() context.Context { return s.withPass }

func (s *guardedStream) RecvMsg(message any) error {
	size, err := decode(s.ServerStream.RecvMsg, message.(proto.Message))
	s.pass.release(size+messagePrefix, 0)
	return err
}
