package e2e

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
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
		c.AwaitSeated(c.Parties...)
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
	stop := c.peak(c.sdk(c.ManifestPath()))
	time.Sleep(2 * time.Second)
	c.createEach(api, func(int) string { return "" })
	c.timeRecovery()
	stop()
}

// A key in a group of its own shares no run, so each has a transcript, as keys made
// one at a time by the first release do.
//
// go test ./test/e2e -run SmallTranscripts -v -keys 60000 -peak 1
func TestRecoveryOfSmallTranscripts(t *testing.T) {
	c := startLarge(t, dev.Plan{}, 1000)
	c.createEach(c.api, func(i int) string { return fmt.Sprint("group-", i) })
	c.timeRecovery()
}

// createEach makes -keys keys, one to a call, from 64 callers.
func (c *cluster) createEach(api *client.Client, group func(int) string) {
	var callers errgroup.Group
	callers.SetLimit(64)
	began := time.Now()
	for i := range *drillKeys {
		callers.Go(func() error {
			_, err := api.CreateKeys(c.t.Context(), group(i), []string{fmt.Sprint("customer-", i)}, nil)
			return err
		})
	}
	c.Must(callers.Wait())
	c.t.Logf("%.0f keys a second", float64(*drillKeys)/time.Since(began).Seconds())
}

// timeRecovery wipes a party, after createEach.
func (c *cluster) timeRecovery() {
	transcripts := func(p *dev.Node) int {
		_, ids := c.archive(p)
		return len(ids)
	}
	want := transcripts(c.Party(2))
	c.Wipe(c.Party(1))
	began := time.Now()
	c.Start(c.Party(1))
	c.Await(func() error {
		if got := c.Status(c.Party(1)).Keys; got != len(c.Keys)+*drillKeys {
			return fmt.Errorf("the wiped party has %d keys", got)
		}
		return nil
	})
	held := time.Since(began)
	c.Await(func() error {
		if got := transcripts(c.Party(1)); got != want {
			return fmt.Errorf("the wiped party has saved %d transcripts", got)
		}
		return nil
	})
	c.t.Logf("a wiped party had the keys of %d transcripts in %v, and on disk in %v",
		want, held.Round(time.Millisecond), time.Since(began).Round(time.Millisecond))
}

func TestMakingAKeyNamesAPartyThatIsSilentOrDown(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.Signal(syscall.SIGSTOP, c.Party(3))
	c.clocked("with a silent party", func() { c.postOnce("/v1/keys", `{"labels": ["new"]}`, `"absent":[`) })
	c.Kill(c.Party(3))
	c.awaitOutput(false, "{3} cannot be reached; a key that exists can sign with a path", 1, "keys", "create", "new", "--timeout", "1s")
	c.postJSON("/v1/keys", `{"labels": ["key-1"]}`, c.Keys[0].ID.String())
}
