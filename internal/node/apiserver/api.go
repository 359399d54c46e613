package apiserver

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"log/slog"
	"sync/atomic"

	"google.golang.org/protobuf/types/known/structpb"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
)

const noStampOpen = "no stamp is open, because too few parties are up; try again shortly"

// api implements the schema's service, for gRPC and HTTP alike. Each method finds its
// caller's pass in its context.
type api struct {
	pb.UnimplementedSignerServer
	origin    ident.ClusterID // the first epoch's, to which credentials are bound
	manifest  atomic.Pointer[published]
	signer    service.Signer
	keys      service.Keys
	closing   context.Context // ends when the server begins to stop
	crew      *paced.Crew
	intake    intake
	refusals  refusalLog
	streams   *streams
	identity  *pb.Coordinator
	lastStamp atomic.Pointer[spelledStamp]
}

type spelledStamp struct {
	stamp ident.Stamp
	text  string
}

func newAPI(closing context.Context, crew *paced.Crew, cfg Config) *api {
	a := &api{origin: cfg.Manifest.Origin().Cluster().ID, signer: cfg.Signer, keys: cfg.Keys, closing: closing, crew: crew}
	a.intake.signer, a.intake.crew = cfg.Signer, crew
	a.refusals.log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	a.identity = &pb.Coordinator{
		Cluster: hex.EncodeToString(a.origin[:]),
		Number:  uint32(cfg.Secret.Number),
	}
	a.publish(cfg.Manifest)
	a.streams = newStreams(a.news)
	return a
}

// stamp is the current stamp as text, or empty.
func (a *api) stamp() string {
	stamp, open := a.signer.Stamp()
	if !open {
		return ""
	}
	last := a.lastStamp.Load()
	if last == nil || last.stamp != stamp {
		last = &spelledStamp{stamp, stamp.String()}
		a.lastStamp.Store(last)
	}
	return last.text
}

func (a *api) news() news {
	return news{stamp: a.stamp(), ready: a.signer.Ready() && a.closing.Err() == nil, behind: a.signer.Outlook().Behind}
}

// unready says why a balancer should send callers elsewhere, or nothing.
func (a *api) unready() string {
	switch {
	case a.closing.Err() != nil:
		return stopping
	case !a.signer.Ready():
		return "a signature would not succeed now; /v1/status says why"
	case a.signer.Outlook().Behind:
		return "this coordinator is too slow, though its parties are not; use another"
	}
	return ""
}

func (a *api) GetStamp(ctx context.Context, _ *pb.GetStampRequest) (*pb.GetStampResponse, error) {
	if no := passOf(ctx).covers(func() credential.Subject { return credential.GetStamp }); no != nil {
		return nil, no
	}
	stamp := a.stamp()
	if stamp == "" {
		return nil, refuse(service.Retry, noStampOpen)
	}
	return &pb.GetStampResponse{Stamp: stamp}, nil
}

func (a *api) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*structpb.Struct, error) {
	p, cost := passOf(ctx), statusCost
	if p.share(p.proven) == admit.Strangers {
		cost = min(strangersStatusCost, p.door.working.Size/8)
	}
	if no := cmp.Or(p.covers(func() credential.Subject { return credential.GetStatus }), p.work(cost)); no != nil {
		return nil, no
	}
	cluster, err := a.signer.Status(ctx)
	if err != nil {
		return nil, refusalOf(err)
	}
	text, err := json.Marshal(cluster)
	if err != nil {
		return nil, refusalOf(err)
	}
	reply := &structpb.Struct{}
	if err := reply.UnmarshalJSON(text); err != nil {
		return nil, refusalOf(err)
	}
	return reply, nil
}

func (a *api) GetCoordinator(context.Context, *pb.GetCoordinatorRequest) (*pb.Coordinator, error) {
	return a.identity, nil
}
