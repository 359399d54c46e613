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

// fitGateway holds jobs to one signature even where request IDs are excused.
func (o *Options) fitGateway() error {
	if o.ByLabel && o.Gateway == "" {
		o.Gateway = byRequestIDs
	}
	if o.Gateway != "" && (o.Approver || o.API != workload.Batches || o.Workload.Clients() > 1 || slices.ContainsFunc(o.Workload.Streams, usesSDK)) {
		return errors.New("a load through gateways has one client, no approver and no API of its own")
	}
	if o.Gateway.hasJobs() {
		w := *o.Workload
		w.Pass.Waive = slices.DeleteFunc(slices.Clone(w.Pass.Waive), func(w workload.Waiver) bool { return w.Check == workload.OneSignature })
		o.Workload = &w
	}
	return nil
}

func usesSDK(s workload.Stream) bool { return s.API == workload.SDK }
