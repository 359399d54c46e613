package manifest

import (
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

// appendKeyCells adds nothing to the digest of a manifest that dates no cell.
func (m *Manifest) appendKeyCells(out *codec.Codec) {
	for i := range m.Cells {
		if cell := &m.Cells[i]; cell.Since != 0 {
			out.Fixed([]byte("keys since"))
			codec.Uint(out, &cell.Number)
			codec.Uint(out, &cell.Since)
		}
	}
}
