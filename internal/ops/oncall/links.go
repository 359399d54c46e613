package oncall

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
)

// printBrokenLinks names each node that does not hear a party which is known to run.
func printBrokenLinks(out *strings.Builder, cell status.Cell, c *status.Cluster) {
	heard := map[int]ident.PartySet{} // by each party that answered
	var answered, running ident.PartySet
	for _, p := range cell.Parties {
		answered = answered.With(ident.Party(p.Party))
		heard[p.Party] |= alive(p.Links, c.Parties).With(ident.Party(p.Party))
		running |= heard[p.Party]
	}
	var lines []string
	add := func(node string, heard ident.PartySet) {
		if unheard := running &^ heard; unheard != 0 {
			lines = append(lines, fmt.Sprintf("  %s does not hear parties %v\n", node, slices.Collect(unheard.All())))
		}
	}
	add("the coordinator", alive(cell.Coordinator.Links, c.Parties)|answered)
	for _, number := range slices.Sorted(maps.Keys(heard)) {
		add(fmt.Sprint("party ", number), heard[number])
	}
	if len(lines) == 0 {
		return
	}
	out.WriteString("\nThese links are BROKEN")
	if len(heard) >= c.Threshold && !anyLane(heard, c) {
		fmt.Fprintf(out, ", and no %d parties all hear one another", c.Threshold)
	}
	out.WriteString(":\n" + strings.Join(lines, ""))
}

func alive(links []status.Link, parties int) (set ident.PartySet) {
	for _, l := range links {
		if l.Alive && l.Party >= 1 && l.Party <= parties {
			set = set.With(ident.Party(l.Party))
		}
	}
	return set
}

// anyLane reports whether some t parties all hear one another.
func anyLane(heard map[int]ident.PartySet, c *status.Cluster) bool {
	for members := range (ident.Cluster{Parties: c.Parties}).Everyone() + 1 {
		common := members
		for p := range members.All() {
			common &= heard[int(p)]
		}
		if common == members && members.Len() == c.Threshold {
			return true
		}
	}
	return false
}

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
