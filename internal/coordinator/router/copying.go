package router

import "time"

// keysLag is how long a cell may take to copy a key, before new request IDs go to cells that have it.
const keysLag = 1500 * time.Millisecond

// copying follows how a cell keeps up with the others' keys. While keys are being made it may never have them all.
type copying struct {
	goal        uint64 // the most runs that any cell had
	goalAt      time.Time
	behindUntil time.Time
}

func (c *copying) note(own, most uint64, now time.Time) {
	switch {
	case own >= min(c.goal, most):
		c.goal, c.goalAt = most, now
	case now.Sub(c.goalAt) > keysLag:
		c.behindUntil = now.Add(2 * keysLag) // so it must reach the next goal in time too
	}
}

func (c *copying) behind(now time.Time) bool { return now.Before(c.behindUntil) }

func (r *Router) compareKeys(cells []*cell, now time.Time) {
	var most uint64
	for _, c := range cells {
		if c.retired.IsZero() {
			most = max(most, c.fitness.KeyRuns())
		}
	}
	for _, c := range cells {
		was := c.behind(now)
		if c.note(c.fitness.KeyRuns(), most, now); !was && c.behind(now) && c.able() && c.retired.IsZero() {
			c.Log().Warn("the cell lacks keys that another has: it gets no new request IDs until it has copied them")
		}
	}
}
