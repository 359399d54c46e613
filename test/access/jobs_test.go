package access

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// withGuests gives the guest a gateway in each namespace. Its token is in a file of that name in dir.
func withGuests(t *testing.T, dir string, namespaces ...string) dev.Plan {
	secret := filepath.Join(dir, "guest.secret")
	err := fixture.Seeded(200).Client.Save(secret)
	var gateways []config.Gateway
	for _, namespace := range namespaces {
		tokens := filepath.Join(dir, namespace)
		err = errors.Join(err, os.WriteFile(tokens, []byte(guestToken(namespace)), 0o600))
		gateways = append(gateways, config.Gateway{Client: secret, TokenFile: tokens, Tenant: config.Tenant{Namespace: namespace}})
	}
	if err != nil {
		t.Fatal(err)
	}
	return dev.Plan{Jobs: true, Coordinator: func(_ *dev.Node, cfg *config.Coordinator) { cfg.Gateways = gateways }}
}

func guestToken(namespace string) string { return "9f2c41d07be35a68-of-the-guest-in-" + namespace }

func (c *cluster) jobsOf(token string) *client.GatewayJobs {
	return c.connect(c.Coordinators[0], client.Access{Token: token}).GatewayJobs("")
}

func (c *cluster) signsJob(jobs *client.GatewayJobs, job client.Job) []byte {
	c.t.Helper()
	signature, err := jobs.Sign(c.t.Context(), job)
	c.Must(err)
	return signature
}

func (c *cluster) deniedTheJob(what string, jobs *client.GatewayJobs, job client.Job) {
	c.t.Helper()
	_, err := jobs.Sign(c.t.Context(), job)
	c.denied(what+", signing", err)
	_, err = jobs.Lookup(c.t.Context(), job)
	c.denied(what+", looking up", err)
	_, err = jobs.LookupUnverified(c.t.Context(), job.ID)
	c.denied(what+", looking up by name", err)
	_, err = jobs.Cancel(c.t.Context(), job)
	c.denied(what+", cancelling", err)
}

func TestNamesBelongToANamespaceAndNotToASecret(t *testing.T) {
	c := start(t, withGuests(t, t.TempDir(), dev.Namespace, "other"))
	job := client.Job{ID: "payout", Key: c.Keys[0].ID, Message: message}
	first := c.signsJob(c.jobsOf(c.Token), job)
	c.guest(client.DefaultGroup)
	if !bytes.Equal(first, c.signsJob(c.jobsOf(guestToken(dev.Namespace)), job)) {
		t.Error("a new secret in the same namespace got another signature")
	}
	other := c.jobsOf(guestToken("other"))
	if _, err := other.LookupUnverified(t.Context(), job.ID); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("another tenant's lookup gave %v", err)
	}
	job.Message = []byte("pay 20 to bob")
	c.signsJob(other, job)
}

func TestWhatIsRevokedReadsNoJob(t *testing.T) {
	dir := t.TempDir()
	c := start(t, withGuests(t, dir, dev.Namespace, "other"))
	c.guest(client.DefaultGroup)
	own := c.jobsOf(c.Token)
	guest := c.jobsOf(guestToken(dev.Namespace))
	job := client.Job{ID: "payout", Key: c.Keys[0].ID, Message: message}
	c.signsJob(guest, job)

	leaked := c.jobsOf(guestToken("other"))
	c.signsJob(leaked, job)
	c.Must(os.WriteFile(filepath.Join(dir, "other"), []byte(guestToken("the-next")), 0o600))
	c.Await(func() error {
		if _, err := leaked.Lookup(t.Context(), job); !errors.Is(err, client.ErrDenied) {
			return fmt.Errorf("the old token is not denied: %w", err)
		}
		return nil
	})
	c.deniedTheJob("a replaced token", leaked, job)
	_, err := c.jobsOf(guestToken("the-next")).Lookup(t.Context(), job)
	c.Must(err)

	derived := client.Job{ID: "derived", Key: c.Keys[0].ID, Path: new("alice"), Message: message}
	c.signsJob(guest, derived)
	child, err := client.Ed25519.Derive(derived.Key, "alice")
	c.Must(err)
	c.amend(c.Parties, disable(client.Key{ID: child}))
	c.deniedTheJob("a disabled child", guest, derived)
	c.signsJob(guest, job)

	c.amend(c.Parties[:4], func(r *policy.Rules) {
		for i := range r.Clients {
			if r.Clients[i].Name == "guest" {
				r.Clients[i].Use = []string{"another"}
			}
		}
	})
	c.deniedTheJob("a group that four operators took away", guest, job)

	c.amend(c.Parties[:4], c.revokeGuest)
	c.deniedTheJob("a revoked client", guest, job)
	job.ID = "next"
	c.deniedTheJob("a revoked client's new job", guest, job)
	c.signsJob(own, job)
}

func TestDoctorChecksTheJobStore(t *testing.T) {
	c := start(t, dev.Plan{Jobs: true})
	c.diagnoses(c.Coordinators[0].Config, true, `^ok +jobs`)
	c.Must(os.Remove(c.Jobs.File))
	c.diagnoses(c.Coordinators[0].Config, false, `jobs +the database is empty`)
}

var unknownKey = client.KeyID(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))[ed25519.SeedSize:])

// The gateway is new, and then has just been denied, so each time it has no word on its client.
func TestARefusedJobBindsItsNameAtAnIdleGateway(t *testing.T) {
	c := start(t, withGuests(t, t.TempDir(), dev.Namespace))
	c.guest("another")
	own, guest := c.jobsOf(c.Token), c.jobsOf(guestToken(dev.Namespace))
	for i, key := range []client.KeyID{unknownKey, c.Keys[0].ID, unknownKey} {
		job := client.Job{ID: fmt.Sprint(i), Key: key, Message: []byte("pay 20 to bob")}
		if _, err := guest.Sign(t.Context(), job); !errors.Is(err, []error{client.ErrUnknownKey, client.ErrDenied}[i%2]) {
			t.Fatalf("job %d got %v", i, err)
		}
		job.Key, job.Message = c.Keys[0].ID, message
		if _, err := own.Sign(t.Context(), job); !errors.Is(err, client.ErrConflict) {
			t.Errorf("another message for job %d got %v", i, err)
		}
	}
}

// health is an error unless the first gateway's checks give a status.
func (c *cluster) health(status int) error {
	for _, path := range []string{"/readyz", "/v1/sys/health"} {
		reply, err := http.Get(c.Coordinators[0].URL() + path)
		if err != nil {
			return err
		}
		if reply.Body.Close() != nil || reply.StatusCode != status {
			return fmt.Errorf("%s gives %s", path, reply.Status)
		}
	}
	return nil
}

func TestAGatewayIsUnhealthyWhileAllItsClientsAreRevoked(t *testing.T) {
	c := start(t, withGuests(t, t.TempDir(), "guests"))
	await := func(status int) { c.Await(func() error { return c.health(status) }) }
	c.amend(c.Parties, func(r *policy.Rules) { c.Must(r.Revoke(r.Clients[0].Name)) })
	await(http.StatusServiceUnavailable)
	c.guest(client.DefaultGroup)
	await(http.StatusOK)
	c.editGuest(c.Parties, func(guest *policy.Client) { guest.Use = nil })
	await(http.StatusServiceUnavailable)
}

// Of the parties that are up, only one has revoked the client itself.
func TestARevokedGatewayDoesNotStartHealthy(t *testing.T) {
	c := start(t, dev.Plan{Coordinators: 1})
	c.Kill(c.Coordinators...)
	c.amend(c.Parties[:4], func(r *policy.Rules) { c.Must(r.Revoke(r.Clients[0].Name)) })
	for _, witness := range c.Parties[4:] {
		c.Await(func() error { return c.remembers(witness, c.Parties[:4]) })
	}
	c.Kill(c.Parties[:3]...)
	c.Start(c.Coordinators...)
	c.AwaitReady(c.Coordinators...)
	c.Must(c.health(http.StatusServiceUnavailable))
}

func TestAClientThatMayNotSignBindsNoName(t *testing.T) {
	c := start(t, withGuests(t, t.TempDir(), dev.Namespace))
	own := c.jobsOf(c.Token)
	guest := c.jobsOf(guestToken(dev.Namespace))
	bindsNothing := func(who string) {
		job := client.Job{ID: who, Key: c.Keys[0].ID, Message: []byte("pay 20 to bob")}
		_, err := guest.Sign(t.Context(), job)
		c.denied(who+", signing", err)
		_, err = guest.Cancel(t.Context(), job)
		c.denied(who+", cancelling", err)
		_, err = guest.Sign(t.Context(), client.Job{ID: who, Key: unknownKey, Message: message})
		c.denied(who+", with an unknown key", err)
		job.Message = message
		if _, err := own.Sign(t.Context(), job); err != nil {
			t.Errorf("after %s, the owner gets %v", who, err)
		}
	}
	bindsNothing("a client that is not listed")
	c.guest()
	c.editGuest(c.Parties, func(guest *policy.Client) { guest.Read = []string{client.DefaultGroup} })
	bindsNothing("a client that only reads")
	c.amend(c.Parties[:4], c.revokeGuest)
	bindsNothing("a revoked client")
}

// workerStore keeps the jobs of one goroutine.
type workerStore map[string]client.JobState

func (s workerStore) Swap(_ context.Context, job string, was client.RequestID, next client.JobState) (client.JobState, error) {
	if now, begun := s[job]; !begun || now.RequestID == was && len(now.Signature) == 0 {
		s[job] = next
	}
	return s[job], nil
}

func TestWhatIsRevokedGetsNoFinishedSignJob(t *testing.T) {
	c := start(t, dev.Plan{Threshold: 2, Parties: 3})
	worker, store := c.as(c.guest(client.DefaultGroup), c.Coordinators[0]), workerStore{}
	sign := func(path string) error {
		return second(worker.SignJob(t.Context(), store, client.Job{ID: path, Key: c.Keys[0].ID, Path: &path, Message: message}))
	}
	c.Must(errors.Join(sign("alice"), sign("bob")))
	child, err := client.Ed25519.Derive(c.Keys[0].ID, "alice")
	c.Must(err)
	c.amend(c.Parties, disable(client.Key{ID: child}))
	c.denied("a disabled child", sign("alice"))
	c.Must(sign("bob"))
	c.amend(c.Parties, func(r *policy.Rules) {
		guest := &r.Clients[slices.IndexFunc(r.Clients, func(c policy.Client) bool { return c.Name == "guest" })]
		guest.Use, guest.Read = []string{"another"}, guest.Use
	})
	c.denied("a client that may only read the group", sign("bob"))
}

func second[T any](_ T, err error) error { return err }

func TestJobsGetTheirAnswersFromAnyCell(t *testing.T) {
	c := start(t, dev.Plan{Threshold: 2, Parties: 3, Cells: 2, Coordinators: 1, Jobs: true})
	worker, store := c.Client(), workerStore{}
	finished := client.Job{ID: "finished", Key: c.Keys[0].ID, Message: message}
	c.Must(second(worker.SignJob(t.Context(), store, finished)))
	id, err := ident.ParseRequestID(string(store[finished.ID].RequestID))
	c.Must(err)
	c.amend(c.Parties, disable(c.Keys[1]))
	c.Kill(slices.DeleteFunc(slices.Clone(c.Parties), func(n *dev.Node) bool { return n.Peer.Cell != id.Stamp.Cell })...)

	long, cancel := context.WithTimeout(t.Context(), 10*testcluster.Patience) // half of which would be too long
	defer cancel()
	defer time.AfterFunc(testcluster.Patience, cancel).Stop()
	if _, err := worker.SignJob(long, store, finished); err != nil {
		t.Errorf("a finished job of the dead cell got %v", err)
	}
	c.denied("a disabled key, at a gateway that has had no job", second(c.jobsOf(c.Token).Sign(t.Context(), client.Job{ID: "new", Key: c.Keys[1].ID})))
}
