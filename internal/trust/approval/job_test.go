package approval_test

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestAJobsApprovalHasEachEpochsTags(t *testing.T) {
	first := fixture.Seeded(1)
	next, err := first.Succeed(rand.NewChaCha8([32]byte{2}), 4, 7, first.Manifest.Cluster().Everyone())
	if err != nil {
		t.Fatal(err)
	}
	tagger, client, key := approval.NewTagger(first.Client, first.Manifest), ident.Client{1}, ident.Key{2}
	epochs := []*manifest.Manifest{first.Manifest, next.Manifest}
	for _, approvers := range epochs {
		for _, gateways := range epochs {
			got, err := approval.ReadOfJob(gateways, "payout", tagger.ApproveJob(approvers, client, "payout", key, "", nil))
			if err != nil {
				t.Fatal(err)
			}
			for _, epoch := range gateways.Signing() {
				var want ident.Tags
				tagger.For(epoch).Tags(approval.Second(client, approval.Job(epoch.Cluster().ID, got.Mark, key, "", sha256.Sum256(nil))), &want)
				tags, known := got.In(epoch.FirstCell), epoch.Epoch() <= approvers.Epoch()
				if (tags != nil) != known || known && *tags != want {
					t.Errorf("an approver in epoch %d and a gateway in %d have the wrong tags for %d", approvers.Epoch(), gateways.Epoch(), epoch.Epoch())
				}
			}
		}
	}
}

func FuzzReadOfJob(f *testing.F) {
	c := fixture.Seeded(1)
	f.Add(approval.NewTagger(c.Client, c.Manifest).ApproveJob(c.Manifest, ident.Client{}, "payout", ident.Key{}, "", nil))
	f.Fuzz(func(t *testing.T, parts []byte) {
		if got, err := approval.ReadOfJob(c.Manifest, "payout", parts); err == nil && got.In(0) != nil && len(parts) <= 7*len(ident.Tag{}) {
			t.Error("it found more tags than there are bytes")
		}
	})
}

func TestOnlyHexDigitsMakeAMark(t *testing.T) {
	mark := approval.JobMark("payout")
	for name, want := range map[string]string{
		"job/a" + mark: mark, "job/alice@example.com/invoice/2027/0001234": "", "job/a@F" + mark[2:]: "", "job/a" + mark[:32] + "@": "", "own/a" + mark: "",
	} {
		if got := approval.MarkOf(name); got != want {
			t.Errorf("%s has the mark %q", name, got)
		}
	}
}
