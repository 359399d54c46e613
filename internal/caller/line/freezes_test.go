package line_test

import (
	"testing"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestACoordinatorCannotFeignAFreeze(t *testing.T) {
	c := fixture.Seeded(1)
	id := line.NewIdentity(c.Manifest, c.Client)
	q := freeze.Query{Group: "a", Targets: make([]freeze.Target, 1)}
	change := q.Freezing(make(freeze.States, 1), freeze.Nonce{1}, time.Time{})
	var receipts []*pb.Voucher
	for _, p := range c.Parties[:4] {
		if id.CheckReceipts(&change, append(receipts, receipts...)) == nil {
			t.Errorf("it takes the word of %d parties", len(receipts))
		}
		signature := freeze.Synced.Sign(p.Identity(), change.Digest(c.Manifest.Cluster().ID))
		receipts = append(receipts, &pb.Voucher{Party: uint32(p.Number), Signature: signature[:]})
	}
	later := q.Freezing(make(freeze.States, 1), freeze.Nonce{2}, time.Time{})
	if id.CheckReceipts(&change, receipts) != nil || id.CheckReceipts(&later, receipts) == nil {
		t.Error("four receipts must count, and for their own change alone")
	}
}
