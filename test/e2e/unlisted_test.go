package e2e

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestACellThatIsListedAgainWaitsForOneThatStayed(t *testing.T) {
	c := start(t, twoOfThree(2)).own()
	stayed, away, both := slices.Clone(c.Parties[:3]), slices.Clone(c.Parties[3:]), c.Cluster.Cluster.Manifest.Cells
	c.tries(c.Client(c.Coordinators[1]), 1, c.Keys[0], "", false)
	c.Stop(away...)
	c.Must(c.RemoveCell(1))
	_, err := c.api.Freeze(t.Context(), "", client.Target{Key: c.Keys[0].ID})
	c.Must(err)
	c.Kill(stayed...)
	c.Must(c.Cluster.Cluster.Revise(func(m *manifest.Contents) { m.Cells = both }))
	c.Must(c.Cluster.Cluster.Manifest.Save(c.ManifestPath()))
	c.Parties = slices.Concat(stayed, away)
	c.Start(away...)
	for _, p := range away {
		c.Await(func() error {
			s := c.Status(p)
			if s.Ready {
				t.Fatalf("%s would sign, and the other cell does not know it to be listed", p.Name)
			}
			if !strings.Contains(s.Reason, "while its cell was not listed") {
				return errors.New(s.Reason)
			}
			return nil
		})
	}
	c.Start(stayed...)
	c.AwaitReady(c.Parties...)
	c.tries(c.Client(c.Coordinators[1]), 1, c.Keys[0], "", true)
	c.tries(c.Client(c.Coordinators[1]), 1, c.Keys[1], "", false)
}

func TestANewCellTakesNoKeysFromALonePartyThatMissedAFreeze(t *testing.T) {
	c := start(t, twoOfThree(1)).own()
	informed, stale := slices.Clone(c.Parties[:2]), c.Party(3)
	c.Kill(stale)
	_, err := c.api.Freeze(t.Context(), "", client.Target{Key: c.Keys[0].ID})
	c.Must(err)
	c.Kill(informed...)
	added, err := c.AddCell(1)
	c.Must(err)
	c.Start(append(added, stale)...)
	for range 30 { // nothing shows that keys were turned away
		time.Sleep(100 * time.Millisecond)
		if s := c.Status(added[2]); s.Keys > 0 {
			t.Fatal("the new cell has keys without their freeze")
		}
	}
	c.Start(informed...)
	c.AwaitReady(c.Parties...)
	c.tries(c.Client(c.Coordinators[1]), 1, c.Keys[0], "", true)
	c.tries(c.Client(c.Coordinators[1]), 1, c.Keys[1], "", false)
}

func TestAnIDOfAnUnlistedCellIsGivenUpOnlyOnEveryListedCellsWord(t *testing.T) {
	c := start(t, twoOfThree(3))
	id, via := c.idIn(1, c.Client(c.Coordinators[1])), c.Coordinators[0]
	third := slices.Clone(c.Parties[6:])
	c.Kill(c.Parties[3:6]...)
	c.Must(c.RemoveCell(1))
	c.Restart(via)
	c.AwaitReady(via)
	awaitDoubt := func() {
		c.Await(func() error {
			if got := c.post(via, id, "pay"); !got.InDoubt {
				return fmt.Errorf("the ID gets %+v", got)
			}
			return nil
		})
	}
	awaitDoubt()
	c.Kill(third...)
	if got := c.post(via, id, "pay"); got.Code != client.ErrRetry || got.InDoubt {
		t.Errorf("the cell that is out of reach may know of a later revision, and the ID gets %+v", got)
	}
	c.Start(third...)
	awaitDoubt()
}

func TestAnOldPartyTakesASuccessorsRemovalsFromItsFile(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next := c.successor(twoOfThree(1))
	c.handOver(next)
	c.Must(next.Cluster.Cluster.Revise(func(m *manifest.Contents) { m.Coordinators = fixture.Seeded(2).Manifest.Coordinators }))
	var cfg config.Party
	c.Must(config.Load(c.Party(1).Config, &cfg))
	c.Must(next.Cluster.Cluster.Manifest.Save(cfg.Manifest))
	c.Await(func() error {
		if slices.ContainsFunc(c.statusAt(c.Client(c.Coordinators[1])).Cells, func(cell status.Cell) bool { return len(cell.Parties) > 0 }) {
			return errors.New("old parties still answer the removed coordinator")
		}
		return nil
	})
}

func TestWhatARemovedCellDidAloneEndsNoLaterFreeze(t *testing.T) {
	c := start(t, twoOfThree(2)).own()
	stays, removed := slices.Clone(c.Parties[:3]), slices.Clone(c.Parties[3:])
	c.tries(c.Client(c.Coordinators[1]), 1, c.Keys[0], "", false)
	c.Kill(stays...)
	const one = `{"keys": [{"key": "%v", "mark": %q}]}`
	unmarked := fmt.Sprintf(one, c.Keys[0].ID, "")
	var shown struct {
		States [1]struct {
			Mark   []byte
			Frozen bool
		}
	}
	marks := map[string]bool{}
	c.Await(func() error {
		c.postOnce("/v1/freeze", unmarked, `"retry"`)
		c.Must(json.Unmarshal(c.postOnce("/v1/frozen", unmarked, ""), &shown))
		if !shown.States[0].Frozen {
			return errors.New("the cell has not frozen the key")
		}
		if marks[string(shown.States[0].Mark)] = true; len(marks) < 2 {
			return errors.New("the cell has not frozen the key twice")
		}
		return nil
	})
	c.postOnce("/v1/thaw", fmt.Sprintf(one, c.Keys[0].ID, base64.StdEncoding.EncodeToString(shown.States[0].Mark)), `"retry"`)
	c.postOnce("/v1/frozen", unmarked, `"frozen":true`)

	c.Kill(removed...)
	c.Must(c.RemoveCell(1))
	c.Start(stays...)
	c.AwaitReady(stays...)
	c.Restart(c.Coordinators...)
	c.AwaitReady(c.Coordinators...)
	api := c.Client(c.Coordinators[0])
	_, err := api.Freeze(t.Context(), "", client.Target{Key: c.Keys[0].ID})
	c.Must(err)
	c.Parties = slices.Concat(stays, removed)
	c.Start(removed...)
	c.Await(func() error {
		if slices.ContainsFunc(c.Parties, func(p *dev.Node) bool { return c.Status(p).FreezeWeight != c.Status(stays[0]).FreezeWeight }) {
			return errors.New("the two cells' records have not met")
		}
		return nil
	})
	c.tries(api, 0, c.Keys[0], "", true)
}
