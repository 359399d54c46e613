package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// idIn waits until a coordinator hands out request IDs of the given cell.
func (c *cluster) idIn(cell ident.Cell, via *client.Client) (id client.RequestID) {
	c.t.Helper()
	c.Await(func() error {
		id = c.newID(via)
		if parsed, err := ident.ParseRequestID(string(id)); err != nil || parsed.Stamp.Cell != cell {
			return fmt.Errorf("%s is not of cell %d (%v)", id, cell, err) //nolint:errorlint // err may be nil
		}
		return nil
	})
	return id
}

// signsAlike checks that each coordinator gives one and the same signature for an ID.
func (c *cluster) signsAlike(id client.RequestID, key client.Key, via ...*client.Client) {
	c.t.Helper()
	var first []byte
	for _, api := range via {
		got, err := api.Sign(c.t.Context(), id, key.ID, []byte("pay"))
		c.Must(err)
		if first != nil && !bytes.Equal(got, first) {
			c.t.Fatalf("%s got two signatures", id)
		}
		first = got
	}
}

func TestCellsComeAndGoUnderLoad(t *testing.T) {
	c := start(t, testcluster.Options{})
	first, second := c.Client(c.Coordinators[0]), c.Client(c.Coordinators[1])
	load, cell0 := c.startLoad(), c.Parties

	cell1, err := c.AddCell(1)
	c.Must(err)
	c.Start(cell1...)
	c.signsAlike(c.idIn(1, second), c.Keys[0], second, first)
	load.advance()
	made, err := second.CreateKeys(t.Context(), "", []string{"with two cells"}, nil)
	c.Must(err)
	c.signsAlike(c.idIn(1, second), made[0], first, second)
	old := c.idIn(0, first)
	c.signsAlike(old, made[0], second, first)

	unsent := c.idIn(0, first)
	c.Must(c.RemoveCell(0))
	c.idIn(1, first)
	load.advance()
	c.signsAlike(old, made[0], first, second)
	c.signsAlike(unsent, made[0], first, second)
	load.advance()
	c.Stop(cell0...)
	load.advance()
	again, err := first.CreateKeys(t.Context(), "", []string{"with two cells", "with one again"}, nil)
	c.Must(err)
	if again[0] != made[0] {
		t.Error("a label got a second key")
	}
	c.signsAlike(c.idIn(1, first), again[1], first, second)
	load.stop()
}

func TestNewRequestsLeaveADeadCell(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Cells: 2}})
	first := c.Client(c.Coordinators[0])
	c.signsAlike(c.idIn(1, c.Client(c.Coordinators[1])), c.Keys[0], first)
	c.idIn(0, first)
	c.Kill(c.Parties[:7]...)
	c.signsAlike(c.idIn(1, first), c.Keys[0], first)
	c.Start(c.Parties[:7]...)
	c.signsAlike(c.idIn(0, first), c.Keys[0], first)
}

func TestALabelThatExistsIsAnsweredWithTheFirstCellDown(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3, Cells: 2}})
	c.Kill(c.Parties[:3]...)
	for _, api := range []*client.Client{c.api, c.sdk(c.ManifestPath())} {
		got, err := api.CreateKeys(t.Context(), "", []string{c.Keys[0].Label}, nil)
		if c.Must(err); got[0] != c.Keys[0] {
			t.Errorf("the label has %v, and had %v", got[0], c.Keys[0])
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if got, err := c.api.CreateKeys(ctx, "", []string{c.Keys[0].Label, "new"}, nil); err == nil {
		t.Errorf("the second cell made %v", got)
	}
}

func TestARefusalToMakeKeysNamesTheSecondCellsAbsentParties(t *testing.T) {
	c := start(t, twoOfThree(2))
	c.Kill(c.Parties[4:]...)
	c.Await(func() error {
		if got := c.postOnce("/v1/keys", `{"labels": ["new"]}`, `"retry"`); !strings.Contains(strings.ReplaceAll(string(got), " ", ""), `"absent":[2,3]`) {
			return errors.New(string(got))
		}
		return nil
	})
}

// The first cell of a successor would have the same number.
func TestARestartedCoordinatorDoubtsTheIDsOfARemovedCell(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3}})
	added, err := c.AddCell(100)
	c.Must(err)
	c.Start(added...)
	id := c.idIn(100, c.Client(c.Coordinators[1]))
	restarted := c.Coordinators[0]
	c.Must(c.RemoveCell(100))
	c.Restart(restarted)
	c.AwaitReady(restarted)
	c.Await(func() error {
		got := c.post(restarted, id, "pay")
		if got.Code != client.ErrRetry {
			t.Fatalf("the other coordinator may still sign the ID, and it gets %+v", got)
		} else if !got.InDoubt {
			return got.err()
		}
		return nil
	})
	c.signsAlike(id, c.Keys[0], c.Client(c.Coordinators[1]))
}

func TestACoordinatorThatLacksANewCellGivesNoFinalAnswerForItsIDs(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3}})
	behind, stale := c.Coordinators[0], c.file("stale.toml")
	c.Must(c.Cluster.Cluster.Manifest.Save(stale))
	added, err := c.AddCell(1)
	c.Must(err)
	c.Start(added...)
	current := c.Client(c.Coordinators[1])
	id := c.idIn(1, current)
	c.signsAlike(id, c.Keys[0], current)

	c.Must(c.Host(behind).Edit(nil, func(cfg *config.Coordinator) { cfg.Manifest = stale }))
	c.Restart(behind)
	c.AwaitReady(behind)
	if got := c.post(behind, id, "pay"); got.Code != client.ErrRetry || got.InDoubt {
		t.Errorf("a signed ID gets %+v", got)
	}

	c.Must(c.RemoveCell(1))
	c.Stop(added...)
	c.Await(func() error {
		if got := c.post(behind, id, "pay"); !got.InDoubt {
			return fmt.Errorf("once the cell is removed, its ID gets %+v", got)
		}
		return nil
	})

	// The other coordinator serves that cell for a while yet.
	api := c.Client(behind)
	err = c.answerOrDoubt(func(ctx context.Context) error {
		_, err := api.Cancel(ctx, client.Request{ID: id, Key: c.Keys[0].ID, Message: []byte("pay")})
		return err
	})
	if !errors.Is(err, client.ErrInDoubt) {
		t.Errorf("a cancel that stops nothing gives %v", err)
	}
}
