package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/mark"
)

// maySign returns nil once the parties have said that they would let this client sign with a key now. ctx has a deadline.
func (c *Client) maySign(ctx context.Context, key service.GetKey) error {
	var last error = &Refusal{Code: ErrRetry, Message: "the job has its signature, but the parties have not yet said whether this client may have it"}
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		found, err := c.rights.Ask(ctx, key)
		if err == nil && found[0].Refusal != nil {
			err = &Refusal{Code: Code(found[0].Refusal.Code), Message: found[0].Refusal.Message}
		}
		switch _, refused := errors.AsType[*Refusal](err); {
		case err == nil, errors.Is(err, ErrClosed), refused && !errors.Is(err, ErrRetry):
			return err
		case refused:
			last = err
		}
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
			return line.GaveUp(ctx.Err(), last)
		}
	}
}

// askRights is a rights.Finder, whose findings have only the refusals of requests to sign.
func (c *Client) askRights(ctx context.Context, r service.FindKeys) ([]service.Finding, error) {
	request := new(pb.MaySignRequest)
	for _, key := range r.Readable {
		signer := &pb.SigningKey{Key: key.ID.String()}
		if key.Path != "" {
			signer.Path = &key.Path
		}
		request.Keys = append(request.Keys, signer)
	}
	reply, err := unary(ctx, c, func(ctx context.Context, api pb.SignerClient) (*pb.MaySignResponse, error) {
		reply, err := api.MaySign(ctx, request, c.tagQuestion(request, r))
		if err == nil && !slices.EqualFunc(reply.Verdicts, request.Keys, func(v *pb.SigningVerdict, key *pb.SigningKey) bool { return proto.Equal(v.Key, key) }) {
			return nil, line.ErrOtherKeys
		}
		return reply, err
	})
	if err != nil {
		return nil, err
	}
	found := make([]service.Finding, len(reply.Verdicts))
	for i, v := range reply.Verdicts {
		if v.Refusal != nil {
			found[i].Refusal = &service.Refusal{Code: service.Code(v.Refusal.Code), Message: v.Refusal.Message}
		}
	}
	return found, nil
}

func (c *Client) tagQuestion(request *pb.MaySignRequest, r service.FindKeys) (cover line.Covering) {
	request.Tags, cover = c.cfg.Identity.inner().Approve(r.Digest)
	request.EarlierTags = c.cfg.Identity.inner().ApproveEarlier(r.Digest)
	return cover
}

// showMark is durable.Parties.Show.
func (c *Client) showMark(ctx context.Context, store mark.Store, own *mark.Signed) (heard mark.Heard, _ error) {
	request := &pb.MaySignRequest{Store: store[:]}
	if own != nil {
		request.Mark = codec.Append(nil, own.Fields)
	}
	reply, err := unary(ctx, c, func(ctx context.Context, api pb.SignerClient) (*pb.MaySignResponse, error) {
		return api.MaySign(ctx, request, c.tagQuestion(request, service.FindKeys{AsUser: true}))
	})
	if err != nil {
		return nil, err
	}
	err = codec.Decode(reply.Marks, heard.Fields)
	return heard, err
}
