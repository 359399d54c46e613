package e2e

import (
	"flag"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var peakRate = flag.Int("peak", 0, "signatures a second beside the drills that measure; zero skips them")

const largePool = 1_000_000

// startLarge starts a cluster with pools that can bear -peak.
func startLarge(t *testing.T, plan dev.Plan, keys int) *cluster {
	if *peakRate == 0 {
		t.Skip("it measures; give -peak")
	}
	c := start(t, testcluster.Options{Plan: plan, Keys: keys, Pool: largePool})
	c.settle()
	return c
}

// sdk connects with the client's own secret and a manifest, and trusts no coordinator.
func (c *cluster) sdk(manifestPath string) *client.Client {
	c.t.Helper()
	identity, err := client.LoadIdentity(manifestPath, c.ClientPath())
	c.Must(err)
	cfg := client.Config{Access: client.Access{Identity: identity}, Timeout: testcluster.Patience}
	for _, n := range c.Coordinators {
		cfg.Coordinators = append(cfg.Coordinators, n.URL())
	}
	api, err := client.New(cfg)
	c.Must(err)
	c.t.Cleanup(api.Close)
	return api
}

// peak sends -peak requests a second, and repeats one in fifty. Its result stops it, and logs the worst ten seconds.
func (c *cluster) peak(api *client.Client) (stop func()) {
	load := c.StartSteady(&testcluster.Steady{Clients: []*client.Client{api}, Rate: *peakRate, Deadline: 2 * time.Second, RepeatEvery: 50})
	return func() {
		_, summary := load.Finish()
		c.t.Log(summary)
	}
}
