package access

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestACoordinatorWithNoClientKeyGetsNothingSigned(t *testing.T) {
	c := start(t, dev.Plan{Coordinator: func(n *dev.Node, cfg *config.Coordinator) {
		if n.Peer.Coordinator == 2 {
			cfg.Client, cfg.TokenFile = "", ""
		}
	}})
	shared, key := c.Coordinators[1], c.Keys[0]
	id, err := c.Client(c.Coordinators[0]).NewRequestID(t.Context(), "")
	c.Must(err)
	c.noShares(c.Parties, func() {
		_, err := c.connect(shared, client.Access{Token: c.Token}).Sign(t.Context(), id, key.ID, message)
		c.denied("a gateway's token", err)
		// The best that the coordinator's owner can do is to make up a client.
		madeUp := c.as(fixture.Seeded(201).Client, shared)
		c.deniedToSign("a client that no policy lists", madeUp, key)
		_, err = madeUp.CreateKeys(t.Context(), client.DefaultGroup, []string{"mine"}, nil)
		c.denied("making a key", err)
	})
	c.signs(c.as(c.operators.Client, shared), key)
}

func TestARevokedClientGetsNothingSigned(t *testing.T) {
	c := start(t, dev.Plan{})
	guest, key := c.as(c.guest(client.DefaultGroup), c.Coordinators[0]), c.Keys[0]
	earlier := c.signs(guest, key)

	// Four operators are enough, since they leave only three.
	c.amend(c.Parties[:4], c.revokeGuest)
	c.noShares(c.Parties, func() { c.deniedToSign("revoked by four", guest, key) })

	c.amend(c.Parties[4:], c.revokeGuest)
	c.noShares(c.Parties, func() {
		c.deniedToSign("revoked by all", guest, key)
		_, err := guest.Sign(t.Context(), earlier, key.ID, message)
		c.denied("a retry", err)
		_, err = guest.Lookup(t.Context(), earlier)
		c.denied("a lookup", err)
		_, err = guest.ListKeys(t.Context(), "", "", 0)
		c.denied("a listing", err)
	})
	c.signs(c.Client(), key)
}

func TestAClientIsKeptToItsGroups(t *testing.T) {
	c := start(t, dev.Plan{})
	owner, guest := c.Client(), c.as(c.guest("retail"), c.Coordinators[0])
	retail, err := owner.CreateKeys(t.Context(), "retail", []string{"shop"}, nil)
	c.Must(err)
	others := c.signs(owner, c.Keys[0])
	c.noShares(c.Parties, func() {
		c.deniedToSign("a key of another group", guest, c.Keys[0])
		if result, err := guest.Lookup(t.Context(), others); err == nil {
			t.Errorf("it was shown another group's signature: %+v", result)
		}
		_, err := guest.CreateKeys(t.Context(), "retail", []string{"mine"}, nil)
		c.denied("making a key where it may only sign", err)
	})
	if page, err := guest.ListKeys(t.Context(), "", "", 0); err != nil || !slices.Equal(page.Keys, retail) {
		t.Errorf("it sees %v, %v", page.Keys, err)
	}
	c.signs(guest, retail[0])
}

func TestADisabledKeySignsNothing(t *testing.T) {
	c := start(t, dev.Plan{})
	api, key := c.Client(), c.Keys[0]
	earlier := c.signs(api, key)
	c.amend(c.Parties, disable(key))
	c.noShares(c.Parties, func() {
		c.deniedToSign("a new request", api, key)
		_, err := api.Sign(t.Context(), earlier, key.ID, message)
		c.denied("a retry", err)
	})

	// Denied requests share batches with allowed ones, and must not spoil them.
	stop := c.pester(api, key)
	for range 200 {
		c.signs(api, c.Keys[1])
	}
	stop()
	c.amend(c.Parties, func(r *policy.Rules) { r.Disabled = nil })
	c.signs(api, key)
}

func TestAStrangersCertificateGetsNothingSigned(t *testing.T) {
	// Coordinator 2 has a client's key and a manifest that lists it, but the
	// parties move on to one that does not.
	kept := t.TempDir() + "/manifest.toml"
	c := start(t, dev.Plan{})
	stranger, key := c.Coordinators[1], c.Keys[0]
	var cfg config.Coordinator
	c.Must(config.Load(stranger.Config, &cfg))
	c.copyFile(cfg.Manifest, kept)
	cfg.Manifest = kept
	c.Must(config.Save(stranger.Config, &cfg))
	c.Restart(stranger)
	api := c.Client(stranger)
	c.signs(api, key)

	c.Must(c.operators.Revise(func(m *manifest.Contents) { m.Coordinators = m.Coordinators[:1] }))
	c.Must(c.operators.Manifest.Save(c.ManifestPath()))
	for _, n := range c.Parties {
		c.Await(func() error {
			if c.handshake(n, c.operators.Coordinators[1], 2) == nil {
				return fmt.Errorf("%s still accepts the removed coordinator", n.Name)
			}
			return nil
		})
		if c.handshake(n, fixture.Seeded(201).Coordinators[0], 1) == nil {
			t.Errorf("%s took a stranger's certificate for that of coordinator 1", n.Name)
		}
		c.Must(c.handshake(n, c.operators.Coordinators[0], 1))
	}
	c.noShares(c.Parties, func() {
		defer c.pester(api, key)()
		time.Sleep(time.Second) // on the links that it had
		c.Restart(stranger)
		time.Sleep(time.Second) // on new ones
	})
	c.signs(c.Client(c.Coordinators[0]), key)
}

// handshake dials a party with a secret, claiming a coordinator's number.
func (c *cluster) handshake(party *dev.Node, with transport.Secret, number uint16) error {
	credentials, err := transport.NewCredentials(with)
	c.Must(err)
	raw, err := net.Dial("tcp", party.Address)
	c.Must(err)
	defer raw.Close()
	c.Must(raw.SetDeadline(time.Now().Add(testcluster.Patience)))
	self := ident.Peer{Coordinator: number, Incarnation: ident.Incarnation{1}}
	_, err = credentials.Connect(raw, c.operators.Manifest, self, transport.Urgent, transport.Target{Party: party.Peer.Party})
	return err
}

func TestPartiesRestartedWithOldPoliciesSignNothingForARevokedClient(t *testing.T) {
	c := start(t, dev.Plan{})
	guest, key := c.as(c.guest(client.DefaultGroup), c.Coordinators[0]), c.Keys[0]
	c.signs(guest, key)

	// Three hosts keep the disk and the policy of the time before the revocation.
	// The fourth operator never revokes, so those four could sign for the guest.
	stale, lenient, gone := c.Parties[:3], c.Parties[3], c.Parties[4:]
	c.Await(func() error { return c.remembers(lenient, stale) })
	oldPolicies := slices.Clone(c.operators.Policies)
	var oldDisks []testcluster.Snapshot
	for _, n := range stale {
		oldDisks = append(oldDisks, c.Snapshot(n))
	}
	c.amend(slices.Concat(stale, gone), c.revokeGuest)
	c.Await(func() error { return c.remembers(lenient, stale) })
	c.Kill(gone...)

	stop := c.pester(guest, key)
	for i, n := range stale {
		c.Restore(n, oldDisks[i])
		c.Must(oldPolicies[i].Save(c.PolicyPath(n.Peer.Party)))
	}
	c.Start(stale...)
	c.AwaitReady(c.Parties[:4]...)
	c.awaitLatestPolicy(stale)
	c.signs(c.Client(), key)
	stop()

	c.deniedToSign("after the parties were healed", guest, key)
	for _, n := range stale {
		if !slices.ContainsFunc(c.Status(lenient).Alarms, func(a status.Alarm) bool {
			return a.Kind == status.StalePolicy && a.Party == int(n.Peer.Party)
		}) {
			t.Errorf("no alarm for %s in %+v", n.Name, c.Status(lenient).Alarms)
		}
	}
}

// remembers returns nil once the witness has stored each party's latest policy,
// which is told from the one before by its length.
func (c *cluster) remembers(witness *dev.Node, parties []*dev.Node) error {
	for _, n := range parties {
		p := n.Peer.Party
		sealed, err := os.ReadFile(fmt.Sprintf("%s/policies/%d", witness.DataDir, p))
		if len(sealed) != len(c.operators.Policies[p-1].Bytes())+seal.Overhead {
			return errors.Join(err, fmt.Errorf("%s has not heard of the latest policy of %s", witness.Name, n.Name))
		}
	}
	return nil
}
