package sim

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// sendTry gives a coordinator one try of a call, whose answer is then the caller's to take or abandon.
func (w *world) sendTry(via *process, r request, try ident.Try) *call {
	c := w.newCall(via, r)
	c.Try, c.Keeper = try, c
	return w.deliverCalls(via, c)[0]
}

// take makes a try's signature the caller's, and says so to its coordinator.
func (w *world) take(c *call) {
	w.takeSilently(c)
	c.via.step(func(p *process) { p.coordinator.Conclude(c.Client, []ident.Try{c.Try}, nil) })
}

func (w *world) takeSilently(c *call) {
	if c.via.honest() {
		w.referee.Take(c.asked)
	}
}

func (w *world) abandon(c *call) {
	c.via.step(func(p *process) { p.coordinator.Conclude(c.Client, nil, []ident.Try{c.Try}) })
}

// handOver gives another coordinator a signature that the caller took.
func (w *world) handOver(via *process, taken *call) *call {
	r := taken.request
	r.op = service.HandOver
	c := w.newCall(via, r)
	c.Signature = taken.Signature
	return w.deliverCalls(via, c)[0]
}

// wander is a caller that keeps to rule 12, and to nothing else: it moves on at any moment,
// and its word to a coordinator may come late or never. Now and then it is cloned, and one copy misses the answer.
func (s *storm) wander(via *process, r request, try ident.Try) {
	c, over := s.sendTry(via, r, try), false
	next := func() {
		coordinators := s.coordinators()
		if over || s.over || try.Number == 4 || len(coordinators) == 0 {
			return
		}
		if over = true; s.chance(0.5) {
			s.after(s.anyScale(8*s.latency), func() { s.abandon(c) })
		}
		s.mark(CallMoved)
		s.wander(pick(s.world, coordinators...), r, ident.Try{Call: try.Call, Number: try.Number + 1})
	}
	s.after(s.anyScale(400*ms), next)
	c.then = func(c *call) {
		if coordinators := s.coordinators(); c.signed() && !s.over && try.Number < 4 && len(coordinators) > 0 && s.chance(0.15) {
			s.referee.Clone(r.id)
			s.wander(pick(s.world, coordinators...), r, ident.Try{Call: try.Call, Number: try.Number + 1})
		}
		switch {
		case !c.final() || c.signed() && s.chance(0.2): // as if the answer were lost
		case over || !c.signed():
			over = true
		case s.chance(0.8):
			over = true
			s.takeSilently(c)
			s.after(s.anyScale(8*s.latency), func() { s.take(c) })
		default:
			over = true
			s.takeSilently(c)
			if coordinators := s.coordinators(); len(coordinators) > 0 && c.via.honest() && !s.over && s.chance(0.5) {
				s.handOver(pick(s.world, coordinators...), c)
			}
		}
	}
}
