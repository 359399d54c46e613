package apitest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
)

// Token is the bearer token of every test coordinator.
const Token = "open-sesame"

// Coordinator is a real API server on loopback, with switches for faults.
type Coordinator struct {
	Address string
	URL     string
	Server  *apiserver.Server
	// Unready makes it say that it cannot sign, and has no stamp.
	Unready atomic.Bool
	// Period is the time.Duration that it claims to leave between dispatches.
	Period atomic.Int64
	// Calls and Batches count what has reached the signer.
	Calls, Batches atomic.Int64
	// Signs counts those of the calls that ask for a signature to be made.
	Signs atomic.Int64
	// Expected, a time.Duration, and Behind are its outlook.
	Expected atomic.Int64
	Behind   atomic.Bool
	// Connections counts those that it has accepted.
	Connections atomic.Int64

	cluster *Cluster
	handler atomic.Pointer[func(*service.Call)]
	thawed  atomic.Pointer[chan struct{}] // of the latest freeze
}

// Start runs a gateway as the given coordinator until the test ends. Each edit
// may change its configuration first.
func (c *Cluster) Start(t testing.TB, number int, edits ...func(*apiserver.Config)) *Coordinator {
	t.Helper()
	if c.network != nil {
		return c.StartAt(t, c.network.newAddress().String(), number, edits...)
	}
	return c.StartAt(t, reserve(t), number, edits...)
}

// StartAt is Start at the address of a coordinator that was killed.
func (c *Cluster) StartAt(t testing.TB, address string, number int, edits ...func(*apiserver.Config)) *Coordinator {
	t.Helper()
	co := &Coordinator{cluster: c}
	co.Handle(c.Serve)
	listener, err := co.listen(address)
	if err != nil {
		t.Fatal(err)
	}
	co.Address = listener.Addr().String()
	cfg := apiserver.Config{
		Manifest: c.Manifest, Signer: co, Keys: c, Freezer: noFreezes{}, Secret: c.Coordinators[number-1],
		Client: c.Client, Token: Token,
	}
	for _, edit := range edits {
		edit(&cfg)
	}
	if co.URL = "http://" + co.Address; cfg.TLS != nil {
		co.URL = "https://" + co.Address
	}
	co.Server = apiserver.New(cfg)
	if tcp, ok := listener.(*net.TCPListener); ok {
		listener, err = co.Server.Pace(tcp)
		if err != nil {
			t.Fatal(err)
		}
	}
	served, accepting := make(chan error), make(chan struct{})
	go func() {
		served <- co.Server.Serve(freezableListener{listener, co, sync.OnceFunc(func() { close(accepting) })})
	}()
	<-accepting // or else Kill might return with the port still open
	t.Cleanup(func() {
		co.Kill()
		if err := <-served; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	return co
}

// reserve returns an address that the kernel gives to nobody else until the test ends, even
// while its coordinator is down. A socket that is bound, and does not listen, holds it.
func reserve(t testing.TB) string {
	t.Helper()
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Close(fd) })
	unix.CloseOnExec(fd)
	err = errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	name, nameErr := unix.Getsockname(fd)
	bound, ok := name.(*unix.SockaddrInet4)
	if err != nil || !ok {
		t.Fatal(errors.Join(err, nameErr))
	}
	return fmt.Sprint("127.0.0.1:", bound.Port)
}

// Shared is an edit that takes away the client key.
func Shared(cfg *apiserver.Config) { cfg.Client = nil }

// Handle replaces what is done with each call. The default is Cluster.Serve.
func (co *Coordinator) Handle(handler func(*service.Call)) { co.handler.Store(&handler) }

// Refuse returns a handler that refuses every call.
func Refuse(code service.Code) func(*service.Call) {
	return func(call *service.Call) {
		call.Refusal = no(code)
		call.Caller.Answer(call)
	}
}

// Doubt returns a handler that calls every ID in doubt, for want of the parties' word.
func Doubt(unheard ...ident.Party) func(*service.Call) {
	why := no(service.Retry)
	why.InDoubt = true
	for _, p := range unheard {
		why.Unheard = why.Unheard.With(p)
	}
	return func(call *service.Call) {
		call.Refusal = why
		call.Caller.Answer(call)
	}
}

// Kill closes every connection without answering.
func (co *Coordinator) Kill() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = co.Server.Shutdown(ctx)
}

// Freeze stops all traffic, with connections left open, until thaw is called.
func (co *Coordinator) Freeze() (thaw func()) {
	thawed := make(chan struct{})
	co.thawed.Store(&thawed)
	return sync.OnceFunc(func() { close(thawed) })
}

// Submit implements service.Signer.
func (co *Coordinator) Submit(calls []*service.Call) {
	co.Calls.Add(int64(len(calls)))
	co.Batches.Add(1)
	for _, call := range calls {
		if call.Op == service.Sign {
			co.Signs.Add(1)
		}
		(*co.handler.Load())(call)
	}
}

// Flush implements service.Signer.
func (co *Coordinator) Flush(context.Context) {}

// Outlook implements service.Signer.
func (co *Coordinator) Outlook() service.Outlook {
	return service.Outlook{Expected: time.Duration(co.Expected.Load()), Behind: co.Behind.Load()}
}

// Outage implements service.Signer.
func (co *Coordinator) Outage(ident.Cell) time.Duration { return 0 }

// Pace implements service.Signer.
func (co *Coordinator) Pace() (next, period time.Duration) {
	period = time.Duration(co.Period.Load())
	return period / 2, period
}

// Stamps implements service.Signer.
func (co *Coordinator) Stamps() (stamps service.Stamps) {
	if co.Ready() {
		stamps.Add(co.cluster.Stamp(), service.Lots)
	}
	return stamps
}

// Ready implements service.Signer.
func (co *Coordinator) Ready() bool { return !co.Unready.Load() }

// Status implements service.Signer.
func (co *Coordinator) Status(context.Context) (*status.Cluster, error) {
	party := status.Party{Party: 1, Pool: 5_000_000, SharesTotal: 1 << 40}
	return &status.Cluster{Threshold: 4, Parties: 7, Cells: []status.Cell{{Parties: []status.Party{party}}}}, nil
}

type freezableListener struct {
	net.Listener
	co        *Coordinator
	accepting func()
}

func (l freezableListener) Accept() (net.Conn, error) {
	l.accepting()
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.co.Connections.Add(1)
	return freezableConn{paced.SocketOf(conn), l.co}, nil
}

type freezableConn struct {
	paced.Socket
	co *Coordinator
}

func (c freezableConn) waitForThaw() {
	if thawed := c.co.thawed.Load(); thawed != nil {
		<-*thawed
	}
}

func (c freezableConn) Read(p []byte) (int, error) {
	defer c.waitForThaw()
	return c.Socket.Read(p)
}

func (c freezableConn) Write(p []byte) (int, error) {
	c.waitForThaw()
	return c.Socket.Write(p)
}

func (c freezableConn) ReadNow(p []byte) (int, error) {
	defer c.waitForThaw()
	return c.Socket.ReadNow(p)
}

func (c freezableConn) WriteNow(p []byte) (int, error) {
	c.waitForThaw()
	return c.Socket.WriteNow(p)
}
