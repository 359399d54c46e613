package catchup

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
)

// A restored backup may not be the latest. That doubt goes wherever the keys are copied, so that it outlasts any disk or cell (rule 41).
// A party that holds it at first hand waits for the coordinators' notes or its operator. The rest wait for any whole party that is sure.

// Doubts reports whether nothing has shown the backup that the party's keys come from to be the latest.
func (c *Copier) Doubts() bool {
	return c.store.Marked(store.RestoreUnchecked) || c.store.Marked(store.CopiedUnchecked)
}

// Doubters is the peers that say so.
func (c *Copier) Doubters() ident.PartySet {
	return c.peersThat(func(s *source) bool { return s.state.Doubts })
}

// Vouched reports whether the party has all that is listed by a whole party that has no doubt.
func (c *Copier) Vouched() bool { return slices.ContainsFunc(c.sources, c.vouches) }

func (c *Copier) vouches(s *source) bool {
	return c.wholeNow(s) && !s.state.Doubts && c.has(s, s.total) && c.manifest.Cell(s.peer.Cell) != nil
}

// reviewUnchecked takes the doubt before the party has copied any key, so that no tally that it gives could pass for a check.
// A twin's own doubt is taken at first hand in the cell that makes keys, since only that one is sure to be shown its tallies.
func (c *Copier) reviewUnchecked(needsWord bool) {
	doubts := func(s *source) bool { return s.state != nil && s.state.Doubts && c.manifest.Cell(s.peer.Cell) != nil }
	restored := func(s *source) bool { return doubts(s) && s.state.Unchecked && c.isTwin(s) }
	own, copied := c.store.Marked(store.RestoreUnchecked), c.store.Marked(store.CopiedUnchecked)
	switch c.doubted = c.doubted || own; {
	case c.noting:
	case copied && (own || c.Vouched()):
		c.store.Unmark(store.CopiedUnchecked)
	case own && !c.Makes() && c.twinIn(c.Maker(), c.vouches):
		c.store.Unmark(store.RestoreUnchecked)
	case c.doubted:
	case c.Makes() && (copied || c.store.WholeAt() == 0) && slices.ContainsFunc(c.sources, restored):
		c.note(store.RestoreUnchecked, "restart no party of this cell until keys can be made")
	case !copied && needsWord && !c.Vouched() && slices.ContainsFunc(c.sources, doubts):
		c.note(store.CopiedUnchecked, "restart no party of this cell until keys can be made")
	}
}
