package call

import (
	"testing"

	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestACancelThatMarkedNoSeatIsToldOfItsDoubt(t *testing.T) {
	if why := refusals[ballot.Unmarked]; why.Code != service.Retry || !why.InDoubt {
		t.Errorf("a cancel with a successor's key gets %v", why)
	}
}
