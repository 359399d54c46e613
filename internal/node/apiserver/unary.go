package apiserver

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/protocol/service"
)

// unary starts a call for HTTP, and never waits. It calls bind to fill in
// its request, perhaps later. It calls finish once, in a later turn of the connection.
type unary func(p *pass, bind func(request any) error, finish func(proto.Message, error))

// unaryAt returns the method with a path. Each call but Sign waits on a goroutine.
func (a *api) unaryAt(path string, handler grpc.MethodHandler) unary {
	if path == pb.Signer_Sign_FullMethodName {
		return a.startSign
	}
	return func(p *pass, bind func(any) error, finish func(proto.Message, error)) {
		a.crew.Go(func() {
			result, err := handler(a, p.into(context.Background()), bind, nil)
			reply, _ := result.(proto.Message)
			p.post(func() { finish(reply, err) })
		})
	}
}

// intake gathers the calls of a burst of connections for one step of the coordinator.
type intake struct {
	signer service.Signer
	crew   *paced.Crew

	mu    sync.Mutex
	calls []*service.Call
}

// add does not keep the slice.
func (in *intake) add(calls ...*service.Call) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.calls) == 0 && len(calls) > 0 {
		// This queues behind the rest of the burst. Submit waits for the coordinator's turn.
		in.crew.Add(func() { in.crew.Go(in.submit) })
	}
	in.calls = append(in.calls, calls...)
}

func (in *intake) submit() {
	in.mu.Lock()
	calls := in.calls
	in.calls = make([]*service.Call, 0, len(calls))
	in.mu.Unlock()
	in.signer.Submit(calls)
}
