package apiserver

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// thread is a grpc.ServerStream, for the streams of health and reflection. Each has a
// goroutine, and either reads or writes at any one time.
type thread struct {
	call   *rpc
	ctx    context.Context
	cancel context.CancelFunc
	try    func() // what the goroutine is waiting for
}

func startThread(c *rpc, service any, serve grpc.StreamHandler) {
	t := &thread{call: c}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	c.handler = t
	if no := c.pass.work(callCost); no != nil {
		c.finish(no)
		return
	}
	c.pass.wire.weigh()
	c.pass.wire.server.crew.Go(func() {
		err := serve(service, t)
		c.pass.post(func() { c.finish(err) })
	})
}

func (t *thread) advance() {
	if t.try != nil && !t.call.Over() {
		t.try()
	}
}

func (t *thread) stop() { t.cancel() }

// await calls f in the connection's turns, until it has more to say than errNotYet.
func (t *thread) await(f func() error) error {
	done := make(chan error, 1)
	t.call.pass.post(func() {
		t.try = func() {
			if err := f(); !errors.Is(err, errNotYet) {
				t.try = nil
				done <- err
			}
		}
		t.advance()
	})
	select {
	case err := <-done:
		return err
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
}

func (t *thread) RecvMsg(message any) error {
	return t.await(func() error { return t.call.receive(message.(proto.Message)) })
}

func (t *thread) SendMsg(message any) error {
	return t.await(func() error {
		if t.call.Blocked() {
			return errNotYet
		}
		t.call.send(message.(proto.Message))
		return nil
	})
}

func (t *thread) Context() context.Context { return t.ctx }

// No method sends metadata.

func (*thread) SetHeader(metadata.MD) error  { return errors.ErrUnsupported }
func (*thread) SendHeader(metadata.MD) error { return errors.ErrUnsupported }
func (*thread) SetTrailer(metadata.MD)       {}
