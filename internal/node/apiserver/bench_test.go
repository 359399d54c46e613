package apiserver_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// BenchmarkAPI reports what one call costs the server, for each way to call and each shape of request.
// Its load runs in a second copy of the test binary, so that this process's counts are the server's alone.
func BenchmarkAPI(b *testing.B) {
	for w, way := range ways {
		for s, shape := range shapes {
			if shape.suits(way) {
				b.Run(way.name+"/"+shape.name, func(b *testing.B) { measure(b, w, s) })
			}
		}
	}
}

// clocked is a signer that costs nothing, and keeps a busy coordinator's time: a call is passed
// on at the next multiple of period, and answered one period later.
type clocked struct {
	service.Signer
	signature [64]byte
	hint      wire.Points
	calls     atomic.Int64

	mu     sync.Mutex
	queued []*service.Call
}

const period = 16 * time.Millisecond

func (*clocked) Stamps() service.Stamps { return service.Stamps{Len: 1} }

func (*clocked) Ready() bool { return true }

func (*clocked) Outlook() service.Outlook { return service.Outlook{Expected: 2 * period} }

func (*clocked) Pace() (next, every time.Duration) {
	return period - time.Duration(time.Now().UnixNano())%period, period
}

func (s *clocked) Submit(calls []*service.Call) {
	s.calls.Add(int64(len(calls)))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queued = append(s.queued, calls...)
}

func (s *clocked) run(ctx context.Context) {
	var passed []*service.Call
	for ctx.Err() == nil {
		next, _ := s.Pace()
		time.Sleep(next)
		passed = s.step(passed)
	}
}

// step answers the calls that were passed on a period ago, and returns those that are passed on now.
func (s *clocked) step(passed []*service.Call) []*service.Call {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, call := range passed {
		call.Signature = s.signature
		if call.Path != "" {
			call.Hint = &s.hint
		}
		call.Caller.Answer(call)
	}
	queued := s.queued
	s.queued = passed[:0]
	return queued
}

func serve(b *testing.B, cluster *apitest.Cluster, signer service.Signer) (address string) {
	s := apiserver.New(apiserver.Config{
		Manifest: cluster.Manifest, Signer: signer, Keys: cluster, Secret: cluster.Coordinators[0], Client: cluster.Client, Token: apitest.Token,
	})
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		b.Fatal(err)
	}
	callers, err := s.Pace(l)
	if err != nil {
		b.Fatal(err)
	}
	go func() { _ = s.Serve(callers) }()
	b.Cleanup(func() { _ = s.Shutdown(b.Context()) })
	return l.Addr().String()
}

// usage is what this process has used so far, by the unit in which it is reported.
func usage() map[string]float64 {
	var system syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &system)
	self, _ := procfs.Self()
	calls, _ := self.IO() // zero where there is no /proc
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	// The runtime times one in eight of each goroutine's waits for a thread.
	waits := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(waits)
	handOffs := 0.0
	for _, n := range waits[0].Value.Float64Histogram().Counts {
		handOffs += 8 * float64(n)
	}
	return map[string]float64{
		"us":        float64(system.Utime.Nano()+system.Stime.Nano()) / 1000,
		"sleeps":    float64(system.Nvcsw),
		"reads":     float64(calls.SyscR),
		"writes":    float64(calls.SyscW),
		"hand-offs": handOffs,
		"allocs":    float64(heap.Mallocs),
		"B":         float64(heap.TotalAlloc),
	}
}

func measure(b *testing.B, way, shape int) {
	// A coordinator with a seventh of the peak runs on one thread.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	signature := ed25519.Sign(loadKey, shapes[shape].message())
	signer := &clocked{signature: [64]byte(signature)}
	go signer.run(b.Context())
	cluster := apitest.NewCluster(b)
	cluster.Key(service.DefaultGroup, loadLabel)
	manifest, secret := cluster.Files(b, cluster.Client)
	cmd := exec.Command(os.Args[0], serve(b, cluster, signer), manifest, secret)
	cmd.Env = append(os.Environ(), fmt.Sprintf("%s=%d %d", loadVariable, way, shape))
	cmd.Stderr = os.Stderr
	// A coordinator's heap is not empty, so it collects far less often than this process would.
	ballast := make([]byte, 64<<20)
	defer runtime.KeepAlive(ballast)
	// Nor does it fault in fresh pages for ever.
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 2*len(ballast)))
	runtime.GC()

	out, err := cmd.StdoutPipe()
	check(err)
	check(cmd.Start())
	lines := bufio.NewScanner(out)
	lines.Scan()
	before := usage()
	signer.calls.Store(0)
	lines.Scan()
	calls := float64(signer.calls.Load())
	for unit, total := range usage() {
		b.ReportMetric((total-before[unit])/calls, unit+"/call")
	}
	b.ReportMetric(0, "ns/op")
	if err := cmd.Wait(); err != nil {
		b.Fatal(err)
	}
}
