package router

import (
	"math/rand/v2"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/flight"
)

const (
	// patientLooks at a swamped cell come before any move, which starts cold. A
	// step in load swamps a cell for a moment too.
	patientLooks = 20
	// leaveOdds is one in how many further looks make a coordinator leave. A cell's
	// coordinators so leave one by one, until the rest fit.
	leaveOdds = 20
)

// option is a settled cell.
type option struct {
	cell   ident.Cell
	strain flight.Strain
}

func (o option) easy() bool { return o.strain == flight.Easy }

// detour sends new request IDs to another cell, since the usual one was swamped.
type detour struct {
	on           bool
	to           ident.Cell
	load, atTurn int64 // calls in one look: lately, and when it began
	swamped      int   // looks that found the cell in use so, less those that did not
}

// steer takes the options in their usual order, and the calls since the last look.
// A detour lasts until the load has halved, or it would only swamp home again.
func (d *detour) steer(options []option, calls int64, lucky bool) {
	d.load += (calls - d.load) / 4
	serving := slices.IndexFunc(options, func(o option) bool { return !d.on || o.cell == d.to })
	swamped := serving >= 0 && options[serving].strain == flight.Swamped
	if swamped {
		d.swamped = min(d.swamped+1, patientLooks)
	} else {
		d.swamped = max(d.swamped-1, 0)
	}
	switch other := slices.IndexFunc(options, option.easy); {
	case serving < 0, d.load < d.atTurn/2 && other == 0:
		d.on = false
	case d.swamped == patientLooks && other >= 0 && lucky:
		d.on, d.to, d.atTurn, d.swamped = other > 0, options[other].cell, d.load, 0
	}
}

func (r *Router) steer(calls int64) {
	var options []option
	for _, c := range r.view.Load().usual {
		options = append(options, option{c.number, c.machine.Strain()})
	}
	before := r.detour
	r.detour.steer(options, calls, rand.N(leaveOdds) == 0)
	switch d := r.detour; {
	case d.on && (!before.on || d.to != before.to):
		r.cfg.Log.Warn("the cell in use is overloaded: new request IDs go to another", "to_cell", d.to)
	case before.on && !d.on:
		r.cfg.Log.Info("new request IDs go to the usual cell again")
	}
}
