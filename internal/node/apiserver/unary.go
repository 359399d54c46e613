package apiserver

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// binding fills in a request. Given somewhere to put them, it goes on past the rows of a list that it cannot read.
type binding func(request proto.Message, unreadable faults) error

// unary starts a call for HTTP, and never waits. It calls bind, perhaps later.
// It calls finish once, in a later turn of the connection.
type unary func(p *pass, bind binding, finish func(proto.Message, error))

// unaryAt returns the method with a path. Each call but Sign waits on a goroutine.
func (a *api) unaryAt(path string, handler grpc.MethodHandler) unary {
	switch path {
	case pb.Signer_Sign_FullMethodName:
		return a.startSign
	case pb.Signer_SignBatch_FullMethodName:
		return a.startBatch
	}
	return func(p *pass, bind binding, finish func(proto.Message, error)) {
		a.wait(p, finish, func(ctx context.Context) (any, error) {
			return handler(a, ctx, func(request any) error { return bind(request.(proto.Message), nil) }, nil)
		})
	}
}

// wait runs a method that may wait.
func (a *api) wait(p *pass, finish func(proto.Message, error), method func(context.Context) (any, error)) {
	a.crew.Go(func() {
		result, err := method(p.into(context.Background()))
		reply, _ := result.(proto.Message)
		p.post(func() { finish(reply, err) })
	})
}
