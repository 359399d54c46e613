// Package apiserver is a coordinator's public API: gRPC and JSON over HTTP on
// one port, both served by the same methods.
//
// Every connection and call passes one door (door.go, pass.go), which checks the
// caller before a body is read and bounds what each caller holds. A connection
// (wire.go) then speaks gRPC (grpc.go) or HTTP/1.1 (http1.go), by its first bytes.
// JSON's routes are read from the schema's annotations (http.go).
//
// No goroutine waits for a signature by JSON or on a stream: a crew (package paced) takes
// each step when it is due, for a whole burst of connections at a time.
package apiserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Config is what a Server needs.
type Config struct {
	Manifest *manifest.Manifest
	Signer   service.Signer
	Keys     service.Keys
	Secret   *secret.Coordinator
	// Client and Token are a Bearer, which SetBearers replaces.
	Client *secret.Client
	Token  string
	Limits Limits
	TLS    *tls.Config  // nil: plain
	Log    *slog.Logger // for refusals; nil: none
}

// Server serves the public API.
type Server struct {
	secure *secure // nil: plain
	door   *door
	api    *api
	router *router
	grpc   *grpc.Server
	toGRPC *handoff
	crew   paced.Crew

	accepting sync.Mutex     // held by Serve
	serving   sync.WaitGroup // open connections, but for gRPC's
	closing   context.Context
	close     context.CancelFunc
}

// New returns a server that is not listening yet.
func New(cfg Config) *Server {
	s := &Server{door: newDoor(cfg, cmp.Or(cfg.Limits, DefaultLimits))}
	s.closing, s.close = context.WithCancel(context.Background())
	s.api = newAPI(s.closing, &s.crew, cfg)
	s.router, s.grpc, s.toGRPC = newRouter(s.api), newGRPC(s.api), newHandoff()
	s.SetBearers([]Bearer{{cfg.Token, cfg.Client}})
	if cfg.TLS != nil {
		s.secure = newSecure(cfg.TLS)
	}
	return s
}

// SetBearers replaces every token. The streams of those that are gone end.
func (s *Server) SetBearers(bearers []Bearer) {
	s.door.setBearers(bearers)
	s.api.streams.review()
}

// Serve accepts connections until Shutdown, and then returns nil. Call it once.
func (s *Server) Serve(l net.Listener) error {
	s.accepting.Lock()
	defer s.accepting.Unlock()
	defer context.AfterFunc(s.closing, func() { _ = l.Close() })()
	if s.closing.Err() != nil {
		return l.Close()
	}
	// A handoff fails only when its server has closed it.
	go func() { _ = s.grpc.Serve(s.toGRPC) }()
	go s.api.streams.watch(s.closing)
	go s.sweep()
	var accepting errgroup.Group
	for range acceptors {
		accepting.Go(func() error { return s.accept(l) })
	}
	return accepting.Wait()
}

func (s *Server) sweep() {
	for ticks := time.Tick(sweepPeriod); ; {
		select {
		case <-ticks:
			s.door.sweep()
		case <-s.closing.Done():
			return
		}
	}
}

// Shutdown stops taking calls, answers those under way, and waits briefly to hear that
// the answers were taken. When ctx ends it closes whatever is left, and returns ctx's error.
// The Signer has then been told all that was heard, and should be flushed.
func (s *Server) Shutdown(ctx context.Context) error {
	s.close()
	s.accepting.Lock()
	defer s.accepting.Unlock()
	defer s.crew.Close()
	for _, c := range s.door.all() {
		if c.wake(); c.shaking.Load() {
			_ = c.socket.SetReadDeadline(time.Now())
		}
	}
	s.api.streams.review()
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.grpc.GracefulStop()
		s.serving.Wait()
		s.api.intake.drain()
	}()
	select {
	case <-stopped:
	case <-ctx.Done():
		for _, c := range s.door.all() {
			_ = c.socket.Close()
		}
		s.grpc.Stop()
	}
	return ctx.Err()
}
