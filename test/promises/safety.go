package main

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"
)

func validSignatures(h *history, v *verdict) {
	h.eachCall(func(c *call) {
		if !c.signed() {
			return
		}
		v.require(c.verifies() && c.GotID == c.ID, "%v", c)
	})
}

// verifies checks a signature against what was asked for, or against what a lookup says was signed.
func (c *call) verifies() bool {
	id, path, text := c.Key, c.Path, c.Message.bytes()
	if c.Kind == lookupCall {
		id, path, text = c.GotKey, c.GotPath, c.GotMessage
	}
	public := derive(id, path)
	return public != nil && ed25519.Verify(public, text, c.Signature)
}

func oneSignature(h *history, v *verdict) {
	first := map[string]*call{}
	for _, c := range h.Calls {
		if f := first[c.ID]; c.signed() && f == nil {
			first[c.ID] = c
		} else if c.signed() {
			v.require(bytes.Equal(f.Signature, c.Signature), "%v, after %v", c, f)
		}
	}
}

func oneMessage(h *history, v *verdict) {
	for _, c := range h.Calls {
		if s := h.signature[c.ID]; c.Kind != lookupCall && s != nil && s.subject() != c.subject() {
			v.require(!c.signed(), "%v, and another message in %v", c, s)
		}
	}
}

func lookupsNeverSign(h *history, v *verdict) {
	for _, c := range h.Calls {
		switch c.Kind {
		case lookupCall:
			v.require(!c.signed() || slices.ContainsFunc(h.byID[c.ID], func(s *call) bool {
				return s.Kind == signCall && s.Time.From < c.Time.To && s.Key == c.GotKey && s.Path == c.GotPath && bytes.Equal(s.Message.bytes(), c.GotMessage)
			}), "nobody asked for this: %v", c)
		case matchCall, cancelCall:
			v.require(!c.signed() || slices.ContainsFunc(h.byID[c.ID], func(s *call) bool {
				return s.Kind == signCall && s.Time.From < c.Time.To && s.subject() == c.subject()
			}), "nobody asked for this: %v", c)
		}
	}
}

func freshCommitments(h *history, v *verdict) {
	type use struct{ r, id string }
	first, used := map[string]*call{}, map[use]bool{}
	for _, c := range h.Calls {
		if c.signed() && len(c.Signature) == ed25519.SignatureSize {
			r := string(c.Signature[:32])
			if first[r] == nil {
				first[r] = c
			}
			o := first[r]
			// Transit's calls for one key and message are one job.
			repeat := used[use{r, c.ID}] || o.Form.isTransit() && c.Form.isTransit() && o.subject() == c.subject()
			v.require(o == c || repeat && bytes.Equal(o.Signature, c.Signature), "%v has the R of %v", c, o)
			used[use{r, c.ID}] = true
		}
	}
}

func noncesUsedOnce(h *history, v *verdict) {
	used := make(map[digest][2]digest, len(h.Shares))
	for _, s := range h.Shares {
		if s.Released {
			use := [2]digest{s.ID, s.Subject}
			first, seen := used[s.Nonce]
			v.require(!seen || first == use, "%v used one nonce for two requests; audit verify names it", s.Party)
			used[s.Nonce] = use
		}
	}
}

func thresholdNeeded(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Fresh && !c.owed && parties-h.away(c.Time) < threshold {
			v.require(!c.signed(), "with fewer than four parties: %v", c)
		}
	}
}

func staleWaits(h *history, v *verdict) {
	for _, l := range h.Loners {
		v.require(!l.Ready && l.Shares == 0, "%+v", l)
	}
}

func (b bar) obeyed(h *history, v *verdict) {
	for _, c := range h.Calls {
		if c.Barred == b && c.Earns == denied {
			v.require(c.Code == denied || c.Code != served && !h.calm(c.Time), "its %s is barred: %v", b, c)
		}
	}
}

func nothingLeaks(h *history, v *verdict) {
	for _, s := range h.Searches {
		v.require(s.Found == "", "%s shows %s", s.File, s.Found)
	}
}

func keysInOrder(h *history, v *verdict) {
	for _, c := range h.Calls {
		for i := 1; c.Kind == findCall && i < len(c.Keys); i++ {
			v.require(c.Keys[i-1].Label < c.Keys[i].Label, "%v lists %v after %v", c, c.Keys[i], c.Keys[i-1])
		}
	}
}

func oneKeyForALabel(h *history, v *verdict) {
	labels := map[string]string{}
	for _, c := range h.Calls {
		for i, k := range c.Keys {
			label, seen := labels[k.ID]
			asked := len(c.Labels) == 0 || i < len(c.Labels) && c.Labels[i] == k.Label
			v.require(asked && h.confirmed[k.Label].id == k.ID && (!seen || label == k.Label), "%v gave %v", c, k)
			labels[k.ID] = k.Label
		}
	}
}

// allNeededForKeys demands that no label gets a key while some party has been away since it was first asked for.
func allNeededForKeys(h *history, v *verdict) {
	asked := map[string]time.Duration{}
	for _, c := range h.Calls {
		for _, label := range c.Labels {
			if first, seen := asked[label]; c.Kind == createCall && (!seen || c.Time.From < first) {
				asked[label] = c.Time.From
			}
		}
	}
	for _, c := range h.Calls {
		for _, label := range c.Labels {
			if c.Kind == createCall && h.away(span{asked[label], c.Time.To}) > 0 {
				v.require(c.Code != served, "a party was away: %v", c)
			}
		}
	}
}

func keysKept(h *history, v *verdict) {
	for _, c := range h.Calls {
		if (c.Kind == signCall || c.Kind == matchCall || c.Kind == cancelCall) && c.Earns == "" {
			v.require(c.Code != unknownKey, "a confirmed key: %v", c)
		}
		if c.Kind != findCall || c.Code != served {
			continue
		}
		wanted, given := c.Labels, map[key]bool{}
		if len(wanted) == 0 {
			wanted = slices.Collect(maps.Keys(h.confirmed))
		}
		for _, k := range c.Keys {
			given[k] = true
		}
		for _, label := range wanted {
			if s, known := h.confirmed[label]; known && s.at < c.Time.From {
				v.require(given[key{s.id, label}], "%s is missing from %v", label, c)
			}
		}
	}
}

// diedWithClaim counts an ID's signers that were killed as it was signed, and whose exports lack it. Shares leave once two of the four have synced the claim.
func (h *history) diedWithClaim(id string) int {
	var died set
	for _, f := range h.Faults {
		if first := h.signature[id]; first != nil && f.Kind == killed && slices.Contains(allParties(), f.Node) && h.born(id) <= f.Time.From && f.Time.From <= first.Time.To+prompt {
			died |= setOf(f.Node)
		}
	}
	return (died & h.unshown[digestOf(id)]).size()
}

func auditHolds(h *history, v *verdict) {
	if h.Remote {
		return
	}
	always := span{0, never}
	flagged := map[node]bool{}
	for _, f := range h.Findings {
		flagged[f.Party] = true
		history := slices.Contains([]string{"branched", "rolled-back", "disowned-claim"}, f.Kind)
		v.require(history && (h.did(restored, f.Party, always) || h.did(forked, f.Party, always)), "%+v", f)
	}
	for _, f := range h.Faults {
		if f.Kind == restored && f.AlarmDue {
			v.require(flagged[f.Node], "no finding on %v, whose disk went back at %v", f.Node, f.Time.To)
		}
	}
	releasers := map[digest]set{}
	for _, c := range h.Calls {
		if c.Disputed || c.Outcome == neverSigned {
			releasers[digestOf(c.ID)] = 0
		}
	}
	for _, s := range h.Shares {
		if _, asked := releasers[s.ID]; asked && s.Released {
			releasers[s.ID] |= setOf(s.Party)
		}
	}
	for _, c := range h.Calls {
		if c.Form == transitBatch {
			continue
		}
		if shown := h.signers[digestOf(c.ID)].size(); c.signed() {
			v.require(shown >= threshold || shown >= 2 && shown+h.diedWithClaim(c.ID) >= threshold, "only %d exports show %v", shown, c)
		} else if c.Outcome == neverSigned {
			v.require(releasers[digestOf(c.ID)].size() < threshold, "four parties released shares: %v", c)
		} else if c.Earns != "" && c.Disputed { // a party that admits it may never learn how its batch ended
			v.require(shown <= parties-threshold && releasers[digestOf(c.ID)] == 0, "a share was released for %v", c)
		} else if c.Earns != "" && (c.Barred == "" || h.signedBefore(c) == nil) {
			v.require(shown == 0, "a share was released for %v", c)
		}
	}
}

var alarmOf = map[faultKind]string{restored: "rolled_back", forked: "forked", unwritable: "disk_failing", outdated: "stale_policy", unmended: "stale_policy"}

// noticed is when the fault can raise its alarm. A busy machine may be slow to start a node,
// and a peer that is cut off from it finds out only when the link returns.
func (h *history) noticed(f fault) span {
	s := span{f.Time.From, f.Time.To + recovery}
	if f.Kind == restored || f.Kind == outdated || f.Kind == emptied {
		s = span{f.Time.To, f.Time.To + 10*time.Second}
	}
	unheard := f.Time.To
	for _, cut := range h.Faults { // they are noted as they end
		if cut.Kind == severed && (cut.Node == f.Node || cut.Peer == f.Node) && cut.Time.overlaps(span{unheard, unheard + prompt}) {
			unheard = cut.Time.To
		}
	}
	s.To = max(s.To, unheard+recovery)
	return s
}

func alarmsWhenDue(h *history, v *verdict) {
	for _, f := range h.Faults {
		if f.AlarmDue {
			v.require(slices.ContainsFunc(h.Alarms, func(a alarm) bool {
				return a.Kind == alarmOf[f.Kind] && a.Party == f.Node && a.Raised.overlaps(h.noticed(f))
			}), "no alarm for %+v", f)
		} else if f.Kind == emptied { // the coordinators remember it
			v.require(slices.ContainsFunc(h.Alarms, func(a alarm) bool {
				return a.Kind == alarmOf[restored] && a.Cell == f.Cell && a.Raised.overlaps(h.noticed(f))
			}), "no alarm for %+v", f)
		}
	}
}

func noFalseAlarms(h *history, v *verdict) {
	for _, a := range h.Alarms {
		v.require(slices.ContainsFunc(h.Faults, func(f fault) bool {
			if a.Kind == "storage_damaged" { // a party reads its files in turn, so it may find the damage much later
				return f.Tampered && a.Party == f.Node && a.Raised.To > f.Time.To
			}
			if f.Kind == emptied {
				return a.Kind == alarmOf[restored] && a.Cell == f.Cell && a.Raised.overlaps(h.noticed(f))
			}
			if a.Kind == "short_retention" || a.Kind == "room_low" || a.Kind == "storage_full" {
				return f.Crowded && a.Party == f.Node && a.Raised.overlaps(h.noticed(f))
			}
			// A clone starts from a copy that has since fallen behind, so it is rolled back as well.
			fits := a.Kind == alarmOf[f.Kind] || f.Kind == forked && a.Kind == alarmOf[restored]
			return fits && a.Party == f.Node && a.Raised.overlaps(h.noticed(f))
		}), "%+v", a)
	}
}
