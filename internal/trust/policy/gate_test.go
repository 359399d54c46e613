package policy_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

type edit = func(*policy.Rules)

// amended is a cluster in which operator i+1 has made the ith edit.
func amended(tb testing.TB, edits ...edit) *fixture.Cluster {
	c := fixture.Seeded(1)
	for i, edit := range edits {
		if err := c.Amend(ident.Party(i+1), edit); err != nil {
			tb.Fatal(err)
		}
	}
	return c
}

func gateAmong(c *fixture.Cluster, p ident.Party) *policy.Gate {
	return c.Gate(p).Among(c.Manifest, c.Policies)
}

func revoke(r *policy.Rules)  { r.Clients = nil }
func narrow(r *policy.Rules)  { r.Clients[0].Use = []string{"cards"} }
func disable(r *policy.Rules) { r.Disabled = []ident.Key{disabled} }

func guard(group string, approver *secret.Client) edit {
	return func(r *policy.Rules) {
		r.Clients[0].Approvers = append(r.Clients[0].Approvers, policy.Approver{Group: group, Key: approver.Public()})
	}
}

func TestAPartyRefusesWhatFourPoliciesForbid(t *testing.T) {
	guarded := guard("retail", stranger.Client)
	for name, c := range map[string]struct {
		edits        []edit
		first, last  policy.Cause
		othersSigned bool // another key, of the group cards
	}{
		"three revoke":     {[]edit{revoke, revoke, revoke}, policy.Unlisted, policy.Allowed, true},
		"four revoke":      {[]edit{revoke, revoke, revoke, revoke}, policy.Unlisted, policy.NoGroup, false},
		"four deny":        {[]edit{narrow, narrow, narrow, narrow}, policy.NoGroup, policy.NoGroup, true},
		"three disable":    {[]edit{disable, disable, disable}, policy.Disabled, policy.Allowed, true},
		"four disable":     {[]edit{disable, disable, disable, disable}, policy.Disabled, policy.Disabled, true},
		"three guard":      {[]edit{guarded, guarded, guarded}, policy.Unapproved, policy.Allowed, true},
		"four guard":       {[]edit{guarded, guarded, guarded, guarded}, policy.Unapproved, policy.Unapproved, true},
		"each its own way": {[]edit{narrow, revoke, disable, guarded}, policy.NoGroup, policy.Unapproved, true},
	} {
		cluster := amended(t, c.edits...)
		client, first, last := cluster.Client.ID(), gateAmong(cluster, 1), gateAmong(cluster, 7)
		for _, keys := range [][2]ident.Key{{disabled, disabled}, {disabled, other}, {other, disabled}} {
			judge := func(g *policy.Gate) policy.Cause {
				return g.MaySign(client, keys[0], keys[1], "retail", ident.Digest{}, nil)
			}
			if judge(first) != c.first || judge(last) != c.last {
				t.Errorf("%s: party 1 says %q and party 7 %q", name, judge(first), judge(last))
			}
		}
		if uses(last, client, other, "cards") != c.othersSigned {
			t.Errorf("%s: another key is judged wrongly", name)
		}
	}
}

func TestAPartyShowsAndMakesNoKeysWhereFourPoliciesForbidIt(t *testing.T) {
	blind := func(r *policy.Rules) { r.Clients[0].Use, r.Clients[0].Create = []string{"cards"}, []string{"cards"} }
	usesOnly := func(r *policy.Rules) { r.Clients[0].Create = nil }
	for name, c := range map[string]struct {
		edits       []edit
		sees, makes bool
	}{
		"three deny":        {[]edit{blind, blind, blind}, true, true},
		"four deny":         {[]edit{blind, blind, blind, blind}, false, false},
		"four revoke":       {[]edit{revoke, revoke, revoke, revoke}, false, false},
		"one lets it make":  {[]edit{blind, revoke, blind, narrow}, true, true},
		"four stop making":  {[]edit{blind, revoke, usesOnly, usesOnly}, true, false},
		"three stop making": {[]edit{usesOnly, usesOnly, usesOnly}, true, true},
	} {
		cluster := amended(t, c.edits...)
		gate, client := gateAmong(cluster, 7), cluster.Client.ID()
		if sees, makes := gate.MaySee(client, "retail"), gate.MayCreate(client, "retail"); sees != c.sees || makes != c.makes {
			t.Errorf("%s: party 7 lets the client see keys: %t, and make them: %t", name, sees, makes)
		}
	}
}

func TestTakingUpAPeersPolicyCostsTheSameWhateverItHolds(t *testing.T) {
	groups := make([]string, 5000)
	for i := range groups {
		groups[i] = fmt.Sprint("customer-", i)
	}
	long := amended(t, func(r *policy.Rules) { r.Clients[0].Guard(groups, stranger.Client.Public()) })
	work := func(c *fixture.Cluster) float64 {
		gate := c.Gate(7)
		return testing.AllocsPerRun(1, func() { gate.Among(c.Manifest, c.Policies) })
	}
	if much, little := work(long), work(amended(t)); much > 2*little {
		t.Errorf("%v allocations for a long policy, and %v for a short one", much, little)
	}
	gate := gateAmong(long, 1)
	for _, group := range groups {
		if uses(gate, long.Client.ID(), other, group) || !uses(gate, long.Client.ID(), other, group+"x") {
			t.Fatalf("the approver of %s is not found, or is taken for another group's", group)
		}
	}
}

func TestAnApproverMustApproveEachRequest(t *testing.T) {
	general, special := stranger.Client, fixture.Seeded(3).Client
	c := amended(t, func(r *policy.Rules) { guard(policy.AnyGroup, general)(r); guard("treasury", special)(r) })
	gate, client, request := gateAmong(c, 1), c.Client.ID(), ident.Digest{7}
	tag := func(by *secret.Client, d ident.Digest, party int) *ident.Tag {
		var tags ident.Tags
		approval.NewTagger(by, c.Manifest).Tags(d, &tags)
		return &tags[party-1]
	}
	second := approval.Second(client, request)
	for name, x := range map[string]struct {
		group string
		tag   *ident.Tag
		want  policy.Cause
	}{
		"the approver of every group": {"retail", tag(general, second, 1), policy.Allowed},
		"the group's own approver":    {"treasury", tag(special, second, 1), policy.Allowed},
		"no tag":                      {"retail", nil, policy.Unapproved},
		"another group's approver":    {"treasury", tag(general, second, 1), policy.Unapproved},
		"the client itself":           {"retail", tag(c.Client, second, 1), policy.Unapproved},
		"another party's tag":         {"retail", tag(general, second, 2), policy.Unapproved},
		"a tag to sign":               {"retail", tag(general, request, 1), policy.Unapproved},
		"another request":             {"retail", tag(general, approval.Second(client, ident.Digest{8}), 1), policy.Unapproved},
		"another client's request":    {"retail", tag(general, approval.Second(special.ID(), request), 1), policy.Unapproved},
	} {
		if got := gate.MaySign(client, other, other, x.group, request, x.tag); got != x.want {
			t.Errorf("%s: %v", name, got)
		}
	}
	if gate.MayRead(client, other, other, "retail") != policy.Allowed {
		t.Error("reading needs the approver")
	}
	if gate.MayRead(general.ID(), other, other, "retail") == policy.Allowed || gate.Approved(general.ID(), request, *tag(general, request, 1)) {
		t.Error("the approver may use the keys")
	}
}

func TestAnApproverIsSignedAndChangesNoOtherPolicy(t *testing.T) {
	c := amended(t, guard("retail", stranger.Client))
	guarded, plain := c.Policies[0], c.Policies[1]
	if !bytes.HasPrefix(plain.Bytes(), []byte("oncesig policy v1\x00")) || !bytes.HasPrefix(guarded.Bytes(), []byte("oncesig policy v2\x00")) {
		t.Error("the format does not tell whether a policy has an approver")
	}
	text := string(guarded.Text())
	if read, err := policy.ParseText(c.Manifest, 1, []byte(text)); err != nil || read.Edition() != guarded.Edition() {
		t.Fatalf("%v for\n%s", err, text)
	}
	without, _, _ := strings.Cut(text, "[[client.approver]]")
	for _, forged := range []string{without, strings.Replace(text, "'retail'", "'cards'", 1)} {
		if _, err := policy.ParseText(c.Manifest, 1, []byte(forged)); !errors.Is(err, policy.ErrSignature) {
			t.Errorf("%v for\n%s", err, forged)
		}
	}
	if err := c.Amend(2, guard("retail", c.Client)); !errors.Is(err, policy.ErrInvalid) {
		t.Errorf("a client as its own approver: %v", err)
	}
}

func TestAnUnreadablePolicyIsKeptAndForbidsEverything(t *testing.T) {
	c := fixture.Seeded(1)
	id := c.Manifest.Cluster().ID
	for p := range ident.Party(4) {
		body := binary.AppendUvarint(slices.Concat([]byte("oncesig policy v9\x00"), id[:], []byte{byte(p + 1)}), 300)
		body = append(body, "rules of a later release"...)
		signed := append(body, ed25519.Sign(c.Admins[p].Key(), body)...)
		s, err := policy.Parse(c.Manifest, p+1, signed)
		if err != nil || s.Version() != 300 || !errors.Is(s.Unreadable(), policy.ErrUnreadable) || !bytes.Equal(s.Bytes(), signed) {
			t.Fatalf("party %d's: %v", p+1, err)
		}
		c.Policies[p] = s
		if uses(gateAmong(c, 1), c.Client.ID(), other, "retail") || uses(gateAmong(c, 7), c.Client.ID(), other, "retail") != (p < 3) {
			t.Errorf("with %d unreadable policies the client is judged wrongly", p+1)
		}
	}
}

func TestOnlyAPolicyThatTakesSomethingAwayNarrows(t *testing.T) {
	wide := fixture.Seeded(1).Policies[0]
	for name, edit := range map[string]edit{"revoke": revoke, "deny": narrow, "disable": disable, "guard": guard("retail", stranger.Client)} {
		if s := amended(t, edit).Policies[0]; !s.Narrows(wide) || s.Narrows(s) || name != "guard" && wide.Narrows(s) {
			t.Errorf("%s is judged wrongly", name)
		}
	}
}

func TestJudgingAllocatesNothing(t *testing.T) {
	c := amended(t, disable, narrow)
	gate, client := gateAmong(c, 7), c.Client.ID()
	if n := testing.AllocsPerRun(100, func() { uses(gate, client, other, "retail") }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkMaySign(b *testing.B) {
	many := func(r *policy.Rules) {
		for i := range 60_000 {
			r.Disabled = append(r.Disabled, ident.Key{0xff, byte(i), byte(i >> 8)})
		}
	}
	for name, edit := range map[string]edit{"plain": func(*policy.Rules) {}, "60000 disabled": many, "approver": guard("retail", stranger.Client)} {
		c := amended(b, slices.Repeat([]func(*policy.Rules){edit}, 7)...)
		gate, client, tag := gateAmong(c, 7), c.Client.ID(), new(ident.Tag)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				gate.MaySign(client, other, other, "retail", ident.Digest{}, tag)
			}
		})
	}
}

// There are more clients than a gate remembers, so some take the place of others.
func TestOneClientsStandingIsNotAnothers(t *testing.T) {
	var rules policy.Rules
	for i := range 1100 {
		key := secret.ClientKey{byte(i), byte(i >> 8), 9}
		rules.Clients = append(rules.Clients, policy.Client{Name: fmt.Sprint("client-", i), Key: key, Use: []string{fmt.Sprint("group-", i%2)}})
	}
	clients := slices.Clone(rules.Clients)
	gate := policy.NewGate(sign(t, rules), cluster.Parties[0])
	for i, c := range clients {
		if got := uses(gate, c.Key.ID(), other, "group-0"); got != (i%2 == 0) {
			t.Fatalf("client %d may use the group: %t", i, got)
		}
	}
}
