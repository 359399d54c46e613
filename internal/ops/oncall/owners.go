package oncall

import (
	"slices"
	"strings"

	"keelway.example/oncesig/internal/protocol/status"
)

// Owners lists the parties of an epoch that some node takes an incarnation to be a run of.
func Owners(c *status.Cluster, epoch int, incarnation string) (parties []int) {
	search := func(links []status.Link, alarms []status.Alarm) {
		for _, l := range links {
			if l.Incarnation == incarnation {
				parties = append(parties, l.Party)
			}
		}
		for _, a := range alarms {
			if strings.Contains(a.Detail, incarnation) {
				parties = append(parties, a.Party)
			}
		}
	}
	for _, e := range c.Epochs() {
		if e.Epoch != epoch {
			continue
		}
		for _, cell := range e.Cells {
			search(cell.Coordinator.Links, cell.Coordinator.Alarms)
			for _, p := range cell.Parties {
				search(p.Links, p.Alarms)
			}
		}
	}
	slices.Sort(parties)
	return slices.Compact(parties)
}
