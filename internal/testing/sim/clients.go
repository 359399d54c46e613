package sim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/sim/referee"
	"keelway.example/oncesig/internal/trust/approval"
)

// clients is the callers' side of a world.
type clients struct {
	confirmed []ident.Key
	labels    map[string]ident.Key
	// keepers is the disks whose party has told a coordinator that it holds a key.
	keepers map[ident.Key][]*disk

	stamps   []ident.Stamp    // oldest first
	requests []request        // all that were approved, oldest first
	settled  map[request]bool // those that have had a final answer
	given    []*call          // whose signatures a program may have used, oldest first
	names    int
	waiting  []*call
	signed   int
	calmFrom time.Duration // when the parties had recovered from the last fault, once there are no more
}

func newClients(im *image) clients {
	return clients{confirmed: slices.Clone(im.keys), labels: map[string]ident.Key{}, keepers: map[ident.Key][]*disk{}, settled: map[request]bool{}}
}

// request is what a caller stores, and sends again on each retry.
type request struct {
	id      ident.RequestID
	key     ident.Key
	path    string
	message string
	op      service.Op
	forged  bool // its tags are for another message
}

// call is a request that has been given to a coordinator.
type call struct {
	service.Call
	request  request
	via      *process
	asked    *referee.Asked
	madeAt   time.Duration
	answered bool
	then     func(*call)
}

func (c *call) signed() bool { return c.answered && c.Refusal == nil }

func (c *call) final() bool {
	return c.answered && (c.Refusal == nil || c.Refusal.Code != service.Retry)
}

func (c *call) inDoubt() bool { return c.answered && c.Refusal != nil && c.Refusal.InDoubt }

// Answer implements service.Caller.
func (c *call) Answer(*service.Call) {
	w := c.via.w
	w.say("%v answers %q: %.8x %v", c.via, c.ID.Name, c.Signature[:4], c.Refusal)
	w.note(c.via, c.Signature[:])
	if c.via.honest() {
		w.referee.Threat.Lost = w.lostSince(c.madeAt)
		w.referee.Threat.Reached, w.referee.Threat.Well = w.inReach(c)
		w.referee.Answer(c.asked)
	}
	if c.answered = true; c.Refusal == nil {
		w.signed++
		w.given = append(w.given, c)
	}
	w.settled[c.request] = w.settled[c.request] || c.final()
	w.answered(c)
	if c.then != nil {
		w.after(0, func() { c.then(c) })
	}
}

// inReach is the parties whose word a call's answer must allow for, as in [referee.Threat].
func (w *world) inReach(c *call) (reached, well ident.PartySet) {
	if c.Refusal == nil || c.Refusal.Code == service.Retry {
		return 0, 0
	}
	for _, p := range w.parties() {
		if c.via.linked(p.peer) {
			reached = reached.With(p.peer.Party)
		}
	}
	if w.calmFrom != 0 && c.madeAt >= w.calmFrom {
		return reached, reached
	}
	for _, link := range c.via.coordinator.Local().Links {
		if !link.Alive {
			reached = reached.Without(ident.Party(link.Party))
		}
	}
	return reached, 0
}

// somePath takes BIP 445's kinds of path in turn. It draws nothing, so a seed's other choices stay.
func (w *world) somePath() string {
	if w.binding != frost.BIP445 {
		return ""
	}
	return []string{"tr", "", fmt.Sprint("0/", w.names, "/tr"), fmt.Sprint(w.names), fmt.Sprintf("tr:%064x", w.names)}[w.names%5]
}

// newRequest makes an ID with a coordinator's stamp. It reports false if that has none.
func (w *world) newRequest(via *process, key ident.Key) (request, bool) {
	stamp, ok := via.coordinator.Stamp()
	if !ok {
		return request{}, false
	}
	if !slices.Contains(w.stamps, stamp) {
		w.stamps = append(w.stamps, stamp)
	}
	w.names++
	return request{id: ident.RequestID{Stamp: stamp, Name: fmt.Sprint("job-", w.names)}, key: key, path: w.somePath(), message: fmt.Sprint("pay ", w.names)}, true
}

func (w *world) newCall(via *process, r request) *call {
	c := &call{request: r, via: via, madeAt: w.now, Call: service.Call{Client: w.tagger.Client(), ID: r.id, Op: r.op}}
	if c.Caller = c; r.op != service.Lookup {
		c.Key, c.Path, c.Message, c.MessageHash = r.key, r.path, []byte(r.message), sha256.Sum256([]byte(r.message))
	}
	digest := approval.Sign(w.cluster.ID, r.id, r.key, r.path, c.MessageHash)
	switch {
	case r.op == service.Lookup || r.op == service.Match:
		digest = approval.Lookup(w.cluster.ID, r.id)
	case r.forged:
		digest = approval.Sign(w.cluster.ID, r.id, r.key, r.path, ident.Digest{})
	case r.op == service.Cancel:
		digest = approval.Cancel(digest)
		w.referee.Cancel(&c.Call)
	default:
		w.referee.Approve(&c.Call)
	}
	w.tagger.Tags(digest, &c.Tags)
	return c
}

// submit gives a coordinator some requests at once.
func (w *world) submit(via *process, requests ...request) []*call {
	var calls []*call
	for _, r := range requests {
		calls = append(calls, w.newCall(via, r))
	}
	return w.deliverCalls(via, calls...)
}

// resend gives a coordinator a call whose caller says which sending of it that is.
func (w *world) resend(via *process, r request, sending uint32) *call {
	c := w.newCall(via, r)
	c.Sending = sending
	return w.deliverCalls(via, c)[0]
}

func (w *world) deliverCalls(via *process, calls ...*call) []*call {
	var inner []*service.Call
	for _, c := range calls {
		r := c.request
		c.asked, inner = w.referee.Ask(&c.Call), append(inner, &c.Call)
		w.say("ask %v for %.4s.%s: key %.4s, %q, op %d, sending %d", via, r.id.Stamp.Panel, r.id.Name, r.key, r.message, r.op, c.Sending)
	}
	w.waiting = append(w.waiting, calls...)
	via.step(func(p *process) {
		// Until a clock that was set back has caught up, deadlines lie that much further off.
		if p.honest() {
			p.checkAnswered(calls, max(p.now, p.clock.highest)+referee.Patience, p.disturbances)
		}
		p.coordinator.Submit(inner)
	})
	return calls
}

// checkAnswered has the referee look at calls when the coordinator's own clock
// reads due, unless that has been disturbed.
func (p *process) checkAnswered(calls []*call, due time.Duration, disturbances int) {
	switch {
	case p.disturbances != disturbances:
	case p.now < due:
		p.After(due-p.now, func() { p.checkAnswered(calls, due, disturbances) })
	default:
		for _, c := range calls {
			p.w.referee.Overdue(c.asked)
		}
	}
}

// quiet reports whether no live coordinator owes an answer.
func (w *world) quiet() bool {
	w.waiting = slices.DeleteFunc(w.waiting, func(c *call) bool { return c.answered || c.via.dead })
	return len(w.waiting) == 0
}

// create asks for keys, and counts them as confirmed if the coordinator says so.
func (w *world) create(via *process, labels ...string) {
	r := service.CreateKeys{Group: service.DefaultGroup, Labels: labels}
	a := service.Approval{Client: w.tagger.Client()}
	w.tagger.Tags(r.Digest(w.cluster.ID), &a.Tags)
	w.say("ask %v for keys %v", via, labels)
	via.step(func(p *process) {
		p.coordinator.Desk().Create(r, a, func(made service.Created, refusal *service.Refusal) {
			w.say("%v made keys %v: %v", via, made.Keys, refusal)
			for _, info := range made.Keys {
				w.confirm(info)
			}
		})
	})
}

func (w *world) confirm(info service.KeyInfo) {
	threat := w.referee.Threat
	if old, known := w.labels[info.Label]; known && old != info.ID && threat.Tampered|threat.Broken != w.cluster.Everyone() {
		w.fail(ErrKeyLost, "label %q now has another key", info.Label)
	}
	if w.labels[info.Label] = info.ID; slices.Contains(w.confirmed, info.ID) {
		return
	}
	w.mark(KeyMade)
	for _, d := range w.keepers[info.ID] {
		if !d.damaged {
			d.keys |= 1 << len(w.confirmed)
		}
	}
	w.confirmed = append(w.confirmed, info.ID)
}

func (w *world) noteKeepers(from *process, m *wire.RunReply) {
	for _, key := range m.Keys {
		if from.honest() {
			w.keepers[key] = append(w.keepers[key], from.disk)
		}
	}
}

// traffic keeps callers busy for as long as the storm lasts. They race each
// other, retry, change their minds and look up.
func (s *storm) traffic(meanGap time.Duration) {
	if s.over {
		return
	}
	s.after(s.upTo(2*meanGap), func() { s.traffic(meanGap) })
	coordinators := s.coordinators()
	if len(coordinators) == 0 {
		return
	}
	via := pick(s.world, coordinators...)
	var requests []request
	for range pick(s.world, 1, 1, 1, 2, 3) {
		if r, ok := s.nextRequest(via); ok {
			requests = append(requests, r)
		}
	}
	if len(requests) == 1 && requests[0].op == service.Sign && s.chance(0.5) {
		s.wander(via, requests[0], 1)
	} else {
		s.persist(via, 2, requests...)
	}
	for _, r := range requests {
		if s.chance(0.35) {
			rival := s.vary(r)
			s.after(s.anyScale(8*s.latency), func() { s.retry(via, 1, rival) })
		}
	}
}

func (s *storm) nextRequest(via *process) (request, bool) {
	if len(s.requests) > 0 && s.chance(0.25) {
		return s.vary(s.requests[max(0, len(s.requests)-1-s.rand.IntN(12))]), true
	}
	r, ok := s.newRequest(via, pick(s.world, s.confirmed...))
	if ok && s.chance(0.25) {
		r.id.Stamp = pick(s.world, s.stamps...)
	}
	if r.forged = s.chance(0.02); ok && !r.forged {
		s.requests = append(s.requests, r)
	}
	return r, ok
}

// vary is mostly the same request, and sometimes another with its ID.
func (s *storm) vary(r request) request {
	switch s.rand.IntN(14) {
	case 0, 1:
		r.message += " again"
	case 2:
		r.key = pick(s.world, s.confirmed...)
	case 3:
		r.op = service.Lookup
	case 4:
		r.op = service.Match
	case 5:
		r.op = service.Cancel
	}
	return r
}

// persist submits requests, and retries each that is told to or loses its coordinator.
func (s *storm) persist(via *process, retries int, requests ...request) {
	for i, c := range s.submit(via, requests...) {
		if retries == 0 {
			continue
		}
		again := func() { s.retry(via, retries-1, requests[i]) }
		c.then = func(c *call) {
			if c.Refusal != nil && c.Refusal.Code == service.Retry {
				s.after(s.upTo(300*ms), again)
			}
		}
		s.after(s.upTo(200*ms), func() {
			if !c.answered {
				again()
			}
		})
	}
}

// wander is a caller that moves on at any moment, and says so. Now and then it is cloned, or misses its answer.
func (s *storm) wander(via *process, r request, sending uint32) {
	c := s.resend(via, r, sending)
	next := func() {
		if coordinators := s.coordinators(); !s.over && sending < 4 && len(coordinators) > 0 {
			s.mark(CallMoved)
			s.wander(pick(s.world, coordinators...), r, sending+1)
		}
	}
	s.after(s.anyScale(400*ms), func() {
		if !c.final() || c.signed() && s.chance(0.2) {
			next()
		}
	})
	c.then = func(c *call) {
		if c.signed() && s.chance(0.15) {
			next()
		}
	}
}

// retry sends a request through another coordinator, if there is one.
func (s *storm) retry(last *process, retries int, r request) {
	others := s.all(func(p *process) bool { return p.coordinator != nil && p != last })
	if !s.over && len(others) > 0 {
		s.persist(pick(s.world, others...), retries, r)
	}
}
