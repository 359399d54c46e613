package handlers

import (
	"context"
	"fmt"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

// MaySign implements pb.SignerServer.
func (a *API) MaySign(ctx context.Context, r *pb.MaySignRequest) (*pb.MaySignResponse, error) {
	question, no := a.readSigners(r.Keys)
	if no != nil {
		return nil, no
	}
	p := admission.PassOf(ctx)
	if no := p.Work(len(r.Keys) * itemCost); no != nil {
		return nil, no
	}
	found, err := askKeys(ctx, a, question, r.Tags, func(ctx context.Context, q service.FindKeys, newest service.Approval) ([]service.Finding, error) {
		if epoch := a.stillSigning(); epoch != nil {
			earlier := newest
			earlier.Epoch = epoch.FirstCell
			for _, tags := range append(r.EarlierTags, nil) { // the last is for a token
				if approve(&earlier.Tags, epoch, p.Caller, tags, q.Digest) == nil {
					return a.findInEither(ctx, q, earlier, newest)
				}
			}
		}
		return a.keys.FindAll(ctx, q, newest)
	})
	if err != nil {
		return nil, err
	}
	reply := new(pb.MaySignResponse)
	for i, f := range found {
		verdict := &pb.SigningVerdict{Key: r.Keys[i]}
		if no := f.ToSign(); no != nil {
			verdict.Refusal = refusal.Of(no).Body
		}
		reply.Verdicts = append(reply.Verdicts, verdict)
	}
	return reply, nil
}

func (a *API) readSigners(keys []*pb.SigningKey) (service.FindKeys, *refusal.Refusal) {
	question := service.FindKeys{AsUser: true}
	if len(keys) > service.MaxReadable {
		return question, refusal.Invalid("keys", "one call takes at most %d, and this one has %d", service.MaxReadable, len(keys))
	}
	for i, given := range keys {
		id, err := ident.ParseKey(given.Key)
		path, no := a.pathOf(given.Path)
		if err != nil {
			no = refusal.Invalid("key", "%v", err)
		}
		if no != nil {
			return question, no.Within(fmt.Sprintf("keys[%d].", i))
		}
		question.Readable = append(question.Readable, service.GetKey{ID: id, Path: path})
	}
	return question, nil
}
