package main

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

var statusOf = map[code][]int{
	retry: {http.StatusServiceUnavailable}, conflict: {http.StatusConflict}, outcomeUnknown: {http.StatusGone},
	denied: {http.StatusUnauthorized, http.StatusForbidden}, unknownKey: {http.StatusNotFound},
	invalid: {http.StatusBadRequest, http.StatusRequestEntityTooLarge}, notFound: {http.StatusNotFound},
}

func (c *call) refused() bool { return c.Code != served && c.Code != unanswered }

func wellFormedRefusals(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.refused() && c.Via == sdk {
			v.require(statusOf[c.Code] != nil, "%v", c)
		} else if c.refused() {
			v.require(slices.Contains(statusOf[c.Code], c.Status) && c.Text != "" && (c.Code != retry || c.RetryAfter), "status %d: %v", c.Status, c)
		}
	}
}

func badRequestsRefused(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Earns == "" || c.Code == unanswered {
			continue
		}
		// A coordinator tells malformed and unauthenticated calls by itself. The others need the parties.
		unsure := (c.Earns == unknownKey || c.Earns == notFound) && (c.Code == retry || c.Code == outcomeUnknown && !h.calm(c.Time))
		helpful := strings.Contains(c.ID, ".") || c.Suggested != "" || !h.calm(c.Time)
		v.require(unsure || c.Code == c.Earns && c.Field == c.Flaw && helpful, "wanted %s %s: %v", c.Earns, c.Flaw, c)
	}
}

func trueRefusals(h *history, v *verdict) {
	for _, c := range h.Calls {
		if !c.refused() || c.Earns != "" {
			continue
		}
		switch c.Code {
		case conflict:
			s := h.signedBefore(c)
			rival := slices.ContainsFunc(h.byID[c.ID], func(o *call) bool {
				return o.Kind == signCall && o.subject() != c.subject() && o.Time.From < c.Time.To
			})
			v.require(rival && (s == nil || s.subject() != c.subject()), "the ID is not bound to another message: %v", c)
		case outcomeUnknown:
			v.require(!c.Fresh || !h.calm(c.Time), "nothing was wrong: %v", c)
		case notFound:
			v.require(c.Kind == lookupCall, "%v", c)
		default:
			v.require(c.Code == retry || c.Code == unknownKey, "a good request: %v", c) // keysKept judges unknownKey
		}
	}
}

func resultsKept(h *history, v *verdict) {
	for _, c := range h.Calls {
		s := h.signedBefore(c)
		if s == nil || c.Code == retry || c.Code == unanswered || !h.calm(c.Time) || !h.stored(s, c) {
			continue
		}
		switch {
		case c.Kind == signCall && c.subject() != s.subject():
			v.require(c.Code == conflict, "%v, after %v", c, s)
		case c.Kind == signCall || c.Time.From > s.Time.To+prompt: // a lookup may overtake the result on its way to the parties
			v.require(c.signed(), "%v, after %v", c, s)
		}
	}
}

func alwaysAnswers(h *history, v *verdict) {
	for _, c := range h.Calls {
		if h.steady(c.Via, c.Time) {
			v.require(c.Code != unanswered, "%v", c)
		}
	}
}

func healsUnaided(h *history, v *verdict) {
	for _, death := range h.Deaths {
		v.require(false, "a node failed: %s", death)
	}
	var last time.Duration
	for _, e := range h.Episodes {
		v.require(e.Stuck == "", "%v after %s: %s", patience, e.Name, e.Stuck)
		last = e.Time.To
	}
	signs, creates := map[string]bool{}, false
	for _, c := range h.Calls {
		if c.Time.From > last && c.Code == served {
			signs[c.Key] = signs[c.Key] || c.Fresh
			creates = creates || c.Kind == createCall
		}
	}
	v.require(creates, "no key was made after the last fault")
	for label, s := range h.confirmed {
		v.require(signs[s.id], "%s did not sign after the last fault", label)
	}
}

func promptAnswers(h *history, v *verdict) {
	for _, c := range h.Calls {
		limit := prompt
		if c.Via == sdk {
			limit = sdkLimit + fast
		}
		if c.Kind != createCall && c.Kind != findCall && h.steady(c.Via, c.Time) {
			v.require(c.Time.length() <= limit, "%v%s", c, h.during(c.Time.From))
		}
	}
}

// tally counts the new requests that were due in s and were owed service, and those of them that missed.
func (h *history) tally(s span) (owed, missed int) {
	for _, c := range h.Calls {
		if c.Fresh && s.From <= c.Due && c.Due < s.To && h.owed(c.Via, span{c.Due, c.Time.To}) {
			owed++
			if !c.signed() || c.Time.To-c.Due > fast {
				missed++
			}
		}
	}
	return owed, missed
}

func fastWithFour(h *history, v *verdict) {
	if len(h.Calls) == 0 {
		return
	}
	end := h.Calls[len(h.Calls)-1].Time.To
	for from := time.Duration(0); from == 0 || from+window <= end+window/3; from += window / 3 {
		if owed, missed := h.tally(span{from, from + window}); owed > 0 {
			v.require(100*missed <= owed, "%d of %d missed from %v%s", missed, owed, from, h.during(from+window/2))
		}
	}
}

// quickRecovery demands a signature in every second for which service was owed, the first such second included.
func quickRecovery(h *history, v *verdict) {
	type second struct {
		via node
		at  time.Duration
	}
	asked, signed := map[second]int{}, map[second]bool{}
	for _, c := range h.Calls {
		if s := (second{c.Via, c.Due.Truncate(time.Second)}); c.Fresh && h.owed(c.Via, span{c.Due, c.Time.To}) {
			asked[s]++
			signed[s] = signed[s] || c.signed()
		}
	}
	for s, count := range asked {
		if count >= 10 {
			v.require(signed[s], "%v signed none of %d at %v%s", s.via, count, s.at, h.during(s.at))
		}
	}
}

func rarelyUnknown(h *history, v *verdict) {
	owed, unknown := 0, []*call{}
	for _, c := range h.Calls {
		if c.Fresh && h.owed(c.Via, span{c.Due, c.Time.To}) {
			if owed++; c.Code == outcomeUnknown {
				unknown = append(unknown, c)
			}
		}
	}
	if owed > 0 {
		v.require(10_000*len(unknown) < owed, "%d of %d, such as %v", len(unknown), owed, unknown[:min(len(unknown), 1)])
	}
}

// during names the last episode to have begun by then.
func (h *history) during(at time.Duration) (name string) {
	for _, e := range h.Episodes {
		if e.Time.From <= at {
			name = " (" + e.Name + ", load average " + e.Load + ")"
		}
	}
	return name
}
