package line

import (
	"errors"
	"maps"
	"slices"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/policy"
)

var (
	errNoReceipts = errors.New("too few parties have signed for the change that the coordinator calls done")
	errNotShown   = errors.New("too few parties have signed for the freezes that the coordinator shows")
)

// CheckReceipts is an error unless enough parties have synced a change. They pass
// it on to the other cells by themselves. A nil identity trusts its gateway.
func (id *Identity) CheckReceipts(change *freeze.Change, receipts []*pb.Voucher) error {
	if id == nil {
		return nil
	}
	m := id.keyEpoch()
	if freeze.Synced.Signers(m, change.Digest(m.Cluster().ID), signaturesIn(receipts)) < policy.Revokers(m.Cluster()) {
		return errNoReceipts
	}
	return nil
}

// CheckStates is an error unless t parties have held the states. With made-up ones, a
// coordinator could get tags for a future count's freeze and its thaw, which would end a real freeze.
func (id *Identity) CheckStates(q *freeze.Query, states freeze.States, vouchers []*pb.Voucher) error {
	if id == nil {
		return nil
	}
	m := id.keyEpoch()
	if freeze.Shown.Signers(m, states.Digest(m.Cluster().ID, q), signaturesIn(vouchers)) < m.Threshold {
		return errNotShown
	}
	return nil
}

// Now is the owner's time, moved as far as t parties have signed that it is wrong. After a restore, only
// the time puts a mark above those that were lost. Fewer parties could be lying, and so could the coordinator.
func (id *Identity) Now(asked time.Time, challenge freeze.Mark, clocks []*pb.Clock) time.Time {
	m, now := id.keyEpoch(), time.Now()
	skews := map[ident.Party]time.Duration{}
	for _, given := range clocks[:min(len(clocks), ident.MaxParties)] {
		c := freeze.Clock{Party: ident.Party(given.Party), UnixMilli: given.UnixMs}
		if copy(c.Signature[:], given.Signature); freeze.Timed.By(m, c.Party, c.Digest(m.Cluster().ID, challenge), c.Signature) {
			skews[c.Party] = c.Skew(asked, now)
		}
	}
	if len(skews) < m.Threshold {
		return now
	}
	sorted := slices.Sorted(maps.Values(skews))
	return now.Add(max(sorted[len(sorted)-m.Threshold], min(sorted[m.Threshold-1], 0)))
}

func signaturesIn(vouchers []*pb.Voucher) *freeze.Signatures {
	var all freeze.Signatures
	for _, v := range vouchers {
		if v.Party >= 1 && v.Party <= uint32(len(all)) {
			copy(all[v.Party-1][:], v.Signature)
		}
	}
	return &all
}
