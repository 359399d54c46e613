package oncall

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/protocol/status"
)

// printKeyObstacles says why the cell that makes keys can make none, if that is so.
func printKeyObstacles(out *strings.Builder, cell status.Cell, c *status.Cluster) {
	var reasons []string
	saidBy := map[string][]int{}
	var silent []int
	sure := 0
	refused := false
	for number := 1; number <= c.Parties; number++ {
		answers := incarnations(cell, number)
		if len(answers) == 0 {
			silent = append(silent, number)
			continue
		}
		o := answers[0].KeyObstacles
		refused = refused || o.Refuses != ""
		reason := cmp.Or(o.Refuses, o.Unsure)
		if reason == "" {
			sure++
			continue
		}
		if saidBy[reason] == nil {
			reasons = append(reasons, reason)
		}
		saidBy[reason] = append(saidBy[reason], number)
	}
	split := slices.ContainsFunc(cell.Parties, func(p status.Party) bool { return p.ManifestRevision != cell.Parties[0].ManifestRevision })
	if len(silent) == 0 && !refused && !split && !cell.Coordinator.NoteFailing && sure >= c.Threshold {
		return
	}

	fmt.Fprintf(out, "\nCell %d can make no key:\n", cell.Coordinator.Cell)
	if len(silent) > 0 {
		fmt.Fprintf(out, "  that takes all %d parties, and %v did not answer\n", c.Parties, silent)
	}
	if cell.Coordinator.NoteFailing {
		out.WriteString("  this coordinator cannot write its keys_note\n")
	}
	if split {
		out.WriteString("  the parties have different revisions of the manifest\n")
	}
	for _, reason := range reasons {
		fmt.Fprintf(out, "  parties %v: %s\n", saidBy[reason], plain(reason))
	}
}

// makesKeys reports whether a cell is the lowest of its epoch's manifest.
func makesKeys(cell status.Cell, c *status.Cluster) bool {
	return !cell.Removed && !slices.ContainsFunc(c.Cells, func(other status.Cell) bool {
		return !other.Removed && other.Coordinator.Cell < cell.Coordinator.Cell
	})
}
