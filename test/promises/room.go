package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// signatureBytes is what docs/operate/routine.md#the-data-directory gives for a light load.
	signatureBytes = 120
	crowdRate      = 400 // signatures a second, beside the usual load
	roomFor        = 80 * time.Second
	crowdFor       = 2 * roomFor
)

// roomDeck stops new signatures for over a minute, so it is best played alone.
func (h *host) roomDeck() []card { return []card{{"crowd", h.crowd}} }

// crowd gives stamps their full life, and the parties room for far fewer signatures than are asked for in it.
// Most calls go through the first coordinator, with stamps from all.
func (h *host) crowd(order []node) {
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
		c.ID, c.Message.Size, c.Due = j.stamp(j.pick(allCoordinators())), 32, 0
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

func (c *call) refusedForRoom() bool {
	return c.Code == retry && strings.Contains(c.Text, "lower retention")
}

func (h *history) wasCrowded(s span) bool {
	return slices.ContainsFunc(h.Faults, func(f fault) bool { return f.Crowded && f.Time.overlaps(s) })
}

// stampsLast demands that want of room closes no stamp.
func stampsLast(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.StampAge > 0 && c.decided() && h.calm(span{c.Time.From - c.StampAge, c.Time.To}) {
			v.require(c.signed(), "its stamp was %v old: %v", rounded(c.StampAge), c)
		}
	}
}

// roomEndsAloud demands that parties which are short of room raise the alarm, and only then refuse new IDs, with the cause.
// A request that has its signature needs no room.
func roomEndsAloud(h *history, v *verdict) {
	for _, c := range h.Calls {
		if s := h.signedBefore(c); s != nil && c.subject() == s.subject() && h.wasCrowded(c.Time) && h.calm(c.Time) {
			v.require(!c.refusedForRoom(), "%v, after %v", c, s)
		}
	}
	for _, f := range h.Faults {
		if !f.Crowded || f.Node != 1 { // all the parties share the fault
			continue
		}
		i := slices.IndexFunc(h.Calls, func(c *call) bool { return c.refusedForRoom() && f.Time.covers(c.Time) })
		v.require(i >= 0, "no refusal named the room from %v", rounded(f.Time.From))
		v.require(i < 0 || slices.ContainsFunc(h.Alarms, func(a alarm) bool {
			return a.Kind == "room_low" && a.Raised.overlaps(span{f.Time.From, h.Calls[i].Time.From})
		}), "no alarm came before the first refusal from %v", rounded(f.Time.From))
	}
}
