package load

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// echoing connects to a server with small limits. It returns a call's message, and refuses an empty one.
func echoing(t *testing.T) (*h2, *grpc.Server) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	server := grpc.NewServer(grpc.MaxConcurrentStreams(2), grpc.StaticStreamWindowSize(1<<16), grpc.StaticConnWindowSize(1<<16),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			var call pb.Call
			if err := stream.RecvMsg(&call); err != nil || len(call.Message) == 0 {
				return must(status.New(codes.InvalidArgument, "").WithDetails(&pb.Refusal{Code: "invalid"})).Err()
			}
			return stream.SendMsg(&call)
		}))
	go func() { _ = server.Serve(l) }() // until Stop
	t.Cleanup(server.Stop)
	return newH2(must(net.Dial("tcp", l.Addr().String())), "http", "test"), server
}

func TestH2KeepsToTheServersLimits(t *testing.T) {
	c, server := echoing(t)
	_, trailers, err := c.call(t.Context(), "/a/b", "", nil)
	if refusal := must(refusalIn(trailers)); err != nil || refusal.GetCode() != "invalid" {
		t.Fatalf("got %v and %v", trailers, err)
	}
	var calls sync.WaitGroup
	for i := range 30 {
		calls.Go(func() {
			request := must(proto.Marshal(&pb.Call{Message: bytes.Repeat([]byte{byte(i)}, 1+i*10_000)}))
			reply, trailers, err := c.call(t.Context(), "/a/b", "", request)
			if err != nil || !bytes.Equal(reply, request) || must(refusalIn(trailers)) != nil {
				t.Errorf("call %d got %d bytes of %d, %v and %v", i, len(reply), len(request), trailers, err)
			}
		})
	}
	calls.Wait()
	server.Stop()
	if _, _, err := c.call(t.Context(), "/a/b", "", nil); err == nil {
		t.Error("a call outlived its connection")
	}
}

func TestADismissalRefusesOnlyTheCallsThatWereNotTaken(t *testing.T) {
	for debug, refuses := range map[string]bool{"retry: no room": true, "": false} {
		near, far := net.Pipe()
		c, ended := newH2(near, "http", "test"), []chan error{make(chan error), make(chan error)}
		server := http2.NewFramer(far, far)
		for i, end := range ended {
			go func() {
				_, _, err := c.call(t.Context(), "/a/b", "", nil)
				end <- err
			}()
			if i == 0 {
				must(io.ReadFull(far, make([]byte, len(http2.ClientPreface))))
			}
			for must(server.ReadFrame()).Header().Type != http2.FrameData {
			}
		}
		_ = server.WriteGoAway(1, http2.ErrCodeNo, []byte(debug))
		for i, end := range ended {
			err := <-end
			if _, refused := errors.AsType[*dismissal](err); err == nil || refused != (refuses && i == 1) {
				t.Errorf("after %q, call %d ended with %v", debug, i, err)
			}
		}
	}
}
