package transport

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Targets lists whom self dials: the other parties of its cell and, if it is a
// party, its own number in the other cells.
func Targets(m *manifest.Manifest, self ident.Peer) []Target {
	var targets []Target
	for _, cell := range m.Cells {
		for i, address := range cell.Addresses {
			t := Target{Cell: cell.Number, Party: ident.Party(i + 1), Address: address}
			if related(self, ident.Peer{Cell: t.Cell, Party: t.Party}) {
				targets = append(targets, t)
			}
		}
	}
	return targets
}

// related reports whether two processes talk. Within a cell a party talks to
// everyone but itself; across cells, only to itself.
func related(a, b ident.Peer) bool { return (a.Cell == b.Cell) != (a.Party == b.Party) }
