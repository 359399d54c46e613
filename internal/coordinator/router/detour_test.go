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
		lot     int
		want    ident.Cell
	}{
		{"home is merely busy", []flight.Strain{busy, easy, easy}, 1000, 0, 0},
		{"no cell has room", []flight.Strain{swamped, busy, swamped}, 1000, 0, 0},
		{"it is another's turn to leave", []flight.Strain{swamped, busy, easy}, 1000, 1, 0},
		{"home is swamped", []flight.Strain{swamped, busy, easy}, 1000, 0, 2},
		{"home is easy for its leaving", []flight.Strain{easy, easy, busy}, 1000, 0, 2},
		{"the detour is swamped", []flight.Strain{busy, easy, swamped}, 1000, 0, 1},
		{"the load falls while home is busy", []flight.Strain{busy, easy, easy}, 300, 0, 1},
		{"the load has fallen", []flight.Strain{easy, easy, easy}, 300, 0, 0},
		{"home is swamped again", []flight.Strain{swamped, busy, easy}, 1000, 0, 2},
		{"the detour's cell is gone", []flight.Strain{busy, easy}, 1000, 0, 0},
	} {
		var options []option
		for i, strain := range step.strains {
			options = append(options, option{ident.Cell(i), strain})
		}
		for range 2 * patientLooks {
			d.steer(options, step.calls, step.lot)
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
		if d.steer([]option{home, {1, flight.Easy}}, 1000, 0); d.on {
			t.Fatalf("it left at look %d", look)
		}
	}
}

func TestOnlyACellThatHasLostPartiesIsLeftSoonAndForALoadedOne(t *testing.T) {
	for home, leaves := range map[flight.Strain]bool{flight.Depleted: true, flight.Swamped: false} {
		var d detour
		options := []option{{0, home}, {1, flight.Busy}, {2, flight.Loaded}}
		looks := 0
		for ; !d.on && looks < 10*patientLooks; looks++ {
			d.steer(options, 1000, 0)
		}
		if d.on != leaves || leaves && (d.to != 2 || looks < 3 || looks > 5) {
			t.Errorf("with strain %d at home, it is at %+v after %d looks", home, d, looks)
		}
	}
}
