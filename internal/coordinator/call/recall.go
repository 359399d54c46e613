package call

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/stamp"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Unsigned moves on a request that some member of a lane gave no share for. It
// reports whether any of them gave a reason.
func (t *Table) Unsigned(r *Request, members []ident.Peer, verdicts []wire.Verdict) (explained bool) {
	ask := false
	for i, verdict := range verdicts {
		p := members[i].Party
		if verdict == wire.Outlived { // only a question makes the party look at the ID
			verdict = wire.Unsure
		}
		switch r.Hear(p, verdict); verdict {
		case wire.Withheld, wire.Released:
			continue
		case wire.Held, wire.Settled:
			r.blockers, r.contested, ask = r.blockers.With(p), true, true
		case wire.Conflict, wire.Cancelled:
			ask = true
		case wire.Closed:
			r.Stamp.Hear(members[i], verdict)
		default:
		}
		r.Doubted, explained = r.Doubted.With(p), true
	}
	switch {
	case r.answered(), t.outvoted(r):
	case ask || (r.Deniers|r.Keyless).Len() > 1:
		// Trying lane after lane would burn nonces in each, and would never hear
		// the parties that have no seat in the stamp.
		t.recall(r)
	case explained:
		t.Again(r)
	default:
		t.BackOff(r)
	}
	return explained
}

// Standing is how the parties stand for the requests of one stamp. Thousands may wait
// for a lane, and if each worked it out, no time would be left to read the messages that bring one.
type Standing struct {
	alive, ready, full, reachable ident.PartySet
	laneless                      bool // no lane among its seats can be used, though one can for a new ID
}

// Standing is valid within the step.
func (t *Table) Standing(s *stamp.Stamp) Standing {
	return Standing{alive: t.Judge.Alive(), ready: t.Judge.Ready(), full: t.Judge.Full(), reachable: t.Stamps.Reachable(s), laneless: t.laneless(s)}
}

func (t *Table) laneless(s *stamp.Stamp) bool {
	current := t.Stamps.Current()
	return current != nil && current != s && !t.Lanes.Serves(s) && t.Lanes.Serves(current)
}

// outlastedLanes reports whether a request has waited for as long as a lane takes to form and get nonces.
func (t *Table) outlastedLanes(r *Request) bool { return r.Age(t.Host.Now()) > timing.Deadline/2 }

// Stranded moves on a request for which no lane can be used.
func (t *Table) Stranded(r *Request, s Standing) {
	switch why := t.obstacle(r, s); {
	case why == errTooFew:
		t.refuse(r, why)
	case why != nil:
		t.recall(r) // a party that cannot sign it may have its result
	case !r.Stamp.Described():
		t.Stamps.Describe(r.Stamp)
		t.Rest(r, 0)
	case r.shunned != 0:
		r.shunned = 0
		t.Again(r)
	default:
		t.Rest(r, 0)
	}
}

// obstacle says why waiting for a lane would not help a request, if it would not. It is never final.
func (t *Table) obstacle(r *Request, s Standing) *service.Refusal {
	switch quorum := t.Cluster.Threshold; {
	case s.alive.Len() < quorum:
		return errTooFew
	case s.reachable.Len() < quorum:
		return errStampApart
	case !r.Stamp.Described():
		return nil
	case (s.reachable &^ s.full).Len() < quorum:
		return errFull
	case r.Objectors != 0 && (s.reachable&^s.full&^t.Judge.NoRoomFor(&r.Call.Client)).Len() < quorum:
		return errNoRoom
	case (s.reachable &^ r.Objectors).Len() < quorum:
		return errDivided
	case (s.reachable&s.ready).Len() < quorum && r.Age(t.Host.Now()) > timing.Heartbeat:
		return errUnready
	case s.laneless && t.outlastedLanes(r):
		return errNoLane
	}
	return nil
}

// recall asks every party about a request, which costs no nonce. A seat that has the
// name under way replies once it has the result, or once its holder has had its time:
// that of a hedge and a vote (rule 13).
func (t *Table) recall(r *Request) {
	spread := time.Duration(host.Uint64(t.Host) % uint64(timing.HoldSpread))
	t.ask(r, wire.Recall, t.holderTime()+spread)
}

func (t *Table) holderTime() time.Duration {
	return min(timing.Straggler+2*t.Lanes.Latency(), timing.LongestHold)
}

func (t *Table) recalled(q *inquiry) (moved bool) {
	r, quorum := q.request, t.Cluster.Threshold
	if q.narrow {
		return !t.tryResult(q) && t.readEverywhere(q)
	}
	// It takes t parties to accept a client, or a liar could have a queue opened for every key that it makes up.
	if r.Stamp == nil && ((q.answered|q.spared)&^r.Deniers).Len() >= quorum {
		if t.Roll.Accept(r.Call.Client); !t.findStamp(r) {
			return true
		}
	}
	if t.tryResult(q) {
		return false
	}
	held, vacant := q.with(wire.Held), q.with(wire.Vacant)&^r.Objectors&^t.Judge.Full()
	r.ballot.Meet(&q.findings)
	// A reply that is overdue is being held.
	r.contested = r.contested || held != 0 || q.last && q.waiting != 0 && q.with(wire.Vacant) != 0
	switch {
	case t.outvoted(r):
	case r.Stamp == nil && q.last && r.Deniers != 0:
		t.refuse(r, errDivided)
	case r.Stamp == nil && q.waiting != 0 && (q.answered|q.spared|q.waiting).Len() == quorum: // each is needed, however far
		return false
	case r.Stamp == nil && q.last:
		t.Rest(r, timing.Poll)
	case r.Stamp == nil:
		return false
	case vacant.Len() >= quorum && !t.outwaited(r) && (!t.outlastedLanes(r) || !t.laneless(r.Stamp)):
		t.spendOn(r, (q.answered|q.spared)&^vacant)
	case q.partial():
		return t.readEverywhere(q)
	case !q.quiet:
		return false
	default:
		return t.blocked(q)
	}
	return true
}

// outwaited reports whether a request's spends have been refused for so long, by seats that then
// say that they know of nothing, that only a higher ballot will settle it.
func (t *Table) outwaited(r *Request) bool {
	return r.blockers != 0 && r.Age(t.Host.Now()) > timing.LongestHold
}

// spendOn queues a request for a spend, without the parties that are in its way if a lane allows.
func (t *Table) spendOn(r *Request, inTheWay ident.PartySet) {
	r.askFirst, r.shunned = false, 0
	for _, shun := range [...]ident.PartySet{inTheWay | r.blockers, inTheWay} {
		if shun != 0 && t.Lanes.Has(r.Stamp, r.Among()&^shun) {
			r.shunned = shun
			break
		}
	}
	if r.blockers != 0 {
		t.BackOff(r)
	} else {
		t.Again(r)
	}
}

// blocked decides on a request that has no result in reach, and too few free seats.
func (t *Table) blocked(q *inquiry) (moved bool) {
	r := q.request
	switch why := t.obstacle(r, t.Standing(r.Stamp)); {
	case why != errTooFew && why != errStampApart && (r.made || q.findings.Voters() != 0): // a vote needs no lane, and no cancel stops it
		t.takeOver(r)
	case why != nil:
		return t.conclude(q, why)
	case q.with(wire.Held) != 0 && q.with(wire.Settled) == 0 && !r.ballot.Raised: // its spend will bring the promises
		t.raise(r)
		r.askFirst = false
		t.Hedge(r)
	case q.with(wire.Held)|q.with(wire.Settled) != 0 || t.outwaited(r):
		t.takeOver(r)
	case q.last && q.waiting&t.Judge.Punctual() != 0 && r.contested:
		t.recall(r) // the holder has gone on to another attempt
	default:
		t.spendOn(r, 0)
	}
	return true
}

// outlastRival gives another message's spend the time to arrive, which makes this request a
// conflict. After that a new ballot binds the seats that are left, so that neither can be signed.
func (t *Table) outlastRival(r *Request) {
	if r.Age(t.Host.Now()) > timing.LongestHold {
		t.takeOver(r)
		return
	}
	r.askFirst, r.contested = true, true
	t.Rest(r, timing.Poll)
}
