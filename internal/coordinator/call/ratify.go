package call

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A memory clone can get an ID signed twice, and whatever a party has stored is given to any repeat. So before
// a signature that may have a rival is published, the seats ratify it (rule 12). It takes either or both of these.
//
// If a caller took it, a copy of that caller may send a later try. So many seats must shut later tries out, and have
// admitted none, that the rest make no lane. The members do so for a whole batch, and if one fails, every seat is asked.
//
// If another call may have been signed on a lane that shares only cloned parties with this one, the seats that are near
// are canvassed for it. Of two such calls only one need look. So a request that comes first to the coordinator
// which opened its stamp does not, and that is nearly all of them. Four parties must be able to sign alone,
// so a canvass has a time limit, and a host that splits the parties defeats it.

// yieldFor is the longest that a request waits for a rival's result. It outlasts the wait of a rival that comes first.
const yieldFor = timing.LongestHold + timing.Straggler

// ratification is how far a signature is from being ratified.
type ratification struct {
	origin    ballot.Origin
	traced    bool           // its origin is known, as a hand-over's is not at first
	ratifiers ident.PartySet // admit no later try
	canvass   bool           // it has yet to be shown that the near seats know of no rival
	since     time.Duration
	poll      *inquiry // the latest, which alone counts
}

// ratifying reports whether the request has a signature that waits to be ratified.
func (r *Request) ratifying() bool {
	return r.state == canvassing || r.state == taken || r.state == tracing
}

// near reports whether a canvass waits for the party at a link, which may be nil.
func near(l *presence.Link) bool { return l != nil && l.Distance < timing.Straggler }

// mayHaveRival reports whether a request that a lane has signed is to canvass the other seats.
func (t *Table) mayHaveRival(r *Request, members []ident.Peer) bool {
	if !r.repeated && !r.contested && t.Stamps.Own(r.Call.ID.Stamp.Panel) {
		return false
	}
	for p := range (t.Stamps.Reachable(r.Stamp) & t.Judge.Punctual() &^ partiesOf(members)).All() {
		if near(t.Links.Best(p)) {
			return true
		}
	}
	return false
}

// startRatifying puts a request in one of the states that wait for that.
func (t *Table) startRatifying(r *Request, in state) {
	r.move(in)
	r.ratification = ratification{since: t.Host.Now(), canvass: true}
	t.unratified = append(t.unratified, r)
	if in == tracing {
		t.poll(r, t.Cluster.Everyone())
		return
	}
	members := r.offer.members
	r.origin, r.traced = ballot.Origin{Ballot: r.ballot.Turn.Ballot(t.Incarnation), Try: r.try}, true
	r.restUntil = r.since + t.membersTime(r.offer)
	if r.last {
		r.ratifiers = partiesOf(members)
	}
	if r.canvass = t.mayHaveRival(r, members); r.canvass {
		t.poll(r, t.Stamps.Reachable(r.Stamp)&^partiesOf(members))
	} else if r.last {
		t.choose(r)
	}
}

// membersTime is how long a parcel's members have to ratify its signatures, before every seat is asked.
func (t *Table) membersTime(p *Parcel) time.Duration {
	if p.patience == 0 {
		for _, peer := range p.members {
			if l := t.Links.Find(peer); l != nil {
				p.patience = max(p.patience, min(l.RoundTrip, timing.LongestHold))
			}
		}
		p.patience += timing.Heartbeat + t.Judge.OwnDoing()
	}
	return p.patience
}

// poll asks some parties to ratify a request's signature.
func (t *Table) poll(r *Request, parties ident.PartySet) {
	r.poll = t.askSome(r, wire.Ratify, 0, parties)
	t.outbox.polls = true
}

// Ratified takes a member's word on the signatures of a batch.
func (t *Table) Ratified(from ident.Peer, m *wire.BatchRatified) {
	i := slices.IndexFunc(t.outbox.parcels, func(p *Parcel) bool { return p.ticket == m.Ticket })
	if i < 0 || !slices.Contains(t.outbox.parcels[i].members, from) {
		return
	}
	p := t.outbox.parcels[i]
	for _, e := range p.entries {
		switch r := e.request; {
		case r.state != taken || r.offer != p || !m.Items.Has(e.index):
		case !m.Ratified.Has(e.index):
			r.restUntil = 0
		default:
			if r.ratifiers = r.ratifiers.With(from.Party); !r.canvass && r.ratifiers.Len() >= t.Cluster.Threshold {
				t.choose(r)
			}
		}
	}
}

// sweepRatifications asks every seat about the signatures that are overdue, or whose members are.
func (t *Table) sweepRatifications(now time.Duration) {
	t.unratified = slices.DeleteFunc(t.unratified, func(r *Request) bool { return !r.ratifying() })
	if len(t.unratified) == 0 {
		return
	}
	everyone, punctual := t.Cluster.Everyone(), t.Judge.Punctual()
	for _, r := range t.unratified {
		switch open := r.poll != nil && !r.poll.over; {
		case open && (r.state != taken || r.poll.among == everyone):
		case now >= r.restUntil, r.state == taken && !(punctual | r.ratifiers).Covers(partiesOf(r.offer.members)) && (r.poll == nil || r.poll.among != everyone):
			t.poll(r, everyone)
		}
	}
}

// ratified decides on the replies to a poll.
func (t *Table) ratified(q *inquiry) (moved bool) {
	r := q.request
	if q.holding(r.signature) != 0 { // so it has been ratified before
		t.choose(r)
		return true
	}
	for p := range q.untried().All() {
		t.verify(q, r.Call.Key, r.Call.Path, r.Call.Message, q.findings[p].Result.Signature, func(valid bool) {
			if !valid {
				q.invalid, r.disputes = q.invalid.With(p), true
			} else if !q.moot() {
				t.concede(r)
			}
		})
		return false
	}
	if !r.traced {
		r.origin, r.traced = q.findings.Origin()
	}
	if r.traced {
		r.ratifiers |= q.findings.Ratifiers(r.origin.Try) | q.invalid // a seat with a result admits nothing
	}
	canvassed, yields := t.canvassed(q), t.yields(q, r.origin, r.since)
	r.canvass = r.canvass && (!canvassed || yields)
	shut := r.traced && (r.state == canvassing || (t.seatsOf(r)&^r.ratifiers).Len() < t.Cluster.Threshold)
	switch now := t.Host.Now(); {
	case shut && !r.canvass:
		t.choose(r)
	case !canvassed:
		return false
	case r.canvass && r.traced:
		r.restUntil = now + timing.Poll
	case q.among != t.Cluster.Everyone(): // the members have yet to reply
	case r.state == tracing:
		return t.conclude(q, nil)
	case !q.last:
		return false
	default:
		r.restUntil = now + timing.Straggler
	}
	return true
}

// canvassed reports whether the near parties have replied, or have had their time.
func (t *Table) canvassed(q *inquiry) bool {
	return q.waiting&q.punctual&q.near == 0 || t.Host.Now() >= q.askedAt+timing.Straggler
}

// yields is [ballot.Findings.Yield], for a request that has been waiting since the given time.
func (t *Table) yields(q *inquiry, own ballot.Origin, since time.Duration) bool {
	return q.findings.Yield(own, t.holderTime(), t.Host.Now()-since < yieldFor)
}

// choose has a signature that is ratified published.
func (t *Table) choose(r *Request) {
	switch r.state {
	case tracing:
		t.outbox.handed = append(t.outbox.handed, newGroup(r))
		t.store(r, timing.Straggler)
		r.poll.countHolders()
		t.review(r.group)
	case taken:
		t.outbox.choose(r.offer, r.place)
		t.finish(r)
	default:
		t.outbox.choose(r.offer, r.place)
		r.leaveParcel()
		t.awaitCopies(r)
	}
}

// concede drops a signature, since a party has stored another for its ID.
func (t *Table) concede(r *Request) {
	switch r.state {
	case tracing:
		t.refuse(r, errOtherSignature)
	case taken: // its caller will hand it over
		t.finish(r)
	default:
		r.leaveParcel()
		r.askFirst, r.contested = true, true
		t.Hedge(r)
	}
}
