package apiserver_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// heldVouchers holds the questions about more than one key.
type heldVouchers struct {
	service.Keys
	held    atomic.Int32
	release chan struct{}
}

func (h *heldVouchers) Vouch(_ context.Context, r service.VouchKeys, _ service.Approval) ([]service.Voucher, error) {
	if len(r.Keys) > 1 {
		h.held.Add(1)
		<-h.release
	}
	return nil, nil
}

func TestACallersLongListsOfKeysTakeTurns(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		parties := &heldVouchers{Keys: cluster, release: make(chan struct{})}
		r := rigOf(t, cluster, func(cfg *apiserver.Config) { cfg.Keys = parties })
		ctx, api := r.dial()
		short := &pb.VouchKeysRequest{Keys: []*pb.Key{{Id: r.key.String()}}}
		long := &pb.VouchKeysRequest{Keys: slices.Repeat(short.Keys, 200)}
		var flood sync.WaitGroup
		for range 10 {
			flood.Go(func() { _, _ = api.VouchKeys(ctx, long) })
			flood.Go(func() { r.do("POST", "/v1/vouchers", protojson.Format(long)) })
		}
		time.Sleep(100 * time.Millisecond)
		if n := parties.held.Load(); n != admission.TurnsAtOnce {
			t.Errorf("%d are with the parties", n)
		}
		if _, err := api.VouchKeys(ctx, short); err != nil {
			t.Errorf("a short list got %v", err)
		}
		close(parties.release)
		if flood.Wait(); parties.held.Load() != 20 {
			t.Errorf("only %d had their turn", parties.held.Load())
		}
	})
}
