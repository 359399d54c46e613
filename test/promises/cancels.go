package main

import (
	"slices"
	"time"
)

// cancelsEvery is how many jobs there are for each that thinks better of its request.
const cancelsEvery = 5

// cancels asks for a signature, and at a random moment cancels the request, stops waiting for it, or both.
// It then asks about the ID in every way. No other job knows the ID.
func (j *job) cancels() {
	j.family = "cancel-"
	c := j.fresh()
	c.Fresh, c.Due = false, 0
	if j.random.IntN(4) == 0 {
		c.Path = j.path()
	}
	as := func(kind callKind) call {
		next := c
		if next.Kind, next.Via = kind, j.anyCoordinator(); kind != lookupCall && j.random.IntN(2) == 0 {
			next.Via = sdk
		}
		return next
	}
	sign, cancel := as(signCall), as(cancelCall)
	if sign.Via == sdk && j.random.IntN(2) == 0 {
		sign.Impatience = j.moment()
	}
	switch wait := j.moment(); j.random.IntN(6) {
	case 0:
		j.do(cancel)
		j.do(sign)
	case 1:
		j.do(sign)
	default:
		each([]func(){func() { j.do(sign) }, func() { time.Sleep(wait); j.do(cancel) }}, func(step func()) { step() })
	}
	kinds := []callKind{matchCall, lookupCall, signCall, cancelCall, matchCall}
	for _, i := range j.random.Perm(len(kinds)) {
		time.Sleep(j.moment())
		j.do(as(kinds[i]))
	}
}

// moment is between 50 µs and 400 ms, and is as likely to fall within a request on loopback as within one across sites.
func (j *job) moment() time.Duration {
	least := 50 * time.Microsecond << j.random.IntN(13)
	return least + time.Duration(j.random.Int64N(int64(least)))
}

// neverSignedIsTrue holds under every fault, and looks at the calls before the cancel as well as those after.
func neverSignedIsTrue(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Outcome == neverSigned {
			i := slices.IndexFunc(h.byID[c.ID], func(o *call) bool { return len(o.Signature) > 0 })
			v.require(i < 0, "%v, and yet %v", c, h.byID[c.ID][max(i, 0)])
		}
	}
}

// cancelsAreFinal demands no signature for an ID that was first sent to be signed after a cancel had its outcome, or was in doubt.
// A coordinator that serves clones cannot tell the parties that they were cloned from.
func cancelsAreFinal(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Kind == cancelCall && (c.Outcome != "" || c.InDoubt) && !h.sent(signCall, c.ID, c.Time.To) && (!c.unclear() || !h.anyFault(forked, span{h.born(c.ID), c.Time.To})) {
			v.require(h.signature[c.ID] == nil, "%v, after %v", h.signature[c.ID], c)
		}
	}
}

// cancelsAnswer demands a documented outcome, and the clearest answers when a young ID has seen no fault.
func cancelsAnswer(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Kind != cancelCall || c.Code != served && (!c.InDoubt || !c.decided()) {
			continue
		}
		young := func(c *call) bool {
			life := span{h.born(c.ID), c.Time.To}
			return life.length() < recovery && h.calm(life)
		}
		known := c.InDoubt || slices.Contains([]outcome{wasSigned, neverSigned, unknownOutcome}, c.Outcome)
		v.require(known && (c.Outcome == wasSigned) == (len(c.Signature) > 0), "%v", c)
		if young(c) && !h.sent(signCall, c.ID, c.Time.To) {
			v.require(c.Outcome == neverSigned, "nobody had asked to sign: %v", c)
		}
		for _, next := range h.byID[c.ID] {
			if c.Outcome == neverSigned && next.Kind == signCall && next.Time.From > c.Time.To && next.decided() && young(next) {
				v.require(next.Code == cancelled, "%v, after %v", next, c)
			}
		}
	}
}
