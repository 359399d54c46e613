package main

import "slices"

// finalAnswersStay demands that no call which is sent after a final answer contradicts it. neverSignedIsTrue judges never_signed.
func finalAnswersStay(h *history, v *verdict) {
	h.eachCall(func(c *call) {
		contradicts := contradictionOf(c)
		if contradicts == nil || c.Barred != "" {
			return
		}
		i := slices.IndexFunc(h.byID[c.ID], func(later *call) bool {
			same := c.Kind == lookupCall || later.Kind == lookupCall || later.subject() == c.subject()
			return later.Time.From > c.Time.To && same && contradicts(later) && !h.mayHaveHidden(c, later)
		})
		v.require(i < 0, "%v, and then %v", c, h.byID[c.ID][max(i, 0)])
	})
}

// contradictionOf says which answers would take c's back. It is nil if none would.
func contradictionOf(c *call) func(*call) bool {
	switch {
	case c.Code == outcomeUnknown || c.Outcome == unknownOutcome:
		return func(o *call) bool {
			return o.signed() || o.Outcome == neverSigned || o.Code == cancelled || o.Code == notFound
		}
	case c.Code == cancelled:
		return (*call).signed
	case c.Code == conflict:
		return func(o *call) bool { return o.signed() && o.Kind != lookupCall }
	case c.Code == dropped:
		return func(o *call) bool { return o.signed() && o.Kind == lookupCall }
	}
	return nil
}

// mayHaveHidden reports whether a host may have hidden something from c that a later call saw: a fork, a disk,
// or a cell that was removed and still runs. That excuses only the answers which say that something is gone.
func (h *history) mayHaveHidden(c, later *call) bool {
	if c.Code == cancelled || c.Code == conflict {
		return false
	}
	return slices.ContainsFunc(h.Faults, func(f fault) bool {
		switch f.Kind {
		case forked:
			return f.Time.overlaps(span{c.Time.From - recovery, c.Time.To})
		case restored:
			return c.Time.From < f.Time.To && f.Time.To < later.Time.To
		}
		return f.Kind == reshaped && !f.Stalled && f.Time.overlaps(span{c.Time.From - recovery, later.Time.To})
	})
}
