package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// tallied is a key service that counts the calls to create.
type tallied struct {
	service.Keys
	calls *atomic.Int32
}

func (k tallied) Create(ctx context.Context, r service.CreateKeys, a service.Approval) (service.Created, error) {
	k.calls.Add(1)
	return k.Keys.Create(ctx, r, a)
}

func TestALongListOfLabelsIsSharedWithTheStandby(t *testing.T) {
	cluster := apitest.NewCluster(t)
	var calls [2]atomic.Int32
	start := func(number int) *apitest.Coordinator {
		return cluster.Start(t, number, func(cfg *apiserver.Config) { cfg.Keys = tallied{cfg.Keys, &calls[number-1]} })
	}
	c := connect(t, gateway, start(1), start(2))
	labels := make([]string, service.MaxLabels+1)
	for i := range labels {
		labels[i] = fmt.Sprint(i)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for calls[0].Load() != 1 || calls[1].Load() != 1 { // until both links are up
		calls[0].Store(0)
		calls[1].Store(0)
		if keys, err := c.CreateKeys(ctx, "", labels, nil); err != nil || len(keys) != len(labels) {
			t.Fatalf("no list was shared; the last gave %d keys and %v", len(keys), err)
		}
	}
}
