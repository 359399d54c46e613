package router

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/flight"
)

func TestADetourBeginsAndEnds(t *testing.T) {
	const easy, busy, swamped = flight.Easy, flight.Busy, flight.Swamped
	var d detour
	for _, step := range []struct {
		what    string
		strains []flight.Strain // of cells 0, which is home, and up
		calls   int64
		lucky   bool
		want    ident.Cell
	}{
		{"home is merely busy", []flight.Strain{busy, easy, easy}, 1000, true, 0},
		{"no cell has room", []flight.Strain{swamped, busy, swamped}, 1000, true, 0},
		{"it is another's turn to leave", []flight.Strain{swamped, busy, easy}, 1000, false, 0},
		{"home is swamped", []flight.Strain{swamped, busy, easy}, 1000, true, 2},
		{"home is easy for its leaving", []flight.Strain{easy, easy, busy}, 1000, true, 2},
		{"the detour is swamped", []flight.Strain{busy, easy, swamped}, 1000, true, 1},
		{"the load falls while home is busy", []flight.Strain{busy, easy, easy}, 300, true, 1},
		{"the load has fallen", []flight.Strain{easy, easy, easy}, 300, true, 0},
		{"home is swamped again", []flight.Strain{swamped, busy, easy}, 1000, true, 2},
		{"the detour's cell is gone", []flight.Strain{busy, easy}, 1000, true, 0},
	} {
		var options []option
		for i, strain := range step.strains {
			options = append(options, option{ident.Cell(i), strain})
		}
		for range 2 * patientLooks {
			d.steer(options, step.calls, step.lucky)
		}
		if d.on != (step.want != 0) || d.on && d.to != step.want {
			t.Fatalf("%s: got %+v, want cell %d", step.what, d, step.want)
		}
	}
}

func TestAMomentOfOverloadStartsNoDetour(t *testing.T) {
	var d detour
	for look := range 10 * patientLooks {
		home := option{0, flight.Busy}
		if look%(2*patientLooks) < patientLooks-1 {
			home.strain = flight.Swamped
		}
		if d.steer([]option{home, {1, flight.Easy}}, 1000, true); d.on {
			t.Fatalf("it left at look %d", look)
		}
	}
}
