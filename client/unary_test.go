package client_test

import (
	"context"
	"strings"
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
