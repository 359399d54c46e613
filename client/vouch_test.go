package client_test

import (
	"context"
	"sync/atomic"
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

func (f thief) Create(ctx context.Context, _ service.CreateKeys, a service.Approval) (service.Created, error) {
	keys := []service.KeyInfo{f.key}
	vouchers, err := f.Vouch(ctx, service.VouchKeys{Keys: keys}, a)
	return service.Created{Keys: keys, Vouchers: vouchers}, err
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

// encloser sends some parties' vouchers with the keys that it makes, and counts the calls for more.
type encloser struct {
	*apitest.Cluster
	parties int
	asked   *atomic.Int32
}

func (f encloser) Create(ctx context.Context, r service.CreateKeys, a service.Approval) (service.Created, error) {
	made, err := f.Cluster.Create(ctx, r, a)
	made.Vouchers = []service.Voucher{{Party: 7}} // a false one
	for _, p := range f.Parties[:f.parties] {
		digest := service.VouchKeys{Keys: made.Keys}.Digest(f.Manifest.Cluster().ID)
		made.Vouchers = append(made.Vouchers, service.NewVoucher(p.Number, p.Identity(), digest))
	}
	return made, err
}

func (f encloser) Vouch(ctx context.Context, r service.VouchKeys, a service.Approval) ([]service.Voucher, error) {
	f.asked.Add(1)
	return f.Cluster.Vouch(ctx, r, a)
}

func TestVouchersThatComeWithNewKeysSaveACall(t *testing.T) {
	cluster := apitest.NewCluster(t)
	for _, parties := range []int{3, 4} {
		keys := encloser{cluster, parties, new(atomic.Int32)}
		server := cluster.Start(t, 1, apitest.Shared, func(cfg *apiserver.Config) { cfg.Keys = keys })
		c := connect(t, client.Access{Identity: cluster.Identity(t, cluster.Client)}, server)
		if _, err := c.CreateKeys(t.Context(), "", []string{"alice"}, nil); err != nil || (keys.asked.Load() == 0) != (parties == 4) {
			t.Errorf("with %d vouchers: %d calls for more, and %v", parties, keys.asked.Load(), err)
		}
	}
}
