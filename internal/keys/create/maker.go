// Package create is a party's side of making keys (rule 19). docs/design/protocol.md#key-generation
// describes the steps of a run, and why a label has one key.
//
// Under load, parties deal and check spare keys, which have no labels yet and stay in RAM. A Deal then
// takes some, each only once, and is answered "checked".
package create

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/event"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

const (
	// LeaseBase is about how long a rival coordinator must wait after a run's last step. The lease
	// only saves work: one key for each label does not rest on it.
	LeaseBase   = 3 * time.Second
	leasePerKey = 20 * time.Millisecond
	// SessionGrace is how long after its lease a run is forgotten.
	SessionGrace = time.Minute
)

var errNoSession = errors.New("it has given the run up")

// session is a run that the party has dealt for and not yet stored. It lives in
// RAM, and ends as soon as the party deals for one of its labels again.
type session struct {
	coordinator  ident.Peer
	call, ticket wire.Ticket
	run          dkg.Run
	leaseEnd     time.Duration
	ended        atomic.Bool

	lot        *dkg.Lot        // if it imports
	dryRun     bool            // so it is never endorsed, and takes no room under a cap
	dealing    []byte          // its own, until the check begins
	transcript *dkg.Transcript // once checked
	keys       []dkg.Key
}

// Config is what a Maker needs.
type Config struct {
	Self   ident.Peer
	Member *dkg.Member
	Store  *store.Store
	Copier *catchup.Copier
	Gate   func() *policy.Gate // the current policy, or nil while it may be an old one
	// Forgotten is an error while a coordinator proves that the party lacks keys, whose labels would seem free (rule 41).
	Forgotten func() error
	// Closed says why a succession lets those labels, or with none any label, have no new key.
	Closed func(group string, labels []string) error
	// Full says why the party has no room for a new key. It never stops a run that some party has stored.
	Full func() error
	// Record, if not nil, puts a run on the audit record.
	Record func(event.Event)
	// Voucher returns a function, safe in jobs, that signs for some of the keys, or nil if the party would not vouch for them.
	Voucher func(*store.View, ident.Client, []service.KeyInfo) func([]service.KeyInfo) dkg.Endorsement
}

// Maker takes the steps of runs. Its methods are steps.
type Maker struct {
	Config
	host   host.Host
	member *dkg.Member
	store  *store.Store

	sessions []*session
	spares   []*spares // oldest first
	dealing  map[store.Name]*session

	finishing   finishing
	reviewAfter time.Duration // the next look at withdrawn imports
}

// New returns a Maker with no run under way.
func New(h host.Host, cfg Config) *Maker {
	return &Maker{Config: cfg, host: h, member: cfg.Member, store: cfg.Store, dealing: map[store.Name]*session{}}
}

// Responder answers one step of a run, and must be called exactly once.
type Responder func(wire.RunReply)

// Refuse answers with a verdict and its reason.
func (r Responder) Refuse(v wire.KeyVerdict, why error) {
	detail := why.Error()
	r(wire.RunReply{Verdict: v, Detail: wire.Clip(detail)})
}

// Having returns a callback for [store.Store.Look], which has the step tried again later if the party did not look.
func (r Responder) Having(then func(*store.View)) func(*store.View, error) {
	return func(v *store.View, err error) {
		if err != nil {
			r.Refuse(wire.KeyLater, err)
			return
		}
		then(v)
	}
}

// Open counts the runs that the party has dealt for, and the sets of spare keys that it holds.
func (k *Maker) Open() (runs, spares int) { return len(k.sessions), len(k.spares) }

// Tick forgets what has expired, and ends the runs that have failed.
func (k *Maker) Tick() {
	now := k.host.Now()
	k.endSessions(func(s *session) bool { return s.expired(now) })
	k.endSpares(func(s *spares) bool { return s.expired(now) })
	k.reviewImports()
	k.finishLocks()
}

// LinkDown forgets what a coordinator has under way.
func (k *Maker) LinkDown(peer ident.Peer) {
	k.endSessions(func(s *session) bool { return s.coordinator == peer })
	k.endSpares(func(s *spares) bool { return s.coordinator == peer })
}

// Abandon forgets one run, unless it is stored.
func (k *Maker) Abandon(from ident.Peer, ticket wire.Ticket) {
	k.endSessions(func(s *session) bool { return s.coordinator == from && s.ticket == ticket })
}

// AbandonAll forgets every run that is not stored.
func (k *Maker) AbandonAll() { k.endSessions(func(*session) bool { return true }) }

// renew returns a coordinator's session, or nil, and extends its lease.
func (k *Maker) renew(from ident.Peer, ticket wire.Ticket) *session {
	for _, s := range k.sessions {
		if s.coordinator == from && s.ticket == ticket {
			s.leaseEnd = k.host.Now() + LeaseBase + time.Duration(len(s.run.Labels))*leasePerKey
			return s
		}
	}
	return nil
}

func (k *Maker) endSessions(doomed func(*session) bool) {
	k.sessions = slices.DeleteFunc(k.sessions, func(s *session) bool {
		if s.ended.Store(doomed(s)); s.ended.Load() {
			if k.strands(s) {
				k.endSpares(func(*spares) bool { return true })
			}
			clear(s.keys)
			for name := range store.Claims(&s.run) {
				delete(k.dealing, name)
			}
		}
		return s.ended.Load()
	})
}

// rivals returns the sessions that have any of a run's claims.
func (k *Maker) rivals(run *dkg.Run) (found []*session) {
	for name := range store.Claims(run) {
		if s := k.dealing[name]; s != nil && !slices.Contains(found, s) {
			found = append(found, s)
		}
	}
	return found
}

// begin makes s the one session for its labels.
func (k *Maker) begin(s *session) error {
	open := 0
	for _, o := range k.sessions {
		if o.coordinator.Identity() == s.coordinator.Identity() {
			open++
		}
	}
	if open >= wire.KeyRunQuota {
		return errors.New("this coordinator has too many runs open")
	}
	rivals := k.rivals(&s.run)
	if slices.ContainsFunc(rivals, func(o *session) bool { return k.host.Now() < o.leaseEnd }) {
		return errors.New("another call is making a key for one of the labels")
	}
	k.endSessions(func(o *session) bool { return slices.Contains(rivals, o) })
	k.sessions = append(k.sessions, s)
	for name := range store.Claims(&s.run) {
		k.dealing[name] = s
	}
	k.renew(s.coordinator, s.ticket)
	return nil
}

// workFor skips a job whose session has ended meanwhile. Runs can be abandoned faster than they are dealt.
func (k *Maker) workFor(s *session, job, done func()) {
	k.host.Work(store.ClassOf(&s.run), func() {
		if !s.ended.Load() {
			job()
		}
	}, done)
}

func (k *Maker) makeDealing(s *session, answer wire.RunReply, reply Responder) {
	var fresh [32]byte
	k.host.Random(fresh[:])
	var published []byte
	var err error
	k.workFor(s, func() {
		var d *dkg.Dealing
		if d, err = k.member.Deal(&s.run, fresh); err == nil {
			published = k.member.Publish(&s.run, d)
		}
	}, func() {
		if k.stillOpen(s, err, reply) {
			s.dealing, answer.Dealing = published, published
			reply(answer)
		}
	})
}

// stillOpen reports whether a session may go on after one of its jobs, and
// otherwise refuses the step.
func (k *Maker) stillOpen(s *session, jobErr error, reply Responder) bool {
	switch {
	case jobErr != nil:
		k.host.Log().Error("key generation failed", "coordinator", s.coordinator.String(), "err", jobErr)
		k.endSessions(func(o *session) bool { return o == s })
		verdict := wire.KeyFailed
		if s.lot != nil { // another try would bring the same dealings
			verdict = wire.KeyDenied
		}
		reply.Refuse(verdict, jobErr)
	case s.ended.Load():
		reply.Refuse(wire.KeyLater, errNoSession)
	default:
		k.renew(s.coordinator, s.ticket)
		return true
	}
	return false
}

// Check verifies the dealings, among which must be this very session's.
func (k *Maker) Check(from ident.Peer, m *wire.Check, reply Responder) {
	s, ahead := k.renew(from, m.Ticket), k.sparesOf(from, m.Ticket)
	if ahead != nil {
		s = &ahead.session
	}
	if s == nil || s.dealing == nil {
		reply.Refuse(wire.KeyLater, errNoSession)
		return
	}
	own := s.dealing
	s.dealing = nil
	var t *dkg.Transcript
	var keys []dkg.Key
	var err error
	k.workFor(s, func() {
		i := int(k.Self.Party) - 1
		if i >= len(m.Dealings) || len(m.Dealings[i]) > 0 && !bytes.Equal(m.Dealings[i], own) {
			err = errors.New("its own dealing is not among those that the coordinator sent")
			return
		}
		dealings := slices.Clone(m.Dealings)
		dealings[i] = own
		if s.lot != nil {
			t, keys, err = k.member.CheckLot(&s.run, s.lot, m.Imported, dealings)
			return
		}
		t, keys, err = k.member.Check(&s.run, dealings)
	}, func() {
		if !k.stillOpen(s, err, reply) {
			clear(keys)
			return
		}
		if s.dryRun {
			clear(keys)
			reply(wire.RunReply{ID: t.ID})
			return
		}
		if s.transcript, s.keys = t, keys; ahead != nil { // which must never be stored as it is
			reply(wire.RunReply{})
			return
		}
		reply(wire.RunReply{ID: t.ID, Endorsement: k.member.Endorse(dkg.Checked, t.ID)})
	})
}
