package e2e

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// revise gives the next revision to the first coordinator alone, and waits until every party has it.
func (c *cluster) revise(edit func(*manifest.Contents)) {
	c.t.Helper()
	operators := c.Cluster.Cluster
	var cfg config.Coordinator
	c.Must(config.Load(c.Coordinators[0].Config, &cfg))
	c.Must(operators.Revise(edit))
	c.Must(operators.Manifest.Save(cfg.Manifest))
	c.awaitRevision()
}

func (c *cluster) awaitRevision() {
	c.t.Helper()
	for _, n := range c.Parties {
		c.Await(func() error {
			if got := c.Status(n).ManifestRevision; got != c.Cluster.Cluster.Manifest.Revision {
				return fmt.Errorf("%s has revision %d", n.Name, got)
			}
			return nil
		})
	}
}

func TestSignedFilesChangeUnderLoadAndNoHostUndoesThem(t *testing.T) {
	c := start(t, testcluster.Options{}).separate()
	operators, old, load := c.Cluster.Cluster, c.Snapshot(c.Party(5)), c.startLoad()
	// Each of these takes something away, so every party drops its batches under way.
	for p := range operators.Manifest.Cluster().Everyone().All() {
		c.Must(operators.Amend(p, func(r *policy.Rules) { r.Disabled = []ident.Key{{1}} }))
		c.Must(operators.Policies[p-1].Save(c.PolicyPath(p)))
		time.Sleep(300 * time.Millisecond)
		load.advance()
	}
	c.revise(func(*manifest.Contents) {})
	load.advance()
	load.stop()

	c.revise(func(m *manifest.Contents) { m.Coordinators = m.Coordinators[:1] })
	c.Stop(c.Nodes()...)
	c.Restore(c.Party(5), old)
	c.Start(c.Parties...) // on the manifest file that they began with
	c.Start(c.Coordinators[1])
	c.AwaitReady(c.Parties...)
	c.awaitRevision()
	time.Sleep(2 * time.Second)
	if r := c.post(c.Coordinators[1], "", "through a removed coordinator"); r.err() == nil {
		t.Error("a removed coordinator got a signature")
	}
	c.Start(c.Coordinators[0])
	c.Await(func() error { return c.post(c.Coordinators[0], "", "through the other").err() })
}
