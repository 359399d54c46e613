package freezes

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/protocol/event"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestTheAuditEndsWithAFreezeThatWasCertifiedBeforeAThaw(t *testing.T) {
	c := newCell(t)
	n := c.nodes[0]
	var got []event.Kind
	n.cfg.Audit = func(done func(error), events ...event.Event) {
		if events[0].Client == c.Client.ID() {
			got = append(got, events[0].Kind)
		}
		done(nil)
	}
	c.make(c.freezing(1))
	c.make(c.thawing(1))
	c.make(c.freezing(1))
	spare := c.certify(c.freezing(1))
	c.make(c.thawing(1))
	for range 2 {
		c.expect(c.store(n, spare), wire.FreezeDone, "")
	}
	if want := []event.Kind{event.Freeze, event.Thaw, event.Freeze, event.Freeze, event.Thaw, event.Freeze}; !slices.Equal(got, want) {
		t.Errorf("the events are %v, not %v", got, want)
	}
}
