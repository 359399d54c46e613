package e2e

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// replaceDisk does as docs/operate/routine.md says.
func (c *cluster) replaceDisk(n *dev.Node, whileDown func()) {
	c.t.Helper()
	c.awaitSafeToRestart()
	_, err := c.Run("party", "drain", "--config", n.Config)
	c.Must(err)
	c.Stop(n)
	c.Wipe(n)
	whileDown()
	c.Start(n)
}

func TestSevenDisksReplacedInTurnKeepEverySignature(t *testing.T) {
	c := start(t, testcluster.Options{})
	var requests []client.Request
	var signatures [][]byte
	sign := func() {
		for i := range 20 {
			r := client.Request{ID: c.newID(c.api), Key: c.Keys[i%len(c.Keys)].ID}
			r.Message = []byte(r.ID)
			signature, err := c.api.Sign(t.Context(), r.ID, r.Key, r.Message)
			c.Must(err)
			requests = append(requests, r)
			signatures = append(signatures, signature)
		}
	}
	sign()
	for _, n := range c.Parties {
		c.replaceDisk(n, sign)
	}
	c.awaitSafeToRestart()
	for _, n := range c.Parties {
		if got := c.Status(n).Storage.CopiedTotal; got < 40 {
			t.Errorf("%s has copied %d signatures", n.Name, got)
		}
	}

	if _, err := c.api.Lookup(t.Context(), requests[0].ID); !errors.Is(err, client.ErrMessageNeeded) {
		t.Errorf("a lookup by ID alone gives %v", err)
	}
	c.Kill(c.Party(5), c.Party(6), c.Party(7))
	for i, r := range requests {
		found, err := c.api.LookupMessage(t.Context(), r)
		if err != nil || !bytes.Equal(found, signatures[i]) {
			t.Fatalf("a lookup of %s with its message gives %x, %v", r.ID, found, err)
		}
		repeated, err := c.api.Sign(t.Context(), r.ID, r.Key, r.Message)
		if err != nil || !bytes.Equal(repeated, signatures[i]) {
			t.Fatalf("a repeat of %s gives %x, %v", r.ID, repeated, err)
		}
	}
	if _, err := c.api.Sign(t.Context(), requests[0].ID, requests[0].Key, []byte("another")); !errors.Is(err, client.ErrConflict) {
		t.Errorf("another message gives %v", err)
	}
}

// Party 7 is paused, so the party with the new disk cannot learn what it has.
func TestStatusSaysThatAPartyIsStillCopying(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.signs(c.Keys[0])
	c.replaceDisk(c.Party(1), func() { c.Signal(syscall.SIGSTOP, c.Party(7)) })
	const copying = "copying signatures from parties [7]"
	c.awaitOutput(true, "ready, and "+copying, 1, "status")
	out, err := c.Run("status", "--safe-to-restart")
	if err == nil {
		t.Errorf("it passed: %s", out)
	}
	c.awaitOutput(false, "party 7's disk may have the only copy", 1, "status", "--safe-to-restart", "--party", "7")
	for _, disk := range []string{"kept", "lost"} {
		c.awaitOutput(true, "safe to restart", 1, "status", "--safe-to-restart", "--party", "7", "--disk", disk)
	}
	if metrics := c.metrics(c.Party(1)); !strings.Contains(metrics, "copying_from_parties") {
		t.Errorf("the metrics are:\n%s", metrics)
	}
	c.Signal(syscall.SIGCONT, c.Party(7))
	c.awaitSafeToRestart()
}
