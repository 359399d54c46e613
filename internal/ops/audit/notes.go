package audit

import (
	"fmt"
	"maps"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/trust/manifest"
)

// notesOfAKind is how many notes of one kind about one party are spelled out.
const notesOfAKind = 10

// notes is a list that stays short however bad things are.
type notes struct {
	list []verdict.Note
	seen map[verdict.Note][]int
}

func newNotes() notes { return notes{list: []verdict.Note{}, seen: map[verdict.Note][]int{}} }

// add calls detail only if the note will be shown.
func (n *notes) add(kind verdict.Kind, who member, detail func() string) {
	note := verdict.Note{Kind: kind, Cell: who.cell, Party: who.party}
	same := n.seen[note]
	if len(same) >= notesOfAKind && kind != verdict.BadExport && kind != verdict.SkippedFile {
		n.list[same[len(same)-1]].More++
		return
	}
	n.seen[note] = append(same, len(n.list))
	note.Detail = detail()
	n.list = append(n.list, note)
}

func (n *notes) addf(kind verdict.Kind, who member, format string, args ...any) {
	n.add(kind, who, func() string { return fmt.Sprintf(format, args...) })
}

// absent lists who supplied nothing, in those cells and in any other of which some member did.
func absent(m *manifest.Manifest, cells []manifest.Cell, given trails) (all []member) {
	expected := map[ident.Cell]bool{}
	for _, cell := range cells {
		expected[cell.Number] = true
	}
	for who := range given {
		expected[who.cell] = true
	}
	for _, cell := range slices.Sorted(maps.Keys(expected)) {
		for party := range m.EpochOf(cell).Cluster().Everyone().All() {
			if who := (member{cell, party}); given[who] == nil {
				all = append(all, who)
			}
		}
	}
	return all
}

func (n *notes) addAbsent(absent []member) {
	for _, who := range absent {
		n.addf(verdict.NoExport, who, "no export was given")
	}
}

func (n *notes) addSkipped(found *files.Found) {
	for _, detail := range found.Skipped {
		n.addf(verdict.SkippedFile, member{}, "%s", detail)
	}
}
