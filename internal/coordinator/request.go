package coordinator

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

func refusal(code service.Code, message string) *service.Refusal {
	return &service.Refusal{Code: code, Message: message}
}

var (
	errTooFew     = refusal(service.Retry, "too few parties are reachable")
	errStampApart = refusal(service.Retry, "too few of the parties that know this ID's stamp are reachable")
	errUnready    = refusal(service.Retry, "too few parties are ready to sign; `oncesig status` gives their reasons")
	errSeatAway   = refusal(service.Retry, "an earlier try of this ID is unfinished, and a party that knows how it ended is unreachable")
	errOverloaded = refusal(service.Retry, "the cluster is overloaded")
	errDeadline   = refusal(service.Retry, "no answer could be had in time")
	errCatchingUp = refusal(service.Retry, "a party is catching up on keys")
	errDivided    = refusal(service.Retry, "some parties refuse this request or are catching up, and too few others can be reached")
	errUnvouched  = refusal(service.Retry, "too few parties have a result for this ID; send the whole request again to get it")
	errDropped    = refusal(service.MessageDropped, "this ID has a signature, but its message is no longer kept; send the whole request again to get it")
	errConflict   = refusal(service.Conflict, "this request ID is bound to another key or message")
	errClosed     = refusal(service.OutcomeUnknown, "this ID's stamp has closed and no result is stored; send the same message under a new ID")
	errInDoubt    = refusal(service.OutcomeUnknown, "a signature may have been made and can no longer be found; send the same message under a new ID")
	errDenied     = refusal(service.Denied, "the parties' policies do not let this client use this key")
	errUnknownKey = refusal(service.UnknownKey, "the cluster has no such key")
	errNotFound   = refusal(service.NotFound, "nothing has been signed under this request ID")
)

// request is a call under way. At any time it is in one place: a queue, a
// batch, an inquiry or the list of sleepers.
type request struct {
	call      *service.Call
	twins     []*service.Call // identical calls that came meanwhile
	client    *client
	stamp     *stamp // nil until the client is vetted, and for a lookup
	arrivedAt time.Duration
	arrival   int // its number among all that came
	answered  bool
	vetted    bool // the parties have been asked, and allow it
	canvassed bool // all have been asked, since some do not
	foreign   bool // another coordinator opened its stamp
	repeat    bool // it has likely been signed, and no party has been asked yet

	ballot ballot.Ballot
	tried  ident.PartySet // the members of its attempts
	lapse  *lapse         // the ballot as kept for a later try, once this one is refused

	allowed   ident.PartySet // all, or after a takeover the seats held
	objectors ident.PartySet // parties that refused it for good
	votes     [len(objections)]ident.PartySet
	doubted   ident.PartySet // parties that said anything against it

	takeoverAt time.Duration // zero until another ballot is met
	takeovers  int
	disputes   bool // a party has stored an invalid result for it
}

// weight is the work that a request makes, in short requests.
func (r *request) weight() int { return 1 + len(r.call.Message)/1024 }

func (r *request) deadline() time.Duration {
	if r.takeoverAt != 0 || r.takeovers > 0 {
		return timing.ContestedDeadline
	}
	return timing.Deadline
}

func (r *request) subject() wire.Subject {
	return wire.Subject{Client: r.call.Client, Stamp: r.call.ID.Stamp.Panel, Name: r.call.ID.Name, Key: r.call.Key, Path: r.call.Path}
}

// objections are the verdicts that rule a party out for a request.
var objections = [...]struct {
	verdict wire.Verdict
	refusal *service.Refusal
}{{wire.Conflict, errConflict}, {wire.Denied, errDenied}, {wire.UnknownKey, errUnknownKey}, {wire.Unsure, errCatchingUp}}

// object notes a party's verdict if it is an objection.
func (r *request) object(p ident.Party, verdict wire.Verdict) {
	if verdict == wire.Disabled || verdict == wire.Unapproved {
		verdict = wire.Denied
	}
	for i := range objections {
		if objections[i].verdict == verdict {
			r.votes[i], r.objectors, r.doubted = r.votes[i].With(p), r.objectors.With(p), r.doubted.With(p)
		}
	}
}

// rivals is the parties that know the ID under another message, and always will.
func (r *request) rivals() ident.PartySet { return r.votes[0] }

// barrers is the parties that deny the request, or lack its key.
func (r *request) barrers() ident.PartySet { return r.votes[1] | r.votes[2] }

// objection is the refusal on which t parties agree, or else the fallback. Fewer
// might all be lying. A denial tells the caller nothing false about the request,
// so most of the parties that are up are enough for one.
func (c *Coordinator) objection(r *request, fallback *service.Refusal) *service.Refusal {
	for i := range objections {
		votes := r.votes[i].Len()
		if votes >= c.cluster.Threshold || objections[i].verdict == wire.Denied && votes > 1 && votes > c.alive().Len()/2 {
			return objections[i].refusal
		}
	}
	return fallback
}

func (c *Coordinator) succeed(r *request, signature frost.Signature) {
	if !r.answered {
		c.answer(r, signature, nil)
	}
}

func (c *Coordinator) refuse(r *request, why *service.Refusal) {
	if !r.answered {
		if why.Code == service.Retry {
			c.lapses.keep(r, c.host.Now())
		}
		c.answer(r, frost.Signature{}, why)
	}
}

func (c *Coordinator) answer(r *request, signature frost.Signature, why *service.Refusal) {
	r.answered = true
	c.door.leave(r, why)
	c.reply(r.call, signature, why)
	for _, twin := range r.twins {
		c.reply(twin, signature, why)
	}
}

func (c *Coordinator) reply(call *service.Call, signature frost.Signature, why *service.Refusal) {
	if why != nil {
		c.totals.RefusedTotal[string(why.Code)]++
	}
	call.Signature, call.Refusal = signature, why
	call.Caller.Answer(call)
}

// turnAway refuses every request once this coordinator seems cut off from its quorum,
// so that callers try another before the links are given up. One silent party has more
// likely stalled, and after a stall here all seem silent until the links have been read.
func (c *Coordinator) turnAway(now time.Duration) {
	heard, silent := 0, 0
	for _, l := range c.links.All() {
		if l.Alive(now) && l.Quiet(now) > timing.CutOff {
			silent++
		} else if l.Alive(now) {
			heard++
		}
	}
	if heard >= c.cluster.Threshold || silent < 2 || now < c.stalledUntil {
		c.cutOffAt = 0
		return
	}
	if c.cutOffAt == 0 {
		c.cutOffAt = now
	}
	if now-c.cutOffAt > timing.Slack {
		for _, r := range c.door.arrivals {
			if r != nil {
				c.refuse(r, errTooFew)
			}
		}
	}
}

// expireRequests refuses whatever has run out of time (rule 15).
func (c *Coordinator) expireRequests(now time.Duration) {
	d := &c.door
	for _, r := range d.arrivals {
		if r == nil {
			continue
		}
		if now-r.arrivedAt < timing.Deadline {
			break
		}
		if now-r.arrivedAt >= r.deadline() {
			c.refuse(r, c.hindrance(errDeadline))
		}
	}
	for len(d.arrivals) > 0 && d.arrivals[0] == nil {
		d.arrivals, d.expired = d.arrivals[1:], d.expired+1
	}
}

// sleeper is a request that will carry on at a set time.
type sleeper struct {
	request *request
	until   time.Duration
	then    func(*Coordinator, *request)
}

func (c *Coordinator) sleep(r *request, d time.Duration, then func(*Coordinator, *request)) {
	c.door.sleepers = append(c.door.sleepers, sleeper{r, c.host.Now() + d, then})
}

func (c *Coordinator) wakeSleepers(now time.Duration) {
	sleepers := c.door.sleepers
	c.door.sleepers = nil
	for _, s := range sleepers {
		switch {
		case s.request.answered:
		case now < s.until:
			c.door.sleepers = append(c.door.sleepers, s)
		default:
			s.then(c, s.request)
		}
	}
}
