package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/secret"
)

// statusSays waits until status prints all of some phrases.
func statusSays(c *testcluster.Cluster, phrases ...string) {
	c.Await(func() error {
		out, _ := c.Run("status")
		for _, phrase := range phrases {
			if !strings.Contains(out, phrase) {
				return fmt.Errorf("status lacks %q:\n%s", phrase, out)
			}
		}
		return nil
	})
}

func TestAPartyWhoseKeysFillItsMemoryMakesNoMoreAndSigns(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3, Coordinators: 1, Party: func(n *dev.Node, cfg *config.Party) {
		if n.Peer.Party == 1 {
			cfg.Memory = 56 << 20
		}
	}}})
	api := c.Client()
	small := c.Party(1)
	for batch := 0; c.Status(small).KeysMemoryBytes < c.Status(small).KeysRoomBytes; batch++ {
		labels := make([]string, 1000)
		for i := range labels {
			labels[i] = fmt.Sprintf("%064d-%063d", batch, i)
		}
		_, err := api.CreateKeys(t.Context(), "", labels, nil)
		c.Must(err)
	}
	statusSays(c, "ALARM keys_memory_low: party 1", "Cell 0 can make no key", "raise its memory")
	if out, err := c.Run("keys", "create", "--timeout", "1s", "one-more"); err == nil {
		t.Errorf("a key was made: %s", out)
	}

	c.Wipe(small)
	c.Start(small)
	c.AwaitReady(small)
	c.Kill(c.Party(2))
	_, err := c.Run("sign", "--key", c.Keys[0].Label, "--message", "with the full party")
	c.Must(err)
}

func TestDoctorAndStatusReportAFirstStartMarkThatComesBack(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3, Coordinators: 1}})
	n := c.Party(1)
	c.Stop(n)
	mark := secret.FirstStartPath(c.SecretPath(n.Peer))
	c.Must(os.WriteFile(mark, nil, 0o600))
	if out, err := c.Run("doctor", "--offline", "--config", n.Config); err == nil || !strings.Contains(out, mark) {
		t.Errorf("%v: %s", err, out)
	}
	c.Start(n)
	statusSays(c, "ALARM stale_first_start: party 1")
}
