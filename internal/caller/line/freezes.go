package line

import (
	"errors"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/policy"
)

var errNoReceipts = errors.New("too few parties have signed for the change that the coordinator calls done")

// CheckReceipts is an error unless enough parties have synced a change. They pass
// it on to the other cells by themselves. A nil identity trusts its gateway.
func (id *Identity) CheckReceipts(change *freeze.Change, receipts []*pb.Voucher) error {
	if id == nil {
		return nil
	}
	var all freeze.Signatures
	for _, r := range receipts {
		if r.Party >= 1 && r.Party <= uint32(len(all)) {
			copy(all[r.Party-1][:], r.Signature)
		}
	}
	m := id.keyEpoch()
	if freeze.Synced.Signers(m, change.Digest(m.Cluster().ID), &all) < policy.Revokers(m.Cluster()) {
		return errNoReceipts
	}
	return nil
}
