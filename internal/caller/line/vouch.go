package line

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

var errUnvouched = errors.New("the parties do not vouch for the keys that the coordinator returned")

// Confirm has the parties sign for keys that a coordinator returned, which must be
// in group unless that is empty. A failure is the coordinator's, so the caller
// tries another. The challenge keeps it from showing vouchers from before a key was disabled.
// A nil identity trusts its gateway.
func (id *Identity) Confirm(ctx context.Context, api pb.SignerClient, group string, keys ...*pb.Key) error {
	if id == nil {
		return nil
	}
	for some := range slices.Chunk(keys, service.MaxLabels) {
		r := service.VouchKeys{Challenge: make([]byte, service.ChallengeSize)}
		rand.Read(r.Challenge)
		for _, key := range some {
			parsed, err := ident.ParseKey(key.Id)
			if err != nil || group != "" && key.Group != group {
				return ErrOtherKeys
			}
			r.Keys = append(r.Keys, service.KeyInfo{ID: parsed, Group: key.Group, Label: key.Label, Disabled: key.Disabled})
		}
		tags, cover := id.Approve(r.Digest)
		reply, err := api.VouchKeys(ctx, &pb.VouchKeysRequest{Keys: some, Tags: tags, Challenge: r.Challenge}, cover)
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
	return r.Vouched(id.keyEpoch(), vouchers)
}
