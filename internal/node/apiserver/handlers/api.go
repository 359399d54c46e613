// Package handlers has the methods of the public API, for gRPC and JSON alike.
package handlers

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"log/slog"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/types/known/structpb"

	"golang.org/x/sync/semaphore"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/node/metrics"
	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
)

const noStampOpen = "no stamp is open, because too few parties are up; try again shortly"

const unlisted = "the parties have accepted no client whose secret this gateway holds; give it a listed one, or see `oncesig doctor`"

// What things cost of a caller's share, in bytes.
const (
	// itemCost is for one request of a batch, or one key of a reply.
	itemCost = 768
	// statusCost is more than its memory: it keeps a flood of these from taking the cores.
	statusCost, strangersStatusCost = 1 << 20, 8 << 20
)

// API implements the schema's service, for gRPC and HTTP alike. Each method finds its
// caller's pass in its context.
type API struct {
	pb.UnimplementedSignerServer
	origin   ident.ClusterID // the first epoch's, to which credentials are bound
	binding  frost.Binding   // the first epoch's, whose curve all have
	manifest atomic.Pointer[published]
	signer   service.Signer
	keys     service.Keys
	poller   service.Poller
	relays   *semaphore.Weighted
	freezer  service.Freezer
	jobStore jobs.Store
	jobRoom  jobRoom
	revoked  atomic.Bool
	// Roomless says that the parties lack room for every client that has a token.
	Roomless   atomic.Bool
	gateways   sync.Map                 // of gatewayKey to *jobs.Gateway
	checked    atomic.Pointer[onBehalf] // the last client of CheckClient, whose keys take seven agreements to make
	closing    context.Context          // ends when the server begins to stop
	crew       *paced.Crew
	intake     intake
	finder     finder
	refusals   refusalLog
	timer      timer
	successors successorReader
	streams    *streams
	identity   *pb.Coordinator
	lastOffer  atomic.Pointer[offer]
	opened     atomic.Uint32 // streams, in all
}

// Config is what the methods need.
type Config struct {
	Manifest *manifest.Manifest
	Number   uint16 // the coordinator's
	Signer   service.Signer
	Keys     service.Keys
	Poller   service.Poller
	Freezer  service.Freezer
	Jobs     jobs.Store       // nil: none
	Log      *slog.Logger     // for refusals and slow calls; nil: none
	Refused  *service.Tally   // nil: none
	Latency  *metrics.Latency // nil: none
}

// New returns the methods of a server that begins to stop when closing ends.
func New(closing context.Context, crew *paced.Crew, cfg Config) *API {
	a := &API{origin: cfg.Manifest.Origin().Cluster().ID, signer: cfg.Signer, keys: cfg.Keys, poller: cfg.Poller, closing: closing, crew: crew}
	a.intake.signer, a.intake.crew, a.intake.refused = cfg.Signer, crew, cfg.Refused
	a.intake.backlog.Size = maxBacklog
	a.binding = cfg.Manifest.Binding
	a.jobStore = cfg.Jobs
	a.freezer = cfg.Freezer
	a.relays = semaphore.NewWeighted(relaysAtOnce)
	a.refusals.log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	a.timer.log, a.timer.latency = a.refusals.log, cmp.Or(cfg.Latency, new(metrics.Latency))
	a.identity = &pb.Coordinator{
		Cluster: hex.EncodeToString(a.origin[:]),
		Number:  uint32(cfg.Number),
		Curve:   a.curve(),
	}
	a.SetManifest(cfg.Manifest)
	a.streams, a.successors.turn = newStreams(a.news), make(chan struct{}, 1)
	return a
}

// Watch sends streams their news and heartbeats, until the server begins to stop.
func (a *API) Watch() { a.streams.watch(a.closing) }

// Review has each stream end if it must.
func (a *API) Review() { a.streams.review() }

// Drain returns once the signer has been told all that callers have said.
func (a *API) Drain() { a.intake.drain() }

// Register adds the Signer service and grpc.health.v1 to a server.
func (a *API) Register(s grpc.ServiceRegistrar) {
	pb.RegisterSignerServer(s, a)
	healthpb.RegisterHealthServer(s, health{api: a})
}

func (a *API) news() news {
	outlook := a.signer.Outlook()
	return news{offer: a.offer(), ready: a.signer.Ready() && a.closing.Err() == nil, behind: outlook.Behind, shaken: outlook.Shaken, isolated: outlook.Isolated}
}

// Unready says why a balancer should send callers elsewhere, or nothing.
func (a *API) Unready() string {
	switch {
	case a.closing.Err() != nil:
		return stopping
	case !a.signer.Ready():
		return "a signature would not succeed now; /v1/status says why"
	case a.signer.Outlook().Behind:
		return "this coordinator is too slow, though its parties are not; use another"
	case a.revoked.Load():
		return unlisted
	case a.Roomless.Load():
		return "the parties have no room for this gateway's clients (docs/runbook.md#storage_full)"
	}
	return ""
}

// SetRevoked says whether the parties refuse every client that has a token, or have yet to accept one.
func (a *API) SetRevoked(revoked bool) { a.revoked.Store(revoked) }

// GetStamp implements pb.SignerServer.
func (a *API) GetStamp(ctx context.Context, _ *pb.GetStampRequest) (*pb.GetStampResponse, error) {
	if no := admission.PassOf(ctx).Covers(func() credential.Subject { return credential.GetStamp }); no != nil {
		return nil, no
	}
	stamp := a.stamp()
	if stamp == "" {
		return nil, refusal.New(service.Retry, noStampOpen)
	}
	return &pb.GetStampResponse{Stamp: stamp}, nil
}

// surveyCost is for a call that asks every party.
func surveyCost(p *admission.Pass) int {
	if p.Stranger() {
		return min(strangersStatusCost, p.WorkingRoom()/8)
	}
	return statusCost
}

// GetStatus implements pb.SignerServer.
func (a *API) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*structpb.Struct, error) {
	p := admission.PassOf(ctx)
	if no := cmp.Or(p.Covers(func() credential.Subject { return credential.GetStatus }), p.Work(surveyCost(p))); no != nil {
		return nil, no
	}
	cluster, err := a.signer.Status(ctx)
	if err != nil {
		return nil, refusal.Of(err)
	}
	if why := a.JobsFailing(ctx); why != "" {
		cluster = new(*cluster) // which is shared
		cluster.JobsFailing = why
	}
	end, no := p.Turn(pb.Signer_GetStatus_FullMethodName)
	if no != nil {
		return nil, no
	}
	defer end()
	text, err := json.Marshal(cluster)
	if err != nil {
		return nil, refusal.Of(err)
	}
	reply := &structpb.Struct{}
	if err := reply.UnmarshalJSON(text); err != nil {
		return nil, refusal.Of(err)
	}
	return reply, nil
}

// GetCoordinator implements pb.SignerServer.
func (a *API) GetCoordinator(ctx context.Context, _ *pb.GetCoordinatorRequest) (*pb.Coordinator, error) {
	if g := a.gatewayOf(admission.PassOf(ctx).Bearer); g != nil {
		return &pb.Coordinator{Cluster: a.identity.Cluster, Number: a.identity.Number, Curve: a.curve(), JobSpace: new(g.Space())}, nil
	}
	return a.identity, nil
}
