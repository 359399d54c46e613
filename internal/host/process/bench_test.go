package process_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/protocol/wire"
)

// bounce has window messages of some size going back and forth, and reports the
// CPU that both ends spend on each.
func bounce(b *testing.B, start func(b *testing.B, onMessage func() bool) (send func(wire.Message))) {
	for _, size := range []int{200, 8000} {
		for _, window := range []int{1, 16} {
			b.Run(fmt.Sprintf("bytes=%d/window=%d", size, window), func(b *testing.B) {
				var returned sync.WaitGroup
				left := b.N / 2
				send := start(b, func() bool {
					if left--; left < 0 {
						returned.Done()
					}
					return left >= 0
				})
				returned.Add(window)
				before := cpuTime()
				b.ResetTimer()
				for range window {
					send(&wire.StatusReply{JSON: make([]byte, size)})
				}
				returned.Wait()
				b.ReportMetric(float64(cpuTime()-before)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkLink(b *testing.B) {
	bounce(b, func(b *testing.B, again func() bool) func(wire.Message) {
		near, far := startPair(b)
		awaitDatagrams(b, near, far, 59900)
		far.Step(func() { far.receive = far.Send })
		near.Step(func() {
			near.receive = func(from ident.Peer, m wire.Message) {
				if again() {
					near.Send(from, m)
				}
			}
		})
		return func(m wire.Message) { near.send(far, m) }
	})
}

// wireCodec gives gRPC our encoding, so that only the framing differs.
type wireCodec struct{}

func (wireCodec) Name() string                  { return "wire" }
func (wireCodec) Marshal(v any) ([]byte, error) { return wire.Append(nil, v.(wire.Message)), nil }
func (wireCodec) Unmarshal(data []byte, v any) (err error) {
	*v.(*wire.Message), err = wire.Decode(data)
	return err
}

// BenchmarkGRPCStream is the rival: the same TLS and messages on one gRPC stream.
func BenchmarkGRPCStream(b *testing.B) {
	const flowWindow = 8 << 20 // fixed, which also turns off gRPC's pings to estimate it
	bounce(b, func(b *testing.B, again func() bool) func(wire.Message) {
		c, l := newCluster(), listen()
		creds := credentials.NewTLS(must(transport.NewCredentials(c.Parties[0])).TLS(c.Manifest))
		server := grpc.NewServer(grpc.Creds(creds), grpc.ForceServerCodec(wireCodec{}),
			grpc.StaticStreamWindowSize(flowWindow), grpc.StaticConnWindowSize(flowWindow),
			grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) (err error) {
				for m := wire.Message(nil); err == nil; {
					if err = stream.RecvMsg(&m); err == nil {
						err = stream.SendMsg(m)
					}
				}
				return err
			}))
		go server.Serve(l) //nolint:errcheck // it ends only when stopped
		b.Cleanup(server.Stop)
		conn := must(grpc.NewClient(l.Addr().String(), grpc.WithTransportCredentials(creds),
			grpc.WithStaticStreamWindowSize(flowWindow), grpc.WithStaticConnWindowSize(flowWindow)))
		b.Cleanup(func() { conn.Close() })
		stream := must(conn.NewStream(context.Background(), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true},
			"/link/Bounce", grpc.ForceCodec(wireCodec{})))
		var sending sync.Mutex
		send := func(m wire.Message) {
			sending.Lock()
			defer sending.Unlock()
			if err := stream.SendMsg(m); err != nil {
				b.Error(err)
			}
		}
		go func() {
			for m := wire.Message(nil); stream.RecvMsg(&m) == nil; {
				if again() {
					send(m)
				}
			}
		}()
		return send
	})
}

// BenchmarkBusyRoundTrip is the delay that a message meets while jobs fill the
// cores, with and without a thread to spare. Run it under taskset with two cores.
func BenchmarkBusyRoundTrip(b *testing.B) {
	const cores = 2
	for spare := range 2 {
		b.Run(fmt.Sprint("spare=", spare), func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores + spare))
			near, far := startPair(b)
			var keepBusy func()
			keepBusy = func() {
				far.Work(host.Sign, func() {
					for start := time.Now(); time.Since(start) < 3*time.Millisecond; {
						sha256.Sum256(nil)
					}
				}, keepBusy)
			}
			far.Step(func() {
				far.receive = far.Send
				for range cores {
					keepBusy()
				}
			})
			for b.Loop() {
				time.Sleep(time.Millisecond) // so that the reader has gone to sleep, as between batches
				near.send(far, &wire.StatusQuery{})
				<-near.inbox
			}
		})
	}
}
