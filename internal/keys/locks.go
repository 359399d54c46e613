package keys

import (
	"errors"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// lock is a transcript that the party has committed its labels to, and that
// awaits its certificate. It is never given up, except for a certified one.
type lock struct {
	transcript *dkg.Transcript
	checked    []dkg.Endorsement
	keys       []dkg.Key     // nil if they must be decrypted again
	onDisk     bool          // this process has synced it
	waiters    []func(error) // for the write that is under way
	fetchAfter time.Duration
}

// loadLocks takes the newest first: the older of two that share a label had been given up.
func (k *Holder) loadLocks() {
	found, err := k.vault.pending.load()
	if err != nil {
		k.host.Log().Warn("cannot list unfinished key transcripts", "err", err)
	}
	for _, id := range slices.Backward(found.ids) {
		var t *dkg.Transcript
		rec, _, err := k.vault.pending.read(id)
		if err == nil {
			t, err = k.member.Parse(rec.Transcript)
		}
		switch {
		case err != nil:
			k.host.Log().Warn("an unfinished key transcript is unreadable; peers have it if it counts", "err", err)
			k.unread = append(k.unread, id)
		case t.Makes() && !k.taken(t) || !t.Makes() && !k.superfluous(t):
			k.addLock(&lock{transcript: t, checked: rec.Endorsements})
		}
	}
	slices.Reverse(k.offers)
}

// taken reports whether any label of t has a key or a lock.
func (k *Holder) taken(t *dkg.Transcript) bool {
	return slices.ContainsFunc(t.Labels, func(label string) bool {
		return k.locked[name{t.Group, label}] != nil || k.table.named(t.Group, label) != nil
	})
}

func (k *Holder) addLock(l *lock) {
	k.locks[l.transcript.ID] = l
	if !l.transcript.Makes() {
		k.offers = append(k.offers, l)
		return
	}
	for _, label := range l.transcript.Labels {
		k.locked[name{l.transcript.Group, label}] = l
	}
}

// release ends the sessions and locks on labels that now have certified keys.
func (k *Holder) release(group string, labels []string) {
	rivals := k.rivals(group, labels)
	k.endSessions(func(s *session) bool { return slices.Contains(rivals, s) })
	for _, label := range labels {
		l := k.locked[name{group, label}]
		if l == nil {
			continue
		}
		clear(l.keys)
		delete(k.locks, l.transcript.ID)
		for _, label := range l.transcript.Labels {
			delete(k.locked, name{group, label})
		}
	}
}

// writeLocks writes all that wait as one group, unless one is being written.
func (k *Holder) writeLocks() {
	if k.writing || len(k.unwritten) == 0 {
		return
	}
	n := groupSize(len(k.unwritten), func(i int) int { return len(k.unwritten[i].transcript.Bytes) })
	group := slices.Clone(k.unwritten[:n])
	k.writing, k.unwritten = true, slices.Delete(k.unwritten, 0, n)
	var err error
	k.host.Work(host.IO, func() {
		entries := make([]entry, len(group))
		for i, l := range group {
			entries[i] = newEntry(l.transcript.ID, &dkg.Record{Endorsements: l.checked, Transcript: l.transcript.Bytes})
		}
		_, err = k.vault.pending.write(k.vault.disk, entries)
	}, func() {
		if k.writing = false; err != nil {
			k.host.Log().Error("cannot write a key transcript; refusing to make keys", "err", err)
		}
		for _, l := range group {
			waiters := l.waiters
			l.onDisk, l.waiters = err == nil, nil
			for _, waiter := range waiters {
				waiter(err)
			}
		}
		k.writeLocks()
	})
}

// awaited reports whether a pending transcript must stay: a lock's does until its certificate is on disk.
func (k *Holder) awaited(id ident.Digest) bool {
	r := k.byID[id]
	return k.locks[id] != nil || r != nil && r.unsaved != nil || slices.Contains(k.unread, id)
}

// sweepLocks removes the files of pending transcripts that are of no more use.
func (k *Holder) sweepLocks() {
	if k.writing {
		return
	}
	idle := k.vault.pending.idle(k.awaited)
	if len(idle) == 0 {
		return
	}
	var err error
	k.writing = true
	k.host.Work(host.IO, func() { err = k.vault.pending.sweep(k.vault.disk, idle) }, func() {
		if k.writing = false; err != nil {
			k.host.Log().Warn("cannot remove a superseded key transcript", "err", err)
		}
		k.writeLocks()
	})
}

// store commits to the transcript of a live session, once all n have checked it.
func (k *Holder) store(from ident.Peer, m *wire.Store, reply responder) {
	if len(m.Checked.Transcript) > 0 {
		k.adopt(m, reply)
		return
	}
	s := k.renew(from, m.Ticket)
	if s == nil || s.transcript == nil {
		reply.refuse(wire.KeyLater, errNoSession)
		return
	}
	var err error
	k.host.Work(classOf(&s.run), func() {
		err = k.member.Unanimous(dkg.Checked, s.transcript.ID, m.Checked.Endorsements)
	}, func() {
		if k.stillOpen(s, err, reply) {
			k.commit(&lock{transcript: s.transcript, checked: m.Checked.Endorsements, keys: s.keys}, reply)
			s.keys = nil
		}
	})
}

// adopt commits to the transcript of a run that was cut short. Its own
// endorsement shows that the party checked it, and the witness's that no other
// transcript can have these labels.
func (k *Holder) adopt(m *wire.Store, reply responder) {
	var t *dkg.Transcript
	var err error
	k.host.Work(host.Background, func() {
		t, err = k.member.Verify(dkg.Checked, &m.Checked)
		if err == nil && !k.member.Endorsed(dkg.Stored, t.ID, m.Witness, m.Stored) {
			err = errors.New("no party has stored that transcript")
		}
	}, func() {
		if err != nil {
			reply.refuse(wire.KeyFailed, err)
			return
		}
		k.commit(&lock{transcript: t, checked: m.Checked.Endorsements}, reply)
	})
}

// commit is the only place that locks a label. A party endorses one transcript
// as stored for each label, ever, and a certificate needs every party.
func (k *Holder) commit(l *lock, reply responder) {
	t := l.transcript
	switch {
	case k.closed:
		reply.refuse(wire.KeyClosed, errClosed)
		return
	case k.byID[t.ID] != nil:
		reply(wire.RunReply{ID: t.ID, Endorsement: k.member.Endorse(dkg.Stored, t.ID)})
		return
	case k.locks[t.ID] != nil:
		l = k.locks[t.ID]
	case k.taken(t):
		reply.refuse(wire.KeyFailed, errors.New("it has committed one of the labels to another transcript"))
		return
	default:
		k.addLock(l)
		// The run's own session stays, to keep other cells expecting its keys.
		rivals := k.rivals(t.Group, t.Labels)
		k.endSessions(func(s *session) bool { return s.transcript != t && slices.Contains(rivals, s) })
	}
	l.fetchAfter = k.host.Now() + certifyWait
	k.endorse(l, reply, dkg.Record{})
}

// endorse says that a lock is stored, but only once it is.
func (k *Holder) endorse(l *lock, reply responder, unfinished dkg.Record) {
	id := l.transcript.ID
	if l.onDisk {
		reply(wire.RunReply{ID: id, Endorsement: k.member.Endorse(dkg.Stored, id), Unfinished: unfinished})
		return
	}
	if len(l.waiters) == 0 {
		k.unwritten = append(k.unwritten, l)
	}
	l.waiters = append(l.waiters, func(err error) {
		if err != nil {
			reply.refuse(wire.KeyFailed, diskError(err))
			return
		}
		k.endorse(l, reply, unfinished)
	})
	k.writeLocks()
}

// certify turns a lock into keys, and answers once they are on disk.
func (k *Holder) certify(m *wire.Certify, reply responder) {
	if r := k.byID[m.ID]; r != nil {
		k.whenSaved(r, reply)
		return
	}
	l := k.locks[m.ID]
	if l == nil {
		reply.refuse(wire.KeyLater, errNoSession)
		return
	}
	keys := l.keys
	l.keys, l.fetchAfter = nil, k.host.Now()+certifyWait
	var got *Recovered
	var err error
	k.host.Work(classOf(&l.transcript.Run), func() {
		if keys == nil {
			got, err = k.vault.Recover(&dkg.Record{Endorsements: m.Stored, Transcript: l.transcript.Bytes})
		} else if err = k.member.Unanimous(dkg.Stored, m.ID, m.Stored); err == nil {
			got = k.vault.pack(l.transcript, m.Stored, keys)
		}
	}, func() {
		if err != nil {
			reply.refuse(wire.KeyFailed, err)
			return
		}
		k.whenSaved(k.install(got), reply)
		k.advance()
	})
}

func (k *Holder) whenSaved(r *run, reply responder) {
	answer := func(err error) {
		if err != nil {
			reply.refuse(wire.KeyFailed, diskError(err))
			return
		}
		reply(wire.RunReply{})
	}
	if r.unsaved == nil {
		answer(nil)
		return
	}
	r.waiters = append(r.waiters, answer)
	if i := slices.Index(k.unsaved, r); i > 0 { // it goes ahead of what was only fetched
		k.unsaved[0], k.unsaved[i] = r, k.unsaved[0]
	}
}
