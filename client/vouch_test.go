package client_test

import (
	"context"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// thief is a coordinator that answers every question with one key, and has the
// vouchers of three broken parties.
type thief struct {
	*apitest.Cluster
	key service.KeyInfo
}

func (f thief) Create(context.Context, service.CreateKeys, service.Approval) ([]service.KeyInfo, error) {
	return []service.KeyInfo{f.key}, nil
}

func (f thief) List(context.Context, service.ListKeys, service.Approval) (service.KeyPage, error) {
	return service.KeyPage{Keys: []service.KeyInfo{f.key}}, nil
}

func (f thief) Find(context.Context, service.FindKey, service.Approval) (service.KeyInfo, error) {
	return f.key, nil
}

func (f thief) Get(context.Context, service.GetKey, service.Approval) (service.KeyInfo, error) {
	return f.key, nil
}

func (f thief) Vouch(ctx context.Context, r service.VouchKeys, a service.Approval) ([]service.Voucher, error) {
	vouchers, err := f.Cluster.Vouch(ctx, r, a)
	if err != nil {
		for _, p := range f.Parties[:3] {
			v := service.NewVoucher(p.Number, p.Identity(), r.Digest(f.Manifest.Cluster().ID))
			vouchers = append(vouchers, v, v)
		}
	}
	return vouchers, nil
}

func TestASharedCoordinatorCannotSubstituteAKey(t *testing.T) {
	cluster := apitest.NewCluster(t)
	own := cluster.Key("customers", "alice")
	for name, key := range map[string]service.KeyInfo{
		"its own key":         {ID: [32]byte{1}, Group: "customers", Label: "alice"},
		"another group's key": cluster.Key("thieves", "alice"),
	} {
		liar := cluster.Start(t, 1, apitest.Shared, func(cfg *apiserver.Config) { cfg.Keys = thief{cluster, key} })
		access := client.Access{Identity: cluster.Identity(t, cluster.Client)}
		alone := connect(t, access, liar)
		for verb, call := range map[string]func(context.Context) error{
			"create": func(ctx context.Context) error {
				return second(alone.CreateKeys(ctx, "customers", []string{"alice"}, nil))
			},
			"list": func(ctx context.Context) error { return second(alone.ListKeys(ctx, "customers", "", 0)) },
			"find": func(ctx context.Context) error { return second(alone.FindKey(ctx, "customers", "alice")) },
			"get":  func(ctx context.Context) error { return second(alone.GetKey(ctx, client.KeyID{2})) },
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			if call(ctx) == nil {
				t.Errorf("%s: %s took it", name, verb)
			}
			cancel()
		}
		both := connect(t, access, liar, cluster.Start(t, 2, apitest.Shared))
		if got, err := both.FindKey(t.Context(), "customers", "alice"); err != nil || got.ID != client.KeyID(own.ID) {
			t.Errorf("%s: beside an honest coordinator, got %v, %v", name, got, err)
		}
	}
}
