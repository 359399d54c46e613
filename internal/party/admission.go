package party

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A coordinator may know of a freeze, a policy or a successor that every party has lost, or that only an earlier epoch has.
// So its link is served only once the party has all that it listed (rule 41). That mostly takes no time, or one round trip.
// The coordinator that knows may not be the one that asks, so a party that has just started also waits for the others (rule 43).
const (
	// Every listed coordinator has linkWait to link up, and musterWait to give what it has. Each dials ten times a second, unless there are many.
	linkWait, musterWait = 500 * time.Millisecond, 2 * time.Second
	// lossWait is for freezes that tallies prove to be lost. They may be lost for good, so the proof cannot hold for ever.
	lossWait = time.Minute

	// Once a gate has been shut for gateWait, the requests at it are refused (rule 45).
	gateWait = 1500 * time.Millisecond
	// What else comes waits, up to these bounds for each link. The rest is lost, as any message may be.
	maxDeferred, maxDeferredBytes = 64, 64 << 10
)

const whyUnmustered = "it has just started, and waits a moment for the coordinators"

type admission struct {
	started    time.Duration // the first tick, since opening the disk may take long
	mustered   bool
	unadmitted []*unadmitted
}

// unadmitted is a coordinator's link that is not served yet.
type unadmitted struct {
	ident.Peer
	since    time.Duration
	deferred []wire.Message
	bytes    int
}

func (p *Party) unadmittedLink(peer ident.Peer) *unadmitted {
	if i := slices.IndexFunc(p.unadmitted, func(u *unadmitted) bool { return u.Peer == peer }); i >= 0 {
		return p.unadmitted[i]
	}
	return nil
}

func (p *Party) forgetUnadmitted(peer ident.Peer) {
	p.unadmitted = slices.DeleteFunc(p.unadmitted, func(u *unadmitted) bool { return u.Peer == peer })
}

// isRequest is false only for the messages that exchange facts, or say how a node is, and for those that open a
// stamp. Those answer for no key, and a seat that was opened late would never be joined, and keep closed IDs in doubt.
func isRequest(message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Beat, *wire.StatusQuery, *wire.Listing, *wire.PolicyCopy, *wire.ManifestCopy, *wire.FreezeReply, *wire.OpenSeat, *wire.Join:
		return false
	case *wire.FreezeCall:
		return m.Step != wire.FreezeNames && m.Step != wire.FreezeCopy
	case *wire.KeyQuery:
		return m.Kind != wire.QueryTallies
	}
	return true
}

// Receive implements host.Machine.
func (p *Party) Receive(from ident.Peer, m wire.Message) {
	u := p.unadmittedLink(from)
	switch {
	case u == nil:
		p.receive(from, m)
	case !isRequest(m):
		p.receive(from, m)
		p.admit(u)
	case p.host.Now()-u.since >= gateWait && p.refuseAtGate(from, m):
	case len(u.deferred) < maxDeferred:
		if size := len(wire.Append(nil, m)); u.bytes+size < maxDeferredBytes {
			u.deferred, u.bytes = append(u.deferred, m), u.bytes+size
		}
	}
}

// lacks says what a coordinator has listed that the party has yet to get, or nothing.
func (p *Party) lacks(coordinator ident.Peer) string {
	if !p.policies.HasAllOf(coordinator) {
		return "it has yet to get the policies and manifests that this coordinator has kept"
	}
	if err := p.freezes.Unread(coordinator); err != nil {
		return err.Error()
	}
	return ""
}

// shut says why a link is not served, or nothing.
func (p *Party) shut(coordinator ident.Peer) string {
	if why := p.lacks(coordinator); why != "" || p.muster() {
		return why
	}
	return whyUnmustered
}

// muster reports whether the party has all that every coordinator listed, or has waited long enough for that.
// All that a peer has will do if that is ready, and so has mustered. So only parties that all start together wait.
func (p *Party) muster() bool {
	if !p.mustered && !p.awaitsCarried() {
		p.mustered = p.age() >= musterWait || p.hasRead(p.age() < linkWait) ||
			slices.ContainsFunc(p.links.All(), func(l *presence.Link) bool {
				return l.Peer.IsParty() && l.Beat.Ready && p.policies.HasAllOf(l.Peer) && !p.freezes.Unheard().Has(l.Peer.Party)
			})
	}
	return p.mustered
}

func (p *Party) age() time.Duration { return p.host.Now() - cmp.Or(p.started, p.host.Now()) }

// hasRead reports whether the party has all that the linked coordinators have listed, and with every, whether those are all.
func (p *Party) hasRead(every bool) bool {
	linked := map[uint16]bool{}
	for _, l := range p.links.All() {
		if !l.Peer.IsParty() && !l.Down {
			linked[l.Peer.Coordinator] = true
		}
	}
	return (!every || len(linked) >= len(p.Manifest().Coordinators)) && !slices.ContainsFunc(p.unadmitted, func(u *unadmitted) bool { return p.lacks(u.Peer) != "" })
}

// lostFreezes is an error while tallies show that the party has lost some, which a coordinator may yet give back.
func (p *Party) lostFreezes(weight uint64) error {
	if p.age() >= lossWait {
		return nil
	}
	err := p.keys.LostFreezes(weight, func(coordinator ident.Peer) bool { return p.freezes.Unread(coordinator) != nil })
	if err != nil && p.hasRead(true) {
		return nil
	}
	return err
}

func (p *Party) tendGates() {
	p.started = cmp.Or(p.started, p.host.Now())
	p.muster()
	for _, u := range slices.Clone(p.unadmitted) {
		if !p.admit(u) && p.host.Now()-u.since >= gateWait {
			u.deferred = slices.DeleteFunc(u.deferred, func(m wire.Message) bool { return p.refuseAtGate(u.Peer, m) })
		}
	}
}

func (p *Party) admit(u *unadmitted) bool {
	if p.shut(u.Peer) != "" {
		return false
	}
	p.forgetUnadmitted(u.Peer)
	for _, m := range u.deferred {
		p.receive(u.Peer, m)
	}
	return true
}

// refuseAtGate reports whether a message is one that a caller may be waiting on. Coordinators repeat the others by themselves.
func (p *Party) refuseAtGate(from ident.Peer, message wire.Message) bool {
	why := wire.Clip(p.shut(from))
	var refusal wire.Message
	switch m := message.(type) {
	case *wire.Inquiry:
		refusal = &wire.Findings{Ticket: m.Ticket}
	case *wire.KeyQuery:
		refusal = &wire.KeyAnswer{Ticket: m.Ticket, Verdict: wire.KeyLater, Doubt: why}
	case *wire.FreezeCall:
		refusal = &wire.FreezeReply{Ticket: m.Ticket, Verdict: wire.FreezeLater, Detail: why}
	case *wire.ShowMarks:
		refusal = &wire.MarksKept{Ticket: m.Ticket, Keeping: wire.MarksRefused}
	case *wire.Deal:
		refusal = &wire.RunReply{Ticket: m.Ticket, Step: m.Type(), Verdict: wire.KeyLater, Detail: why}
	default:
		return false
	}
	p.host.Send(from, refusal)
	return true
}

// statusFor is the party's status as one coordinator finds it.
func (p *Party) statusFor(coordinator ident.Peer) status.Party {
	s := p.Status()
	if s.Ready && p.unadmittedLink(coordinator) != nil {
		s.Reason = p.shut(coordinator)
		s.Ready = s.Reason == ""
	}
	return s
}
