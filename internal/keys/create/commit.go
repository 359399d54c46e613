package create

import (
	"errors"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Store commits to the transcript of a live session, once all n have checked it.
func (k *Maker) Store(from ident.Peer, m *wire.Store, reply Responder) {
	if len(m.Checked.Transcript) > 0 {
		k.adopt(m, reply)
		return
	}
	s := k.renew(from, m.Ticket)
	if s == nil || s.transcript == nil {
		reply.Refuse(wire.KeyLater, errNoSession)
		return
	}
	var err error
	k.host.Work(store.ClassOf(&s.run), func() {
		err = k.member.Unanimous(dkg.Checked, s.transcript.ID, m.Checked.Endorsements)
	}, func() {
		if k.stillOpen(s, err, reply) {
			k.commit(&store.Lock{Transcript: s.transcript, Checked: m.Checked.Endorsements, Keys: s.keys}, s, reply)
			s.keys = nil
		}
	})
}

// adopt commits to the transcript of a run that was cut short. Its own
// endorsement shows that the party checked it, and the witness's that no other
// transcript can have these labels.
func (k *Maker) adopt(m *wire.Store, reply Responder) {
	var t *dkg.Transcript
	var err error
	k.host.Work(host.Background, func() {
		t, err = k.member.Verify(dkg.Checked, &m.Checked)
		if err == nil && !k.member.Endorsed(dkg.Stored, t.ID, m.Witness, m.Stored) {
			err = errors.New("no party has stored that transcript")
		}
	}, func() {
		if err != nil {
			reply.Refuse(wire.KeyFailed, err)
			return
		}
		k.commit(&store.Lock{Transcript: t, Checked: m.Checked.Endorsements}, nil, reply)
	})
}

// commit is the only place that locks a label. A party endorses one transcript
// as stored for each label, and a certificate needs every party. An adopted transcript has no session.
func (k *Maker) commit(l *store.Lock, s *session, reply Responder) {
	t := l.Transcript
	query := store.Query{Runs: []ident.Digest{t.ID}, Names: store.NamesOf(t.Group, t.Labels), Keys: t.Imported}
	k.store.Look(query, reply.Having(func(v *store.View) {
		if s != nil && s.ended.Load() { // during the read, so other parties may have stored a rival
			clear(l.Keys)
			reply.Refuse(wire.KeyLater, errNoSession)
			return
		}
		k.lock(v, l, reply)
	}))
}

func (k *Maker) lock(v *store.View, l *store.Lock, reply Responder) {
	t := l.Transcript
	held := k.store.LockOf(t.ID)
	if held != nil {
		l = held
	} else if t.Imports() {
		l.Import = k.importOf(t)
	}
	switch closed := k.Closed(t.Group, t.Labels); {
	case closed != nil:
		reply.Refuse(wire.KeyClosed, closed)
		return
	case v.Run(t.ID) != nil:
		reply(wire.RunReply{ID: t.ID, Endorsement: k.member.Endorse(dkg.Stored, t.ID)})
		return
	case Withdrawn(k.Gate(), l): // or the party is starting; the next Deal tells which
		reply.Refuse(wire.KeyLater, errWithdrawn)
		return
	case held != nil:
	case !k.Copier.Makes() || t.Revision > k.Copier.Revision(): // this party cannot tell whether the labels are free
		reply.Refuse(wire.KeyLater, errors.New("the parties have different revisions of the manifest; install the same one everywhere"))
		return
	case !k.Copier.MayStore():
		reply.Refuse(wire.KeyLater, k.Copier.Unfilled())
		return
	case v.Taken(t):
		reply.Refuse(wire.KeyFailed, errors.New("it has committed one of the labels to another transcript"))
		return
	case t.Imports() && k.repeats(v, t):
		reply.Refuse(wire.KeyFailed, errors.New("it has committed one of the keys to another transcript"))
		return
	default:
		v.AddLock(l)
		rivals := k.rivals(&t.Run)
		k.endSessions(func(s *session) bool { return s.transcript != t && slices.Contains(rivals, s) })
	}
	k.record(l)
	Endorse(k.store, k.member, l, reply)
}

// Endorse says that a lock is stored, but only once it is.
func Endorse(st *store.Store, member *dkg.Member, l *store.Lock, reply Responder) {
	st.Sync(l, func(err error) {
		if err != nil {
			reply.Refuse(wire.KeyFailed, err)
			return
		}
		reply(wire.RunReply{ID: l.Transcript.ID, Endorsement: member.Endorse(dkg.Stored, l.Transcript.ID)})
	})
}

// Certify turns a lock into keys. Once they are on disk it answers, with the Deal that follows if there is one.
func (k *Maker) Certify(from ident.Peer, m *wire.Certify, reply Responder) {
	if l := k.store.LockOf(m.ID); l != nil && Withdrawn(k.Gate(), l) {
		reply.Refuse(wire.KeyLater, errWithdrawn)
		return
	}
	k.store.Certify(m.ID, m.Stored, func(err error) {
		switch {
		case errors.Is(err, store.ErrNoLock), errors.Is(err, store.ErrUnread):
			reply.Refuse(wire.KeyLater, err)
		case err != nil:
			reply.Refuse(wire.KeyFailed, err)
		case len(m.Then) > 0:
			k.Deal(from, &m.Then[0], reply)
		default:
			reply(wire.RunReply{})
		}
	})
}

// Installed ends the sessions on labels that now have certified keys.
func (k *Maker) Installed(r *store.Run) {
	if len(k.dealing) == 0 || r.Standing() == store.Void {
		return
	}
	var rivals []*session
	for name := range r.Names() {
		if s := k.dealing[name]; s != nil && !slices.Contains(rivals, s) {
			rivals = append(rivals, s)
		}
	}
	k.endSessions(func(s *session) bool { return slices.Contains(rivals, s) })
}
