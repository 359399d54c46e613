package trial

import (
	"errors"
	"slices"

	"keelway.example/oncesig/internal/testing/harness/stage"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// Gateway says how a load that goes through gateways names its requests: by request IDs, or by jobs
// in a file, or else by jobs in the PostgreSQL at that address. If it is empty, there are no gateways.
type Gateway string

const (
	byRequestIDs Gateway = "ids"
	byJobsInFile Gateway = "file"
)

func (g Gateway) hasJobs() bool { return g != "" && g != byRequestIDs }

// kind is for the report, which must not show a password.
func (g Gateway) kind() string {
	if g.onStage().Postgres != "" {
		return "postgres"
	}
	return string(g)
}

func (g Gateway) onStage() stage.Gateways {
	gateways := stage.Gateways{Wanted: g != "", Jobs: g.hasJobs()}
	if g.hasJobs() && g != byJobsInFile {
		gateways.Postgres = string(g)
	}
	return gateways
}

// fitGateway holds jobs to one signature even where request IDs are excused. What the SDK would send goes in batches.
func (o *Options) fitGateway() error {
	if o.ByLabel && o.Gateway == "" {
		o.Gateway = byRequestIDs
	}
	if o.Gateway == "" {
		return nil
	}
	if o.Approver && !o.Gateway.hasJobs() || o.API == workload.SDK || o.API == workload.GRPC || o.Workload.Clients() > 1 {
		return errors.New("a load through gateways has one client, an approver only for jobs, and its API is JSON")
	}
	w := *o.Workload
	o.Workload, w.Streams = &w, slices.Clone(w.Streams)
	for i := range w.Streams {
		if w.Streams[i].API == workload.SDK {
			w.Streams[i].API = workload.Batches
		}
	}
	if o.Gateway.hasJobs() {
		w.Pass.Waive = slices.DeleteFunc(slices.Clone(w.Pass.Waive), func(w workload.Waiver) bool { return w.Check == workload.OneSignature })
	}
	return nil
}
