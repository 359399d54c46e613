package load

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// The methods in this file need the driver's lock, but for those that keep, dial or hold a line.

// target is a coordinator, as one client reaches it from one site.
type target struct {
	Coordinator
	from     origin
	siblings []*target // all of that origin, with this one
	dialer   Dialer
	lines    []*line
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
	all    []*target  // of its client and API, from each of its sites
	homes  []*line    // of each session; broken if there was nowhere to move to
	parked []*attempt // wait for a shared line
	persistence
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
	repeats    int    // that its caller has made, if it persists
	refusal    string // the last
	lastChance bool   // it had no signature when it was sent after the load
	atRisk     bool   // it was signed around a power loss, and must be given that signature again
	givenAgain bool   // a signature came for it after the load
	missed     bool   // it was at risk, and none came when it was first sent again
}

// pathOf is that of a request's derived key, or empty.
func pathOf(of *workload.Stream, id client.RequestID) string {
	if of.Keys.Path != "" {
		return strings.Replace(of.Keys.Path, "*", strconv.Itoa(int(crc32.ChecksumIEEE([]byte(id.Name()))>>1)), 1)
	}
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
	paid    bool // it replaces one that met silence
	repeat  int  // its number among the repeats of a caller that persists, or zero
	sent    time.Duration
	target  *target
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
			if others := s.alternatives(l.target); len(others) > 0 {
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
		stale := young && d.cfg.Down(l.target.Name, l.heard-l.target.RoundTrip, d.now())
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
		for i, home := range s.homes {
			if home.link != nil {
				continue
			}
			if reachable := s.nearest(home.target.siblings, (*target).up); len(reachable) > 0 {
				s.homes[i] = reachable[d.random.IntN(len(reachable))].live(d.random.IntN(d.cfg.Connections))
			}
		}
		for _, a := range unpark(&s.parked) {
			d.sendOrPark(s.homes[a.request.session], a, d.now())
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
		d.moves = max(d.moves-movesPerRequest, 0)
		s.persist(r, now)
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
	all := home.target.siblings
	t := all[pick%len(all)]
	if o.rule.To == workload.Other && len(all) > 1 {
		t = all[(slices.Index(all, home.target)+1+pick%(len(all)-1))%len(all)]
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
