package main

import (
	"fmt"
	"slices"
	"time"
)

const (
	// signatureBytes is what docs/operate/routine.md#the-data-directory gives for a light load.
	signatureBytes = 120
	crowdRate      = 400 // signatures a second, beside the usual load
	roomFor        = 80 * time.Second
	crowdFor       = 2 * roomFor
)

// roomDeck costs the signatures of every earlier stamp, so it is best played alone.
func (h *host) roomDeck() []card {
	return []card{
		{"crowd-own-stamps", func(order []node) { h.crowd(order, allCoordinators()[:1]) }},
		{"crowd-all-stamps", func(order []node) { h.crowd(order, allCoordinators()) }},
	}
}

// crowd gives stamps their full life, and the parties room for far fewer signatures than are made in it.
// Most calls go through the first coordinator, with stamps that the issuers handed out.
func (h *host) crowd(order, issuers []node) {
	from, before := h.rec.now(), h.Parties[0].settings()
	room := (crowdRate + h.rate + h.sdkRate) * signatureBytes * int(roomFor.Seconds())
	h.resettle(order, func(s *settings) { s.ResultsQuota, s.StampLife = fmt.Sprint(room, " B"), "10m" })
	j, via := h.errand(), coordinator(0)
	born, current := map[string]time.Duration{}, j.stamp(via)
	for end := h.rec.now() + crowdFor; h.rec.now() < end; {
		c := j.withKey(j.fresh().Key)
		if stamp := j.stamp(via); stamp != current {
			current, born[stamp] = stamp, h.rec.now()
		}
		for stamp, at := range born {
			probe := c
			probe.ID, probe.Due, probe.Probe, probe.FollowUp, probe.StampAge = stamp+".", 0, true, true, h.rec.now()-at
			if j.do(j.renamed(probe, via)).Code == outcomeUnknown {
				delete(born, stamp)
			}
		}
		c.ID, c.Message.Size, c.Due = j.stamp(j.pick(issuers)), 32, 0
		for range 100 {
			for range crowdRate / 100 {
				next := j.renamed(c, sdk)
				j.jobs.Go(func() { j.do(next) })
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	h.resettle(order, func(s *settings) { s.ResultsQuota, s.StampLife = before.ResultsQuota, before.StampLife })
	for _, n := range order {
		h.note(fault{Kind: squeezed, Node: n, Time: span{from, h.rec.now()}, Crowded: true})
	}
}

// renamed is c under a new name of the same stamp.
func (j *job) renamed(c call, via node) call {
	c.ID, c.Via = fmt.Sprint(c.stamp(), ".errand-", j.random.Uint64()), via
	return c
}

// crowdedOut reports whether the parties may have deleted a signature for want of room. That takes a closed stamp.
func (h *history) crowdedOut(s *call, by time.Duration) bool {
	return by > s.Time.From+(leastLife-handedOut)/2 && h.wasCrowded(span{s.Time.From, by}) && by > h.openUntil[s.stamp()]
}

func (h *history) wasCrowded(s span) bool {
	return slices.ContainsFunc(h.Faults, func(f fault) bool { return f.Crowded && f.Time.overlaps(s) })
}

// stampsLast demands that want of room closes no stamp in its first 30 s. The checker sees a stamp a little after it opens.
func stampsLast(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.StampAge > 0 && c.StampAge < leastLife-recovery && c.decided() && h.calm(span{c.Time.From - c.StampAge, c.Time.To}) {
			v.require(c.signed(), "its stamp was %v old: %v", rounded(c.StampAge), c)
		}
	}
}

// signingGoesOn demands that parties which are short of room close a stamp early, and sign new IDs in every three seconds.
func signingGoesOn(h *history, v *verdict) {
	for _, f := range h.Faults {
		if !f.Crowded || f.Node != 1 { // all the parties share the fault
			continue
		}
		signed, closed := map[time.Duration]bool{}, false
		for _, c := range h.Calls {
			if c.Fresh && c.signed() {
				signed[c.Time.To.Truncate(recovery)] = true
			}
			closed = closed || c.StampAge > 0 && c.Code == outcomeUnknown && f.Time.covers(c.Time)
		}
		v.require(closed, "no stamp closed early from %v", rounded(f.Time.From))
		for at := f.Time.From.Truncate(recovery) + recovery; at+recovery <= f.Time.To; at += recovery {
			if h.calm(span{at, at + recovery}) {
				v.require(signed[at], "nothing new was signed in the 3 s from %v", at)
			}
		}
	}
}
