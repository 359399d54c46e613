// Package apiserver is a coordinator's public API: gRPC and JSON over HTTP on
// one port, both served by the same methods. It joins three packages:
//
//   - admission knows who calls, before a body is read, and bounds what each caller holds;
//   - connections speaks TLS, HTTP/1.1 and gRPC, and has every call admitted;
//   - handlers has the schema's methods.
//
// This package adds JSON, whose routes are read from the schema's annotations.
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
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/connections"
	"keelway.example/oncesig/internal/node/apiserver/handlers"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/node/metrics"
	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

type (
	// Bearer is a token, and whose it is.
	Bearer = admission.Bearer
	// Tenant is part of a Bearer.
	Tenant = admission.Tenant
	// Limits are the resources that a Server shares out among its callers.
	Limits = admission.Limits
)

// Config is what a Server needs.
type Config struct {
	Manifest *manifest.Manifest
	Signer   service.Signer
	Keys     service.Keys
	Poller   service.Poller
	Freezer  service.Freezer
	Secret   *secret.Coordinator
	Jobs     jobs.Store // nil: none
	// Client, Token and Tenant are a Bearer, which SetBearers replaces.
	Client *secret.Client
	Token  string
	Tenant Tenant
	Limits admission.Limits
	TLS    *tls.Config  // nil: plain
	Log    *slog.Logger // for refusals and slow calls; nil: none
	// Refused counts the refusals that the server gives without the Signer.
	Refused *service.Tally
	Latency *metrics.Latency // nil: none
}

// Server serves the public API.
type Server struct {
	signer  service.Signer
	control *admission.Control
	api     *handlers.API
	port    *connections.Port
	crew    paced.Crew
	close   context.CancelFunc
}

// New returns a server that is not listening yet.
func New(cfg Config) *Server {
	s := &Server{control: admission.New(cfg.Manifest, cfg.Secret, cmp.Or(cfg.Limits, admission.DefaultLimits), cfg.TLS != nil)}
	s.signer = cfg.Signer
	s.control.Refused = cfg.Refused
	var closing context.Context
	closing, s.close = context.WithCancel(context.Background())
	s.api = handlers.New(closing, &s.crew, handlers.Config{
		Manifest: cfg.Manifest, Number: cfg.Secret.Number, Signer: cfg.Signer, Keys: cfg.Keys, Poller: cfg.Poller, Freezer: cfg.Freezer, Jobs: cfg.Jobs, Log: cfg.Log,
		Refused: cfg.Refused, Latency: cfg.Latency,
	})
	s.port = connections.New(closing, connections.Config{
		Admission: s.control, Crew: &s.crew, TLS: cfg.TLS, Dialect: native, Stamped: s.api.Stamped, Timed: s.api.Timed,
		Routes: slices.Concat(s.schemaRoutes(), s.probeRoutes(), s.transitRoutes()),
	})
	s.api.Register(s.port)
	s.SetBearers([]admission.Bearer{{Token: cfg.Token, Client: cfg.Client, Tenant: cfg.Tenant}})
	return s
}

// Pace makes a listener for Serve that reads callers when the Signer needs their calls.
func (s *Server) Pace(l *net.TCPListener) (net.Listener, error) {
	return paced.Listen(l, paced.Config{Pace: s.signer.Pace, Crew: &s.crew, UserTimeout: connections.ReadTimeout})
}

// SetBearers replaces every token. The streams of those that are gone end.
func (s *Server) SetBearers(bearers []admission.Bearer) {
	s.control.SetBearers(bearers)
	s.api.Review()
}

// CheckClient asks the parties whether their policies list a client.
func (s *Server) CheckClient(ctx context.Context, client *secret.Client) error {
	return s.api.CheckClient(ctx, client)
}

// SetRevoked says whether the parties refuse every client that has a token, or have yet to accept one.
func (s *Server) SetRevoked(revoked bool) { s.api.SetRevoked(revoked) }

// SetRoomless says whether the parties lack room for every client that has a token.
func (s *Server) SetRoomless(roomless bool) { s.api.Roomless.Store(roomless) }

// JobsFailing says why every job would fail here, or nothing.
func (s *Server) JobsFailing(ctx context.Context) string { return s.api.JobsFailing(ctx) }

// Usage is the totals of each client that has a token.
func (s *Server) Usage() map[ident.Client]service.Usage { return s.control.Usage() }

// SetManifest takes a later revision or a successor. The Signer and Keys must have it already.
func (s *Server) SetManifest(m *manifest.Manifest) { s.api.SetManifest(m) }

// Serve accepts connections until Shutdown, and then returns nil. Call it once.
func (s *Server) Serve(l net.Listener) error {
	go s.api.Watch()
	return s.port.Serve(l)
}

// Shutdown stops taking calls, answers those under way, and waits briefly to hear that
// the answers were taken. When ctx ends it closes whatever is left, and returns ctx's error.
// The Signer has then been told all that was heard, and should be flushed.
func (s *Server) Shutdown(ctx context.Context) error {
	s.close()
	defer s.crew.Close()
	s.api.Review()
	return s.port.Drain(ctx, s.api.Drain)
}
