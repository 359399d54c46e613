package handlers

import (
	"context"
	"net/url"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

const healthPeriod = 250 * time.Millisecond

// Unhealthy says why /healthz, or with ready /readyz, fails. A balancer's query adds conditions: "jobs" that
// the job store works, and "listed" that the parties accept a client of this gateway.
func (a *API) Unhealthy(ready bool, query url.Values) string {
	jobs := query.Has("jobs")
	switch {
	case jobs && a.jobStore == nil:
		return "this gateway has no job store"
	case jobs && a.jobStore.Failing() != nil:
		return storeFailing
	case ready || query.Has("listed") && a.revoked.Load():
		return a.Unready()
	}
	return ""
}

// health is grpc.health.v1. The server as a whole, and its one service, are
// serving when /readyz says so.
type health struct {
	healthpb.UnimplementedHealthServer
	api *API
}

func (h health) state(name string) healthpb.HealthCheckResponse_ServingStatus {
	switch {
	case name != "" && name != pb.Signer_ServiceDesc.ServiceName:
		return healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	case h.api.Unready() == "":
		return healthpb.HealthCheckResponse_SERVING
	}
	return healthpb.HealthCheckResponse_NOT_SERVING
}

func (h health) Check(_ context.Context, r *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	state := h.state(r.Service)
	if state == healthpb.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Error(codes.NotFound, "the only service is "+pb.Signer_ServiceDesc.ServiceName)
	}
	return &healthpb.HealthCheckResponse{Status: state}, nil
}

func (h health) Watch(r *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	told := healthpb.HealthCheckResponse_UNKNOWN
	for ticks := time.Tick(healthPeriod); ; {
		closing := h.api.closing.Err() != nil
		if state := h.state(r.Service); state != told {
			if err := stream.Send(&healthpb.HealthCheckResponse{Status: state}); err != nil {
				return err
			}
			told = state
		}
		if closing {
			return refusal.New(service.Retry, stopping)
		}
		select {
		case <-ticks:
		case <-h.api.closing.Done():
		case <-stream.Context().Done():
			return nil
		}
	}
}
