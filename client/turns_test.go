package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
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
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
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
			time.Sleep(time.Millisecond)
		}
	})
}

// thinListing is a key service behind a link that is too slow for large pages.
type thinListing struct{ service.Keys }

func (k thinListing) List(ctx context.Context, r service.ListKeys, a service.Approval) (service.KeyPage, error) {
	if r.Limit > 1500 {
		return service.KeyPage{}, &service.Refusal{Code: service.Retry, Message: "it did not come in time"}
	}
	time.Sleep(300 * time.Millisecond)
	return k.Keys.List(ctx, r, a)
}

func TestAllKeysComeOverALinkThatIsTooSlowForLargePages(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		const keys = 2100
		for i := range keys {
			cluster.Key("many", fmt.Sprint(i))
		}
		c, got := connect(t, gateway, cluster.Start(t, 1, func(cfg *apiserver.Config) { cfg.Keys = thinListing{cfg.Keys} })), 0
		for _, err := range c.AllKeys(t.Context(), "many") {
			if got++; err != nil {
				t.Fatal(err)
			}
		}
		if got != keys {
			t.Errorf("got %d keys", got)
		}
	})
}

// limited is a gateway whose client has a rate limit.
func limited(t *testing.T, cluster *apitest.Cluster, number, rate int, store *apitest.JobStore) *apitest.Coordinator {
	t.Helper()
	co := cluster.Start(t, number, store.In("ours"))
	co.Server.SetBearers([]apiserver.Bearer{{Token: apitest.Token, Client: cluster.Client, Tenant: apiserver.Tenant{Namespace: "ours"}, RateLimit: rate}})
	return co
}

func TestALongListOfLabelsWaitsOutARateLimit(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		c := configure(t, client.Config{Access: gateway}, limited(t, cluster, 1, 200, apitest.NewJobStore()))
		labels := make([]string, 2*service.MaxLabels+1)
		for i := range labels {
			labels[i] = fmt.Sprint(i)
		}
		if keys, err := c.CreateKeys(t.Context(), "", labels, nil); err != nil || len(keys) != len(labels) {
			t.Errorf("got %d keys and %v", len(keys), err)
		}
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		want(t, second(c.CreateKeys(brief, "", labels, nil)), client.ErrRetry)
	})
}
