package policy_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// tightenings has, for each field of a policy, a change to it that forbids more.
var tightenings = map[string]struct {
	restriction bool // it forbids by being there, unlike a right
	change      func(*policy.Rules)
}{
	"Use":        {false, func(r *policy.Rules) { r.Clients[0].Use = nil }},
	"Create":     {false, func(r *policy.Rules) { r.Clients[0].Create = nil }},
	"Read":       {false, func(r *policy.Rules) { r.Clients[0].Read = nil }},
	"Own":        {false, func(r *policy.Rules) { r.Clients[0].Own = nil }},
	"Approvers":  {true, func(r *policy.Rules) { r.Clients[0].Guard([]string{"a"}, stranger.Client.Public()) }},
	"MaxKeys":    {true, func(r *policy.Rules) { r.Clients[0].MaxKeys = 5 }},
	"MaxFreezes": {true, func(r *policy.Rules) { r.Clients[0].MaxFreezes = 5 }},
	"Disabled":   {true, func(r *policy.Rules) { r.Disabled = []ident.Key{disabled} }},
}

func grantAll(r *policy.Rules) {
	c := r.Add("shop", cluster.Client.Public())
	_ = c.Copy(policy.Client{}) // as add-client does
	c.Use, c.Create, c.Read, c.Own = []string{"a"}, []string{"b"}, []string{"c"}, []string{"d"}
}

func tightened(change func(*policy.Rules)) (r policy.Rules) {
	grantAll(&r)
	change(&r)
	return r
}

func TestEveryFieldOfAPolicyIsARightOrARestriction(t *testing.T) {
	// Quarantines and imports name things of one epoch, and the rest only hold or name the others.
	apart := []string{"Quarantined", "Imports", "Clients", "Tenancy", "Name", "Key"}
	for _, field := range slices.Concat(reflect.VisibleFields(reflect.TypeFor[policy.Rules]()), reflect.VisibleFields(reflect.TypeFor[policy.Client]())) {
		if _, listed := tightenings[field.Name]; !listed && !slices.Contains(apart, field.Name) {
			t.Errorf("%s is not in tightenings, so nothing shows that it is carried, compared and kept", field.Name)
		}
	}
}

func TestASuccessorAllowsNothingThatFourOldPoliciesForbid(t *testing.T) {
	for name, x := range tightenings {
		c := fixture.Seeded(1)
		next, err := c.Succeed(rand.NewChaCha8([32]byte{9}), 2, 3, 0b11110)
		if err != nil {
			t.Fatal(err)
		}
		loose, tight := sign(t, tightened(func(*policy.Rules) {})).Rules(), sign(t, tightened(x.change)).Rules()
		for strict, want := range map[ident.Party]policy.Rules{3: loose, 4: tight} {
			for p := range c.Manifest.Cluster().Everyone().All() {
				if err := c.Amend(p, func(r *policy.Rules) { *r = map[bool]policy.Rules{false: loose, true: tight}[p <= strict] }); err != nil {
					t.Fatal(err)
				}
			}
			if carried, err := policy.Carry(c.Manifest.Cluster(), 7, c.Policies...); err != nil || !reflect.DeepEqual(carried, want) {
				t.Errorf("%s, tightened by %d: carried %+v, %v", name, strict, carried, err)
			}
			gate := policy.NewGate(c.Policies[0], c.Parties[0]).Among(c.Manifest, c.Policies)
			upheld := func(r policy.Rules) bool {
				shown, err := policy.Sign(next.Manifest, next.Admins[0], 1, r)
				if err != nil {
					t.Fatal(err)
				}
				return gate.Upheld(shown) == nil
			}
			if !upheld(tight) || upheld(loose) != (strict < 4) {
				t.Errorf("%s, tightened by %d: the tight policy passes: %t, the loose one: %t", name, strict, upheld(tight), upheld(loose))
			}
		}
	}
}

func TestRestrictionsOutlastALostPolicyAndARevocation(t *testing.T) {
	for name, x := range tightenings {
		lost, revoked := tightened(x.change).Guards(), tightened(x.change)
		if err := revoked.Revoke("shop"); err != nil {
			t.Fatal(err)
		}
		for how, r := range map[string]policy.Rules{"a loss": lost, "a revocation": revoked} {
			r = sign(t, r).Rules()
			if slices.ContainsFunc(r.Clients, func(c policy.Client) bool { return !c.Revoked() }) {
				t.Errorf("%s: rights are left after %s: %+v", name, how, r)
			}
			grantAll(&r)
			if x.restriction && !reflect.DeepEqual(sign(t, r).Rules(), sign(t, tightened(x.change)).Rules()) {
				t.Errorf("%s is gone after %s: %+v", name, how, r)
			}
		}
	}
}

func TestARaisedLimitIsNotTakenFromAnOldCopy(t *testing.T) {
	raised := tightened(func(r *policy.Rules) { r.Clients[0].MaxFreezes = policy.DefaultMaxFreezes + 1 })
	if guards := raised.Guards(); len(guards.Clients) > 0 {
		t.Errorf("it kept %+v", guards)
	}
}

func TestARevokedClientGoesWithItsLastLimit(t *testing.T) {
	r := tightened(tightenings["MaxKeys"].change)
	if err := r.Revoke("shop"); err != nil || len(r.Clients) != 1 {
		t.Fatalf("%+v, %v", r, err)
	}
	c := &r.Clients[0]
	if err := r.Restrict(c, func() error { c.MaxKeys = 0; return nil }); err != nil || len(r.Clients) > 0 {
		t.Errorf("%+v, %v", r, err)
	}
}

func TestAClientThatSignsCannotBeMadeAReaderOfEveryGroup(t *testing.T) {
	c := policy.Client{Use: []string{"a"}}
	if c.AllowReading([]string{policy.AnyGroup}) == nil {
		t.Error("it passes for read-only, and still signs")
	}
}
