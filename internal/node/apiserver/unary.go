package apiserver

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/connections"
	"keelway.example/oncesig/internal/node/apiserver/handlers"
)

// binding fills in a request. Given somewhere to put them, it goes on past the rows of a list that it cannot read.
type binding func(request proto.Message, unreadable handlers.Faults) error

// unary starts a call for HTTP, and never waits. It calls bind, perhaps later.
// It calls finish once, in a later turn of the connection.
type unary func(p *admission.Pass, bind binding, finish func(proto.Message, error))

// unaryAt returns the method with a path. Each call but Sign waits on a goroutine.
func (s *Server) unaryAt(path string, handler grpc.MethodHandler) unary {
	switch path {
	case pb.Signer_Sign_FullMethodName:
		return s.startSign
	case pb.Signer_SignBatch_FullMethodName:
		return s.startBatch
	}
	handler = connections.Enter(path, handler)
	return func(p *admission.Pass, bind binding, finish func(proto.Message, error)) {
		s.wait(p, finish, func(ctx context.Context) (any, error) {
			return handler(s.api, ctx, func(request any) error { return bind(request.(proto.Message), nil) }, nil)
		})
	}
}

// startSign binds at once, since its route only borrows the body.
func (s *Server) startSign(p *admission.Pass, bind binding, finish func(proto.Message, error)) {
	r := new(pb.SignRequest)
	if err := bind(r, nil); err != nil {
		p.Post(func() { finish(nil, err) })
		return
	}
	s.api.StartSign(p, r, finish)
}

func (s *Server) startBatch(p *admission.Pass, bind binding, finish func(proto.Message, error)) {
	s.wait(p, finish, func(ctx context.Context) (any, error) {
		r, unreadable := new(pb.SignBatchRequest), handlers.Faults{}
		if err := bind(r, unreadable); err != nil {
			return nil, err
		}
		return s.api.SignRows(ctx, r, unreadable)
	})
}

// wait runs a method that may wait.
func (s *Server) wait(p *admission.Pass, finish func(proto.Message, error), method func(context.Context) (any, error)) {
	s.crew.Go(func() {
		result, err := method(p.Into(context.Background()))
		reply, _ := result.(proto.Message)
		p.Post(func() { finish(reply, err) })
	})
}
