package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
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

// withASmallParty gives party 1 memory for only a few thousand keys.
func withASmallParty() dev.Plan {
	return dev.Plan{Threshold: 2, Parties: 3, Coordinators: 1, Party: func(n *dev.Node, cfg *config.Party) {
		if n.Peer.Party == 1 {
			cfg.Memory = 56 << 20
		}
	}}
}

func TestAPartyHoldsMoreKeysThanFitInItsMemory(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Plan: withASmallParty()})
	api := c.Client()
	small := c.Party(1)
	const leastForAKey = 350 // in RAM, with such a label
	label := func(batch int64, i int) string { return fmt.Sprintf("%064d-%063d", batch, i) }
	for batch := range c.Status(small).KeysRoomBytes/leastForAKey/1000 + 2 {
		labels := make([]string, 1000)
		for i := range labels {
			labels[i] = label(batch, i)
		}
		_, err := api.CreateKeys(t.Context(), "", labels, nil)
		c.Must(err)
	}
	if s := c.Status(small); s.KeysMemoryBytes > s.KeysRoomBytes*3/4 {
		t.Errorf("its keys take %d bytes of %d", s.KeysMemoryBytes, s.KeysRoomBytes)
	}

	c.Kill(c.Party(2))
	for i, harm := range []func(){
		func() { c.Kill(small) },
		func() { c.Wipe(small) },
		func() {
			c.Kill(small)
			c.Must(os.RemoveAll(filepath.Join(small.DataDir, "keys/index")))
		},
	} {
		harm()
		c.Start(small)
		c.AwaitReady(small)
		_, err := c.Run("sign", "--key", label(int64(i), i), "--message", "with the small party")
		c.Must(err)
	}
}

// A file in the place of the index stands for a full volume, so no key can leave the party's RAM.
func TestAPartyWhoseKeysFillItsMemoryWarnsAndThenMakesNoMore(t *testing.T) {
	c := start(t, testcluster.Options{Plan: withASmallParty()})
	small := c.Party(1)
	index := filepath.Join(small.DataDir, "keys/index")
	c.Await(func() error { return errors.Join(os.RemoveAll(index), os.WriteFile(index, nil, 0o600)) })

	var keys []client.Key
	fillTo := func(percent int64) {
		for s := c.Status(small); s.KeysMemoryBytes*100 < s.KeysRoomBytes*percent; s = c.Status(small) {
			labels := make([]string, 250)
			for i := range labels {
				labels[i] = fmt.Sprintf("%0128d", len(keys)+i)
			}
			made, err := c.api.CreateKeys(t.Context(), "", labels, nil)
			c.Must(err)
			keys = append(keys, made...)
		}
	}
	fillTo(85)
	statusSays(c.Cluster, "ALARM keys_memory_low: party 1")
	fillTo(100)
	c.awaitOutput(false, "raise its memory", 1, "keys", "create", "one more", "--timeout", "1s")
	c.signs(keys[len(keys)-1])

	c.Must(os.Remove(index))
	c.awaitOutput(true, "one more", 1, "keys", "create", "one more")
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
