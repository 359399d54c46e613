package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

var errUnvouched = errors.New("the parties do not vouch for the keys that the coordinator returned")

// confirm has the parties sign for keys that a coordinator returned, which must be
// in group unless that is empty. A failure is the coordinator's, so the caller
// tries another. A nil identity trusts its gateway.
func (id *Identity) confirm(ctx context.Context, api pb.SignerClient, group string, keys ...*pb.Key) error {
	return id.confirmWith(ctx, api, nil, group, keys...)
}

// confirmWith asks for vouchers only if those that came with the keys will not do.
func (id *Identity) confirmWith(ctx context.Context, api pb.SignerClient, given []*pb.Voucher, group string, keys ...*pb.Key) error {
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
		if id.vouched(r, given) {
			continue
		}
		tags, cover := id.approve(r.Digest)
		reply, err := api.VouchKeys(ctx, &pb.VouchKeysRequest{Keys: some, Tags: tags}, cover)
		if err != nil {
			return fmt.Errorf("%w: %s", errUnvouched, err.Error())
		}
		if !id.vouched(r, reply.Vouchers) {
			return errUnvouched
		}
	}
	return nil
}

func (id *Identity) vouched(r service.VouchKeys, given []*pb.Voucher) bool {
	vouchers := make([]service.Voucher, len(given))
	for i, v := range given {
		vouchers[i].Party = ident.Party(v.Party)
		copy(vouchers[i].Signature[:], v.Signature)
	}
	return r.Vouched(id.chain.Load().Manifest, vouchers)
}
