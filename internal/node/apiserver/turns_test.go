package apiserver_test

import (
	"context"
	"fmt"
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
	"keelway.example/oncesig/internal/trust/freeze"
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

// heldStates holds every question about freezes.
type heldStates struct {
	service.Freezer
	held    atomic.Int32
	release chan struct{}
}

func (h *heldStates) States(context.Context, freeze.Query, service.Approval) (service.Shown, error) {
	h.held.Add(1)
	<-h.release
	return service.Shown{}, &service.Refusal{Code: service.Retry}
}

func TestShortListsTakeTurns(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		parties := &heldStates{release: make(chan struct{})}
		r := rigOf(t, cluster, func(cfg *apiserver.Config) { cfg.Freezer = parties })
		ctx, api := r.dial()
		send := func(n int) {
			var request pb.FreezeRequest
			for i := range 10 {
				request.Keys = append(request.Keys, &pb.FreezeTarget{Key: r.key.String(), Path: new(fmt.Sprintf("%d/%d", n, i))})
			}
			_, _ = api.Freeze(ctx, &request)
		}
		var flood sync.WaitGroup
		for n := range 20 {
			flood.Go(func() { send(n) })
		}
		time.Sleep(time.Second)
		held := parties.held.Load()
		if held != admission.TurnsAtOnce {
			t.Errorf("%d are with the parties", held)
		}
		close(parties.release)
		flood.Wait()
		if send(20); parties.held.Load() != held+1 {
			t.Error("the turns did not come back")
		}
	})
}
