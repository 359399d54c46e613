package call

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestACancelThatMarkedNoSeatHasNoOutcome(t *testing.T) {
	table := &Table{Config: Config{Cluster: ident.Cluster{Threshold: 2, Parties: 3}}}
	table.Succeeded = true
	r := &Request{Call: &service.Call{Op: service.Cancel}}
	r.hear(1, wire.Outlived)
	r.hear(2, wire.Outlived)
	if why := table.objection(r); why.Code != service.Retry || !why.InDoubt {
		t.Errorf("a cancel with a successor's key gets %v", why)
	}
}
