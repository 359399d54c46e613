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

func TestASuccessorObeysTheLimitsThatItsPredecessorHasLoweredSince(t *testing.T) {
	limit := func(keys, freezes int) edit {
		return func(r *policy.Rules) {
			r.Clients[0].Tenancy = policy.Tenancy{Own: []string{"a"}, MaxKeys: keys, MaxFreezes: freezes}
		}
	}
	next, same := amended(t, limit(0, 50)), limit(0, 50)
	for _, c := range []struct {
		old           *fixture.Cluster
		keys, freezes int
	}{
		{amended(t, limit(1, 2), limit(1, 2), limit(1, 2), same, same, same, same), 0, 50},
		{amended(t, limit(1, 2), limit(1, 2), limit(1, 2), limit(3, 4), same, same, same), 3, 4},
	} {
		gate, id := gateAmong(next, 1).After(policy.Earlier{Held: c.old.Policies, Revokers: 4, Carried: next.Policies[0]}), next.Client.ID()
		entry, caps := gate.Entry(id), gate.Caps(id)
		if entry.MaxKeys != c.keys || entry.FreezeLimit() != c.freezes || c.keys > 0 && caps[0] != entry {
			t.Errorf("the limits are %+v, and not %d and %d", entry.Tenancy, c.keys, c.freezes)
		}
	}
}
