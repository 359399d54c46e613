package manifest

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
)

// keyCells is the cell that makes keys and the one that must copy them (rule 29).
func (c *Contents) keyCells() []Cell { return c.Cells[:min(len(c.Cells), 2)] }

// KeyCell reports whether a cell is one of the two lowest, through which every new
// key passes, and the revision since which it has been so without a break. That is 1
// if it always was, and 0 if a release that kept no such record added the cell.
func (m *Manifest) KeyCell(number ident.Cell) (since uint64, is bool) {
	i := slices.IndexFunc(m.keyCells(), func(c Cell) bool { return c.Number == number })
	switch {
	case i < 0:
		return 0, false
	case m.Revision == 1 || m.Cells[i].Since == 0 && number == m.FirstCell:
		return 1, true
	}
	return m.Cells[i].Since, true
}

// Original reports whether a cell has been the lowest ever since its epoch began.
func (m *Manifest) Original(number ident.Cell) bool {
	since, _ := m.KeyCell(number)
	return since == 1 && number == m.Cells[0].Number && (m.Revision == 1 || number == m.FirstCell)
}

// dateKeyCells sets Since in a revision that follows another. It leaves out what KeyCell can infer.
func (m *Manifest) dateKeyCells(before *Manifest) {
	for i := range m.Cells {
		cell := &m.Cells[i]
		since, was := before.KeyCell(cell.Number)
		switch {
		case i >= len(m.keyCells()), since == 1 && cell.Number == m.FirstCell:
			cell.Since = 0
		case was:
			cell.Since = since
		default:
			cell.Since = m.Revision
		}
	}
}

// backdates reports whether m would let a cell pass for whole that an earlier revision shows may have missed keys.
func (m *Manifest) backdates(earlier *Manifest) bool {
	return slices.ContainsFunc(m.keyCells(), func(c Cell) bool {
		since, _ := m.KeyCell(c.Number)
		before, was := earlier.KeyCell(c.Number)
		undated := since == 0 && m.Revision > earlier.Revision+1 // a release between the two may have added it
		return since <= earlier.Revision && (!was || since != before) && !undated
	})
}

// ListedSince is the revision since which a cell is known to have been listed without a break, if it is listed.
func (m *Manifest) ListedSince(number ident.Cell) (since uint64, is bool) {
	cell := m.Cell(number)
	if cell == nil {
		return 0, false
	}
	keysSince, _ := m.KeyCell(number)
	return cmp.Or(cell.Listed, keysSince, m.Revision), true
}

// dateListings sets Listed once Since is set. It leaves out what ListedSince can infer.
func (m *Manifest) dateListings(before *Manifest) {
	for i := range m.Cells {
		cell := &m.Cells[i]
		cell.Listed = 0
		inferred, _ := m.ListedSince(cell.Number)
		if since, was := before.ListedSince(cell.Number); was && since < inferred {
			cell.Listed = since
		}
	}
}

// backdatesListing reports whether m would hide an absence of a cell, in which it may have missed freezes.
func (m *Manifest) backdatesListing(earlier *Manifest) bool {
	return slices.ContainsFunc(m.Cells, func(c Cell) bool {
		before, was := earlier.ListedSince(c.Number)
		return c.Listed != 0 && c.Listed <= earlier.Revision && (!was || c.Listed < before)
	})
}

// appendDates adds nothing to the digest of a manifest that dates no cell.
func (m *Manifest) appendDates(out *codec.Codec) {
	for _, cell := range m.Cells {
		date := func(name string, revision uint64) {
			if revision != 0 {
				out.Fixed([]byte(name))
				codec.Uint(out, &cell.Number)
				codec.Uint(out, &revision)
			}
		}
		date("keys since", cell.Since)
		date("listed since", cell.Listed)
	}
}
