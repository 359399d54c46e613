// Package access shows, on real processes, who cannot get anything signed. Each
// test also signs with what is allowed, so a broken cluster does not pass.
package access

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

type cluster struct {
	*testcluster.Cluster
	t         *testing.T
	operators *fixture.Cluster
}

func start(t *testing.T, plan dev.Plan) *cluster {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Plan: plan})
	return &cluster{Cluster: c, t: t, operators: c.Cluster}
}

func (c *cluster) connect(via *dev.Node, access client.Access) *client.Client {
	api, err := client.New(client.Config{Coordinators: []string{via.URL()}, Access: access, Timeout: testcluster.Patience})
	c.Must(err)
	c.t.Cleanup(api.Close)
	return api
}

// as connects as a client that makes its own tags.
func (c *cluster) as(who *secret.Client, via *dev.Node) *client.Client {
	path := filepath.Join(c.t.TempDir(), "client.secret")
	c.Must(who.Save(path))
	identity, err := client.LoadIdentity(c.ManifestPath(), path)
	c.Must(err)
	return c.connect(via, client.Access{Identity: identity})
}

// amend installs the next policy at each party, and waits until it is in force.
func (c *cluster) amend(parties []*dev.Node, edit func(*policy.Rules)) {
	for _, n := range parties {
		p := n.Peer.Party
		c.Must(c.operators.Amend(p, edit))
		c.Must(c.operators.Policies[p-1].Save(c.PolicyPath(p)))
	}
	c.awaitLatestPolicy(parties)
}

func (c *cluster) awaitLatestPolicy(parties []*dev.Node) {
	for _, n := range parties {
		c.Await(func() error {
			if got, want := c.Status(n).PolicyVersion, c.operators.Policies[n.Peer.Party-1].Version(); got != want {
				return fmt.Errorf("%s obeys policy %d, not %d", n.Name, got, want)
			}
			return nil
		})
	}
}

// guest is a second client, whom every party lists under that name.
func (c *cluster) guest(groups ...string) *secret.Client {
	guest := fixture.Seeded(200).Client
	c.amend(c.Parties, func(r *policy.Rules) {
		r.Clients = append(r.Clients, policy.Client{Name: "guest", Key: guest.Public(), Use: groups})
	})
	return guest
}

func (c *cluster) revokeGuest(r *policy.Rules) { c.Must(r.Revoke("guest")) }

var message = []byte("pay 10 to alice")

func attempt(ctx context.Context, api *client.Client, key client.Key) (client.RequestID, error) {
	id, err := api.NewRequestID(ctx, "")
	if err == nil {
		_, err = api.Sign(ctx, id, key.ID, message)
	}
	return id, err
}

// signs returns the ID of a request that was signed. While parties come and go
// a stamp may close, and the caller is then meant to take a new ID.
func (c *cluster) signs(api *client.Client, key client.Key) (id client.RequestID) {
	c.t.Helper()
	c.Await(func() (err error) {
		if id, err = attempt(c.t.Context(), api, key); !errors.Is(err, client.ErrOutcomeUnknown) && !errors.Is(err, client.ErrInDoubt) {
			c.Must(err)
		}
		return err
	})
	return id
}

func (c *cluster) denied(what string, err error) {
	c.t.Helper()
	if !errors.Is(err, client.ErrDenied) {
		c.t.Errorf("%s: got %v, want a denial", what, err)
	}
}

func (c *cluster) deniedToSign(what string, api *client.Client, key client.Key) {
	c.t.Helper()
	for range 20 {
		_, err := attempt(c.t.Context(), api, key)
		c.denied(what, err)
	}
}

// pester asks for signatures from several sessions until the function that it
// returns is called, and fails the test if one is given.
func (c *cluster) pester(api *client.Client, key client.Key) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var sessions sync.WaitGroup
	for range 8 {
		sessions.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				try, done := context.WithTimeout(ctx, 300*time.Millisecond)
				id, err := attempt(try, api, key)
				if done(); err == nil {
					c.t.Errorf("%s was signed", id)
					return
				}
			}
		})
	}
	stop = func() { cancel(); sessions.Wait() }
	c.t.Cleanup(stop)
	return stop
}

// noShares fails the test if any of the parties releases a share during f.
func (c *cluster) noShares(parties []*dev.Node, f func()) {
	c.t.Helper()
	released := func() (total uint64) {
		for _, n := range parties {
			total += c.Status(n).SharesTotal
		}
		return total
	}
	before := released()
	if f(); released() != before {
		c.t.Errorf("the parties released %d shares", released()-before)
	}
}

func (c *cluster) copyFile(from, to string) {
	text, err := os.ReadFile(from)
	c.Must(err)
	c.Must(os.WriteFile(to, text, 0o600))
}

func disable(key client.Key) func(*policy.Rules) {
	return func(r *policy.Rules) { r.Disabled = append(r.Disabled, ident.Key(key.ID)) }
}
