package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/transport"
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

func TestASignerWithNoURLAsksThePartiesThemselves(t *testing.T) {
	c := start(t, testcluster.Options{}).separate()
	operators, old := c.Cluster.Cluster, c.Cluster.Cluster.Manifest
	// want is part of the refusal, or empty. Each operator signs once, so that its own record says nothing.
	sign := func(party ident.Party, draft *manifest.Manifest, want string, flags ...string) {
		t.Helper()
		path := filepath.Join(t.TempDir(), "draft.toml")
		c.Must(draft.Save(path))
		cmd := exec.Command(testcluster.Binary(t), append([]string{"manifest", "sign", "--manifest", path, "--admin-key", c.AdminPath(party)}, flags...)...)
		cmd.Env = []string{}
		if out, err := cmd.CombinedOutput(); (err == nil) != (want == "") || !strings.Contains(string(out), want) {
			t.Errorf("operator %d: want %q, got %v: %s", party, want, err, out)
		}
	}
	draft := func(of *manifest.Manifest, edit func(*manifest.Contents)) *manifest.Manifest {
		next, err := of.Revise(edit)
		c.Must(err)
		return next
	}
	unchanged := func(*manifest.Contents) {}
	rival, next := draft(old, unchanged), c.successor(testcluster.Options{}).Cluster.Cluster.Manifest
	c.revise(func(m *manifest.Contents) { m.Coordinators = m.Coordinators[:1] })
	c.Kill(c.Coordinators...)
	c.Kill(c.Parties[4:]...)
	sign(1, rival, "which the parties have")
	sign(2, draft(operators.Manifest, unchanged), "")

	_, stranger, _ := ed25519.GenerateKey(rand.Reader)
	if answer, err := transport.Inquire(t.Context(), old, stranger, transport.Target{Party: 1, Address: c.Party(1).Address}, make([]byte, 32)); err == nil {
		t.Errorf("a party told a stranger %q", answer)
	}

	c.Kill(c.Party(4))
	sign(3, draft(operators.Manifest, unchanged), "3 have, and it takes 4")
	c.Kill(c.Parties[:3]...)
	sign(4, draft(operators.Manifest, unchanged), "no party answers")
	sign(5, draft(operators.Manifest, unchanged), "", "--offline")
	sign(6, next, "no party answers", "--hand-over-to", fmt.Sprintf("%x", next.Cluster().ID), "--secret", c.SecretPath(c.Party(6).Peer))
}
