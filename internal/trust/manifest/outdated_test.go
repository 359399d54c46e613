package manifest_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func withSuccessor(t *testing.T) (old, next *fixture.Cluster) {
	old = fixture.Seeded(1)
	next, err := old.Succeed(rand.NewChaCha8([32]byte{9}), 2, 3, old.Manifest.Cluster().Everyone())
	if err != nil {
		t.Fatal(err)
	}
	return old, next
}

func amended(t *testing.T, c *fixture.Cluster, edit func(*manifest.Contents)) *manifest.Manifest {
	t.Helper()
	if err := c.Revise(edit); err != nil {
		t.Fatal(err)
	}
	return c.Manifest
}

func withCell(number ident.Cell) func(*manifest.Contents) {
	return func(c *manifest.Contents) {
		cell := manifest.Cell{Number: number}
		for i := range c.Parties {
			cell.Addresses = append(cell.Addresses, fmt.Sprintf("cell%d.invalid:%d", number, i+1))
		}
		c.Cells = append(c.Cells, cell)
	}
}

func withOneCoordinator(c *manifest.Contents) { c.Coordinators = c.Coordinators[:1] }

func TestASuccessorMustUpholdWhatTheOldEpochHasChanged(t *testing.T) {
	for name, edit := range map[string]func(*manifest.Contents){
		"a removed coordinator": withOneCoordinator,
		"an added cell":         withCell(1),
		"a moved cell":          func(c *manifest.Contents) { c.Cells[0].Addresses[0] = "elsewhere.invalid:1" },
	} {
		old, next := withSuccessor(t)
		first := old.Manifest
		if err := next.Manifest.Upholds(amended(t, old, func(*manifest.Contents) {})); err != nil {
			t.Errorf("a revision that changes nothing: %v", err)
		}
		if err := next.Manifest.Upholds(amended(t, old, edit)); !errors.Is(err, manifest.ErrOutdated) {
			t.Errorf("%s: %v", name, err)
		}
		mended := amended(t, next, func(c *manifest.Contents) { c.Predecessor, c.Coordinators = old.Manifest, old.Manifest.Coordinators })
		if err := errors.Join(mended.Upholds(old.Manifest), mended.Upholds(first)); err != nil {
			t.Errorf("%s, once the successor is revised: %v", name, err)
		}
	}
}

func TestWhatASuccessorRemovesIsRemovedFromTheOldEpoch(t *testing.T) {
	old, next := withSuccessor(t)
	files := []*manifest.Manifest{next.Manifest, amended(t, next, withOneCoordinator)}
	for range 2 {
		history := manifest.NewHistory(old.Manifest)
		for _, m := range files {
			history, _ = history.With(m)
		}
		if now := history.InForce(); len(now.Coordinators) != 1 || now.Retired || history.Successor() != next.Manifest || history.Retirement() != nil {
			t.Errorf("it has %d coordinators, or the wrong successor", len(now.Coordinators))
		}
		slices.Reverse(files)
	}
}

func TestARevisionCannotBackdateACell(t *testing.T) {
	c := fixture.Seeded(1)
	both := amended(t, c, withCell(1))
	without := amended(t, c, func(c *manifest.Contents) { c.Cells = c.Cells[1:] })
	stale := both.Contents
	stale.Revision = without.Revision + 1
	if draft, err := manifest.New(stale); err != nil || draft.Revises(without) == nil {
		t.Errorf("a draft may list a removed cell as if it had never left: %v", err)
	}
	if again := amended(t, c, withCell(0)); errors.Join(again.Revises(without), again.Revises(both)) != nil {
		t.Error("a removed cell cannot be listed again")
	}
}

func TestARevisionListsOnlyOneNewCellBelowTheOthers(t *testing.T) {
	c := fixture.Seeded(1)
	amended(t, c, withCell(2))
	last := amended(t, c, func(c *manifest.Contents) { c.Cells = c.Cells[1:] })
	if both := must(last.Revise(func(c *manifest.Contents) { withCell(0)(c); withCell(1)(c) })); both.Revises(last) == nil {
		t.Error("one revision may put two empty cells before the one that has the keys")
	}
	one := amended(t, c, withCell(0))
	if two := amended(t, c, withCell(1)); errors.Join(one.Revises(last), two.Revises(one), two.Revises(last)) != nil {
		t.Error("they cannot be listed in turn")
	}
}
