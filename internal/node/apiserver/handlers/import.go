package handlers

import (
	"context"
	"slices"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

// ImportKeys implements pb.SignerServer.
func (a *API) ImportKeys(ctx context.Context, r *pb.ImportKeysRequest) (*pb.ImportKeysResponse, error) {
	if no := a.NeedsEd25519("importing keys"); no != nil {
		return nil, no
	}
	var request service.CreateKeys
	if codec.Decode(r.Lot, request.LotFields) != nil {
		return nil, refusal.Invalid("lot", "not as `oncesig keys import` makes it")
	}
	// The holders have signed the names, so they cannot be converted, and no call could find any other form.
	if pb.Label(request.Group) != request.Group || !slices.Equal(pb.Labels(request.Labels), request.Labels) {
		return nil, refusal.Invalid("lot", "its group and labels must be in Unicode form NFC")
	}
	if no := admission.PassOf(ctx).Work(len(request.Labels) * itemCost); no != nil {
		return nil, no
	}
	request.Import.DryRun, request.Import.Beside = r.DryRun, r.OtherKeys
	held, err := askKeys(ctx, a, request, r.Tags, a.keys.Create)
	return &pb.ImportKeysResponse{Keys: a.keysOf(held.Keys...)}, err
}
