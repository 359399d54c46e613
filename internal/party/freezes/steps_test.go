package freezes

import (
	"fmt"
	"testing"

	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestFreezesThatAreCertifiedAtOnceKeepWithinTheLimit(t *testing.T) {
	const limit = 4
	c := newCell(t)
	c.grant(policy.Tenancy{Own: []string{"a"}, MaxFreezes: limit})
	certified, next := 0, 0
	for path := range 3 * limit { // each asks the parties in turn, from where the last stopped
		ch, signers := c.freezing(path), 0
		for asked := 0; asked < len(c.nodes) && signers < c.Manifest.Threshold; asked, next = asked+1, next+1 {
			if c.ask(c.nodes[next%len(c.nodes)], ch).Verdict == wire.FreezeDone {
				signers++
			}
		}
		if signers == c.Manifest.Threshold {
			certified++
		}
	}
	if certified < limit || certified > limit*7/4 {
		t.Errorf("%d are certified, which is beyond the stated bounds", certified)
	}
	var fault error
	if certified > limit {
		fault = fmt.Errorf("%d are certified under a limit of %d", certified, limit)
	}
	known.Bug(t, "concurrent-freezes-pass-limit", fault)
}
