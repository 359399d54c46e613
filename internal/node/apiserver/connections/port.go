// Package connections serves the public API's port. A connection (session.go) speaks gRPC (grpc.go)
// or HTTP/1.1 (http1.go), by its first bytes. Each call is admitted before its body is read.
//
// A reply that is dropped unread closes an HTTP/1.1 connection, and gives a gRPC call UNAVAILABLE
// within 30 s more. A gRPC connection that is closed for want of room gets GOAWAY, which refuses every
// call that was not taken.
package connections

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/protocol/service"
)

// Deadlines.
const (
	// ReadTimeout is for a handshake, for a request once it has begun, and for
	// a reply to be taken or acknowledged.
	ReadTimeout = 10 * time.Second
	idleTimeout = 2 * time.Minute
)

// Bounds on one connection.
const (
	maxHeaderBytes  = 16 << 10
	maxCallsPerConn = 512 // at once; a stream counts as one
	// A fixed window turns off gRPC's probing, which costs a ping for each batch.
	flowWindow = 4 << 20
)

// Config is what a Port needs.
type Config struct {
	Admission *admission.Control
	Crew      *paced.Crew
	TLS       *tls.Config // nil: plain
	Routes    []Route     // the first that matches serves
	Dialect   Dialect     // for a request that has no route
	// Stamped adds the current stamp to a refusal.
	Stamped func(*refusal.Refusal) *refusal.Refusal
	// Timed is told how long each admitted call has taken, and returns its stages.
	Timed func(*admission.Pass, time.Duration) service.Times
}

// Port serves the connections of one listener. It is a grpc.ServiceRegistrar.
type Port struct {
	cfg       Config
	admission *admission.Control
	secure    *secure // nil: plain
	grpc      *grpc.Server
	heads     heads
	toGRPC    *handoff

	accepting sync.Mutex     // held by Serve
	serving   sync.WaitGroup // open connections, but for gRPC's
	closing   context.Context
}

// New returns a port that is not listening yet. It begins to stop when closing ends.
func New(closing context.Context, cfg Config) *Port {
	s := &Port{cfg: cfg, admission: cfg.Admission, grpc: newGRPC(), toGRPC: newHandoff(), closing: closing}
	if cfg.TLS != nil {
		s.secure = newSecure(cfg.TLS)
	}
	return s
}

// RegisterService adds a gRPC service, each of whose calls must be admitted.
func (s *Port) RegisterService(desc *grpc.ServiceDesc, service any) {
	guarded{s.grpc}.RegisterService(desc, service)
}

// Serve accepts connections until the port begins to stop, and then returns nil. Call it once.
func (s *Port) Serve(l net.Listener) error {
	s.accepting.Lock()
	defer s.accepting.Unlock()
	if s.closing.Err() != nil {
		return l.Close()
	}
	defer context.AfterFunc(s.closing, func() { _ = l.Close() })()
	// A handoff fails only when its server has closed it.
	go func() { _ = s.grpc.Serve(s.toGRPC) }()
	go s.sweep()
	var accepting errgroup.Group
	for range acceptors {
		accepting.Go(func() error { return s.accept(l) })
	}
	return accepting.Wait()
}

func (s *Port) sweep() {
	for ticks := time.Tick(admission.SweepPeriod); ; {
		select {
		case <-ticks:
			s.admission.Sweep()
		case <-s.closing.Done():
			return
		}
	}
}

// Drain waits for the calls under way of a port that has begun to stop, and then calls last.
// When ctx ends it closes whatever is left, and returns ctx's error.
func (s *Port) Drain(ctx context.Context, last func()) error {
	s.accepting.Lock()
	defer s.accepting.Unlock()
	for _, c := range s.admission.All() {
		if c.Link.Wake(); c.Shaking.Load() {
			_ = c.Socket.SetReadDeadline(time.Now())
		}
	}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.grpc.GracefulStop()
		s.serving.Wait()
		last()
	}()
	select {
	case <-stopped:
	case <-ctx.Done():
		for _, c := range s.admission.All() {
			_ = c.Socket.Close()
		}
		s.grpc.Stop()
	}
	return ctx.Err()
}
