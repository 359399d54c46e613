package transport

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
)

// dialledCells lists, for each of so many cells, the others that its first party dials.
func dialledCells(cells int) [][]ident.Cell {
	m := &manifest.Manifest{}
	for number := range ident.Cell(cells) {
		m.Cells = append(m.Cells, manifest.Cell{Number: number, Addresses: make([]string, 7)})
	}
	dialled := make([][]ident.Cell, cells)
	for _, cell := range m.Cells {
		for _, target := range Targets(m, ident.Peer{Cell: cell.Number, Party: 1}) {
			if target.Cell != cell.Number {
				dialled[cell.Number] = append(dialled[cell.Number], target.Cell)
			}
		}
	}
	return dialled
}

func TestLinksBetweenCellsGrowInStepWithThem(t *testing.T) {
	for _, cells := range []int{1, 2, 3, 8, 32, 200} {
		dialled := dialledCells(cells)
		if dials := len(slices.Concat(dialled...)); dials > 6*cells {
			t.Errorf("one operator's parties make %d dials among %d cells", dials, cells)
		}
		for cell, others := range dialled {
			for hub := range min(cells, 2) {
				if cell != hub && (!slices.Contains(others, ident.Cell(hub)) || !slices.Contains(dialled[hub], ident.Cell(cell))) {
					t.Errorf("of %d cells, %d and %d do not dial each other", cells, cell, hub)
				}
			}
		}
	}
}

func TestCellsStayConnectedWithoutTheTwoLowestAndAnyThird(t *testing.T) {
	for cells := 4; cells <= 12; cells++ {
		dialled := dialledCells(cells)
		for third := ident.Cell(2); int(third) < cells; third++ {
			reached := []ident.Cell{2}
			if third == 2 {
				reached[0] = 3
			}
			for i := 0; i < len(reached); i++ {
				for _, next := range dialled[reached[i]] {
					if next >= 2 && next != third && !slices.Contains(reached, next) {
						reached = append(reached, next)
					}
				}
			}
			if len(reached) != cells-3 {
				t.Errorf("of %d cells without 0, 1 and %d, only %v reach each other", cells, third, reached)
			}
		}
	}
}
