package jobs

import (
	"context"
	"testing"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/freeze"
)

// deniedMeanwhile finds a key in each of two groups, and has lost one of them by the next question.
type deniedMeanwhile struct{ Parties }

func (deniedMeanwhile) FindAll(context.Context, service.FindKeys) ([]service.Finding, error) {
	return []service.Finding{{Key: service.KeyInfo{Group: "retail"}}, {Key: service.KeyInfo{Group: "trial"}}}, nil
}

func (deniedMeanwhile) Freezes(_ context.Context, q freeze.Query) (freeze.States, error) {
	if q.Group == "trial" {
		return nil, &service.Refusal{Code: service.Denied}
	}
	return make(freeze.States, len(q.Targets)), nil
}

func TestAGroupsRefusalIsNoOthers(t *testing.T) {
	g := &Gateway{parties: deniedMeanwhile{}}
	found, err := g.findUnfrozen(t.Context(), service.FindKeys{Readable: make([]service.GetKey, 2)})
	if err != nil || found[0].Refusal != nil || found[1].Refusal == nil || found[1].Refusal.Code != service.Denied {
		t.Errorf("got %+v and %v", found, err)
	}
}
