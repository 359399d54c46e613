package transport

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Targets lists whom self dials: the other parties of its cell and, if it is a
// party, its twins in the neighbouring cells.
func Targets(m *manifest.Manifest, self ident.Peer) []Target {
	var targets []Target
	own := slices.IndexFunc(m.Cells, func(c manifest.Cell) bool { return c.Number == self.Cell })
	for position, cell := range m.Cells {
		if !neighbours(own, position, len(m.Cells)) {
			continue
		}
		for i, address := range cell.Addresses {
			t := Target{Cell: cell.Number, Party: ident.Party(i + 1), Address: address}
			if related(self, ident.Peer{Cell: t.Cell, Party: t.Party}) {
				targets = append(targets, t)
			}
		}
	}
	return targets
}

// hubs is the lowest cells, from which every other needs word about keys (rule 29).
const hubs = 2

// neighbours reports whether the cells at two positions in the manifest are the same or linked. The hubs are
// linked to all. The others form a ring, so that signed files and keys still spread with both hubs and any third cell down.
func neighbours(a, b, cells int) bool {
	low := min(a, b)
	high := max(a, b)
	return low < hubs || high-low <= 1 || low == hubs && high == cells-1
}

// related reports whether two processes may talk. Within a cell a party talks to everyone but itself, and across
// cells only to itself. It accepts any twin, since one with another revision has other neighbours.
func related(a, b ident.Peer) bool { return (a.Cell == b.Cell) != (a.Party == b.Party) }
