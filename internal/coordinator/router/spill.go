package router

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/flight"
	"keelway.example/oncesig/internal/protocol/service"
)

// A cell that cannot keep up gives a sixth of its new request IDs to each of two cells that have room, and does so
// again for as long as that holds. A cell that is swamped by them gives them back, since its own callers come first.
// They drift home once there is room. See journal/many-cells.md.
const (
	// stepLooks pass between steps, so that the parties' queues show what the last one did.
	stepLooks = 3
	// For waryLooks after a cell was swamped, it is given one lot at a time.
	waryLooks = 50
	// The main cell keeps leastLots, or nothing would show when it has room.
	leastLots = 4
)

// option is a settled cell that can sign.
type option struct {
	cell   ident.Cell
	strain flight.Strain
}

// spill is the new request IDs that go to other cells than the main one.
type spill struct {
	helpers     []helper
	looks, next int
	waryUntil   map[ident.Cell]int
}

type helper struct {
	cell ident.Cell
	lots int
}

// kept is the main cell's lots.
func (s *spill) kept() int {
	lots := service.Lots
	for _, h := range s.helpers {
		lots -= h.lots
	}
	return lots
}

// steer is one look at the options, in their usual order. The first is the main cell.
func (s *spill) steer(options []option) {
	s.looks++
	if len(options) < 2 {
		s.helpers = nil
		return
	}
	main, others := options[0], options[1:]
	s.helpers = slices.DeleteFunc(s.helpers, func(h helper) bool {
		return !slices.ContainsFunc(others, func(o option) bool { return o.cell == h.cell })
	})
	kept := s.kept()
	for _, o := range others {
		if o.strain >= flight.Swamped {
			if s.looks >= s.waryUntil[o.cell] {
				s.next = 0 // the first lots go back at once
			}
			s.waryUntil[o.cell] = s.looks + waryLooks
		}
	}
	if s.looks < s.next {
		return
	}
	for _, o := range others {
		i := slices.IndexFunc(s.helpers, func(h helper) bool { return h.cell == o.cell })
		if i < 0 {
			if len(s.helpers) == service.MaxStamps-1 {
				continue
			}
			i, s.helpers = len(s.helpers), append(s.helpers, helper{cell: o.cell})
		}
		h := &s.helpers[i]
		if step := s.step(main, o, kept, h.lots); step != 0 {
			h.lots, s.next = h.lots+step, s.looks+stepLooks
		}
		if h.lots == 0 {
			s.helpers = slices.Delete(s.helpers, i, i+1)
		}
	}
}

// step is how many more lots go to a cell that has so many.
func (s *spill) step(main, other option, kept, lots int) int {
	switch {
	case other.strain == flight.Stricken: // what is left of it has yet to take on its own callers' backlog
		return -lots
	case other.strain == flight.Swamped:
		return -(lots + 3) / 4
	case main.strain <= flight.Roomy && s.kept() == kept: // a queue shows only once a cell is full, so one lot goes home at a time
		return -min(lots, 1)
	case main.strain < flight.Crowded || other.strain > flight.Roomy || s.kept() <= leastLots:
		return 0
	case s.looks < s.waryUntil[other.cell]:
		return 1
	}
	return min(kept/6, s.kept()-leastLots)
}

func (r *Router) steer() {
	var options []option
	for _, c := range r.view.Load().usual {
		if c.able() && !c.fitness.Cramped() {
			options = append(options, option{c.number, c.machine.Strain()})
		}
	}
	before := len(r.spill.helpers)
	switch r.spill.steer(options); {
	case before == 0 && len(r.spill.helpers) > 0:
		r.cfg.Log.Warn("the cell in use is overloaded: some new request IDs go to another", "to_cell", r.spill.helpers[0].cell)
	case before > 0 && len(r.spill.helpers) == 0:
		r.cfg.Log.Info("all new request IDs go to the usual cell again")
	}
}

// Stamps implements service.Signer.
func (r *Router) Stamps() (stamps service.Stamps) {
	v := r.view.Load()
	main := cmp.Or(v.serving(), v.stamps[0])
	for _, h := range v.helpers {
		if c := v.find(h.cell); c != nil && c != main && c.able() {
			if stamp, open := c.machine.Stamp(); open {
				stamps.Add(stamp, h.lots)
			}
		}
	}
	stamp, open := main.machine.Stamp()
	if !open {
		return service.Stamps{}
	}
	stamps.Add(stamp, service.Lots)
	return stamps
}
