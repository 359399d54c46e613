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
	dropped: {http.StatusGone}, needed: {http.StatusGone}, cancelled: {http.StatusGone},
}

func (c *call) refused() bool { return c.Code != served && c.Code != unanswered && c.Code != withdrawn }

func wellFormedRefusals(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.InDoubt || len(c.Unheard) > 0 {
			stranger := slices.ContainsFunc(c.Unheard, func(p int) bool { return !node(p).isParty() })
			v.require(c.InDoubt && c.Code == retry && c.ID != "" && !stranger, "%v", c)
		}
		if c.refused() && (c.Via == sdk || c.Form == inBatch || c.Form.isTransit()) { // these have no status of their own
			v.require(statusOf[c.Code] != nil, "%v", c)
		} else if c.refused() {
			v.require(slices.Contains(statusOf[c.Code], c.Status) && c.Text != "" && (c.Code != retry || c.RetryAfter), "status %d: %v", c.Status, c)
		}
	}
}

func badRequestsRefused(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Earns == "" || c.Barred != "" || c.Code == unanswered {
			continue
		}
		// A coordinator tells malformed and unauthenticated calls by itself. The others need the parties.
		unsure := (c.Earns == unknownKey || c.Earns == notFound) && (c.Code == retry || c.Code == outcomeUnknown && !h.faultless(c.Time))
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
		case outcomeUnknown, retry:
			v.require(!c.decided() || !c.Fresh || !h.faultless(c.Time), "nothing was wrong: %v", c)
		case notFound: // no fault excuses it
			s := h.signedBefore(c)
			v.require(c.isLookup() && (s == nil || c.Kind == matchCall && s.subject() != c.subject()), "%v, after %v", c, s)
		case dropped, needed:
			v.require(c.Kind == lookupCall && h.sent(signCall, c.ID, c.Time.To), "%v", c)
		case cancelled:
			v.require(h.sent(cancelCall, c.ID, c.Time.To), "nobody had cancelled it: %v", c)
			if s := h.signature[c.ID]; c.isLookup() && s != nil && (c.Kind == lookupCall || s.subject() == c.subject()) {
				v.require(h.mayBeLost(s, c.Time.To), "a lookup says so only when no attempt can give a signature: %v, and yet %v", c, s)
			}
		default:
			v.require(c.Code == unknownKey, "a good request: %v", c) // keysKept judges unknownKey
		}
	}
}

// openIDsSign covers the sends that are not an ID's only first one: races, and retries of a request that is under way.
func openIDsSign(h *history, v *verdict) {
	h.eachCall(func(c *call) {
		if c.Kind != signCall || c.Fresh || c.Earns != "" || c.Closed || c.Probe || !c.decided() || h.sent(cancelCall, c.ID, c.Time.To) {
			return
		}
		for _, o := range h.byID[c.ID] {
			if o.Kind == signCall && o.Time.From < c.Time.To && o.subject() != c.subject() {
				return
			}
		}
		if life := (span{h.born(c.ID), c.Time.To}); life.length() < recovery && h.faultless(life) {
			v.require(c.signed(), "nothing was wrong, and it has no rival: %v", c)
		}
	})
}

func sdkPersists(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Via == sdk && c.Code == retry {
			v.require(c.Time.length() >= sdkLimit-3*h.Failover, "it gave up early: %v", c)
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
	for _, e := range h.Episodes {
		v.require(e.Stuck == "", "%v after %s: %s", patience, e.Name, e.Stuck)
	}
	last := h.lastFault()
	signs, tried, creates := map[string]bool{}, map[string]*call{}, false
	for _, c := range h.Calls {
		if c.Fresh {
			tried[c.Key] = c
		}
		if c.Time.From > last && c.Code == served {
			signs[c.Key] = signs[c.Key] || c.Fresh
			creates = creates || c.Kind == createCall
		}
	}
	v.require(creates, "no key was made after the last fault, at %v", rounded(last))
	for label, s := range h.confirmed {
		v.require(signs[s.id], "%s did not sign after the last fault, at %v; its last try: %v", label, rounded(last), tried[s.id])
	}
}

// lastFault is when the last episode ended.
func (h *history) lastFault() (last time.Duration) {
	for _, e := range h.Episodes {
		last = max(last, e.Time.To)
	}
	return last
}

func stampsGiven(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Kind == signCall && c.Via != sdk && !c.Form.isTransit() && c.Code != unanswered && c.Status != http.StatusUnauthorized && h.calm(c.Time) {
			v.require(c.Stamped, "%v", c)
		}
	}
}

func retriesSettle(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Final {
			v.require(c.settled(), "%v", c)
		}
		if c.Final && c.InDoubt {
			ended := slices.ContainsFunc(h.byID[c.ID], func(o *call) bool { return o.Closed && o.Code.final() })
			v.require(ended, "it had no final answer once its stamp had closed: %v", c)
		}
	}
}

func commandsWork(h *history, v *verdict) {
	for _, c := range h.Commands {
		v.require(c.Failure == "", "%s: %s", c.Line, c.Failure)
	}
}
