package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

var riskCheck = fixture.Seeded(200).Client

func approverFor(tb testing.TB, c *fixture.Cluster) *Approver {
	a, err := NewApprover((*Identity)(line.NewIdentity(c.Manifest, riskCheck)), c.Client.ID().String()+"\n")
	if err != nil {
		tb.Fatal(err)
	}
	return a
}

func requestIn(c *fixture.Cluster) Request {
	id := ident.RequestID{Stamp: ident.Stamp{Cell: c.Manifest.FirstCell}, Name: "payout-1042"}
	return Request{ID: RequestID(id.String()), Key: KeyID{1}, Message: bytes.Repeat([]byte("x"), 250)}
}

// convinces fails the test unless each party of c takes a's approval of r, whose path is in form NFC.
func convinces(t *testing.T, a *Approver, c *fixture.Cluster, r Request, path string) {
	t.Helper()
	var tags ident.Tags
	given, err := a.Approve(r)
	id, idErr := ident.ParseRequestID(string(r.ID))
	if err := errors.Join(err, idErr, approval.ReadTags(&tags, c.Manifest, given)); err != nil {
		t.Fatal(err)
	}
	digest := approval.Sign(c.Manifest.Cluster().ID, id, ident.Key(r.Key), path, sha256.Sum256(r.Message))
	for i, party := range c.Parties {
		if err := c.Amend(party.Number, func(r *policy.Rules) {
			r.Clients[0].Approvers = []policy.Approver{{Group: policy.AnyGroup, Key: riskCheck.Public()}}
		}); err != nil {
			t.Fatal(err)
		}
		if cause := policy.NewGate(c.Policies[i], party).MaySign(c.Client.ID(), ident.Key(r.Key), ident.Key(r.Key), "any", digest, &tags[i]); cause != policy.Allowed {
			t.Errorf("party %d refuses: %v", party.Number, cause)
		}
	}
}

func TestAnApproverFollowsOnlyItsOwnChain(t *testing.T) {
	first := fixture.Seeded(1)
	a, succeed := approverFor(t, first), func(seed byte) *fixture.Cluster {
		next, err := first.Succeed(rand.NewChaCha8([32]byte{9, seed}), 4, 7, first.Manifest.Cluster().Everyone())
		if err != nil {
			t.Fatal(err)
		}
		return next
	}
	next, child := succeed(1), requestIn(first)
	child.Path = "cafe\u0301"
	convinces(t, a, first, child, "caf\u00e9")
	if a.Follow(fixture.Seeded(2).Manifest.Bytes()) == nil {
		t.Error("it follows another cluster")
	}
	if _, err := a.Approve(requestIn(next)); !errors.Is(err, ErrRetry) {
		t.Errorf("an ID of an unknown epoch: %v", err)
	}
	if err := errors.Join(a.Follow(next.Manifest.Bytes()), a.Follow(first.Manifest.Bytes())); err != nil {
		t.Fatal(err)
	}
	convinces(t, a, next, requestIn(next), "")
	convinces(t, a, first, requestIn(first), "")

	followed := a.Follow(succeed(2).Manifest.Bytes())
	if _, err := a.Approve(requestIn(next)); !errors.Is(followed, ErrDenied) || !errors.Is(err, ErrDenied) {
		t.Errorf("after a rival successor: %v, then %v", followed, err)
	}
}

func TestAnApproverRefusesWhatCouldNeverBeSigned(t *testing.T) {
	c := fixture.Seeded(1)
	for _, id := range []string{"", "payments", riskCheck.Public().String(), riskCheck.ID().String()} {
		if _, err := NewApprover((*Identity)(line.NewIdentity(c.Manifest, riskCheck)), id); err == nil {
			t.Errorf("%q passes for another client's ID", id)
		}
	}
	for _, r := range []Request{{ID: "payout-1042"}, {ID: requestIn(c).ID, Message: make([]byte, MaxMessage+1)}} {
		if _, err := approverFor(t, c).Approve(r); !errors.Is(err, ErrInvalid) {
			t.Errorf("%q with %d bytes: %v", r.ID, len(r.Message), err)
		}
	}
}

func BenchmarkApprove(b *testing.B) {
	c := fixture.Seeded(1)
	a, r := approverFor(b, c), requestIn(c)
	for b.Loop() {
		if _, err := a.Approve(r); err != nil {
			b.Fatal(err)
		}
	}
}
