//go:build linux

// Linkrace times rival designs of a link on one lossy path, and reports their CPU.
// It needs root. The path runs in this process and both ends in a child, so the
// CPU is theirs alone.
package main

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	kcp "github.com/xtaci/kcp-go/v5"

	"keelway.example/oncesig/internal/host/process"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/packets"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

var (
	design     = flag.String("design", "datagram", "datagram, kcp, tcp or tcp16")
	loss       = flag.Float64("loss", 0.01, "the share of packets lost each way")
	congestion = flag.String("congestion", "cubic", "TCP's algorithm")
	seconds    = flag.Int("seconds", 20, "of load")
	far        = flag.String("far", "", "the address to dial; set in the child")
)

const (
	size = 14_000
	gap  = 12500 * time.Microsecond
)

var cluster = fixture.Seeded(1)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	if flag.Parse(); *far != "" {
		race()
		return
	}
	check(packets.Isolate())
	path := must(must(packets.New(packets.Config{MTU: 1500, Congestion: *congestion, Seed: 1})).Path())
	path.Set(packets.Conditions{Delay: 35 * time.Millisecond, Loss: *loss})
	child := exec.Command(must(os.Executable()), append(os.Args[1:], "-far", path.Far.String()+":9000")...)
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	check(child.Run())
	fmt.Printf(" bytes=%.2f\n", float64(path.Out.Counts().Bytes+path.Back.Counts().Bytes)/float64(size*batches()))
}

func batches() int { return int(time.Duration(*seconds) * time.Second / gap) }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func race() {
	var mu sync.Mutex
	start, delays, arrived := time.Now(), slices.Repeat([]time.Duration{time.Hour}, batches()), 0
	receive := func(b []byte) {
		mu.Lock()
		defer mu.Unlock()
		delays[binary.BigEndian.Uint64(b)] = time.Since(start) - time.Duration(binary.BigEndian.Uint64(b[8:]))
		arrived++
	}
	send := map[string]func(func([]byte)) func([]byte){
		"datagram": overDatagrams, "kcp": overKCP, "tcp": overTCP(1), "tcp16": overTCP(16),
	}[*design](receive)
	time.Sleep(2 * time.Second)
	begin, cpu := time.Now(), cpuTime()
	for i := range batches() {
		time.Sleep(time.Until(begin.Add(time.Duration(i) * gap)))
		b := make([]byte, size)
		binary.BigEndian.PutUint64(b, uint64(i))
		binary.BigEndian.PutUint64(b[8:], uint64(time.Since(start)))
		send(b)
	}
	time.Sleep(time.Second)
	mu.Lock()
	cpu = cpuTime() - cpu
	first := int(time.Second / gap)
	rest := slices.Sorted(slices.Values(delays[first:]))
	fmt.Printf("%-8s %-5s loss=%-5v p99=%d p99.9=%d first-second=%d cpu-us=%d", *design, *congestion, *loss,
		rest[len(rest)*99/100].Milliseconds(), rest[len(rest)*999/1000].Milliseconds(), slices.Max(delays[:first]).Milliseconds(), cpu.Microseconds()/int64(arrived))
}

type machine struct {
	up      chan bool
	receive func([]byte)
}

func (m machine) LinkUp(ident.Peer)                      { m.up <- true }
func (machine) LinkDown(ident.Peer)                      {}
func (m machine) Receive(_ ident.Peer, msg wire.Message) { m.receive(msg.(*wire.StatusReply).JSON) }

func overDatagrams(receive func([]byte)) func([]byte) {
	m, log := machine{make(chan bool, 100), receive}, slog.New(slog.DiscardHandler)
	start := func(self ident.Peer, secret transport.Secret) (*transport.Network, *process.Process) {
		n := transport.New(self, must(transport.NewCredentials(secret)), cluster.Manifest, log)
		p := process.New(n, log)
		n.Start(p.Step, m)
		return n, p
	}
	party := ident.Peer{Party: 1}
	listener, _ := start(party, cluster.Parties[0])
	listener.Serve(must(net.ListenTCP("tcp", &net.TCPAddr{Port: 9000})))
	dialer, p := start(ident.Peer{Coordinator: 1}, cluster.Coordinators[0])
	dialer.Update(cluster.Manifest, []transport.Target{{Party: 1, Address: *far}})
	<-m.up
	return func(b []byte) { p.Step(func() { p.Send(party, &wire.StatusReply{JSON: b}) }) }
}

func drain(c net.Conn, receive func([]byte)) {
	for b, err := transport.ReadFrame(c); err == nil; b, err = transport.ReadFrame(c) {
		receive(b)
	}
}

func writer(c net.Conn) chan<- []byte {
	queue := make(chan []byte, batches())
	go func() {
		for b := range queue {
			check(transport.WriteFrame(c, b))
		}
	}()
	return queue
}

// overTCP uses some TLS connections in turn.
func overTCP(count int) func(func([]byte)) func([]byte) {
	return func(receive func([]byte)) func([]byte) {
		config := must(transport.NewCredentials(cluster.Parties[0])).TLS(cluster.Manifest)
		l := must(tls.Listen("tcp", ":9000", config))
		go func() {
			for {
				go drain(must(l.Accept()), receive)
			}
		}()
		var queues []chan<- []byte
		for range count {
			queues = append(queues, writer(must(tls.Dial("tcp", *far, config))))
		}
		turn := 0
		return func(b []byte) {
			queues[turn%count] <- b
			turn++
		}
	}
}

// overKCP has 10+2 parity, AES-GCM and no congestion window.
func overKCP(receive func([]byte)) func([]byte) {
	key := make([]byte, 32)
	rand.Read(key)
	tune := func(s *kcp.UDPSession) *kcp.UDPSession {
		s.SetNoDelay(1, 10, 2, 1)
		s.SetWindowSize(4096, 4096)
		s.SetMtu(1452)
		return s
	}
	l := must(kcp.ListenWithOptions(packets.FarHost.String()+":9000", must(kcp.NewAESGCMCrypt(key)), 10, 2))
	check(l.SetReadBuffer(4 << 20))
	go func() { drain(tune(must(l.AcceptKCP())), receive) }()
	queue := writer(tune(must(kcp.DialWithOptions(*far, must(kcp.NewAESGCMCrypt(key)), 10, 2))))
	return func(b []byte) { queue <- b }
}
