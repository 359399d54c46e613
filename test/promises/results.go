package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// askers is how many old IDs are asked for at once, for each thousand calls a second of the load.
const askers = 100

// askAfterClosing waits for each stamp to close, and then asks again for every signature that was returned under it,
// and for every ID that was called never signed or was left in doubt.
func (l *load) askAfterClosing() {
	o := l.cluster.options
	byStamp, first, seen := map[string][]call{}, map[string]time.Duration{}, map[string]bool{}
	var answered, doubted []*call
	for _, c := range l.cluster.rec.soFar() {
		switch {
		case c.Kind == lookupCall || c.Form == transitBatch:
		case c.signed() || c.Outcome == neverSigned:
			answered = append(answered, c)
		case c.Final && c.InDoubt:
			doubted = append(doubted, c)
		}
	}
	for _, c := range slices.Concat(answered, doubted) {
		if seen[c.ID] {
			continue
		}
		stamp := c.stamp()
		if byStamp[stamp] == nil {
			first[stamp] = c.Time.To
		}
		seen[c.ID] = true
		byStamp[stamp] = append(byStamp[stamp], call{Kind: signCall, ID: c.ID, Key: c.Key, Path: c.Path, Message: c.Message, FollowUp: true, Closed: true})
	}
	r := rand.New(rand.NewPCG(o.seed, 1<<58))
	for _, stamp := range slices.SortedFunc(maps.Keys(first), func(a, b string) int { return int(first[a] - first[b]) }) {
		calls := byStamp[stamp]
		if !l.awaitClosing(stamp, calls[0], first[stamp]+o.stampLife+patience) {
			continue
		}
		for i := range calls {
			if calls[i].Via = sdk; r.IntN(2+o.sdkRate/o.rate) == 0 {
				calls[i].Via = nth(l.cluster.nearby(), i)
			}
			if r.IntN(4) == 0 {
				calls[i].Kind = matchCall
			}
		}
		l.pursue(calls, 32+askers*o.sdkRate/1000)
	}
}

// awaitClosing sends new names under a stamp until one gets outcome_unknown, or the time has come.
func (l *load) awaitClosing(stamp string, like call, deadline time.Duration) bool {
	for try := 0; ; try++ {
		c := like
		c.ID, c.Via, c.Closed, c.Probe = fmt.Sprint(stamp, ".", l.cluster.name, "probe-", try), nth(l.cluster.nearby(), try), false, true
		answer := l.send(nil, c)
		closed := answer.Code == outcomeUnknown
		answer.Final = closed || answer.Time.From > deadline && try > 2*len(l.cluster.nearby())
		l.cluster.rec.add(answer)
		if answer.Final {
			return closed
		}
		time.Sleep(500 * time.Millisecond)
	}
}

func stampsClose(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Probe && c.Final {
			v.require(c.Code == outcomeUnknown, "its stamp's life is long over: %v", c)
		}
	}
}

// resultsKept judges every final answer, and all doubt that nothing excuses, about an ID whose signature had been returned, during faults too.
func resultsKept(h *history, v *verdict) {
	h.eachCall(func(c *call) {
		s := h.signedBefore(c)
		if s == nil || c.Closed || c.Barred != "" || !c.Code.final() && !c.InDoubt || h.mayBeLost(s, c.Time.To) || h.mayBeOutOfReach(s, c) {
			return
		}
		if c.InDoubt && h.mayDoubt(s, c) {
			return
		}
		switch {
		case c.Kind == signCall && c.subject() != s.subject():
			v.require(c.Code == conflict, "%v, after %v", c, s)
		case c.Kind != lookupCall && c.subject() == s.subject():
			v.require(c.signed(), "%v, after %v", c, s)
		case c.Kind == lookupCall:
			gone := c.Code == dropped && (h.wasSqueezed(s, c) || h.signersFailed(s))
			v.require(c.signed() || gone || c.Code == needed && h.mayNeedMessage(s, c), "%v, after %v", c, s)
		}
	})
}

// mayDoubt reports whether c may rightly be in doubt about the signature of s. Doubt lets its caller sign
// again under a new ID, so parties that are away excuse it only if they are the ones that have the signature.
func (h *history) mayDoubt(s, c *call) bool {
	if c.decided() && h.calm(c.Time) {
		return false
	}
	// A lookup by ID alone needs four holders, and the last signers get a signature a moment after it is returned.
	if c.Kind == lookupCall || c.subject() != s.subject() || c.Time.From < s.Time.To+prompt {
		return true
	}
	heard := h.keepers(s, c.Time.To)
	for _, p := range c.Unheard {
		heard &^= setOf(node(p))
	}
	return heard.size() < copies
}

// mayBeOutOfReach reports whether c may have been answered by other parties than those which have its signature.
// One that is only down, paused, cut off or slow excuses nothing but doubt.
func (h *history) mayBeOutOfReach(s, c *call) bool {
	var cloned set
	for _, f := range h.Faults {
		switch {
		case !f.Time.overlaps(span{c.Time.From - recovery, c.Time.To}):
		case f.Kind == reshaped && !f.Stalled, f.Kind == forked && !f.Node.isParty() && (c.Via == f.Node || c.Via == sdk):
			return true
		case f.Kind == forked:
			cloned |= setOf(f.Node)
		}
	}
	return (cloned&setOf(allParties()...)).size() >= copies && (h.keepers(s, c.Time.To)&^cloned).size() < copies
}

// keepers is signers that must still have the signature of s: no fault met them or a coordinator as it was made,
// and their disks have not gone back since. The exports name some that did not sign, if there were several attempts.
func (h *history) keepers(s *call, by time.Duration) set {
	signers, made := h.signers[digestOf(s.ID)], span{h.born(s.ID) - recovery, s.Time.To + prompt}
	if signers.size() != threshold || slices.ContainsFunc(h.stalls, made.overlaps) {
		return 0
	}
	for _, f := range h.Faults {
		switch {
		case !f.Time.overlaps(made), f.Kind == restored && f.Time.To > by:
		case !f.Node.isParty():
			return 0
		default:
			signers &^= setOf(f.Node, f.Peer)
		}
	}
	return signers
}

// signersFailed reports whether all four signers may have lost a signature's message before they had stored it.
func (h *history) signersFailed(s *call) bool {
	var lacking set
	for _, f := range h.Faults {
		if f.Time.overlaps(span{h.born(s.ID), s.Time.To + prompt}) && (f.isOutage() && f.Kind != paused && !f.Drained || f.Kind == restored || f.Kind == forked) {
			lacking |= setOf(f.Node)
		}
	}
	if signers := h.signers[digestOf(s.ID)]; signers.size() >= threshold {
		lacking &= signers
	}
	return (lacking & setOf(allParties()...)).size() >= threshold
}

// mayNeedMessage reports whether a lookup by ID alone may fail to get four parties' word for a signature's message.
func (h *history) mayNeedMessage(s, lookup *call) bool {
	return h.signersFailed(s) || h.wasCrowded(span{s.Time.From, lookup.Time.To}) || lookup.scarce || !h.calm(lookup.Time)
}

// resultsOutliveStamps demands that every returned signature was asked for again once its stamp had closed, and was given.
func resultsOutliveStamps(h *history, v *verdict) {
	h.eachCall(func(s *call) {
		if h.signature[s.ID] != s || s.Form == transitBatch || s.Probe {
			return
		}
		i := slices.IndexFunc(h.byID[s.ID], func(c *call) bool { return c.Closed && c.Final })
		if i < 0 {
			v.require(false, "it was never asked for again: %v", s)
		} else if c := h.byID[s.ID][i]; !h.mayBeLost(s, c.Time.To) {
			v.require(c.signed(), "%v, after %v%v", c, s, stretch{h, s.Time})
		}
	})
}

// excusedLosses counts the signatures that the manual allowed to be lost, and those of them that were.
func (h *history) excusedLosses() (allowed, lost int) {
	for _, c := range h.Calls {
		if s := h.signedBefore(c); c.Closed && c.Final && s != nil && h.mayBeLost(s, c.Time.To) {
			if allowed++; !c.signed() {
				lost++
			}
		}
	}
	return allowed, lost
}

// mayBeLost follows the manual's list of the ways to lose a signature that was returned. No stop, kill, pause or cut is among them.
// Two of its signers must have lost their disks, and all four if no fault met the others as it was made.
func (h *history) mayBeLost(s *call, by time.Duration) bool {
	if h.discarded[digestOf(s.ID)] {
		return true
	}
	around := span{h.born(s.ID), s.Time.To + time.Second}
	var putBack, missed set
	for _, f := range h.Faults {
		switch struck := f.Time.From+f.Blur >= around.From; {
		case f.Drained, !f.Time.overlaps(around):
		case f.Kind == restored && f.Time.To < by, f.Kind == forked:
			putBack |= setOf(f.Node)
		case !f.Node.isParty() && (f.Node == s.Via || s.Via == sdk) && (struck || f.Kind == slowed || f.Kind == limping):
			missed = setOf(allParties()...) // the result travels from the coordinator
		case f.Kind == unwritable, f.Kind == killed && struck:
			missed |= setOf(f.Node)
		}
	}
	// Two parties have synced it when it is returned, and the other signers a moment later.
	signers := h.signers[digestOf(s.ID)] | h.unshown[digestOf(s.ID)]
	if h.Remote {
		signers = setOf(allParties()...)
	}
	return (putBack&signers).size() >= copies && ((putBack|missed)&setOf(allParties()...)).size() >= threshold && h.keepers(s, by) == 0
}

// restartsDenyNothing is "results-kept" for the moments after a coordinator has started, when it has not yet met every party.
func restartsDenyNothing(h *history, v *verdict) {
	h.eachCall(func(c *call) {
		s := h.signedBefore(c)
		if s == nil || c.Kind == lookupCall || c.subject() != s.subject() || c.Barred != "" || c.Via == sdk || !c.Code.final() {
			return
		}
		lately := span{c.Time.From - recovery, c.Time.To}
		if h.did(killed, c.Via, lately) && h.partiesSound(lately) && !h.mayBeLost(s, c.Time.To) {
			v.require(c.signed(), "%v, after %v", c, s)
		}
	})
}

func (h *history) anyFault(kind faultKind, s span) bool {
	return slices.ContainsFunc(h.Faults, func(f fault) bool { return f.Kind == kind && f.Time.overlaps(s) })
}
