package keys

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

const (
	// A rival coordinator must wait this long after a run's last step. The lease
	// only saves work: one key for each label does not rest on it.
	leaseBase    = 3 * time.Second
	leasePerKey  = 20 * time.Millisecond
	sessionGrace = time.Minute
	smallRun     = 100 // keys
)

var errNoSession = errors.New("it has given the run up")

type name struct{ group, label string }

// session is a run that the party has dealt for and not yet stored. It lives in
// RAM, and ends as soon as the party deals for one of its labels again.
type session struct {
	coordinator  ident.Peer
	call, ticket wire.Ticket
	run          dkg.Run
	leaseEnd     time.Duration
	ended        bool

	dealing    []byte          // its own, until the check begins
	transcript *dkg.Transcript // once checked
	keys       []dkg.Key
}

// maker is the party's side of key generation.
type maker struct {
	sessions []*session
	stocks   []*stock // oldest first
	dealing  map[name]*session
	locks    map[ident.Digest]*lock
	locked   map[name]*lock

	unwritten []*lock        // and not being written
	writing   bool           // or sweeping
	unread    []ident.Digest // pending, but unreadable at the start
}

// classOf keeps a small run, whose every step a caller waits for, from queueing behind bulk work.
func classOf(run *dkg.Run) host.Class {
	if len(run.Labels) <= smallRun {
		return host.Refill
	}
	return host.Background
}

// responder answers one step of a run, and must be called exactly once.
type responder func(wire.RunReply)

func (r responder) refuse(v wire.KeyVerdict, why error) {
	detail := why.Error()
	r(wire.RunReply{Verdict: v, Detail: strings.ToValidUTF8(detail[:min(len(detail), wire.MaxDetail)], "")})
}

func (k *Holder) takeStep(from ident.Peer, ticket wire.Ticket, m wire.Message, step func(responder)) {
	if !k.admit(from, wire.KeyRequestQuota) {
		k.host.Send(from, &wire.RunReply{Ticket: ticket, Step: m.Type(), Verdict: wire.KeyLater, Detail: "it is overloaded"})
		return
	}
	step(func(reply wire.RunReply) {
		reply.Ticket, reply.Step = ticket, m.Type()
		k.respond(from, &reply)
	})
	k.advance()
}

// renew returns a coordinator's session, or nil, and extends its lease.
func (k *Holder) renew(from ident.Peer, ticket wire.Ticket) *session {
	for _, s := range k.sessions {
		if s.coordinator == from && s.ticket == ticket {
			s.leaseEnd = k.host.Now() + leaseBase + time.Duration(len(s.run.Labels))*leasePerKey
			return s
		}
	}
	return nil
}

func (k *Holder) endSessions(doomed func(*session) bool) {
	k.sessions = slices.DeleteFunc(k.sessions, func(s *session) bool {
		if s.ended = doomed(s); s.ended {
			if k.strands(s) {
				k.endStocks(func(*stock) bool { return true })
			}
			clear(s.keys)
			for _, label := range s.run.Labels {
				delete(k.dealing, name{s.run.Group, label})
			}
		}
		return s.ended
	})
}

// rivals returns the sessions that have any of the labels.
func (k *Holder) rivals(group string, labels []string) (found []*session) {
	for _, label := range labels {
		if s := k.dealing[name{group, label}]; s != nil && !slices.Contains(found, s) {
			found = append(found, s)
		}
	}
	return found
}

// mayDeal returns an error unless the client approved the request and the party
// is in a position to say which of its labels are free.
func (k *Holder) mayDeal(m *wire.Deal, request *service.CreateKeys) (wire.KeyVerdict, error) {
	if codec.Decode(m.Request, request.Fields) != nil || request.Check() != nil {
		return wire.KeyFailed, errors.New("the request is malformed")
	}
	gate := k.gate()
	switch {
	case gate == nil:
		return wire.KeyLater, errors.New("its peers have not confirmed its policy")
	case !k.approvesAll(gate, m, request):
		return wire.KeyDenied, errors.New("no client in its policy approved the request")
	case !gate.MayCreate(m.Client, request.Group):
		return wire.KeyDenied, fmt.Errorf("its policy does not let this client create keys in group %q", request.Group)
	case k.closed:
		return wire.KeyClosed, errClosed
	case k.Awaiting():
		return wire.KeyClosed, errAwaiting
	case k.self.Cell != k.cells[0]:
		return wire.KeyFailed, fmt.Errorf("by its manifest, keys are made in cell %d only; install the same revision everywhere", k.cells[0])
	case !k.current():
		return wire.KeyLater, errors.New("it is catching up with its peers")
	case len(k.runs) == 0 && len(k.cells) > 1 && !slices.ContainsFunc(k.cells[1:], func(c ident.Cell) bool {
		return k.met[ident.Peer{Cell: c, Party: k.self.Party}].settled
	}):
		return wire.KeyLater, errors.New("it has no keys, and has not yet heard from another cell")
	}
	return wire.KeyDone, nil
}

// approvesAll reports whether each label is in a part that the client approved.
func (k *Holder) approvesAll(gate *policy.Gate, m *wire.Deal, request *service.CreateKeys) bool {
	rest := request.Labels
	for _, part := range m.Parts {
		if part.Labels > len(rest) {
			return false
		}
		call := service.CreateKeys{Group: request.Group, Labels: rest[:part.Labels]}
		if !gate.Approved(m.Client, call.Digest(k.member.Cluster.ID), part.Tag) {
			return false
		}
		rest = rest[part.Labels:]
	}
	return len(rest) == 0
}

// deal reports the keys that exist, and deals for the other labels.
func (k *Holder) deal(from ident.Peer, m *wire.Deal, reply responder) {
	var request service.CreateKeys
	if verdict, err := k.mayDeal(m, &request); err != nil {
		reply.refuse(verdict, err)
		return
	}
	if m.Ahead {
		k.dealAhead(from, m, reply)
		return
	}
	k.endSessions(func(s *session) bool { return s.coordinator == from && (s.call == m.Call || s.ticket == m.Ticket) })
	known := make([]ident.Key, len(request.Labels))
	var holding []*run
	run := dkg.Run{Serial: uint64(m.Ticket), Client: m.Client, Group: request.Group}
	for i, label := range request.Labels {
		if l := k.locked[name{request.Group, label}]; l != nil {
			k.endorse(l, reply, dkg.Record{Endorsements: l.checked, Transcript: l.transcript.Bytes})
			return
		}
		share := k.table.named(request.Group, label)
		if share == nil {
			run.Labels = append(run.Labels, label)
			continue
		}
		if k.gate().Stopped(share.id) {
			reply.refuse(wire.KeyDenied, service.DisabledLabel(label))
			return
		}
		if verdict, err := k.durable(k.runs[share.run]); err != nil {
			reply.refuse(verdict, err)
			return
		}
		known[i], holding = share.id, append(holding, k.runs[share.run])
	}
	if len(run.Labels) == 0 {
		k.vouchParts(m, &request, k.dealReply(known, holding), reply)
		return
	}
	s := &session{coordinator: from, call: m.Call, ticket: m.Ticket, run: run}
	if err := k.begin(s); err != nil {
		reply.refuse(wire.KeyLater, err)
		return
	}
	answer := k.dealReply(known, nil)
	if len(holding) > 0 || !k.cut(s, m) {
		k.makeDealing(s, answer, reply)
		return
	}
	answer.ID, answer.Endorsement = s.transcript.ID, k.member.Endorse(dkg.Checked, s.transcript.ID)
	reply(answer)
}

// vouchParts adds vouchers to an answer that has a key for every label.
func (k *Holder) vouchParts(m *wire.Deal, request *service.CreateKeys, answer wire.RunReply, reply responder) {
	keys := make([]service.KeyInfo, len(answer.Keys))
	for i, id := range answer.Keys {
		keys[i] = service.KeyInfo{ID: id, Group: request.Group, Label: request.Labels[i]}
	}
	if _, ok := k.mayVouch(k.gate(), m.Client, keys); !ok {
		reply(answer)
		return
	}
	k.host.Work(host.Refill, func() {
		for _, part := range m.Parts {
			answer.Vouchers, keys = append(answer.Vouchers, k.voucher(keys[:part.Labels])), keys[part.Labels:]
		}
	}, func() { reply(answer) })
}

// thenDeal answers a step that succeeds with the Deal that follows it, if any.
func (k *Holder) thenDeal(from ident.Peer, then []wire.Deal, reply responder) responder {
	return func(r wire.RunReply) {
		if r.Verdict != wire.KeyDone || len(then) == 0 {
			reply(r)
			return
		}
		k.deal(from, &then[0], reply)
	}
}

// durable returns an error unless a run's transcript is on disk.
func (k *Holder) durable(r *run) (wire.KeyVerdict, error) {
	switch {
	case r.unsaved != nil && k.saveErr != nil:
		return wire.KeyFailed, diskError(k.saveErr)
	case r.unsaved != nil || r.lost:
		return wire.KeyLater, errors.New("it does not have the keys on disk yet")
	}
	return wire.KeyDone, nil
}

func diskError(err error) error { return fmt.Errorf("it cannot write to its disk: %w", err) }

// begin makes s the one session for its labels.
func (k *Holder) begin(s *session) error {
	open := 0
	for _, o := range k.sessions {
		if o.coordinator.Identity() == s.coordinator.Identity() {
			open++
		}
	}
	if open >= wire.KeyRunQuota {
		return errors.New("this coordinator has too many runs open")
	}
	rivals := k.rivals(s.run.Group, s.run.Labels)
	if slices.ContainsFunc(rivals, func(o *session) bool { return k.host.Now() < o.leaseEnd }) {
		return errors.New("another call is making a key for one of the labels")
	}
	k.endSessions(func(o *session) bool { return slices.Contains(rivals, o) })
	k.sessions = append(k.sessions, s)
	for _, label := range s.run.Labels {
		k.dealing[name{s.run.Group, label}] = s
	}
	k.renew(s.coordinator, s.ticket)
	return nil
}

func (k *Holder) makeDealing(s *session, answer wire.RunReply, reply responder) {
	var fresh [32]byte
	k.host.Random(fresh[:])
	var published []byte
	var err error
	k.host.Work(classOf(&s.run), func() {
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
func (k *Holder) stillOpen(s *session, jobErr error, reply responder) bool {
	switch {
	case jobErr != nil:
		k.host.Log().Error("key generation failed", "coordinator", s.coordinator.String(), "err", jobErr)
		k.endSessions(func(o *session) bool { return o == s })
		reply.refuse(wire.KeyFailed, jobErr)
	case s.ended:
		reply.refuse(wire.KeyLater, errNoSession)
	default:
		k.renew(s.coordinator, s.ticket)
		return true
	}
	return false
}

// check verifies the dealings, among which must be this very session's.
func (k *Holder) check(from ident.Peer, m *wire.Check, reply responder) {
	s, ahead := k.renew(from, m.Ticket), k.stockOf(from, m.Ticket)
	if ahead != nil {
		s = &ahead.session
	}
	if s == nil || s.dealing == nil {
		reply.refuse(wire.KeyLater, errNoSession)
		return
	}
	own := s.dealing
	s.dealing = nil
	var t *dkg.Transcript
	var keys []dkg.Key
	var err error
	k.host.Work(classOf(&s.run), func() {
		i := int(k.self.Party) - 1
		if i >= len(m.Dealings) || len(m.Dealings[i]) > 0 && !bytes.Equal(m.Dealings[i], own) {
			err = errors.New("its own dealing is not among those that the coordinator sent")
			return
		}
		dealings := slices.Clone(m.Dealings)
		dealings[i] = own
		t, keys, err = k.member.Check(&s.run, dealings)
	}, func() {
		if !k.stillOpen(s, err, reply) {
			clear(keys)
			return
		}
		if s.transcript, s.keys = t, keys; ahead != nil { // which must never be stored as it is
			reply(wire.RunReply{})
			return
		}
		reply(wire.RunReply{ID: t.ID, Endorsement: k.member.Endorse(dkg.Checked, t.ID)})
	})
}
