package apiserver_test

import (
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
	"slices"
	"strconv"
	"strings"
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
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// The benchmarks run their load in a second copy of the test binary, so that
// this process's CPU time is the server's alone.
const (
	loadVariable = "ONCESIG_TEST_LOAD"
	loadTime     = 4 * time.Second
	loadConns    = 2048
)

var (
	loadID      = client.Stamp(ident.Stamp{}.String()).ID("payout-000000001042")
	loadMessage = make([]byte, 256)
)

// A load returns its way to send one call, which calls done when it is answered.
type load func(address string, linger time.Duration) (send func(done func()))

var loads = map[string]load{"stream": streamLoad, "json": jsonLoad, "grpc": grpcLoad}

func TestMain(m *testing.M) {
	if load := loads[os.Getenv(loadVariable)]; load != nil {
		rate, err := strconv.ParseFloat(os.Args[2], 64)
		check(err)
		linger, err := time.ParseDuration(os.Args[3])
		check(err)
		poisson(rate, load(os.Args[1], linger))
		return
	}
	m.Run()
}

// clocked is a signer that costs nothing, and keeps a busy coordinator's time: a
// call is passed on at the next multiple of period, and answered one period later.
type clocked struct {
	service.Signer
	mu             sync.Mutex
	queued         []*service.Call
	calls, batches int
}

const period = 10 * time.Millisecond

func (*clocked) Stamp() (ident.Stamp, bool) { return ident.Stamp{}, true }

func (*clocked) Ready() bool { return true }

func (*clocked) Outlook() service.Outlook { return service.Outlook{Expected: 2 * period} }

func (*clocked) Conclude(ident.Client, []ident.Try, []ident.Try) {}

func (*clocked) Pace() (next, every time.Duration) {
	return period - time.Duration(time.Now().UnixNano())%period, period
}

func (s *clocked) Submit(calls []*service.Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queued = append(s.queued, calls...)
	s.calls += len(calls)
	s.batches++
}

func (s *clocked) run(ctx context.Context) {
	var passed []*service.Call
	for ctx.Err() == nil {
		next, _ := s.Pace()
		time.Sleep(next)
		for _, call := range passed {
			call.Caller.Answer(call)
		}
		s.mu.Lock()
		passed, s.queued = s.queued, passed[:0]
		s.mu.Unlock()
	}
}

func serve(b *testing.B, signer service.Signer) (address string) {
	cluster := apitest.NewCluster(b)
	s := apiserver.New(apiserver.Config{
		Manifest: cluster.Manifest, Signer: signer, Keys: cluster, Secret: cluster.Coordinators[0], Client: cluster.Client, Token: apitest.Token,
	})
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		b.Fatal(err)
	}
	callers, err := apiserver.Pace(l, signer)
	if err != nil {
		b.Fatal(err)
	}
	go func() { _ = s.Serve(callers) }()
	b.Cleanup(func() { _ = s.Shutdown(b.Context()) })
	return l.Addr().String()
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measure(b *testing.B, load, rate, linger string) {
	// A coordinator with a seventh of the peak runs on one thread.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	signer := &clocked{}
	go signer.run(b.Context())
	cmd := exec.Command(os.Args[0], serve(b, signer), rate, linger)
	cmd.Env, cmd.Stderr = append(os.Environ(), loadVariable+"="+load), os.Stderr
	// A coordinator's heap is not empty, so it collects far less often than this process would.
	ballast := make([]byte, 64<<20)
	defer runtime.KeepAlive(ballast)
	// Nor does it fault in fresh pages for ever.
	runtime.KeepAlive(bytes.Repeat(loadMessage, len(ballast)/len(loadMessage)))
	runtime.GC()
	var heapBefore, heap runtime.MemStats
	runtime.ReadMemStats(&heapBefore)
	before := cpuTime()
	out, err := cmd.Output()
	if err != nil {
		b.Fatal(err)
	}
	spent := float64((cpuTime() - before).Microseconds())
	runtime.ReadMemStats(&heap)
	var p50, p99 float64
	if _, err := fmt.Sscan(string(out), &p50, &p99); err != nil {
		b.Fatal(err)
	}
	signer.mu.Lock()
	defer signer.mu.Unlock()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(p50, "p50-ms")
	b.ReportMetric(p99, "p99-ms")
	b.ReportMetric(float64(signer.calls)/float64(signer.batches), "calls/batch")
	b.ReportMetric(float64(heap.Mallocs-heapBefore.Mallocs)/float64(signer.calls), "allocs/call")
	b.ReportMetric(float64(heap.TotalAlloc-heapBefore.TotalAlloc)/float64(signer.calls), "B/call")
	b.ReportMetric(spent/float64(signer.calls), "server-us/call")
}

// BenchmarkAPI reports the server's CPU and the latency for each way to call.
func BenchmarkAPI(b *testing.B) {
	for _, rate := range []string{"4000", "30000"} {
		for _, c := range [][2]string{{"stream", "0"}, {"stream", "2ms"}, {"json", "0"}, {"grpc", "0"}} {
			b.Run(c[0]+"/rate="+rate+"/linger="+c[1], func(b *testing.B) { measure(b, c[0], rate, c[1]) })
		}
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// poisson sends at a mean rate for loadTime, and prints the p50 and p99 of the second half.
func poisson(perSecond float64, send func(done func())) {
	var mu sync.Mutex
	var took []float64
	var calls sync.WaitGroup
	start := time.Now()
	for due := time.Duration(0); due < loadTime; due += time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)) {
		time.Sleep(due - time.Since(start))
		calls.Add(1)
		send(func() {
			defer calls.Done()
			mu.Lock()
			defer mu.Unlock()
			took = append(took, (time.Since(start)-due).Seconds()*1000)
		})
	}
	calls.Wait()
	took = slices.Sorted(slices.Values(took[len(took)/2:]))
	fmt.Println(took[len(took)/2], took[len(took)*99/100])
}

func streamLoad(address string, linger time.Duration) func(func()) {
	var pending sync.Map
	stream, err := client.OpenStream(context.Background(), "http://"+address, client.StreamConfig{
		Access: client.Access{Token: apitest.Token}, Linger: linger,
		OnAnswers: func(answers []client.Answer) {
			for _, a := range answers {
				if a.Refusal != nil {
					check(a.Refusal)
				}
				done, _ := pending.LoadAndDelete(a.Ref)
				done.(func())()
			}
		},
	})
	check(err)
	var ref uint64
	return func(done func()) {
		ref++
		pending.Store(ref, done)
		check(stream.Send(client.Request{Ref: ref, ID: loadID, Message: loadMessage}))
	}
}

// each makes every call on a goroutine of its own.
func each(call func()) func(func()) {
	return func(done func()) {
		go func() {
			call()
			done()
		}()
	}
}

func jsonLoad(address string, _ time.Duration) func(func()) {
	body := (&rig{}).signBody(string(loadID), loadMessage)
	transport := &http.Transport{MaxIdleConnsPerHost: loadConns, MaxConnsPerHost: loadConns, DisableCompression: true}
	return each(func() {
		request, err := http.NewRequest(http.MethodPost, "http://"+address+"/v1/sign", strings.NewReader(body))
		check(err)
		request.Header = http.Header{"Authorization": {"Bearer " + apitest.Token}, "Content-Type": {"application/json"}}
		reply, err := transport.RoundTrip(request)
		check(err)
		defer reply.Body.Close()
		if _, _ = io.Copy(io.Discard, reply.Body); reply.StatusCode != http.StatusOK {
			check(fmt.Errorf("got %s", reply.Status))
		}
	})
}

func grpcLoad(address string, _ time.Duration) func(func()) {
	ctx := metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+apitest.Token)
	request := &pb.SignRequest{Key: ident.Key{}.String(), RequestId: new(string(loadID)), Message: loadMessage}
	var apis [4]pb.SignerClient
	for i := range apis {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		check(err)
		apis[i] = pb.NewSignerClient(conn)
	}
	var n atomic.Uint64
	return each(func() {
		_, err := apis[n.Add(1)%uint64(len(apis))].Sign(ctx, request)
		check(err)
	})
}
