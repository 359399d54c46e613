package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// The methods in this file need the driver's lock, but for those that keep, dial or hold a line.

// target is a coordinator, as one client reaches it.
type target struct {
	Coordinator
	client workload.Count
	dialer Dialer
	lines  []*line
	vigil
}

// line is a place for one connection. A target's lines are shared, by sessions or
// only by the retries that sessions send away from home. Other lines are one session's.
type line struct {
	target    *target
	link      Link          // nil while it is broken
	heard     time.Duration // when it opened or last answered; zero if before the load
	err       error
	pending   map[uint64]*attempt
	tie       *tie
	abandoned bool // by its session, and kept only to hear the answers

	// A session's own line has these.
	parked        []*attempt // wait for it to get a connection
	wanted, leave chan struct{}
	via           workload.Nodes
}

// live is one of the target's open lines, or nil.
func (t *target) live(pick int) *line {
	for i := range t.lines {
		if l := t.lines[(pick+i)%len(t.lines)]; l.link != nil {
			return l
		}
	}
	return nil
}

type stream struct {
	*schedule
	index  int
	api    workload.API
	all    []*target // of its client and API
	via    []*target
	spare  []*target  // those of its via that are far
	homes  []*line    // of each session; broken if there was nowhere to move to
	parked []*attempt // wait for a shared line
}

type request struct {
	due     time.Duration
	session int
	key     int
	message []byte
	open    int // attempts that are planned or unanswered

	stream  *stream
	id      client.RequestID
	first   *target
	changed bool // it was also sent with another message
	unknown bool // it was refused as outcome_unknown
	doubted bool // it was refused as in doubt
	again   bool // it is sent once more after the load
	replies []reply
	retries []retry

	begun      time.Duration // when the harness gave it to its session
	tries      []Try
	refusal    string // the last
	lastChance bool   // it had no signature when it was sent after the load
}

// pathOf is that of a request's derived key, or empty.
func pathOf(of *workload.Stream, id client.RequestID) string {
	if !of.Keys.Derived {
		return ""
	}
	return "customer/" + id.Name()
}

type attempt struct {
	request *request
	message []byte
	retry   int  // its number among the request's retries, from 1, or zero
	moved   bool // its session has sent it again, and it is kept only to hear the answer
	sent    time.Duration
	target  *target
}

// targetsOf makes them, unless an earlier stream has.
func (d *Driver) targetsOf(client workload.Count, api workload.API) []*target {
	targets := slices.DeleteFunc(slices.Clone(d.targets), func(t *target) bool { return t.client != client || t.API != api })
	if len(targets) > 0 {
		return targets
	}
	for _, c := range d.cfg.Coordinators {
		c.API = api
		t := &target{Coordinator: c, client: client, dialer: d.cfg.Clients[client-1]}
		for range max(d.cfg.Connections, 1) {
			t.lines = append(t.lines, &line{target: t})
		}
		targets = append(targets, t)
	}
	d.targets = append(d.targets, targets...)
	return targets
}

func (d *Driver) newStream(index int) (*stream, error) {
	s := &stream{schedule: newSchedule(d.cfg.Workload, index, d.cfg.Part), index: index}
	s.api = cmp.Or(s.spec.API, d.cfg.API)
	s.all = d.targetsOf(s.spec.Client, s.api)
	for _, t := range s.all {
		switch {
		case !s.spec.Via.Has(t.Name):
		case t.Far:
			s.spare = append(s.spare, t)
		default:
			s.via = append(s.via, t)
		}
	}
	if len(s.via) == 0 {
		return nil, fmt.Errorf("stream %q: the cluster has none of the coordinators %v", s.spec.Name, s.spec.Via)
	}
	for i := range s.sessions {
		at := d.cfg.Part.Index*s.sessions + i
		switch {
		case d.cfg.Connections > 0:
			s.homes = append(s.homes, s.via[at%len(s.via)].lines[at/len(s.via)%d.cfg.Connections])
		case i%d.crowd[s.api] == 0:
			s.homes = append(s.homes, &line{target: s.via[at/d.crowd[s.api]%len(s.via)], wanted: make(chan struct{}, 1), leave: make(chan struct{}, 1), via: s.spec.Via})
		default:
			s.homes = append(s.homes, s.homes[i-1])
		}
	}
	return s, nil
}

// keep holds a shared line open until the driver closes.
func (d *Driver) keep(l *line) {
	for d.stopped.Err() == nil {
		if link := d.dial(l); link != nil {
			d.hold(l, link)
		} else {
			time.Sleep(50 * time.Millisecond)
		}
	}
}

const (
	// openingAtOnce paces the sessions' first connections.
	openingAtOnce = 64
	// A session whose connection broke makes a new one as soon as it has something
	// to send, and otherwise at a random moment within idleReturn.
	idleReturn = 5 * time.Second
)

// keepSession holds a session's own line open, moving it whenever it breaks.
func (d *Driver) keepSession(s *stream, l *line, opening chan struct{}) {
	var link Link
	opening <- struct{}{}
	for ; d.stopped.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if link = d.dial(l); link != nil {
			break
		}
	}
	<-opening
	for failures := 0; ; link = d.dial(l) {
		if failures++; link != nil {
			d.hold(l, link)
			failures = 0
			select {
			case <-l.wanted:
			case <-time.After(rand.N(idleReturn)):
			case <-d.stopped.Done():
			}
		} else {
			time.Sleep(time.Millisecond << min(failures, 8))
		}
		if d.stopped.Err() != nil {
			return
		}
		d.do(func() {
			if others := s.reachable(l.target); len(others) > 0 {
				l.target = others[d.random.IntN(len(others))]
			}
		})
	}
}

// dial returns nil if it fails.
func (d *Driver) dial(l *line) Link {
	ctx, cancel := context.WithTimeout(d.stopped, 3*time.Second)
	defer cancel()
	to, from := l.target.Coordinator, &tie{l}
	if to.Session = l.wanted != nil; to.API == workload.SDK {
		to.Others, to.Tried = d.others(l), func(try client.Try) { d.inbox.add(event{from: from, at: time.Now(), try: try}) }
	}
	link, err := l.target.dialer.Dial(ctx, to, func(answers []client.Answer) { d.inbox.receive(from, answers) })
	if err != nil {
		d.do(func() { l.err = err })
		return nil
	}
	d.do(func() { d.opened(l, link, from) })
	return link
}

func (d *Driver) opened(l *line, link Link, from *tie) {
	if l.link, l.tie, l.pending = link, from, map[uint64]*attempt{}; !d.start.IsZero() {
		l.heard = d.now()
	}
	for _, stale := range []chan struct{}{l.wanted, l.leave} {
		select {
		case <-stale:
		default:
		}
	}
	for _, a := range unpark(&l.parked) {
		d.send(l, a, d.now())
	}
	d.rehome()
}

// others lists where a line's SDK may fail over to, as its user would: in an order of its
// own, but the nearest first.
func (d *Driver) others(l *line) (urls []string) {
	others := slices.DeleteFunc(slices.Clone(d.cfg.Coordinators), func(c Coordinator) bool {
		return c.URL == l.target.URL || l.via != nil && !l.via.Has(c.Name)
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	distance := func(c Coordinator) time.Duration {
		if !c.Far {
			return -1
		}
		return d.cfg.Workload.Cluster.RoundTrip(l.target.Name, c.Name)
	}
	slices.SortStableFunc(others, func(a, b Coordinator) int { return cmp.Compare(distance(a), distance(b)) })
	for _, c := range others {
		urls = append(urls, c.URL)
	}
	return urls
}

// hold returns once the link has ended, or its session has left it.
func (d *Driver) hold(l *line, link Link) {
	select {
	case <-link.Done():
	case <-l.leave:
		d.do(func() { d.abandon(l) })
		return
	case <-d.stopped.Done():
		d.do(func() { l.link = nil })
		link.Close()
		<-link.Done()
	}
	d.do(func() { d.broke(l) })
}

// reachable lists the stream's coordinators that are up, but for one. Far ones are a last resort.
func (s *stream) reachable(but *target) []*target {
	down := func(t *target) bool { return t == but || t.silent || t.live(0) == nil }
	if near := slices.DeleteFunc(slices.Clone(s.via), down); len(near) > 0 {
		return near
	}
	return slices.DeleteFunc(slices.Clone(s.spare), down)
}

// park keeps an attempt until its session has a connection.
func (s *stream) park(a *attempt) {
	l := s.homes[a.request.session]
	if l.wanted == nil {
		s.parked = append(s.parked, a)
		return
	}
	l.parked = append(l.parked, a)
	signal(l.wanted)
}

// unpark empties a list before its attempts are sent, since a dismissal parks them again.
func unpark(parked *[]*attempt) (all []*attempt) {
	all, *parked = *parked, nil
	return all
}

// broke moves a line's sessions, and resends what they had not been answered.
func (d *Driver) broke(l *line) {
	l.link = nil
	over := d.stopped.Err() != nil
	for _, ref := range slices.Sorted(maps.Keys(l.pending)) {
		a := l.pending[ref]
		a.target.owed--
		a.noteTry(d.now(), "the connection ended")
		// An idle connection may not learn that its coordinator died until it is next used.
		young := d.now()-a.sent <= d.cfg.Workload.Pass.Answer.Duration()
		stale := young && d.cfg.Down(l.target.Name, l.heard, d.now())
		if over && !young || !over && !d.cfg.Outside && !stale {
			d.timeAnswer(a, never)
		}
		if s := a.request.stream; !a.moved && !over {
			d.record.Resent++
			s.park(a)
		} else {
			d.finish(a.request)
		}
	}
	if l.pending = nil; !over {
		d.record.Breaks++
		d.rehome()
	}
}

// rehome gives each session whose line is broken a random reachable coordinator.
func (d *Driver) rehome() {
	if d.cfg.Connections == 0 || d.start.IsZero() || d.stopped.Err() != nil {
		return
	}
	for _, s := range d.streams {
		reachable := s.reachable(nil)
		if len(reachable) == 0 {
			continue
		}
		for i, home := range s.homes {
			if home.link == nil {
				s.homes[i] = reachable[d.random.IntN(len(reachable))].live(d.random.IntN(d.cfg.Connections))
			}
		}
		for _, a := range unpark(&s.parked) {
			d.send(s.homes[a.request.session], a, d.now())
		}
	}
}

func (d *Driver) carryOut(s *stream, o *order, now time.Duration) {
	r := o.request
	home := s.homes[r.session]
	if o.rule == nil {
		r.stream = s
		r.begun = now
		d.open++
	} else if o.rule.OnlyUnsigned && len(r.replies) > 0 {
		d.finish(r)
		return
	} else {
		d.record.Retries++
		r.changed = r.changed || o.changed
	}
	l := s.aim(o, home)
	if l == nil && o.rule != nil && o.rule.To != workload.Same {
		d.record.Unreachable++
		d.finish(r)
		return
	}
	a := &attempt{request: r, message: o.message}
	if o.rule != nil {
		r.retries = append(r.retries, retry{due: o.due, first: cmp.Or(l, home).target.Name.Number, conflict: never})
		a.retry = len(r.retries)
	}
	d.sendOrPark(l, a, now)
}

// sendOrPark leaves an attempt to its session if the line is nil or broken.
func (d *Driver) sendOrPark(l *line, a *attempt, now time.Duration) {
	if l != nil && l.link != nil {
		d.send(l, a, now)
	} else {
		a.request.stream.park(a)
	}
}

// aim picks the line for an order. It returns nil if a retry picks a coordinator that is dead or silent.
func (s *stream) aim(o *order, home *line) *line {
	if o.rule == nil || o.rule.To == workload.Same {
		return home
	}
	pick := int(o.pick)
	t := s.all[pick%len(s.all)]
	if o.rule.To == workload.Other && len(s.all) > 1 {
		t = s.all[(slices.Index(s.all, home.target)+1+pick%(len(s.all)-1))%len(s.all)]
	}
	if t.silent {
		return nil
	}
	return t.live(pick >> 16)
}

// send makes the request's ID if this is its first attempt, and never again.
func (d *Driver) send(l *line, a *attempt, now time.Duration) {
	d.serial++
	r := a.request
	if r.id == "" {
		if stamp := l.link.Stamp(); stamp != "" {
			d.stamp = stamp
		}
		r.id, r.first = client.RequestID(string(d.stamp)+"."+d.prefix+strconv.FormatUint(d.serial, 36)), l.target
		if l.target.API == workload.SDK {
			d.triesOf[r.id] = &r.tries
		}
	}
	if l.target.API != workload.SDK {
		d.record.Attempts++
	}
	a.sent, a.target = now, l.target
	err := l.link.Send(client.Request{Ref: d.serial, ID: r.id, Key: d.cfg.Keys[r.key], Path: pathOf(r.stream.spec, r.id), Message: a.message})
	switch _, dismissed := errors.AsType[*dismissal](err); {
	case dismissed: // it was not sent, and the line is about to break
		r.stream.park(a)
	case errors.Is(err, client.ErrInvalid):
		d.record.Refusals[string(client.ErrInvalid)]++
		d.finish(r)
	case errors.Is(err, errBacklog) || err != nil && len(l.pending) > backlog:
		d.timeAnswer(a, never)
		d.finish(r)
	default: // after any other error the line is about to break
		l.pending[d.serial] = a
		l.target.expect(now)
	}
}

// backlog is the number of unanswered requests beyond which a link that takes
// no more is stuck, and not merely closing.
const backlog = 1 << 15
