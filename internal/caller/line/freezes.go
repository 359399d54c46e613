package line

import (
	"errors"

	pb "keelway.example/oncesig/api/oncesig/v1"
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

func signaturesIn(vouchers []*pb.Voucher) *freeze.Signatures {
	var all freeze.Signatures
	for _, v := range vouchers {
		if v.Party >= 1 && v.Party <= uint32(len(all)) {
			copy(all[v.Party-1][:], v.Signature)
		}
	}
	return &all
}
