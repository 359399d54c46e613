package apiserver_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/apiserver"
	"keelway.example/oncesig/internal/apiserver/apitest"
	"keelway.example/oncesig/internal/ident"
	"keelway.example/oncesig/internal/service"
)

// The benchmarks run their load in a second copy of the test binary, so that
// this process's CPU time is the server's alone.
const (
	loadVariable = "ONCESIG_TEST_LOAD"
	loadTime     = 2 * time.Second
	loadCallers  = 256
)

var (
	loadID      = client.Stamp(ident.Stamp{}.String()).ID("payout-000000001042")
	loadMessage = make([]byte, 256)
)

var loads = map[string]func(address string, args []string){"stream": streamLoad, "json": jsonLoad, "grpc": grpcLoad}

func TestMain(m *testing.M) {
	if load := loads[os.Getenv(loadVariable)]; load != nil {
		load(os.Args[1], os.Args[2:])
		return
	}
	m.Run()
}

// instant is a signer that costs nothing. If pipelined, it answers each batch
// when the next arrives, which stands in for latency without a timer.
type instant struct {
	service.Signer
	pipelined      bool
	held           []*service.Call
	calls, batches atomic.Int64
}

func (*instant) Stamp() (ident.Stamp, bool) { return ident.Stamp{}, true }

func (*instant) Pace() (next, period time.Duration) { return 0, 0 }

func (*instant) Ready() bool { return true }

func (s *instant) Submit(calls []*service.Call) {
	s.calls.Add(int64(len(calls)))
	s.batches.Add(1)
	due := calls
	if s.pipelined {
		due = s.held
	}
	for _, call := range due {
		call.Caller.Answer(call)
	}
	if s.pipelined {
		s.held = append(s.held[:0], calls...)
	}
}

// A server starts an API over a signer, and returns its address.
type server func(*testing.B, service.Signer) string

func ours(b *testing.B, signer service.Signer) string {
	cluster := apitest.NewCluster(b)
	s := apiserver.New(apiserver.Config{
		Manifest: cluster.Manifest, Signer: signer, Keys: cluster, Secret: cluster.Coordinators[0], Client: cluster.Client, Token: apitest.Token,
	})
	l := listen(b)
	go func() { _ = s.Serve(l) }()
	b.Cleanup(func() { _ = s.Shutdown(b.Context()) })
	return l.Addr().String()
}

func listen(b *testing.B) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	return l
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measure(b *testing.B, start server, load string, args ...string) {
	signer := &instant{pipelined: len(args) > 0}
	cmd := exec.Command(os.Args[0], append([]string{start(b, signer)}, args...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), loadVariable+"="+load), os.Stderr
	// A coordinator's heap is not empty, so it collects far less often than this process would.
	ballast := make([]byte, 64<<20)
	defer runtime.KeepAlive(ballast)
	// Nor does it fault in fresh pages for ever.
	runtime.KeepAlive(bytes.Repeat(loadMessage, len(ballast)/len(loadMessage)))
	runtime.GC()
	before := cpuTime()
	if err := cmd.Run(); err != nil {
		b.Fatal(err)
	}
	spent, calls := float64((cpuTime() - before).Microseconds()), float64(signer.calls.Load())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(calls/loadTime.Seconds(), "calls/s")
	b.ReportMetric(calls/float64(signer.batches.Load()), "calls/batch")
	b.ReportMetric(spent/calls, "server-us/call")
}

func benchmark(b *testing.B, start server) {
	for _, c := range [][2]string{{"4000", "2ms"}, {"4000", "8ms"}, {"30000", "2ms"}, {"300000", "2ms"}} {
		b.Run("stream/rate="+c[0]+"/linger="+c[1], func(b *testing.B) { measure(b, start, "stream", c[:]...) })
	}
	b.Run("json", func(b *testing.B) { measure(b, start, "json") })
	b.Run("grpc", func(b *testing.B) { measure(b, start, "grpc") })
}

// BenchmarkAPI reports the rate and the server's CPU for each way to call.
func BenchmarkAPI(b *testing.B) { benchmark(b, ours) }

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// poisson calls send at a mean rate for loadTime.
func poisson(rate string, send func()) {
	perSecond, err := strconv.ParseFloat(rate, 64)
	check(err)
	start := time.Now()
	for due := time.Duration(0); due < loadTime; due += time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)) {
		time.Sleep(due - time.Since(start))
		send()
	}
}

func streamLoad(address string, args []string) {
	linger, err := time.ParseDuration(args[1])
	check(err)
	stream, err := client.OpenStream(context.Background(), "http://"+address, client.StreamConfig{
		Access: client.Access{Token: apitest.Token}, Linger: linger,
		OnAnswers: func(answers []client.Answer) {
			if len(answers) > 0 && answers[0].Refusal != nil {
				check(answers[0].Refusal)
			}
		},
	})
	check(err)
	poisson(args[0], func() { check(stream.Send(client.Request{ID: loadID, Message: loadMessage})) })
}

// closedLoop runs loadCallers callers, each making one call after another.
func closedLoop(caller func(n int) (call func())) {
	end := time.Now().Add(loadTime)
	var callers sync.WaitGroup
	for n := range loadCallers {
		call := caller(n)
		callers.Go(func() {
			for time.Now().Before(end) {
				call()
			}
		})
	}
	callers.Wait()
}

func jsonLoad(address string, _ []string) {
	body := (&rig{}).signBody(string(loadID), loadMessage)
	request, err := http.NewRequest(http.MethodPost, "http://"+address+"/v1/sign", bytes.NewBufferString(body))
	check(err)
	request.Header = http.Header{"Authorization": {"Bearer " + apitest.Token}, "Content-Type": {"application/json"}}
	var raw bytes.Buffer
	check(request.Write(&raw))
	closedLoop(func(int) func() {
		conn, err := net.Dial("tcp", address)
		check(err)
		replies := bufio.NewReader(conn)
		return func() {
			_, _ = conn.Write(raw.Bytes())
			reply, err := http.ReadResponse(replies, nil)
			check(err)
			defer reply.Body.Close()
			if _, _ = io.Copy(io.Discard, reply.Body); reply.StatusCode != http.StatusOK {
				check(fmt.Errorf("got %s", reply.Status))
			}
		}
	})
}

func grpcLoad(address string, _ []string) {
	ctx := metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+apitest.Token)
	request := &pb.SignRequest{Key: ident.Key{}.String(), RequestId: string(loadID), Message: loadMessage}
	var apis [4]pb.SignerClient
	for i := range apis {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		check(err)
		apis[i] = pb.NewSignerClient(conn)
	}
	closedLoop(func(n int) func() {
		return func() {
			_, err := apis[n%len(apis)].Sign(ctx, request)
			check(err)
		}
	})
}
