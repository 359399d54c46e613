package line

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
)

// clogged takes no write once it is cut, as when its buffer is full. It notes whether gRPC gave up by itself.
type clogged struct {
	net.Conn
	cut     *atomic.Bool
	sockets *sockets
	waited  *atomic.Bool
	closed  context.Context
	close   func()
}

func (c clogged) Write(p []byte) (int, error) {
	if c.cut.Load() {
		<-c.closed.Done()
	}
	return c.Conn.Write(p)
}

func (c clogged) Close() error {
	if c.sockets.alive.Err() == nil {
		c.waited.Store(true)
	}
	defer c.close()
	return c.Conn.Close()
}

func TestHangingUpDoesNotWaitForACutConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	var cut, waited atomic.Bool
	c := &Conn{sockets: watchSockets(insecure.NewCredentials())}
	c.grpc, err = grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(c.sockets),
		grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
			conn, err := net.Dial("tcp", address)
			closed, end := context.WithCancel(t.Context())
			return clogged{conn, &cut, c.sockets, &waited, closed, end}, err
		}))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c.grpc.Connect()
	for state := c.grpc.GetState(); state != connectivity.Ready; state = c.grpc.GetState() {
		if !c.grpc.WaitForStateChange(ctx, state) {
			t.Fatal("it never connected")
		}
	}
	cut.Store(true)
	if c.hangUp(); waited.Load() {
		t.Error("it waited until gRPC gave up")
	}
}
