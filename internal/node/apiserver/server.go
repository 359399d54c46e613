// Package apiserver is a coordinator's public API: gRPC and JSON over HTTP on
// one port, both served by the same methods.
//
// A connection that opens with the HTTP/2 preface goes to gRPC. Any other goes
// to net/http, with routes read from the schema's annotations.
package apiserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Bounds on one connection.
const (
	maxHeaderBytes  = 16 << 10
	maxCallsPerConn = 512 // gRPC calls at once; a stream counts as one
	readTimeout     = 10 * time.Second
	writeTimeout    = 2 * time.Minute // key creation is the slowest call
	idleTimeout     = 2 * time.Minute
	// A fixed window turns off gRPC's probing, which costs a ping for each batch.
	flowWindow = 4 << 20
)

// workers is how many goroutines are kept for gRPC calls. A call beyond that gets
// a new one, which spends a tenth of the call's cost on growing its stack.
const workers = 256

// Config is what a Server needs.
type Config struct {
	Manifest *manifest.Manifest
	Signer   service.Signer
	Keys     service.Keys
	Secret   *secret.Coordinator
	// Client makes this coordinator a gateway, which approves in that client's
	// name whatever the bearer of Token asks. If nil, callers send their own tags.
	Client *secret.Client
	// Token is the bearer token. Without Client it opens only stamp and status.
	Token string
	TLS   *tls.Config // nil: plain
	Log   *slog.Logger
}

// Server serves the public API.
type Server struct {
	tls     *tls.Config
	api     *api
	grpc    *grpc.Server
	http    *http.Server
	closing context.Context
	close   context.CancelFunc
}

// New returns a server that is not listening yet.
func New(cfg Config) *Server {
	s := &Server{}
	s.closing, s.close = context.WithCancel(context.Background())
	s.api = newAPI(cfg)
	s.grpc = grpc.NewServer(
		grpc.ForceServerCodecV2(newCodec()),
		grpc.NumStreamWorkers(workers),
		grpc.MaxRecvMsgSize(pb.MaxRequestBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxConcurrentStreams(maxCallsPerConn),
		grpc.StaticStreamWindowSize(flowWindow),
		grpc.StaticConnWindowSize(2*flowWindow),
		grpc.ConnectionTimeout(readTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: 30 * time.Second, Timeout: readTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	pb.RegisterSignerServer(s.grpc, s.api)
	reflection.Register(s.grpc)
	s.http = &http.Server{
		Handler:        newRouter(s.api),
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(cmp.Or(cfg.Log, slog.Default()).Handler(), slog.LevelWarn),
	}
	if cfg.TLS != nil {
		// gRPC clients offer h2 alone, so this order sends everyone else to HTTP/1.1.
		s.tls = cfg.TLS.Clone()
		s.tls.NextProtos = []string{"http/1.1", "h2"}
	}
	return s
}

// Serve accepts connections until Shutdown, and then returns nil. Call it once.
func (s *Server) Serve(l net.Listener) error {
	defer context.AfterFunc(s.closing, func() { _ = l.Close() })()
	if s.tls != nil {
		l = tls.NewListener(l, s.tls)
	}
	toGRPC, toHTTP := newHandoff(l.Addr()), newHandoff(l.Addr())
	// A handoff fails only when its server has closed it.
	go func() { _ = s.grpc.Serve(toGRPC) }()
	go func() { _ = s.http.Serve(toHTTP) }()
	go s.api.streams.watch(s.closing)
	return split(s.closing, l, toGRPC, toHTTP)
}

// Shutdown stops taking calls and answers those under way. When ctx ends it
// closes whatever is left, and returns ctx's error.
func (s *Server) Shutdown(ctx context.Context) error {
	s.close()
	s.api.streams.drain()
	defer context.AfterFunc(ctx, func() {
		_ = s.http.Close()
		s.grpc.Stop()
	})()
	var stopped sync.WaitGroup
	stopped.Go(s.grpc.GracefulStop)
	if s.http.Shutdown(ctx) != nil {
		_ = s.http.Close()
	}
	stopped.Wait()
	return ctx.Err()
}
