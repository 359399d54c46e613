package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var peakRate = flag.Int("peak", 0, "signatures a second beside the drills that measure; zero skips them")

const (
	promised  = 250 * time.Millisecond
	largePool = 1_000_000
)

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

// second counts the requests that were due in one second.
type second struct{ due, late int }

// peak sends requests on a fixed schedule, and repeats one in fifty a second later.
// Its result stops it, and logs the worst ten seconds.
func (c *cluster) peak(api *client.Client, keys []client.Key) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	var mu sync.Mutex
	var seconds []second
	var slowest time.Duration
	began := time.Now()
	request := func(i int, due time.Time) {
		key, signature := keys[i%len(keys)].ID, []byte(nil)
		call, cancel := context.WithDeadline(c.t.Context(), due.Add(2*time.Second))
		defer cancel()
		id, err := api.NewRequestID(call, fmt.Sprint(i))
		if err == nil {
			signature, err = api.Sign(call, id, key, []byte(id))
		}
		took := time.Since(due)
		mu.Lock()
		s := i / *peakRate
		seconds = append(seconds, make([]second, max(0, s+1-len(seconds)))...)
		if seconds[s].due++; err != nil || took > promised {
			seconds[s].late++
		}
		slowest = max(slowest, took)
		mu.Unlock()
		if err == nil && i%50 == 0 {
			time.Sleep(time.Second)
			if again, err := api.Sign(call, id, key, []byte(id)); err == nil && !bytes.Equal(again, signature) {
				c.t.Errorf("%s has two signatures", id)
			}
		}
	}
	running.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			due := began.Add(time.Duration(i) * time.Second / time.Duration(*peakRate))
			time.Sleep(time.Until(due))
			running.Go(func() { request(i, due) })
		}
	})
	return func() {
		cancel()
		running.Wait()
		worst := 1.0
		for start := range max(1, len(seconds)-9) {
			var sum second
			for _, s := range seconds[start:min(start+10, len(seconds))] {
				sum.due, sum.late = sum.due+s.due, sum.late+s.late
			}
			worst = min(worst, 1-float64(sum.late)/float64(sum.due))
		}
		var late []int
		for _, s := range seconds {
			late = append(late, s.late)
		}
		c.t.Logf("%d/s: the worst 10 s had %.3f%% in time, and the slowest took %v; late in each second: %v",
			*peakRate, 100*worst, slowest.Round(time.Millisecond), late)
	}
}
