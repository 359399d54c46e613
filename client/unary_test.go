package client_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// fullDisk is a key service that can make no key.
type fullDisk struct{ service.Keys }

func (fullDisk) Create(context.Context, service.CreateKeys, service.Approval) (service.Created, error) {
	return service.Created{}, &service.Refusal{Code: service.Retry, Message: "no space left"}
}

func TestASilentCoordinatorHidesNoOthersRefusal(t *testing.T) {
	cluster := apitest.NewCluster(t)
	first := cluster.Start(t, 1, func(cfg *apiserver.Config) { cfg.Keys = fullDisk{cfg.Keys} })
	other := cluster.Start(t, 2)
	c := must[*client.Client](t)(client.New(client.Config{Access: gateway, Coordinators: []string{other.URL, first.URL}, Timeout: time.Nanosecond}))
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	want(t, second(c.CreateKeys(ctx, "", []string{"a"}, nil)), nil)
	t.Cleanup(other.Freeze())
	for range 3 {
		if _, err := c.CreateKeys(t.Context(), "", []string{"a"}, nil); err == nil || !strings.Contains(err.Error(), "no space left") {
			t.Errorf("got %v", err)
		}
	}
}

// slowToRefuse is a key service that takes its time to say retry.
type slowToRefuse struct {
	service.Keys
	refuse func()
}

func (s slowToRefuse) Get(context.Context, service.GetKey, service.Approval) (service.KeyInfo, error) {
	s.refuse()
	return service.KeyInfo{}, &service.Refusal{Code: service.Retry, Message: "unfinished"}
}

// Each coordinator takes longer than the timeout to refuse, as for a request that is unfinished.
func TestTheTimeoutRunsFromTheStartOfACall(t *testing.T) {
	t.Parallel()
	const timeout = 500 * time.Millisecond
	cluster := apitest.NewCluster(t)
	var tries atomic.Int64
	refuse := func() {
		tries.Add(1)
		time.Sleep(2 * timeout)
	}
	cfg := client.Config{Access: gateway, Timeout: timeout, Failover: patience}
	for number := 1; number <= 2; number++ {
		co := cluster.Start(t, number, func(cfg *apiserver.Config) { cfg.Keys = slowToRefuse{cfg.Keys, refuse} })
		co.Handle(func(call *service.Call) {
			go func() {
				refuse()
				apitest.Refuse(service.Retry)(call)
			}()
		})
		cfg.Coordinators = append(cfg.Coordinators, co.URL)
	}
	c := must[*client.Client](t)(client.New(cfg))
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	r := client.Request{ID: must[client.RequestID](t)(c.NewRequestID(ctx, "job")), Key: keyOf(cluster)}
	for name, call := range map[string]func() error{
		"LookupMessage": func() error { return second(c.LookupMessage(t.Context(), r)) },
		"Cancel":        func() error { return second(c.Cancel(t.Context(), r)) },
		"GetKey":        func() error { return second(c.GetKey(t.Context(), r.Key)) },
	} {
		tries.Store(0)
		if err := call(); !errors.Is(err, client.ErrRetry) || !errors.Is(err, context.DeadlineExceeded) || tries.Load() > 1 {
			t.Errorf("%s made %d tries, and returned %v", name, tries.Load(), err)
		}
	}
}
