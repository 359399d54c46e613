package apiserver_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/vanguard"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/ident"
	"keelway.example/oncesig/internal/service"
)

// The rivals skip authentication, checks, hashing and tags, which flatters them by about a microsecond.

type collector struct{ answers []*pb.Answer }

func (c *collector) Answer(call *service.Call) {
	c.answers = append(c.answers, &pb.Answer{Ref: call.Ref, Signature: call.Signature[:]})
}

// exchange answers on the reading goroutine, which no real signer could.
func (c *collector) exchange(signer service.Signer, batch *pb.CallBatch) *pb.AnswerBatch {
	slab := make([]service.Call, len(batch.Calls))
	calls := make([]*service.Call, len(slab))
	for i := range slab {
		slab[i].Caller, calls[i] = c, &slab[i]
	}
	c.answers = nil
	signer.Submit(calls)
	return &pb.AnswerBatch{Answers: c.answers, Stamp: ident.Stamp{}.String(), Ready: true}
}

func connectAndVanguard(b *testing.B, signer service.Signer) string {
	mux := http.NewServeMux()
	mux.Handle(pb.Signer_Sign_FullMethodName, connect.NewUnaryHandler(pb.Signer_Sign_FullMethodName,
		func(_ context.Context, r *connect.Request[pb.SignRequest]) (*connect.Response[pb.SignResponse], error) {
			got := new(collector).exchange(signer, &pb.CallBatch{Calls: []*pb.Call{{}}})
			return connect.NewResponse(&pb.SignResponse{RequestId: r.Msg.RequestId, Signature: got.Answers[0].Signature, Stamp: got.Stamp}), nil
		}, connect.WithCompressMinBytes(1<<20)))
	mux.Handle(pb.Signer_SignStream_FullMethodName, connect.NewBidiStreamHandler(pb.Signer_SignStream_FullMethodName,
		func(_ context.Context, s *connect.BidiStream[pb.CallBatch, pb.AnswerBatch]) error {
			c := &collector{}
			for reply := (&pb.AnswerBatch{}); s.Send(reply) == nil; {
				batch, err := s.Receive()
				if err != nil {
					break
				}
				reply = c.exchange(signer, batch)
			}
			return nil
		}))
	transcoder, err := vanguard.NewTranscoder([]*vanguard.Service{vanguard.NewService("oncesig.v1.Signer", mux)})
	if err != nil {
		b.Fatal(err)
	}
	s := &http.Server{Handler: transcoder, Protocols: &http.Protocols{}}
	s.Protocols.SetHTTP1(true)
	s.Protocols.SetUnencryptedHTTP2(true)
	l := listen(b)
	go func() { _ = s.Serve(l) }()
	b.Cleanup(func() { _ = s.Close() })
	return l.Addr().String()
}

func BenchmarkConnectAndVanguard(b *testing.B) { benchmark(b, connectAndVanguard) }

func writeFrame(w io.Writer, m proto.Message) {
	frame, _ := proto.MarshalOptions{}.MarshalAppend(make([]byte, 4, 4096), m)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	_, _ = w.Write(frame)
}

// bareTCP is the floor for any protocol: one read and one write for each batch.
func bareTCP(b *testing.B, signer service.Signer) string {
	l := listen(b)
	go func() {
		defer l.Close()
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		in, c, buf := bufio.NewReaderSize(conn, 1<<20), &collector{}, make([]byte, 16<<20)
		for {
			if _, err := io.ReadFull(in, buf[:4]); err != nil {
				return
			}
			frame := buf[:binary.BigEndian.Uint32(buf)]
			var batch pb.CallBatch
			if _, err := io.ReadFull(in, frame); err != nil || proto.Unmarshal(frame, &batch) != nil {
				return
			}
			writeFrame(conn, c.exchange(signer, &batch))
		}
	}()
	return l.Addr().String()
}

func init() {
	loads["tcp"] = func(address string, args []string) {
		linger, _ := time.ParseDuration(args[1])
		conn, err := net.Dial("tcp", address)
		check(err)
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		var mu sync.Mutex
		var calls []*pb.Call
		go func() {
			for {
				time.Sleep(linger)
				mu.Lock()
				batch := &pb.CallBatch{Calls: calls}
				calls = nil
				mu.Unlock()
				writeFrame(conn, batch)
			}
		}()
		poisson(args[0], func() {
			mu.Lock()
			defer mu.Unlock()
			calls = append(calls, &pb.Call{Key: ident.Key{}.String(), RequestId: string(loadID), Message: loadMessage})
		})
	}
}

func BenchmarkBareTCP(b *testing.B) {
	for _, c := range [][2]string{{"4000", "2ms"}, {"4000", "8ms"}, {"30000", "2ms"}, {"300000", "2ms"}} {
		b.Run("stream/rate="+c[0]+"/linger="+c[1], func(b *testing.B) { measure(b, bareTCP, "tcp", c[:]...) })
	}
}
