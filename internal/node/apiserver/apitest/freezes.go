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

func (noFreezes) Change(context.Context, freeze.Change, service.Approval) (service.Changed, error) {
	return service.Changed{}, no(service.Denied)
}
