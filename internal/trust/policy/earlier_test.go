package policy_test

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestASuccessorRefusesWhatItsPredecessorHasRevokedSince(t *testing.T) {
	next := fixture.Seeded(1)
	for name, c := range map[string]struct {
		takeAway edit
		cause    policy.Cause
	}{
		"a client":  {revoke, policy.NoGroup},
		"a group":   {narrow, policy.NoGroup},
		"a key":     {disable, policy.Disabled},
		"approvals": {guard("retail", stranger.Client), policy.Unapproved},
	} {
		three, four := amended(t, c.takeAway, c.takeAway, c.takeAway), amended(t, c.takeAway, c.takeAway, c.takeAway, c.takeAway)
		for how, then := range map[string]struct {
			policy.Earlier
			binds bool
		}{
			"three take away":               {policy.Earlier{Held: three.Policies, Revokers: 4, Carried: next.Policies[0]}, false},
			"four take away":                {policy.Earlier{Held: four.Policies, Revokers: 4, Carried: next.Policies[0]}, true},
			"the new operator alone grants": {policy.Earlier{Held: four.Policies, Revokers: 4, Carried: four.Policies[0]}, false},
		} {
			want := policy.Allowed
			if then.binds {
				want = c.cause
			}
			if got := gateAmong(next, 1).After(then.Earlier).MaySign(next.Client.ID(), disabled, disabled, "retail", ident.Digest{}, nil); got != want {
				t.Errorf("%s %s: %q", how, name, got)
			}
			if err := then.Upheld(next.Policies[0]); (err != nil) != then.binds {
				t.Errorf("%s %s: a retirement gets %v", how, name, err)
			}
		}
	}
}
