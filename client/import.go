package client

import (
	"context"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/protocol/service"
)

// ImportLot sends the parties one lot of an import, for `oncesig keys import`. Unless it is a dry run, success means
// that they hold the lot's keys under its labels. It is safe to repeat. Lots with different turns go to different coordinators.
func (c *Client) ImportLot(ctx context.Context, turn int, lot []byte, dryRun bool) error {
	return c.sendLot(ctx, turn, lot, dryRun, 0)
}

// CheckLot is a dry run of [Client.ImportLot], which also fails unless the caps on keys have room for so many others.
func (c *Client) CheckLot(ctx context.Context, turn int, lot []byte, otherKeys uint32) error {
	return c.sendLot(ctx, turn, lot, true, otherKeys)
}

func (c *Client) sendLot(ctx context.Context, turn int, lot []byte, dryRun bool, otherKeys uint32) error {
	var r service.CreateKeys
	if err := codec.Decode(lot, r.LotFields); err != nil {
		return invalid("lot", err)
	}
	if err := local(r.Check()); err != nil {
		return err
	}
	keys := make([]*pb.Key, len(r.Labels))
	for i, label := range r.Labels {
		keys[i] = &pb.Key{Id: r.Import.Keys[i].String(), Group: r.Group, Label: label}
	}
	_, err := unaryInTurn(ctx, c, turn, createTry, func(ctx context.Context, api pb.SignerClient) (*pb.ImportKeysResponse, error) {
		tags, cover := c.cfg.Identity.inner().Approve(r.Digest)
		reply, err := api.ImportKeys(ctx, &pb.ImportKeysRequest{Lot: lot, DryRun: dryRun, Tags: tags, OtherKeys: otherKeys}, cover)
		if err != nil || dryRun {
			return reply, err
		}
		return reply, c.cfg.Identity.inner().Confirm(ctx, api, r.Group, keys...)
	})
	return err
}
