package policy_test

import (
	"reflect"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// Operators 1 to 4 take something away. Then 4 leaves, and its replacement starts from 7's policy.
func TestARevocationOutlastsARevokersDeparture(t *testing.T) {
	groups := func(names ...string) []string { return names }
	before := func(c *fixture.Cluster) policy.Rules {
		return policy.Rules{Clients: []policy.Client{{Name: "c", Key: c.Client.Public(), Use: groups("*"), Create: groups("a", "b")}}}
	}
	for what, takeAway := range map[string]func(*policy.Rules){
		"a client": func(r *policy.Rules) { r.Clients = nil },
		"a group":  func(r *policy.Rules) { r.Clients[0].Use = groups("a") },
		"creation": func(r *policy.Rules) { r.Clients[0].Create = groups("b") },
		"a key":    func(r *policy.Rules) { r.Disabled = []ident.Key{disabled} },
	} {
		c := fixture.Seeded(1)
		amend := func(p ident.Party, edit func(*policy.Rules)) {
			if err := c.Amend(p, edit); err != nil {
				t.Fatal(err)
			}
		}
		expect := func(like ident.Party, why string) {
			p := c.Policies
			rules, err := policy.Carry(c.Manifest.Cluster(), p[6], p[0], p[1], p[2], p[4], p[5], p[6])
			if err != nil || !reflect.DeepEqual(rules, p[like-1].Rules()) {
				t.Errorf("%s %s: carried %+v, %v", why, what, rules, err)
			}
		}
		for p := range c.Manifest.Cluster().Everyone().All() {
			amend(p, func(r *policy.Rules) { *r = before(c) })
		}
		amend(1, takeAway)
		amend(2, takeAway)
		expect(7, "two denied")
		amend(3, takeAway)
		amend(4, takeAway)
		expect(1, "four denied")
	}
}

func TestCarryingNeedsThePoliciesOfFourOperators(t *testing.T) {
	p := cluster.Policies
	if _, err := policy.Carry(cluster.Manifest.Cluster(), p[0], p[0], p[1], p[1], p[2]); err == nil {
		t.Error("three were enough")
	}
}
