package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// Two callers want the same labels through different coordinators, while the
// cluster signs and each node in turn is killed at some point of their runs.
func TestCreatingSurvivesCrashesWithNoOrphanOrDuplicate(t *testing.T) {
	c := start(t, testcluster.Options{})
	load, want := c.startLoad(), slices.Clone(c.Keys)
	for round, victim := range slices.Concat(c.Parties, c.Coordinators) {
		labels := make([]string, 20)
		for i := range labels {
			labels[i] = fmt.Sprintf("round-%d-%02d", round, i)
		}
		var got [2][]client.Key
		var callers errgroup.Group
		for i, via := range c.Coordinators {
			api := c.Client(via)
			callers.Go(func() (err error) {
				got[i], err = api.CreateKeys(t.Context(), "", labels, nil)
				return err
			})
		}
		time.Sleep(time.Duration(round+1) * 5 * time.Millisecond)
		c.Restart(victim)
		c.Must(callers.Wait())
		if !slices.Equal(got[0], got[1]) {
			t.Fatalf("killing %s gave a label two keys", victim.Name)
		}
		want = append(want, got[0]...)
		load.advance()
	}
	load.stop()
	page, err := c.api.ListKeys(t.Context(), "", "", client.MaxPage)
	if err != nil || !slices.Equal(page.Keys, want) {
		t.Fatalf("listed %d keys, want just the %d confirmed (%v)", len(page.Keys), len(want), err)
	}
	c.signWithEach(want)
	if _, err := c.api.FindKey(t.Context(), "", "never made"); !errors.Is(err, client.ErrUnknownKey) {
		t.Errorf("a label with no key: got %v", err)
	}
}

// go test ./test/e2e -run OneAtATime -v -keys 60000 -peak 30000
func TestKeysMadeOneAtATime(t *testing.T) {
	c := startLarge(t, dev.Plan{}, 1000)
	api := c.sdk(c.ManifestPath())
	stop := c.peak(c.sdk(c.ManifestPath()), c.Keys)
	time.Sleep(2 * time.Second)
	var callers errgroup.Group
	callers.SetLimit(64)
	began := time.Now()
	for i := range *drillKeys {
		callers.Go(func() error {
			_, err := api.CreateKeys(t.Context(), "", []string{fmt.Sprint("customer-", i)}, nil)
			return err
		})
	}
	c.Must(callers.Wait())
	t.Logf("%.0f keys a second", float64(*drillKeys)/time.Since(began).Seconds())

	c.Wipe(c.Party(1))
	began = time.Now()
	c.Start(c.Party(1))
	c.Await(func() error {
		if got := c.Status(c.Party(1)).Keys; got != len(c.Keys)+*drillKeys {
			return fmt.Errorf("the wiped party has %d keys", got)
		}
		return nil
	})
	files, err := os.ReadDir(filepath.Join(c.Party(2).DataDir, "keys", "transcripts"))
	c.Must(err)
	t.Logf("a wiped party recovered %d transcripts in %v", len(files), time.Since(began).Round(time.Millisecond))
	stop()
}
