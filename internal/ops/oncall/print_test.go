package oncall_test

import (
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/status"
)

// printed is what status says of a cluster of three, in which the coordinator hears every party, after some harm.
func printed(t *testing.T, harm func(*status.Cluster, *status.Cell)) string {
	t.Helper()
	c := healthy()
	cell := &c.Cells[0]
	for _, p := range cell.Parties {
		cell.Coordinator.Links = append(cell.Coordinator.Links, status.Link{Party: p.Party, Alive: true, DatagramBytes: 1452})
	}
	harm(c, cell)
	var out strings.Builder
	if err := oncall.Print(&out, c); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

// section is the paragraph that has some words, or nothing.
func section(text, words string) string {
	for paragraph := range strings.SplitSeq(text, "\n\n") {
		if strings.Contains(paragraph, words) {
			return strings.TrimSpace(paragraph)
		}
	}
	return ""
}

func deafen(cell *status.Cell, party int, to ...int) {
	links := &cell.Coordinator.Links
	if party > 0 {
		links = &cell.Parties[party-1].Links
	}
	*links = slices.DeleteFunc(*links, func(l status.Link) bool { return slices.Contains(to, l.Party) })
}

func TestStatusNamesBrokenLinks(t *testing.T) {
	for name, c := range map[string]struct {
		harm func(*status.Cell)
		want string
	}{
		"none": {func(*status.Cell) {}, ""},
		"a party that is down": {func(cell *status.Cell) {
			for node := range 3 {
				deafen(cell, node, 3)
			}
			cell.Parties = cell.Parties[:2]
		}, ""},
		"one way": {
			func(cell *status.Cell) { cell.Parties[0].Links[0].Alive = false },
			"These links are BROKEN:\n  party 1 does not hear parties [2]",
		},
		"the coordinator's": {func(cell *status.Cell) {
			deafen(cell, 0, 3)
			cell.Parties = cell.Parties[:2]
		}, "These links are BROKEN:\n  the coordinator does not hear parties [3]"},
		"one in every lane": {func(cell *status.Cell) {
			deafen(cell, 1, 2, 3)
			deafen(cell, 2, 3)
		}, "These links are BROKEN, and no 2 parties all hear one another:\n  party 1 does not hear parties [2 3]\n  party 2 does not hear parties [3]"},
	} {
		got := printed(t, func(_ *status.Cluster, cell *status.Cell) { c.harm(cell) })
		if section(got, "BROKEN") != c.want {
			t.Errorf("%s: want %q in\n%s", name, c.want, got)
		}
	}
}

func TestStatusSaysWhyNoKeyCanBeMade(t *testing.T) {
	const heading = "Cell 0 can make no key:\n  "
	for name, c := range map[string]struct {
		harm func(*status.Cluster, *status.Cell)
		want string
	}{
		"nothing": {func(*status.Cluster, *status.Cell) {}, ""},
		"a party is down": {
			func(_ *status.Cluster, cell *status.Cell) { cell.Parties = cell.Parties[:2] },
			heading + "that takes all 3 parties, and [3] did not answer",
		},
		"a party of another cell is down": {func(c *status.Cluster, _ *status.Cell) {
			c.Cells = append(c.Cells, status.Cell{Coordinator: status.Coordinator{Cell: 1}})
		}, ""},
		"the lowest cell is removed": {func(c *status.Cluster, cell *status.Cell) {
			cell.Removed = true
			c.Cells = append(c.Cells, status.Cell{Coordinator: status.Coordinator{Cell: 1}})
		}, "Cell 1 can make no key:\n  that takes all 3 parties, and [1 2 3] did not answer"},
		"one refuses": {
			func(_ *status.Cluster, cell *status.Cell) { cell.Parties[1].KeyObstacles.Refuses = "it is\x1b full" },
			heading + `parties [2]: "it is\x1b full"`,
		},
		"one is unsure": {func(_ *status.Cluster, cell *status.Cell) { cell.Parties[1].KeyObstacles.Unsure = "no twin" }, ""},
		"too many are unsure": {func(_ *status.Cluster, cell *status.Cell) {
			cell.Parties[0].KeyObstacles.Unsure = "no twin"
			cell.Parties[2].KeyObstacles.Unsure = "no twin"
		}, heading + "parties [1 3]: no twin"},
		"two revisions": {
			func(_ *status.Cluster, cell *status.Cell) { cell.Parties[2].ManifestRevision++ },
			heading + "the parties have different revisions of the manifest",
		},
	} {
		got := printed(t, c.harm)
		if section(got, "can make no key") != c.want {
			t.Errorf("%s: want %q in\n%s", name, c.want, got)
		}
	}
}
