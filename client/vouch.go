package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

var errUnvouched = errors.New("the parties do not vouch for the keys that the coordinator returned")

// confirm has the parties sign for keys that a coordinator returned, which must be
// in group unless that is empty. A failure is the coordinator's, so the caller
// tries another. A nil identity trusts its gateway.
func (id *Identity) confirm(ctx context.Context, api pb.SignerClient, group string, keys ...*pb.Key) error {
	if id == nil {
		return nil
	}
	for some := range slices.Chunk(keys, service.MaxLabels) {
		parsed, err := keysOf(some...)
		if err != nil {
			return err
		}
		var r service.VouchKeys
		for _, key := range parsed {
			if group != "" && key.Group != group {
				return errOtherKeys
			}
			r.Keys = append(r.Keys, service.KeyInfo{ID: ident.Key(key.ID), Group: key.Group, Label: key.Label, Disabled: key.Disabled})
		}
		tags, cover := id.approve(r.Digest)
		reply, err := api.VouchKeys(ctx, &pb.VouchKeysRequest{Keys: some, Tags: tags}, cover)
		if err != nil {
			return fmt.Errorf("%w: %s", errUnvouched, err.Error())
		}
		vouchers := make([]service.Voucher, len(reply.Vouchers))
		for i, v := range reply.Vouchers {
			vouchers[i].Party = ident.Party(v.Party)
			copy(vouchers[i].Signature[:], v.Signature)
		}
		if !r.Vouched(id.chain.Load().Manifest, vouchers) {
			return errUnvouched
		}
	}
	return nil
}
