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

// keyCalls are the ways to learn the key of the customer alice.
func keyCalls(c *client.Client, id client.KeyID) map[string]func(context.Context) error {
	return map[string]func(context.Context) error{
		"create": func(ctx context.Context) error { return second(c.CreateKeys(ctx, "customers", []string{"alice"}, nil)) },
		"list":   func(ctx context.Context) error { return second(c.ListKeys(ctx, "customers", "", 0)) },
		"find":   func(ctx context.Context) error { return second(c.FindKey(ctx, "customers", "alice")) },
		"get":    func(ctx context.Context) error { return second(c.GetKey(ctx, id)) },
	}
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
		for verb, call := range keyCalls(alone, client.KeyID{2}) {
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

// repeater is a coordinator that has kept what the parties said of a key before they disabled it.
// It shows the vouchers that it kept, and those that anyone could have had with no challenge.
type repeater struct {
	thief
	disabled *atomic.Bool
	kept     *atomic.Pointer[[]service.Voucher]
	keeps    bool
}

func (f repeater) timeless() (vouchers []service.Voucher) {
	for _, p := range f.Parties {
		vouchers = append(vouchers, service.NewVoucher(p.Number, p.Identity(), service.VouchKeys{Keys: []service.KeyInfo{f.key}}.Digest(f.Manifest.Cluster().ID)))
	}
	return vouchers
}

func (f repeater) Create(context.Context, service.CreateKeys, service.Approval) (service.Created, error) {
	return service.Created{Keys: []service.KeyInfo{f.key}, Vouchers: f.timeless()}, nil
}

func (f repeater) Vouch(ctx context.Context, r service.VouchKeys, a service.Approval) ([]service.Voucher, error) {
	switch {
	case !f.disabled.Load():
		vouchers, err := f.Cluster.Vouch(ctx, r, a)
		f.kept.Store(&vouchers)
		return vouchers, err
	case f.keeps:
		return *f.kept.Load(), nil
	}
	return f.timeless(), nil
}

func TestOldVouchersDoNotShowThatAKeyIsStillLive(t *testing.T) {
	cluster := apitest.NewCluster(t)
	key := cluster.Key("customers", "alice")
	for _, keeps := range []bool{true, false} {
		keys := repeater{thief{cluster, key}, new(atomic.Bool), new(atomic.Pointer[[]service.Voucher]), keeps}
		server := cluster.Start(t, 1, apitest.Shared, func(cfg *apiserver.Config) { cfg.Keys = keys })
		calls := keyCalls(connect(t, client.Access{Identity: cluster.Identity(t, cluster.Client)}, server), client.KeyID(key.ID))
		for verb, call := range calls {
			keys.disabled.Store(false)
			if err := call(t.Context()); err != nil {
				t.Fatalf("%s, with fresh vouchers: %v", verb, err)
			}
			keys.disabled.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			if call(ctx) == nil {
				t.Errorf("%s took old vouchers", verb)
			}
			cancel()
		}
	}
}
