package policy_test

import (
	"reflect"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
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
			rules, err := policy.Carry(c.Manifest.Cluster(), 7, p[0], p[1], p[2], p[4], p[5], p[6])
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
	if _, err := policy.Carry(cluster.Manifest.Cluster(), 1, p[0], p[0], p[1], p[1], p[2]); err == nil {
		t.Error("three were enough")
	}
}

func TestCarryingTakesEachOperatorsLatestPolicy(t *testing.T) {
	c := amended(t, revoke, revoke, revoke, revoke)
	stale := fixture.Seeded(1).Policies
	for _, policies := range [][]*policy.Signed{slices.Concat(stale, c.Policies), slices.Concat(c.Policies, stale)} {
		if rules, err := policy.Carry(c.Manifest.Cluster(), 7, policies...); err != nil || len(rules.Clients) > 0 {
			t.Errorf("carried %+v, %v", rules, err)
		}
	}
}

func TestASuccessorDropsAnApproverOnlyIfFourPoliciesDo(t *testing.T) {
	risk, second := stranger.Client, fixture.Seeded(3).Client
	all, retail, rival := guard(policy.AnyGroup, risk), guard("retail", risk), guard("retail", second)
	for name, x := range map[string]struct {
		edits         []edit
		like          ident.Party
		retail, cards *secret.Client
	}{
		"three name one":               {[]edit{retail, retail, retail}, 7, nil, nil},
		"its model names one":          {[]edit{retail}, 1, risk, nil},
		"four name one":                {[]edit{retail, retail, retail, retail}, 7, risk, nil},
		"four name one for all":        {[]edit{all, all, all, all}, 7, risk, risk},
		"four name one in two ways":    {[]edit{all, all, retail, retail}, 7, risk, nil},
		"three name one, and one left": {[]edit{retail, retail, retail, revoke}, 7, risk, nil},
		"its model names another":      {[]edit{retail, retail, retail, retail, rival}, 5, risk, nil},
	} {
		c := amended(t, x.edits...)
		rules, err := policy.Carry(c.Manifest.Cluster(), x.like, c.Policies...)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for group, want := range map[string]*secret.Client{"retail": x.retail, "cards": x.cards} {
			if got, needed := rules.Clients[0].ApproverFor(group); needed != (want != nil) || needed && got != want.Public() {
				t.Errorf("%s: for %s it carried %+v", name, group, rules.Clients[0].Approvers)
			}
		}
	}
	c := amended(t, retail, retail, retail, rival, rival, rival, revoke)
	if rules, err := policy.Carry(c.Manifest.Cluster(), 1, c.Policies...); err == nil {
		t.Errorf("where nothing could sign it carried %+v", rules)
	}
}

func TestASuccessorsPolicyMustUpholdEachKindOfRevocation(t *testing.T) {
	approver := fixture.Seeded(2).Client.Public()
	for what, takeAway := range map[string]func(*policy.Rules){
		"a client":         func(r *policy.Rules) { r.Clients = nil },
		"a group":          func(r *policy.Rules) { r.Clients[0].Use = []string{"a"} },
		"creation":         func(r *policy.Rules) { r.Clients[0].Create = []string{"a"} },
		"a key":            func(r *policy.Rules) { r.Disabled = []ident.Key{disabled} },
		"signing alone":    func(r *policy.Rules) { r.Clients[0].Guard([]string{"*"}, approver) },
		"the same, in one": func(r *policy.Rules) { r.Clients[0].Guard([]string{"a"}, approver) },
	} {
		c := fixture.Seeded(1)
		stale := c.Policies[6]
		for p := range c.Manifest.Cluster().Everyone().All() {
			if err := c.Amend(p, takeAway); err != nil {
				t.Fatal(err)
			}
			gate := c.Gate(7).Among(c.Manifest, c.Policies)
			if err := gate.Upheld(stale); (err == nil) != (p < 4) {
				t.Errorf("once %d have revoked %s, an earlier policy gives %v", p, what, err)
			}
			if err := gate.Upheld(c.Policies[0]); err != nil {
				t.Errorf("once %d have revoked %s, a revoker's policy gives %v", p, what, err)
			}
		}
	}
}

func TestOnlyEnoughOthersShowThatAGrantIsNew(t *testing.T) {
	c := amended(t, revoke, revoke, revoke, revoke)
	e := policy.Earlier{Carried: c.Policies[6]}
	if e.Narrow(c.Policies[1:6], 4) != nil || e.Narrow(c.Policies[:3], 4) != nil {
		t.Error("three are enough")
	}
	narrowed := e.Narrow(c.Policies[:6], 4)
	if narrowed == nil {
		t.Fatal("four are not enough")
	}
	read, err := policy.ParseCarried(c.Manifest, 7, narrowed.Bytes())
	if err != nil || read.Unreadable() != nil || read.Client(c.Client.ID()) != nil {
		t.Errorf("it is read back as %+v, %v", read, err)
	}
	if _, err := policy.Parse(c.Manifest, 7, narrowed.Bytes()); err == nil {
		t.Error("it passes for a signed policy")
	}
}
