package freezes

import (
	"errors"
	"testing"

	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestAThawThatIsRepeatedIsChargedAndAuditedOnce(t *testing.T) {
	c := newCell(t)
	n := c.nodes[0]
	all := make([]any, freeze.MaxItems)
	for i := range all {
		all[i] = i
	}
	c.make(c.freezing(1))
	thaw := c.thawing(all...)
	n.auditErr = errors.New("broken")
	c.expect(c.ask(n, thaw), wire.FreezeLater, "broken")
	c.expect(c.ask(n, thaw), wire.FreezeLater, "broken")
	n.auditErr = nil
	c.expect(c.ask(n, thaw), wire.FreezeDone, "")
	n.auditErr = errors.New("it was audited again")
	for range 2*policy.DefaultMaxFreezes/freeze.MaxItems + 1 {
		c.expect(c.ask(n, thaw), wire.FreezeDone, "")
	}
}
