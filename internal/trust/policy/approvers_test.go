package policy_test

import (
	"errors"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// guardedClient has one client, which needs an approver for one group.
func guardedClient(group string, use ...string) policy.Rules {
	var rules policy.Rules
	c := rules.Add("payments", cluster.Client.Public())
	c.Allow(use, false)
	c.Guard([]string{group}, stranger.Client.Public())
	return rules
}

func TestANewClientSkipsNoApprover(t *testing.T) {
	newcomer := fixture.Seeded(3).Client.Public()
	for name, c := range map[string]struct {
		earlier policy.Rules
		group   string
		skips   bool
	}{
		"the guarded group":                    {guardedClient("a", "a", "b"), "a", true},
		"every group":                          {guardedClient("a", "a", "b"), "*", true},
		"a group that needs none":              {guardedClient("a", "a", "b"), "b", false},
		"a group under the approver for all":   {guardedClient("*", "a"), "a", true},
		"another tenant's group":               {guardedClient("*", "a"), "b", false},
		"any group of a client that has all":   {guardedClient("*", "*"), "b", true},
		"a group that was just denied":         {guardedClient("a", "b"), "a", true},
		"any group that a revoked client had":  {guardedClient("*"), "b", true},
		"not the group of a revoked approver":  {guardedClient("a"), "b", false},
		"one guarded group of a client of all": {guardedClient("a", "*"), "a", true},
	} {
		earlier := sign(t, c.earlier)
		rules := earlier.Rules()
		added := rules.Add("new", newcomer)
		added.Allow([]string{c.group}, false)
		if err := rules.CheckGrants(earlier); errors.Is(err, policy.ErrSkipsApprover) != c.skips {
			t.Errorf("%s: %v", name, err)
		}
		added.Guard([]string{c.group}, stranger.Client.Public())
		if err := rules.CheckGrants(earlier); err != nil {
			t.Errorf("%s, with an approver: %v", name, err)
		}
	}
}

func TestARevokedClientIsUnlistedThoughItsApproverStays(t *testing.T) {
	rules := guardedClient("a", "a")
	if err := rules.Revoke("payments"); err != nil {
		t.Fatal(err)
	}
	revoked := sign(t, rules)
	id := cluster.Client.ID()
	if _, needed := revoked.Client(id).ApproverFor("a"); !needed {
		t.Error("its approver is gone")
	}
	var tags ident.Tags
	approval.NewTagger(cluster.Client, cluster.Manifest).Tags(ident.Digest{}, &tags)
	gate := policy.NewGate(revoked, cluster.Parties[0])
	if gate.Approved(id, ident.Digest{}, tags[0]) || gate.Untagged(id) != policy.Unlisted {
		t.Error("the party still knows it")
	}
}

func TestASuccessorKeepsARevokedClientsApproverAndNothingElse(t *testing.T) {
	var policies []*policy.Signed
	for i, admin := range cluster.Admins {
		rules := guardedClient("a")
		if i >= policy.Revokers(cluster.Manifest.Cluster()) {
			rules.Clients[0].Approvers = nil
			rules.Clients[0].Allow([]string{"a"}, false)
		}
		signed, err := policy.Sign(cluster.Manifest, admin, 1, rules)
		if err != nil {
			t.Fatal(err)
		}
		policies = append(policies, signed)
	}
	revoker, err := policy.Carry(cluster.Manifest.Cluster(), 1, policies...)
	if err != nil || len(revoker.Clients) != 1 || !revoker.Clients[0].Revoked() {
		t.Errorf("like a revoker: %+v, %v", revoker, err)
	}
	bystander, err := policy.Carry(cluster.Manifest.Cluster(), 7, policies...)
	if err != nil || len(bystander.Clients) != 0 {
		t.Errorf("like an operator who did not revoke: %+v, %v", bystander, err)
	}
}

func TestARevokedCardKeepsItsApproverWhenAnotherTakesItsName(t *testing.T) {
	rules := guardedClient("*", "a")
	if err := rules.Revoke("payments"); err != nil {
		t.Fatal(err)
	}
	heir := fixture.Seeded(3).Client.Public()
	rules.Add("payments", heir).Allow([]string{"b"}, false)
	rules = sign(t, rules).Rules()
	rules.Add("old", cluster.Client.Public()).Allow([]string{"a"}, false)
	signed := sign(t, rules)
	for _, id := range []ident.Client{heir.ID(), cluster.Client.ID()} {
		if _, needed := signed.Client(id).ApproverFor("a"); !needed {
			t.Errorf("%q needs no approver", signed.Client(id).Name)
		}
	}
}

func TestNoNameStopsARevocation(t *testing.T) {
	for _, name := range []string{"payments", "paid (revoked)", strings.Repeat("x", policy.MaxName)} {
		rules := guardedClient("a", "a")
		rules.Clients[0].Name = name
		rules.Add("payments (revoked)", fixture.Seeded(3).Client.Public()).Allow([]string{"b"}, false)
		if err := rules.Revoke(name); err != nil {
			t.Fatal(err)
		}
		if !sign(t, rules).Client(cluster.Client.ID()).Banned() {
			t.Errorf("%q is not revoked", name)
		}
	}
}
