package e2e

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var frozenKeys = flag.Int("frozen-keys", 1_000_000, "how many keys TestSigningBesideFrozenKeys makes and freezes")

// Two clusters take turns, since a machine's speed drifts. One also has the frozen keys, in the group that signs.
func TestSigningBesideFrozenKeys(t *testing.T) {
	const signing = 30_000
	const turns = 5
	frozen := startLarge(t, dev.Plan{}, signing).ownUpTo(*frozenKeys)
	plain := &cluster{Cluster: testcluster.Start(t, testcluster.Options{Keys: signing, Pool: largePool}), t: t}
	plain.api = plain.Client()
	plain.settle()

	labels := make([]string, *frozenKeys)
	for i := range labels {
		labels[i] = fmt.Sprint("frozen-", i)
	}
	var sample []client.Key
	frozen.clocked("making and freezing them", func() {
		for some := range slices.Chunk(labels, 100_000) {
			keys, err := frozen.api.CreateKeys(t.Context(), "", some, nil)
			frozen.Must(err)
			targets := make([]client.Target, len(keys))
			for i, key := range keys {
				targets[i].Key = key.ID
			}
			_, err = frozen.api.Freeze(t.Context(), "", targets...)
			frozen.Must(err)
			sample = append(sample, keys[0], keys[len(keys)-1])
		}
	})
	for range turns {
		plain.takeTurn("none frozen")
		frozen.takeTurn(fmt.Sprint(*frozenKeys, " frozen"))
	}
	for _, key := range sample {
		frozen.tries(frozen.api, 0, key, "", true)
	}
}

// takeTurn signs at -peak for a while, and logs the times and the parties' cost.
func (c *cluster) takeTurn(name string) {
	spent := func() (total time.Duration) {
		for _, n := range c.Parties {
			total += c.Host(n).Process().Usage().CPU
		}
		return total
	}
	before := spent()
	load := c.StartSteady(&testcluster.Steady{Clients: []*client.Client{c.api}, Rate: *peakRate, Deadline: 2 * time.Second})
	time.Sleep(4 * time.Second)
	failures, summary := load.Finish()
	c.t.Logf("%s: the parties spent %v on each of %s", name, (spent()-before)/time.Duration(load.Ended.Load()), summary)
	if len(failures) > 0 {
		c.t.Error(failures[0])
	}
}
