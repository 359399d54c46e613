package policy_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

var (
	cluster, stranger = fixture.Seeded(1), fixture.Seeded(2)
	disabled, other   = ident.Key{0xd1, 0x5a}, ident.Key{2}
)

func sample() policy.Rules {
	return policy.Rules{
		Clients: []policy.Client{
			{Name: "payments", Key: cluster.Client.Public(), Use: []string{"retail", "cards", "retail"}, Create: []string{"fresh"}},
			{Name: `it's "weak"`, Key: secret.ClientKey{}, Use: []string{policy.AnyGroup}},
		},
		Disabled:    []ident.Key{disabled},
		Quarantined: []policy.Run{{0xf0, 0x4c}},
	}
}

func sign(tb testing.TB, rules policy.Rules) *policy.Signed {
	s, err := policy.Sign(cluster.Manifest, cluster.Admins[0], 7, rules)
	if err == nil {
		s, err = policy.ParseText(cluster.Manifest, 1, s.Text())
	}
	if err != nil {
		tb.Fatal(err)
	}
	return s
}

func uses(g *policy.Gate, client ident.Client, key ident.Key, group string) bool {
	return g.MaySign(client, key, key, group, ident.Digest{}, nil) == policy.Allowed
}

func TestAGateAllowsOnlyWhatThePolicySays(t *testing.T) {
	s, client, unknown := sign(t, sample()), cluster.Client.ID(), stranger.Client.ID()
	gate, weak := policy.NewGate(s, cluster.Parties[0]), secret.ClientKey{}.ID()
	var digest ident.Digest
	var tags, strangers ident.Tags
	approval.NewTagger(cluster.Client, cluster.Manifest).Tags(digest, &tags)
	approval.NewTagger(stranger.Client, cluster.Manifest).Tags(digest, &strangers)
	for name, allowed := range map[string]bool{
		"its own tag":        gate.Approved(client, digest, tags[0]),
		"its groups":         uses(gate, client, other, "retail") && uses(gate, client, other, "cards"),
		"creating":           gate.MayCreate(client, "fresh"),
		"seeing":             gate.MaySee(client, "fresh") && gate.MaySee(client, "cards"),
		"any group":          uses(gate, weak, other, "unheard of"),
		"a listed run's ban": s.Quarantines(ident.Incarnation{0xf0, 0x4c, 31: 1}),
	} {
		if !allowed {
			t.Errorf("denied: %s", name)
		}
	}
	for name, allowed := range map[string]bool{
		"another party's tag":      gate.Approved(client, digest, tags[1]),
		"another digest":           gate.Approved(client, ident.Digest{1}, tags[0]),
		"an unlisted client":       gate.Approved(unknown, digest, strangers[0]) || uses(gate, unknown, other, "retail") || gate.MaySee(unknown, "retail"),
		"a borrowed name":          gate.Approved(client, digest, strangers[0]),
		"a key of small order":     gate.Approved(weak, digest, ident.Tag{}),
		"a disabled key":           uses(gate, client, disabled, "retail") || uses(gate, weak, disabled, "retail"),
		"another group":            uses(gate, client, other, "Retail") || uses(gate, client, other, policy.AnyGroup) || gate.MaySee(client, ""),
		"using where it creates":   uses(gate, client, other, "fresh"),
		"creating where it uses":   gate.MayCreate(client, "retail"),
		"another party's policy":   uses(policy.NewGate(s, cluster.Parties[1]), client, other, "retail"),
		"another cluster's policy": uses(policy.NewGate(s, stranger.Parties[0]), client, other, "retail"),
		"another run's ban":        s.Quarantines(ident.Incarnation{0xf0, 0x4c, 7: 1}),
	} {
		if allowed {
			t.Errorf("allowed: %s", name)
		}
	}
}

func TestAHostCannotSupplyAPolicy(t *testing.T) {
	text := string(sign(t, sample()).Text())
	for _, edit := range [][2]string{
		{"version = 7", "version = 8"}, {"payments", "payment"}, {"retail", "*"}, {"fresh", "*"}, {"'d15a", "'d15b"}, {"'f04c", "'f04d"},
		{"use = ['*']", "create = ['*']"}, {cluster.Client.Public().String(), stranger.Client.Public().String()},
	} {
		if _, err := policy.ParseText(cluster.Manifest, 1, []byte(strings.Replace(text, edit[0], edit[1], 1))); !errors.Is(err, policy.ErrSignature) {
			t.Errorf("%s to %s: %v", edit[0], edit[1], err)
		}
	}
	if _, err := policy.ParseText(cluster.Manifest, 2, []byte(strings.Replace(text, "party = 1", "party = 2", 1))); !errors.Is(err, policy.ErrSignature) {
		t.Errorf("renumbered: %v", err)
	}
	for name, foreign := range map[string]*policy.Signed{"party": cluster.Policies[1], "cluster": stranger.Policies[0]} {
		if _, err := policy.ParseText(cluster.Manifest, 1, foreign.Text()); !errors.Is(err, policy.ErrForeign) {
			t.Errorf("another %s's: %v", name, err)
		}
		if _, err := policy.Parse(cluster.Manifest, 1, foreign.Bytes()); !errors.Is(err, policy.ErrSignature) {
			t.Errorf("another %s's, from a peer: %v", name, err)
		}
	}
	if _, err := policy.Sign(cluster.Manifest, stranger.Admins[0], 1, sample()); !errors.Is(err, secret.ErrCard) {
		t.Errorf("signing with a stranger's key: %v", err)
	}
}

func TestSpellingDoesNotVoidTheSignature(t *testing.T) {
	clean := sign(t, sample()).Text()
	retyped := strings.NewReplacer("\n", " \r\n\r\n", "d15a", "D15A", "'cards', 'retail'", `"retail", "cards"`).Replace(string(clean))
	s, err := policy.ParseText(cluster.Manifest, 1, []byte("\ufeff# a note\n"+retyped))
	if err != nil || !bytes.Equal(s.Text(), clean) {
		t.Fatalf("%v for\n%s", err, retyped)
	}
}

func TestAStoredPolicyStillReads(t *testing.T) {
	m, err := manifest.Load("../manifest/testdata/v1.toml")
	if err != nil {
		t.Fatal(err)
	}
	if s, err := policy.LoadAny(m, "testdata/v1.toml"); err != nil || s.Party() != 1 || s.Version() != 2 {
		t.Fatal(err)
	}
}

func TestARefusalNamesTheCause(t *testing.T) {
	for want, edit := range map[string]func(*policy.Rules){
		"two clients are named": func(r *policy.Rules) { r.Clients[1].Name = "payments" },
		"have the same key":     func(r *policy.Rules) { r.Clients[1].Key = r.Clients[0].Key },
		"1 to 128 bytes":        func(r *policy.Rules) { r.Clients[0].Name = "" },
		"printable":             func(r *policy.Rules) { r.Clients[0].Use[0] = "a\x1b[2J" },
		"end with a space":      func(r *policy.Rules) { r.Clients[0].Create[0] = "a " },
		"the limit is 2097152": func(r *policy.Rules) {
			for i := range 64 << 10 {
				r.Disabled = append(r.Disabled, ident.Key{byte(i), byte(i >> 8)})
			}
		},
	} {
		rules := sample()
		edit(&rules)
		if _, err := policy.Sign(cluster.Manifest, cluster.Admins[0], 1, rules); !errors.Is(err, policy.ErrInvalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzParseText(f *testing.F) {
	signed := sign(f, sample()).Text()
	f.Add(signed)
	f.Add(cluster.Policies[1].Text())
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := policy.ParseText(cluster.Manifest, 1, text); err == nil && !bytes.Equal(s.Text(), signed) {
			t.Fatalf("accepted what the operator never signed:\n%s", s.Text())
		}
	})
}

// Whatever an operator signs, even with tools of its own, is read safely or refused.
func FuzzParse(f *testing.F) {
	for _, s := range []*policy.Signed{sign(f, sample()), cluster.Policies[1], stranger.Policies[0]} {
		f.Add(s.Bytes()[:len(s.Bytes())-ed25519.SignatureSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := policy.Parse(cluster.Manifest, 1, body); err == nil {
			t.Fatal("accepted a policy with no signature")
		}
		s, err := policy.Parse(cluster.Manifest, 1, slices.Concat(body, ed25519.Sign(cluster.Admins[0].Key(), body)))
		if id := cluster.Manifest.Cluster().ID; err == nil && (s.Party() != 1 || s.Version() == 0 || !bytes.Contains(body, id[:])) {
			t.Fatalf("accepted\n%s", s.Text())
		}
	})
}

func BenchmarkGate(b *testing.B) {
	gate, client := policy.NewGate(sign(b, sample()), cluster.Parties[0]), cluster.Client.ID()
	b.ReportAllocs()
	for b.Loop() {
		gate.Approved(client, ident.Digest{}, ident.Tag{})
		uses(gate, client, other, "retail")
	}
}
