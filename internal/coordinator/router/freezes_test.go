package router

import (
	"testing"

	"keelway.example/oncesig/internal/coordinator/freezing"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestARemovedCellIsNotAskedAboutFreezes(t *testing.T) {
	r, listing := idleRouter(t)
	r.Adopt(listing(0, 1))
	r.Adopt(listing(1))
	v := r.view.Load()
	asked, err := inAnyCell(t.Context(), v, service.Approval{}, func(d *freezing.Desk, _ *freezing.Call, done func(*freezing.Desk, *service.Refusal)) {
		done(d, nil)
	})
	if err != nil || asked != v.find(1).machine.Freezing() {
		t.Errorf("the answer is not the listed cell's: %v", err)
	}
}
