package requests

import (
	"runtime"
	"testing"
	"weak"

	"keelway.example/oncesig/internal/protocol/wire"
)

// No job runs, as when the disk hangs.
func TestAnAcknowledgementThatWaitsKeepsNoPublication(t *testing.T) {
	c := newClerk(t)
	c.Store.LimitBacklog(0)
	c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{c.outcomeOf("stored", nil)}})
	spared := &wire.Publish{Outcomes: []wire.Outcome{c.outcomeOf("spared", nil)}}
	outcome := weak.Make(&spared.Outcomes[0])
	c.Publish(first, spared)
	if runtime.GC(); outcome.Value() != nil {
		t.Error("a publication that the store had no room for is still in memory")
	}
	runtime.KeepAlive(c)
}
