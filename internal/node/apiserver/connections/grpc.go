package connections

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

// workers is how many goroutines are kept for gRPC calls. A call beyond that gets
// a new one, which spends a tenth of the call's cost on growing its stack.
const workers = 256

// writeQuota is how much of a stream's output gRPC keeps before a further message must wait.
const writeQuota = 64 << 10

func newGRPC() *grpc.Server {
	s := grpc.NewServer(
		grpc.InTapHandle(tapCall),
		grpc.ReadBufferSize(0), // see meter
		grpc.ForceServerCodecV2(newCodec()),
		grpc.NumStreamWorkers(workers),
		grpc.MaxRecvMsgSize(pb.MaxRequestBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxConcurrentStreams(maxCallsPerConn),
		grpc.StaticStreamWindowSize(flowWindow),
		grpc.StaticConnWindowSize(2*flowWindow),
		grpc.ConnectionTimeout(ReadTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: 30 * time.Second, Timeout: ReadTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	reflection.Register(guarded{s})
	return s
}

// Public reports whether a method needs no Authorization header.
func Public(method string) bool {
	return method == pb.Signer_GetCoordinator_FullMethodName || !strings.HasPrefix(method, "/"+pb.Signer_ServiceDesc.ServiceName+"/")
}

// readMethods is the unary methods that change nothing. A stream refuses each call that would.
var readMethods = []string{
	pb.Signer_Lookup_FullMethodName, pb.Signer_LookupMessage_FullMethodName, pb.Signer_ListJobs_FullMethodName,
	pb.Signer_ListKeys_FullMethodName, pb.Signer_GetKey_FullMethodName, pb.Signer_VouchKeys_FullMethodName, pb.Signer_MaySign_FullMethodName,
	pb.Signer_GetFreezes_FullMethodName, pb.Signer_GetStamp_FullMethodName, pb.Signer_GetStatus_FullMethodName,
	pb.Signer_GetManifest_FullMethodName, pb.Signer_GetSignedState_FullMethodName,
}

// Reads reports whether a token that may only read opens a method.
func Reads(method string) bool { return slices.Contains(readMethods, method) }

// listing is the methods that put a caller's list of keys to every party.
var listing = []string{
	pb.Signer_VouchKeys_FullMethodName, pb.Signer_MaySign_FullMethodName,
	pb.Signer_GetFreezes_FullMethodName, pb.Signer_Freeze_FullMethodName, pb.Signer_Thaw_FullMethodName,
}

// Such a call needs a turn if it has more bytes or keys than these.
const shortList, fewKeys = 4 << 10, 8

func keysIn(request any) int {
	vouch, _ := request.(*pb.VouchKeysRequest)
	freeze, _ := request.(*pb.FreezeRequest)
	signers, _ := request.(*pb.MaySignRequest)
	return len(vouch.GetKeys()) + len(freeze.GetKeys()) + len(signers.GetKeys())
}

// Enter refuses a change to a caller that may only read. It starts each call's clock, and has one with a list of keys wait for a turn. A long one waits before it is decoded.
func Enter(method string, handler grpc.MethodHandler) grpc.MethodHandler {
	return func(api any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if no := admission.PassOf(ctx).MayChange(); no != nil && !Reads(method) {
			return nil, no
		}
		ctx = service.Begin(ctx)
		if !slices.Contains(listing, method) {
			return handler(api, ctx, receive, nil)
		}
		pass := admission.PassOf(ctx)
		var endTurn func()
		defer func() {
			if endTurn != nil {
				endTurn()
			}
		}()
		await := func() (no *refusal.Refusal) {
			if endTurn, no = pass.Turn(method); no != nil {
				return no
			}
			return pass.Lapsed()
		}
		if pass.Unread() > shortList {
			if no := await(); no != nil {
				return nil, no
			}
		}
		return handler(api, ctx, func(request any) error {
			if err := receive(request); err != nil || keysIn(request) <= fewKeys || endTurn != nil {
				return err
			}
			if no := await(); no != nil {
				return no
			}
			return nil
		}, nil)
	}
}

// guarded registers services so that each of their methods must be admitted.
type guarded struct{ *grpc.Server }

func (g guarded) RegisterService(desc *grpc.ServiceDesc, service any) {
	own := *desc
	own.Methods, own.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i := range own.Methods {
		own.Methods[i].Handler = guardUnary(own.Methods[i].MethodName, Enter("/"+desc.ServiceName+"/"+own.Methods[i].MethodName, own.Methods[i].Handler))
	}
	for i := range own.Streams {
		own.Streams[i].Handler = guardStream(own.Streams[i].Handler, desc != &pb.Signer_ServiceDesc)
	}
	g.Server.RegisterService(&own, service)
}

func guardUnary(name string, handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		a := ArrivalOf(ctx)
		defer a.leave()
		if err := a.await(); err != nil {
			return nil, err
		}
		defer a.tellTiming(ctx, name)
		if no := a.pass.Lapsed(); no != nil {
			return nil, no
		}
		reply, err := handler(service, a.pass.Into(ctx), func(request any) error {
			_, err := decode(receive, request.(proto.Message))
			return err
		}, nil)
		if err != nil {
			return nil, err
		}
		if no := a.pass.Settle(a.state + proto.Size(reply.(proto.Message))); no != nil {
			return nil, no
		}
		return reply, nil
	}
}

// guardStream runs a handler that may wait apart, since only returning from here unblocks its reads and writes.
func guardStream(handler grpc.StreamHandler, waits bool) grpc.StreamHandler {
	return func(service any, inner grpc.ServerStream) error {
		a := ArrivalOf(inner.Context())
		defer a.leave()
		if err := a.Refusal(); err != nil {
			return err
		}
		defer a.pass.CountStream()()
		stream := &guardedStream{ServerStream: inner, Arrival: a, withPass: a.pass.Into(context.WithValue(a.ctx, arrivalKey{}, a))}
		if !waits {
			return handler(service, stream)
		}
		go func() { a.refuse(ending{handler(service, stream)}) }()
		<-a.ctx.Done()
		if end, ok := context.Cause(a.ctx).(ending); ok { //nolint:errorlint // it is never wrapped
			return end.err
		}
		return a.Refusal()
	}
}

// ending carries what a stream's handler returned, which may be nil.
type ending struct{ err error }

func (ending) Error() string { return "the stream has ended" }

type guardedStream struct {
	grpc.ServerStream
	*Arrival
	withPass context.Context
	sent     int
}

func (s *guardedStream) Context() context.Context { return s.withPass }

// SendMsg charges for all that has been sent, up to what gRPC keeps before it waits. A stream of parcels has its own account.
func (s *guardedStream) SendMsg(message any) error {
	if plain, ok := message.(proto.Message); ok {
		size := proto.Size(plain)
		kept := min(s.sent+size, size+writeQuota)
		if no := s.pass.Work(kept - s.sent); no != nil {
			return no
		}
		s.sent = kept
	}
	return s.ServerStream.SendMsg(message)
}

func (s *guardedStream) RecvMsg(message any) error {
	if err := s.Refusal(); err != nil { // or gRPC might refuse the message first, in words of its own
		return err
	}
	size, err := decode(s.ServerStream.RecvMsg, message.(proto.Message))
	s.ready.Add(-1)
	s.pass.Release(size+messagePrefix, 0)
	return err
}
