package apitest

import (
	"context"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/freeze"
)

// noFreezes is a service.Freezer for a cluster with no owner.
type noFreezes struct{}

func (noFreezes) States(_ context.Context, q freeze.Query, _ service.Approval) (service.Shown, error) {
	return service.Shown{States: make(freeze.States, len(q.Targets))}, nil
}

func (noFreezes) Certify(context.Context, freeze.Change, service.Approval) (*freeze.Record, error) {
	return nil, no(service.Denied)
}

func (noFreezes) Store(context.Context, *freeze.Record, service.Approval) (service.Changed, error) {
	return service.Changed{}, no(service.Denied)
}
