package main

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"time"
)

// The limits that the documents state.
const (
	fast      = 250 * time.Millisecond
	prompt    = time.Second
	recovery  = 3 * time.Second
	sdkLimit  = 2 * time.Second
	asking    = 10 * time.Second // in which signers ask their peers for a result that they lack
	failover  = 70 * time.Millisecond
	handedOut = 20 * time.Second // a stamp, before the next one
	leastLife = 30 * time.Second // of a stamp, however short the memory
	window    = 10 * time.Second
	copies    = 2 // on disk, of a signature that is returned
)

// subject is what a request ID gets bound to.
type subject struct {
	key, path string
	message   message
}

func (c *call) subject() subject { return subject{c.Key, c.Path, c.Message} }
func (c *call) isLookup() bool   { return c.Kind == lookupCall || c.Kind == matchCall }

func (c *call) stamp() string {
	stamp, _, _ := strings.Cut(c.ID, ".")
	return stamp
}

// decided reports whether the answer waits for no party: it is final, or is in doubt though all were heard.
// Doubt that names a party may mean only that it was slow, so promptParties judges that.
func (c *call) decided() bool { return c.Code.final() || c.InDoubt && len(c.Unheard) == 0 }

// unclear reports whether the answer leaves it open that the ID has a signature, and gives none.
func (c *call) unclear() bool {
	return c.InDoubt || c.Code == outcomeUnknown || c.Outcome == unknownOutcome
}

// settled reports whether a healed cluster may stop at this answer. Doubt must then wait for no party, and end with the stamp.
func (c *call) settled() bool { return c.Code.final() || c.decided() && !c.Closed }

// signed reports whether the answer gave a signature, in whatever way it was asked for.
func (c *call) signed() bool {
	return c.Code == served && (c.Kind == signCall || c.isLookup() || c.Outcome == wasSigned)
}

// history is a record, indexed for the checks.
type history struct {
	*record
	byID      map[string][]*call
	signature map[string]*call // the first call that named its message and got a signature, by ID
	signers   map[digest]set   // the parties whose exports show each ID
	unshown   map[digest]set   // those whose own do not, though another's names them as its signers
	discarded map[digest]bool
	confirmed map[string]sighting
	stalls    []span // when the checker itself did not run
}

// sighting is the first time that a label was shown with a key.
type sighting struct {
	id string
	at time.Duration
}

func index(r *record) *history {
	h := &history{record: r, byID: map[string][]*call{}, signature: map[string]*call{}, confirmed: map[string]sighting{}}
	for _, w := range r.Weather {
		if w.Stall > fast {
			h.stalls = append(h.stalls, w.Time)
		}
	}
	h.discarded = map[digest]bool{}
	for _, id := range r.Discarded {
		h.discarded[id] = true
	}
	h.signers = map[digest]set{}
	for _, s := range r.Shares {
		h.signers[s.ID] |= setOf(s.Party)
	}
	h.unshown = map[digest]set{}
	for _, s := range r.Shares {
		if others := s.Signers &^ h.signers[s.ID]; others != 0 {
			h.unshown[s.ID] |= others
		}
	}
	slices.SortStableFunc(r.Calls, func(a, b *call) int { return cmp.Compare(a.Time.To, b.Time.To) })
	h.eachCall(func(c *call) { c.owed = c.Fresh && h.owed(c.Via, span{c.Due, c.Time.To}) })
	for _, c := range r.Calls {
		if c.ID != "" {
			h.byID[c.ID] = append(h.byID[c.ID], c)
		}
		if c.Kind != lookupCall && c.signed() && h.signature[c.ID] == nil {
			h.signature[c.ID] = c
		}
		if c.Kind == lookupCall {
			c.scarce = h.mayBeScarce(c)
		}
		for _, k := range c.Keys {
			if _, seen := h.confirmed[k.Label]; !seen {
				h.confirmed[k.Label] = sighting{k.ID, c.Time.To}
			}
		}
	}
	h.eachCall(func(c *call) {
		c.repeat = c.Kind == signCall && h.sent(signCall, c.ID, c.Time.From)
		c.rightlyInDoubt = c.InDoubt && !c.Fresh && h.doubtHasCause(c)
	})
	return h
}

// sent reports whether a call of that kind had been sent for the ID before a time.
func (h *history) sent(kind callKind, id string, before time.Duration) bool {
	return slices.ContainsFunc(h.byID[id], func(c *call) bool { return c.Kind == kind && c.Time.From < before })
}

// born is when the job that made an ID was due.
func (h *history) born(id string) time.Duration {
	made := never
	for _, c := range h.byID[id] {
		made = min(made, c.Due)
	}
	return made
}

// eachCall visits the calls on all cores.
func (h *history) eachCall(visit func(*call)) {
	spread(slices.Collect(slices.Chunk(h.Calls, 4096)), func(calls []*call) {
		for _, c := range calls {
			visit(c)
		}
	})
}

func (f fault) isOutage() bool { return f.Kind == killed || f.Kind == paused || f.Kind == unwritable }

// set has a bit for each of some nodes.
type set uint16

func setOf(nodes ...node) (s set) {
	for _, n := range nodes {
		s |= 1 << n
	}
	return s
}

func (s set) size() int { return bits.OnesCount16(uint16(s)) }

// steady reports whether a node ran throughout s, and for long enough before it to have recovered.
func (h *history) steady(n node, s span) bool {
	s.From -= recovery
	return !slices.ContainsFunc(h.Faults, func(f fault) bool { return f.Node == n && f.isOutage() && f.Time.overlaps(s) })
}

// owed is owedAnswers for a new signature, which takes room too.
func (h *history) owed(via node, s span) bool {
	return !h.wasCrowded(span{s.From - recovery, s.To}) && h.owedAnswers(via, s)
}

// owedAnswers reports whether service was owed through a coordinator for all of s: it and four parties were steady,
// and so was every link among them. The SDK is owed service if any coordinator is.
func (h *history) owedAnswers(via node, s span) bool {
	if via == sdk {
		return !h.lostClones(s) && slices.ContainsFunc(coordinatorsOf(h.Coordinators), func(c node) bool { return h.owedAnswers(c, s) })
	}
	s.From -= recovery
	var broken []set // nodes and links, none of which may lie within the five
	for _, f := range h.Faults {
		switch {
		case !f.Time.overlaps(s):
		case f.Kind == reshaped:
			return false
		case f.isOutage() || f.Kind == limping:
			broken = append(broken, setOf(f.Node))
		case f.Kind == severed || f.Kind == slowed:
			broken = append(broken, setOf(f.Node, f.Peer))
		}
	}
	for signers := set(0); signers < 1<<(parties+1); signers += 2 {
		team := signers | setOf(via)
		if signers.size() == threshold && !slices.ContainsFunc(broken, func(b set) bool { return team&b == b }) {
			return true
		}
	}
	return false
}

// lostClones reports whether four clones were killed in s. They may have been the parties that an SDK call's stamp named.
func (h *history) lostClones(s span) bool {
	var lost set
	for _, f := range h.Faults {
		if f.Kind == forked && f.Node.isParty() && s.overlaps(span{f.Time.To - fast, f.Time.To}) {
			lost |= setOf(f.Node)
		}
	}
	return lost.size() >= threshold
}

// away counts the parties that can have signed nothing in s: down, unable to write, or cut off from every other node.
func (h *history) away(s span) int {
	var down set
	var lost [maxNodes + 1]set
	for _, f := range h.Faults {
		// A signal takes a moment to land.
		switch {
		case f.Drained, !(span{f.Time.From + prompt + f.Blur, f.Time.To - fast - f.Blur}).covers(s):
		case f.isOutage():
			down |= setOf(f.Node)
		case f.Kind == severed:
			lost[f.Node] |= setOf(f.Peer)
			lost[f.Peer] |= setOf(f.Node)
		}
	}
	for n, peers := range lost {
		if peers.size() == parties+h.Coordinators-1 {
			down |= setOf(node(n))
		}
	}
	return (down & setOf(allParties()...)).size()
}

// calm reports whether nothing at all was wrong during s or shortly before. A machine
// that stalls has paused its nodes, as a fault would.
func (h *history) calm(s span) bool {
	return h.faultless(s) && !slices.ContainsFunc(h.stalls, span{s.From - recovery, s.To}.overlaps)
}

// faultless is calm for the promises about time and final answers, which no stall excuses.
func (h *history) faultless(s span) bool {
	s.From -= recovery
	return !slices.ContainsFunc(h.Faults, func(f fault) bool {
		return f.Kind != restored && f.Kind != squeezed && f.Kind != unmended && f.Time.overlaps(s)
	})
}

// partiesSound reports whether nothing befell a party, a link or a cell in s. Coordinators may have failed.
func (h *history) partiesSound(s span) bool {
	return !slices.ContainsFunc(h.Faults, func(f fault) bool {
		return f.Time.overlaps(s) && (f.Node.isParty() || !f.isOutage() && f.Kind != limping)
	})
}

// alone reports whether no other call for c's ID was sent before c ended.
func (h *history) alone(c *call) bool {
	return !slices.ContainsFunc(h.byID[c.ID], func(o *call) bool { return o != c && o.Time.From < c.Time.To })
}

// did reports whether a fault of that kind hit the node at some time in s.
func (h *history) did(kind faultKind, n node, s span) bool {
	return slices.ContainsFunc(h.Faults, func(f fault) bool { return f.Kind == kind && f.Node == n && f.Time.overlaps(s) })
}

// signedBefore returns the call that had got c's ID signed by the time c was sent.
func (h *history) signedBefore(c *call) *call {
	if s := h.signature[c.ID]; s != nil && s.Time.To < c.Time.From {
		return s
	}
	return nil
}

// mayBeScarce reports whether four parties may lack the result that a lookup asks for: they lost their disks since, or were
// out of reach when it was made. The calls that ended before the lookup must have been indexed.
func (h *history) mayBeScarce(lookup *call) bool {
	s := h.signature[lookup.ID]
	if s == nil {
		s = h.byID[lookup.ID][0] // it may have been signed unseen
	}
	made := span{s.Time.From, s.Time.To + time.Second}
	var lacking set
	for _, f := range h.Faults {
		switch {
		case !f.Time.overlaps(made):
		case f.Kind == severed && !f.Node.isParty(): // the result travels from the coordinator
			lacking |= setOf(f.Peer)
		case f.Kind == restored && f.Time.To < lookup.Time.To, f.Kind == forked, f.isOutage(): // a long pause closes links
			lacking |= setOf(f.Node)
		}
	}
	lost := (lacking & setOf(allParties()...)).size()
	return lost > parties-threshold
}
