package check_test

import (
	"crypto/sha256"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/check/checktest"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/policy"
)

// Results on disk are found by their fingerprints, so those may never change.
func TestPrintsMadeTogetherAreThePlainHashes(t *testing.T) {
	_, c := checktest.New()
	subjects, hashes := make([]wire.Subject, ident.MaxName), make([]ident.Digest, ident.MaxName)
	for i := range subjects {
		subjects[i], hashes[i] = wire.Subject{Stamp: ident.PanelID{byte(i / 5)}, Name: strings.Repeat("n", i+1)}, ident.Digest{byte(i)}
	}
	checked := c.Check(make([]check.Row, len(subjects)), func(i int) check.Request {
		return check.Request{Subject: &subjects[i], MessageHash: &hashes[i], Tag: new(ident.Tag)}
	})
	for i, row := range checked.Rows {
		s := &subjects[i]
		name, digest := sha256.Sum256(append(c.Secret[:], s.Name...)), approval.Sign(c.Cluster, idOf(s), s.Key, "", hashes[i])
		request := approval.NewKey(c.Secret.Derive("request fingerprints")).Tag(digest)
		if row.Name != results.Name(name[:]) || row.Name != c.Name(s.Name) || row.Digest != digest || row.Request != results.Fingerprint(request[:]) {
			t.Fatalf("request %d has the row %+v", i, row)
		}
	}
}

func idOf(s *wire.Subject) ident.RequestID {
	return ident.RequestID{Stamp: ident.Stamp{Panel: s.Stamp}, Name: s.Name}
}

// strict takes the start of a digest for its tag, and demands the approver's tag {1}.
type strict struct{ checktest.Gate }

func (*strict) Approved(_ ident.Client, d ident.Digest, tag ident.Tag) bool {
	return tag == ident.Tag(d[:])
}

func (*strict) MaySign(_ ident.Client, _, _ ident.Key, _ string, _ ident.Digest, second *ident.Tag, _ ...curve.Encoded) policy.Cause {
	if second == nil || *second != (ident.Tag{1}) {
		return policy.Unapproved
	}
	return policy.Allowed
}

func one(c *check.Checker, r check.Request) *check.Checked {
	r.MessageHash = new(ident.Digest)
	return c.Check(make([]check.Row, 1), func(int) check.Request { return r })
}

func TestEachDeedTakesOnlyItsOwnTag(t *testing.T) {
	p, c := checktest.New()
	p.Gate = &strict{checktest.Gate{Barred: checktest.Stranger}}
	s := &wire.Subject{Name: "job"}
	sign := approval.Sign(c.Cluster, idOf(s), s.Key, "", ident.Digest{})
	digests := map[check.Deed]ident.Digest{
		check.Sign: sign, check.Store: sign, check.Cancel: approval.Cancel(sign),
		check.Match: approval.Lookup(c.Cluster, idOf(s)), check.Lookup: approval.Lookup(c.Cluster, idOf(s)),
	}
	for deed, own := range digests {
		for other, digest := range digests {
			row := one(c, check.Request{Subject: s, Deed: deed, Tag: new(ident.Tag(digest[:])), Approval: &ident.Tag{1}}).Rows[0]
			if row.Allowed != (digest == own) {
				t.Errorf("deed %d under the tag of deed %d: allowed is %v", deed, other, row.Allowed)
			}
		}
		row := one(c, check.Request{Subject: s, Deed: deed, Tag: new(ident.Tag(own[:]))}).Rows[0]
		if needed := deed == check.Sign; row.Allowed == needed || needed && row.Verdict != wire.Unapproved {
			t.Errorf("deed %d with no approval has the row %+v", deed, row)
		}
	}
}

func TestACheckUnderAnOldPolicyIsMadeAgain(t *testing.T) {
	p, c := checktest.New()
	checked := one(c, check.Request{Subject: &wire.Subject{}, Tag: new(ident.Tag)})
	if checked.Confirm(); !checked.Rows[0].Allowed {
		t.Fatal("a client was refused")
	}
	p.Gate = &checktest.Gate{}
	if checked.Confirm(); checked.Rows[0].Allowed || checked.Rows[0].Verdict != wire.Denied {
		t.Errorf("after its revocation the client has the row %+v", checked.Rows[0])
	}
}

func TestAKeyIsUnknownOnlyOnTheHoldersWord(t *testing.T) {
	p, c := checktest.New()
	for _, want := range []wire.Verdict{wire.Unsure, wire.Outlived, wire.UnknownKey} {
		p.Lacking = want
		checked := one(c, check.Request{Subject: &wire.Subject{Key: checktest.Missing}, Tag: new(ident.Tag)})
		if checked.Confirm(); checked.Rows[0].Allowed || checked.Rows[0].Verdict != want {
			t.Errorf("a missing key has the row %+v, not the verdict %d", checked.Rows[0], want)
		}
	}
	arrived := one(c, check.Request{Subject: &wire.Subject{}, Tag: new(ident.Tag), Claimed: true})
	if arrived.Confirm(); arrived.Rows[0].Verdict != wire.Unsure {
		t.Errorf("a key that came after the claim has the row %+v", arrived.Rows[0])
	}
}

func TestAResultUnderAKeyThatDoesNotExistIsShownToNobody(t *testing.T) {
	p, c := checktest.New()
	p.Lacking = wire.UnknownKey
	if verdict, shown := c.MayRead(wire.Subject{}, &wire.Result{Key: checktest.Missing}); shown || verdict != wire.UnknownKey {
		t.Errorf("shown is %t, with the verdict %d", shown, verdict)
	}
	if _, shown := c.MayRead(wire.Subject{}, new(wire.Result)); !shown {
		t.Error("a result under a real key is not shown")
	}
}

// oneGroup lets clients use only one group.
type oneGroup struct {
	checktest.Gate
	group string
}

func (g *oneGroup) MayRead(_ ident.Client, _, _ ident.Key, group string, _ ...curve.Encoded) policy.Cause {
	if group != g.group {
		return policy.NoGroup
	}
	return policy.Allowed
}

func TestAPublicationWaitsForItsKeyOnlyIfTheGroupMatters(t *testing.T) {
	for name, want := range map[string]struct {
		gate          check.Gate
		deed          check.Deed
		read, allowed bool
	}{
		"a client of every group": {&checktest.Gate{Barred: checktest.Stranger}, check.Store, false, true},
		"its cancel":              {&checktest.Gate{Barred: checktest.Stranger}, check.Cancel, true, true},
		"one of the key's group":  {&oneGroup{group: "default"}, check.Store, true, true},
		"one of another group":    {&oneGroup{group: "other"}, check.Store, true, false},
		"one of none":             {&checktest.Gate{}, check.Store, true, false},
	} {
		p, c := checktest.New()
		p.Gate = want.gate
		checked := one(c, check.Request{Subject: &wire.Subject{Key: checktest.Cold}, Deed: want.deed, Tag: new(ident.Tag)})
		checked.Load(checked.Confirm)
		for _, end := range p.Loading {
			end(true)
		}
		if read := len(p.Loading) > 0; read != want.read || checked.Rows[0].Allowed != want.allowed {
			t.Errorf("%s: read is %v, and allowed %v", name, read, checked.Rows[0].Allowed)
		}
	}
}

func TestAPartyThatOnlyStoresResultsComesToReadABusyKey(t *testing.T) {
	const publications = 100
	p, c := checktest.New()
	stored := 0
	for range publications {
		one(c, check.Request{Subject: &wire.Subject{Key: checktest.Cold}, Deed: check.Store, Tag: new(ident.Tag)}).Load(func() { stored++ })
	}
	if reads := len(p.Loading); stored != publications || reads == 0 || reads > publications/10 {
		t.Errorf("%d publications were stored at once, and %d reads begun", stored, reads)
	}
}

// A coordinator checks paths too, but a dishonest one might send a spelling that no freeze names.
func TestAPathThatTheBindingCannotReadIsDenied(t *testing.T) {
	_, c := checktest.New()
	c.Binding = frost.BIP445
	for path, want := range map[string]bool{"": true, "0/5/tr": true, "0/05/tr": false, "alice": false} {
		if row := one(c, check.Request{Subject: &wire.Subject{Path: path}, Tag: new(ident.Tag)}).Rows[0]; row.Allowed != want {
			t.Errorf("%q has the row %+v", path, row)
		}
	}
}

// disabling is a gate that stops one key.
type disabling struct {
	checktest.Gate
	key ident.Key
}

func (*disabling) DisablesAny() bool { return true }

func (g *disabling) MaySign(_ ident.Client, _, child ident.Key, _ string, _ ident.Digest, _ *ident.Tag, _ ...curve.Encoded) policy.Cause {
	if child == g.key {
		return policy.Disabled
	}
	return policy.Allowed
}

func TestAChildIsDerivedInAJobBeforeItIsJudged(t *testing.T) {
	p, c := checktest.New()
	parent := curve.Encoded(edwards25519.NewGeneratorPoint().Bytes())
	child, err := c.Binding.ChildOf(parent, "stopped")
	if err != nil {
		t.Fatal(err)
	}
	var jobs []func()
	p.Gate, c.Work = &disabling{checktest.Gate{Barred: checktest.Stranger}, ident.Key(child.Key)}, func(job, done func()) { jobs = append(jobs, job, done) }
	for path, want := range map[string]wire.Verdict{"stopped": wire.Disabled, "other": wire.Withheld} {
		k, loaded := one(c, check.Request{Subject: &wire.Subject{Key: ident.Key(parent), Path: path}, Tag: new(ident.Tag)}), false
		if k.Load(func() { loaded = true }); loaded || k.Rows[0].Verdict != wire.Unsure {
			t.Fatalf("%q is judged in the step: %+v", path, k.Rows[0])
		}
		for ; len(jobs) > 0; jobs = jobs[1:] {
			jobs[0]()
		}
		if k.Confirm(); !loaded || k.Rows[0].Verdict != want {
			t.Errorf("%q has the row %+v", path, k.Rows[0])
		}
	}
}
