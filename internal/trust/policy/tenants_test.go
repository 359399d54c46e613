package policy_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestASuccessorKeepsOnlyTheOwnersAndReadersOfFourPolicies(t *testing.T) {
	c := fixture.Seeded(1)
	agreed := policy.Tenancy{Read: []string{"a"}, Own: []string{"b"}, MaxKeys: 7, MaxFreezes: 8}
	for p := ident.Party(1); p <= 7; p++ {
		err := c.Amend(p, func(r *policy.Rules) {
			client := &r.Clients[0]
			client.Use = nil
			if p <= 4 {
				client.Tenancy = agreed
			}
			if p <= 3 {
				client.Read = []string{"a", "c"}
				client.Own = []string{"b", "c"}
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	reread, err := policy.ParseText(c.Manifest, 4, c.Policies[3].Text())
	if err != nil || !reflect.DeepEqual(reread.Rules().Clients[0].Tenancy, agreed) {
		t.Fatalf("the file does not keep the rights: %v", err)
	}
	carried, err := policy.Carry(c.Manifest.Cluster(), 1, c.Policies...)
	if err != nil || !reflect.DeepEqual(carried.Clients[0].Tenancy, agreed) {
		t.Fatalf("carried %+v, %v", carried, err)
	}
	next, err := c.Succeed(rand.NewChaCha8([32]byte{9}), 2, 3, 0b11110)
	if err != nil {
		t.Fatal(err)
	}
	gate := policy.NewGate(c.Policies[0], c.Parties[0]).Among(c.Manifest, c.Policies)
	if id := c.Client.ID(); gate.Owns(id, "c") || !gate.Owns(id, "b") || gate.MayLookUp(id, ident.Key{}, ident.Key{}, "c") == policy.Allowed {
		t.Error("a party does not go by four policies")
	}
	for i, rights := range []policy.Tenancy{agreed, {Read: []string{"c"}}, {Own: []string{"c"}}} {
		rights.MaxKeys, rights.MaxFreezes = agreed.MaxKeys, agreed.MaxFreezes
		carried.Clients[0].Tenancy = rights
		shown, err := policy.Sign(next.Manifest, next.Admins[0], 1, carried)
		if err != nil || (gate.Upheld(shown) == nil) != (i == 0) {
			t.Errorf("%+v: %v, %v", rights, err, gate.Upheld(shown))
		}
	}
}
