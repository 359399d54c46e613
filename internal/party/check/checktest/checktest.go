// Package checktest is a policy and a set of keys, for testing what a checker serves.
package checktest

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// Gate approves the zero tag, and lets every client but one use every key.
type Gate struct{ Barred ident.Client }

// Approved implements check.Gate.
func (*Gate) Approved(_ ident.Client, _ ident.Digest, tag ident.Tag) bool { return tag == ident.Tag{} }

// Ordered implements check.Gate.
func (*Gate) Ordered(_ ident.Client, _ ident.Digest, stub []byte) bool {
	return [wire.StubSize]byte(stub) == [wire.StubSize]byte{}
}

// Untagged implements check.Gate.
func (*Gate) Untagged(ident.Client) policy.Cause { return policy.BadTag }

// MayRead implements check.Gate.
func (g *Gate) MayRead(client ident.Client, _, _ ident.Key, _ string, _ ...curve.Encoded) policy.Cause {
	if client == g.Barred {
		return policy.NoGroup
	}
	return policy.Allowed
}

// MayLookUp implements check.Gate.
func (g *Gate) MayLookUp(client ident.Client, key, child ident.Key, group string, _ ...curve.Encoded) policy.Cause {
	return g.MayRead(client, key, child, group)
}

// MaySign implements check.Gate.
func (g *Gate) MaySign(client ident.Client, key, child ident.Key, group string, _ ident.Digest, _ *ident.Tag, _ ...curve.Encoded) policy.Cause {
	return g.MayRead(client, key, child, group)
}

// DisablesAny implements check.Gate.
func (*Gate) DisablesAny() bool { return false }

// Stranger is the client that a new party bars, Missing the key that it lacks, and Cold one that is not in RAM.
var (
	Stranger = ident.Client{9}
	Missing  = ident.Key{0xff}
	Cold     = ident.Key{0xfe, 0xfe}
)

// Party has one share, which serves for every key.
type Party struct {
	Gate  check.Gate
	Share keys.Share
	// Lacking is its verdict on Missing.
	Lacking wire.Verdict
	// Loading has a function for each read of Cold, which ends that read.
	Loading []func(looked bool)
}

// New returns a party and its checker. The test may replace the gate.
func New() (*Party, *check.Checker) {
	p := &Party{Gate: &Gate{Stranger}, Lacking: wire.UnknownKey}
	p.Share.Bond = frost.NewBond(&p.Share.Secret, p.Share.Public)
	return p, check.New(check.Config{
		Secret: seal.Key{2}, Keys: p, Gate: func() check.Gate { return p.Gate },
		Explain: func(policy.Cause, ident.Client, ident.Key, ident.RequestID) {},
	})
}

// Expect implements check.Keys.
func (*Party) Expect(int, bool, func(int) *ident.Key) {}

// Find implements check.Keys.
func (p *Party) Find(key ident.Key) *keys.Share {
	if key == Missing || key == Cold {
		return nil
	}
	return &p.Share
}

// Load implements check.Keys.
func (p *Party) Load(ids []ident.Key, done func([]keys.Loaded)) {
	loaded := slices.Repeat([]keys.Loaded{{Absent: true}}, len(ids))
	for i, id := range ids {
		if share := p.Find(id); share != nil {
			loaded[i] = keys.Loaded{Share: share}
		}
	}
	if i := slices.Index(ids, Cold); i >= 0 {
		p.Loading = append(p.Loading, func(looked bool) {
			if loaded[i].Absent = false; looked {
				loaded[i].Share = &p.Share
			}
			done(loaded)
		})
		return
	}
	done(loaded)
}

// Missing implements check.Keys.
func (p *Party) Missing(key ident.Key) wire.Verdict {
	if key != Missing {
		return wire.Unsure
	}
	return p.Lacking
}

// Group implements check.Keys.
func (*Party) Group(*keys.Share) string { return "default" }
