package oncall

import (
	"fmt"
	"strings"

	"keelway.example/oncesig/internal/protocol/status"
)

// printSlowLinks names the links that are on TCP, if any are.
func printSlowLinks(out *strings.Builder, cell status.Cell) {
	var lines []string
	add := func(from string, links []status.Link) {
		if parties := status.OnTCP(links); len(parties) > 0 {
			lines = append(lines, fmt.Sprintf("  from %s to parties %v\n", from, parties))
		}
	}
	add("the coordinator", cell.Coordinator.Links)
	for _, p := range cell.Parties {
		add(fmt.Sprint("party ", p.Party), p.Links)
	}
	if len(lines) > 0 {
		out.WriteString("\nThese links use TCP, because UDP does not pass or loses too much:\n" + strings.Join(lines, ""))
	}
}
