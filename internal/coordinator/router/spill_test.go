package router

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/flight"
)

func TestNewIDsSpillAndComeHome(t *testing.T) {
	const easy, roomy, busy, crowded, swamped = flight.Easy, flight.Roomy, flight.Busy, flight.Crowded, flight.Swamped
	type strains = []flight.Strain
	s := spill{waryUntil: map[ident.Cell]int{}}
	for _, step := range []struct {
		what    string
		strains strains // of cells 0, which is home, and up
		looks   int
		want    []helper
	}{
		{"home is merely busy", strains{busy, easy, easy}, 10, nil},
		{"no cell has room", strains{swamped, busy, crowded}, 10, nil},
		{"two cells help at once, and no third", strains{crowded, busy, roomy, easy, easy}, 1, []helper{{2, 10}, {3, 10}}},
		{"the step is given time", strains{swamped, easy, easy, easy}, stepLooks - 1, []helper{{2, 10}, {3, 10}}},
		{"only a cell with room gets more", strains{swamped, easy, busy, easy}, stepLooks, []helper{{2, 10}, {3, 17}}},
		{"home is nearly full", strains{busy, easy, easy, easy}, 3 * stepLooks, []helper{{2, 10}, {3, 17}}},
		{"a helper is swamped, though home is too", strains{swamped, busy, swamped, busy}, 1, []helper{{2, 7}, {3, 17}}},
		{"it gets little while that is remembered", strains{swamped, busy, easy, busy}, 2 * stepLooks, []helper{{2, 9}, {3, 17}}},
		{"a helper cannot sign", strains{busy, busy, easy}, 1, []helper{{2, 9}}},
		{"home keeps some", strains{swamped, easy, easy}, 10 * stepLooks, []helper{{2, 19}, {1, 40}}},
		{"home has room", strains{roomy, easy, easy}, 10 * stepLooks, []helper{{2, 19}, {1, 30}}},
		{"a helper loses parties", strains{busy, busy, flight.Stricken}, stepLooks, []helper{{1, 30}}},
		{"it has had room for long", strains{easy, easy, easy}, 50 * stepLooks, nil},
	} {
		var options []option
		for i, strain := range step.strains {
			options = append(options, option{ident.Cell(i), strain})
		}
		for range step.looks {
			s.steer(options)
		}
		if !slices.Equal(s.helpers, step.want) {
			t.Fatalf("%s: got %v, want %v", step.what, s.helpers, step.want)
		}
	}
}
