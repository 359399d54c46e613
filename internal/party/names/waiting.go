package names

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// waiting is a batch's publications that came before it was known to be ratified (rule 12).
type waiting struct {
	held     []*wire.Publish
	heldRows int         // ever, which bounds what a coordinator can leave here
	heard    []wire.Bits // by seat, the items that each member has ratified
}

// Hold keeps a publication of some of the batch's sums for TakeRatified.
func (b *Batch) Hold(m *wire.Publish) {
	if b.heldRows += max(1, m.Rows()); b.heldRows <= len(b.items) && len(m.Sums[0].Signed) <= len(b.owed) {
		b.held = append(b.held, m)
	}
}

// Heard notes the items that a process has ratified, if it is a member.
func (b *Batch) Heard(from ident.Peer, ratified wire.Bits) {
	seat := b.Lane.Index(from)
	if seat < 0 {
		return
	}
	for len(b.heard) < len(b.Lane.Seats) {
		b.heard = append(b.heard, wire.NewBits(len(b.items)))
	}
	for i := range b.items {
		if ratified.Has(i) {
			b.heard[seat].Set(i)
		}
	}
}

// TakeRatified removes the publications of which every member has ratified every row.
func (b *Batch) TakeRatified() (from ident.Peer, ratified []*wire.Publish) {
	b.held = slices.DeleteFunc(b.held, func(m *wire.Publish) bool {
		all := b.ratifiers(m.Sums[0].Signed) == len(b.Lane.Seats)
		if all {
			ratified = append(ratified, m)
		}
		return all
	})
	return b.sender, ratified
}

// ratifiers counts the members that have ratified all of the items.
func (b *Batch) ratifiers(items wire.Bits) (n int) {
	for _, ratified := range b.heard {
		if ratified.Covers(items) {
			n++
		}
	}
	return n
}
