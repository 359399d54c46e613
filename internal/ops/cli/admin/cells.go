package admin

import (
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/trust/manifest"
)

const (
	// keysWait lets a cell that has just started finish its copying.
	keysWait = 3 * time.Second
	keysPoll = 200 * time.Millisecond
)

// vetKeyCells refuses a draft that takes a cell from the two lowest, unless the one that stays has every key (rule 29).
// The parties cannot mend that afterwards: a cell that never had the keys looks to them like one that has lost some.
func (l *operatorLink) vetKeyCells(draft, now *manifest.Manifest, state *oncall.State) error {
	lowest := now.Cells[:min(len(now.Cells), 2)]
	staying := slices.DeleteFunc(slices.Clone(lowest), func(c manifest.Cell) bool {
		_, is := draft.KeyCell(c.Number)
		return !is
	})
	if len(staying) == len(lowest) {
		return nil
	}
	deadline := time.Now().Add(keysWait)
	for !slices.ContainsFunc(staying, func(c manifest.Cell) bool { return hasKeys(state, c, now) }) {
		if time.Now().After(deadline) {
			return fmt.Errorf("fewer than %d parties of the cells that this leaves lowest say that they have every key, so making and listing keys would stop; "+
				"start cell %d, and let it copy them\nIf no cell can give them to it, sign with --offline, and then restore a backup", now.Threshold, draft.Cells[0].Number)
		}
		time.Sleep(keysPoll)
		var err error
		if state, err = l.state(draft); err != nil {
			return err
		}
	}
	return nil
}

// hasKeys reports whether t parties of a cell have said that they are whole under a revision.
func hasKeys(state *oncall.State, cell manifest.Cell, revision *manifest.Manifest) bool {
	whole := 0
	for _, held := range state.Held[cell.Number] {
		current := slices.ContainsFunc(held.Manifests, func(e ident.Edition) bool { return e.Version >= revision.Revision })
		if current && !held.Blank {
			whole++
		}
	}
	return whole >= revision.Threshold
}
