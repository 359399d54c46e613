package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/transcripts"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// certifyWait is for a coordinator to bring a certificate, before a peer is asked.
	certifyWait = time.Second
	// smallRun is the most keys of a run whose every step a caller waits for.
	smallRun = 100
)

// ErrNoLock answers a certificate for a transcript that the party has not stored.
var ErrNoLock = errors.New("it has given the run up")

// ClassOf keeps the jobs of a small run from queueing behind bulk work.
func ClassOf(run *dkg.Run) host.Class {
	if len(run.Labels) <= smallRun {
		return host.Refill
	}
	return host.Background
}

// Lock is a transcript that the party has stored, and that awaits its certificate. One that
// makes keys holds their labels, and is given up only for a certified one, or because its import is withdrawn.
type Lock struct {
	Transcript *dkg.Transcript
	Checked    []dkg.Endorsement
	Keys       []dkg.Key // nil if they must be decrypted again
	Audited    bool      // this process has put it on the audit record
	Import     uint64    // if not zero, the serial of the last import that has asked for all its keys

	ids        []ident.Key   // of its keys, in order, once they have been needed
	onDisk     bool          // this process has synced it
	waiters    []func(error) // for the write that is under way
	failed     bool          // the last write did
	fetchAfter time.Duration
	since      time.Duration // zero if the start
}

type locking struct {
	locks  map[ident.Digest]*Lock
	locked map[Name]*Lock
	offers []*Lock // those of a handover, oldest first

	unwritten  []*Lock        // and not being written
	writing    bool           // or sweeping
	unreadable []ident.Digest // pending, but unreadable at the start
}

// loadLocks takes the newest first: the older of two that share a label had been given up.
func (o *opening) loadLocks() {
	st := o.Store
	if o.former != nil {
		for _, l := range o.former.locks {
			if o.stillLocked(l.Transcript) {
				st.AddLock(l)
			}
		}
	}
	found, err := st.Files.pending.Load()
	if err != nil {
		st.host.Log().Warn("cannot list unfinished key transcripts", "err", err)
	}
	for _, id := range slices.Backward(found.IDs) {
		var t *dkg.Transcript
		rec, _, err := st.Files.pending.Read(id)
		if err == nil {
			t, err = st.Files.member.Parse(rec.Transcript)
		}
		switch {
		case err != nil:
			st.host.Log().Warn("an unfinished key transcript is unreadable; peers have it if it counts", "err", err)
			st.unreadable = append(st.unreadable, id)
		case o.stillLocked(t):
			st.AddLock(&Lock{Transcript: t, Checked: rec.Endorsements})
		}
	}
	slices.Reverse(st.offers)
}

// stillLocked reports whether a pending transcript awaits its certificate. The runs that it blocks are then in the table.
func (o *opening) stillLocked(t *dkg.Transcript) bool {
	if o.has(t.ID) {
		return false
	}
	v, err := o.LookNow(Query{Names: NamesOf(t.Group, t.Labels), Keys: t.Imported, Sources: t.Sources})
	switch {
	case !o.ok(err):
		return false
	case !t.Makes():
		return !slices.ContainsFunc(t.Sources, func(source ident.Digest) bool { return v.Heir(source).OnDisk() })
	case v.anyHolder(t, func(r *Run) bool { return yields(t, r) }), v.Repeats(t):
		return false
	}
	keys := make([]dkg.Key, len(t.Labels))
	for i, id := range t.Imported {
		keys[i].ID = id
	}
	p, err := o.searcher().precedents(&shareSet{id: t.ID, group: t.Group, labels: t.Labels, keys: keys})
	for _, rival := range p.rivals {
		o.promote(rival)
	}
	return o.ok(err)
}

// LockOf returns the lock on a transcript, or nil.
func (st *Store) LockOf(id ident.Digest) *Lock { return st.locks[id] }

// LockOn returns the lock on a label, or nil.
func (st *Store) LockOn(name Name) *Lock { return st.locked[name] }

// Unfinished is the number of locks.
func (st *Store) Unfinished() int { return len(st.locks) }

// Offers is the number of those that a handover has made.
func (st *Store) Offers() int { return len(st.offers) }

// Locked reports whether any lock may stand for keys that other parties have finished.
func (st *Store) Locked() bool { return st.anyLive(func(*Lock) bool { return true }) }

// LocksDigest is a hash of those locks' IDs, or zero if there are none.
func (st *Store) LocksDigest() (digest ident.Digest) {
	for _, l := range st.MakingLocks() {
		digest = sha256.Sum256(slices.Concat(digest[:], l.Transcript.ID[:]))
	}
	return digest
}

func (st *Store) anyLive(test func(*Lock) bool) bool {
	for _, l := range st.locks {
		if l.Transcript.Makes() && test(l) {
			return true
		}
	}
	return false
}

// Age is how long ago this process first wrote the lock, or else started.
func (l *Lock) Age(now time.Duration) time.Duration { return now - l.since }

// Unwritten returns a lock that holds labels and that the disk has failed to take, or nil.
func (st *Store) Unwritten() *Lock {
	for _, l := range st.MakingLocks() {
		if l.failed {
			return l
		}
	}
	return nil
}

// UnfinishedIn reports whether a lock or an unconfirmed run has labels in a group that passes a test.
func (st *Store) UnfinishedIn(group func(string) bool) bool {
	return st.anyLive(func(l *Lock) bool { return group(l.Transcript.Group) }) ||
		slices.ContainsFunc(st.Unsettled(), func(r *Run) bool { return r.Standing() == Unconfirmed && !r.Dormant() && group(r.Group) })
}

// LocksAny reports whether a lock has one of a query's labels or keys.
func (st *Store) LocksAny(q Query) bool {
	return st.anyLive(func(l *Lock) bool { return slices.ContainsFunc(q.Keys, l.has) }) ||
		slices.ContainsFunc(q.Names, func(name Name) bool { return st.locked[name] != nil })
}

func (l *Lock) has(key ident.Key) bool {
	compare := func(a, b ident.Key) int { return bytes.Compare(a[:], b[:]) }
	if l.ids == nil {
		encoded, err := l.Transcript.Keys()
		if err != nil {
			return true // it cannot tell
		}
		for _, id := range encoded {
			l.ids = append(l.ids, ident.Key(id))
		}
		slices.SortFunc(l.ids, compare)
	}
	_, found := slices.BinarySearchFunc(l.ids, key, compare)
	return found
}

// MakingLocks returns the locks that hold labels, in the order of their IDs.
func (st *Store) MakingLocks() []*Lock {
	locks := slices.DeleteFunc(slices.Collect(maps.Values(st.locks)), func(l *Lock) bool { return !l.Transcript.Makes() })
	slices.SortFunc(locks, func(a, b *Lock) int { return bytes.Compare(a.Transcript.ID[:], b.Transcript.ID[:]) })
	return locks
}

// Expects reports whether a coordinator may be about to bring a transcript's certificate.
func (st *Store) Expects(id ident.Digest) bool {
	l := st.locks[id]
	return l != nil && st.host.Now() < l.fetchAfter
}

// yields reports whether a transcript that awaits its certificate must give way to a run that has one of its labels.
// It need not for one whose ballot is no higher, since it may be confirmed elsewhere itself, nor for one that is void.
func yields(t *dkg.Transcript, to *Run) bool {
	return to.Standing() == Confirmed || to.Standing() == Unconfirmed && to.Ballot.Compare(wire.Ballot{Revision: t.Revision}) > 0
}

// anyHolder reports whether any label of t has a lock, or a key whose run passes a test.
func (v *View) anyHolder(t *dkg.Transcript, test func(*Run) bool) bool {
	return slices.ContainsFunc(t.Labels, func(label string) bool {
		s := v.Named(t.Group, label)
		return v.st.locked[Name{t.Group, label}] != nil || s != nil && test(v.st.RunOf(s))
	})
}

// Repeats reports whether t imports a key whose run it must give way to. Any other such run was stranded in a lost cell,
// since no party had it when they all checked t, and must not block labels that other parties have locked.
func (v *View) Repeats(t *dkg.Transcript) bool {
	return slices.ContainsFunc(t.Imported, func(key ident.Key) bool {
		s := v.Find(key)
		return s != nil && yields(t, v.st.RunOf(s))
	})
}

// AddLock holds a lock in RAM. [Store.Sync] writes it.
func (st *Store) AddLock(l *Lock) {
	st.locks[l.Transcript.ID] = l
	if !l.Transcript.Makes() {
		st.offers = append(st.offers, l)
		return
	}
	for name := range Claims(&l.Transcript.Run) {
		if held := st.locked[name]; held != nil && held != l && !name.isKey() {
			panic("store: a label was committed to a second transcript")
		}
		st.locked[name] = l
	}
}

// GiveUp ends the lock of an import that is withdrawn, unless it is being written or certified.
func (st *Store) GiveUp(l *Lock) {
	if id := l.Transcript.ID; st.locks[id] == l && len(l.waiters) == 0 && !st.Expects(id) {
		st.dropLock(l)
		st.version++
	}
}

func (st *Store) dropLock(l *Lock) {
	clear(l.Keys)
	delete(st.locks, l.Transcript.ID)
	if !l.Transcript.Makes() {
		st.offers = slices.DeleteFunc(st.offers, func(o *Lock) bool { return o == l })
		return
	}
	for name := range Claims(&l.Transcript.Run) {
		if st.locked[name] == l {
			delete(st.locked, name)
		}
	}
}

// PruneOffers forgets the locks of a handover that are of no more use, and all but the newest so many.
func (st *Store) PruneOffers(keep int, superfluous func(*dkg.Transcript) bool) {
	excess := len(st.offers) - keep
	for i, l := range slices.Clone(st.offers) {
		if i < excess || superfluous(l.Transcript) {
			st.dropLock(l)
		}
	}
}

// Blockers returns the locks on a run's labels and keys. Each must be finished before the run is confirmed.
func (st *Store) Blockers(r *Run) (found []*Lock) {
	r.supplanters = slices.DeleteFunc(r.supplanters, func(l *Lock) bool { return st.locks[l.Transcript.ID] != l })
	found = slices.Clone(r.supplanters)
	for i := 0; i < len(r.shares) && len(st.locked) > 0; i++ {
		for _, name := range [...]Name{r.shares[i].Name(), keyName(r.shares[i].id)} {
			if l := st.locked[name]; l != nil && !slices.Contains(found, l) {
				found = append(found, l)
			}
		}
	}
	return found
}

// release ends a run's own lock, and those that must give way to it.
func (st *Store) release(r *Run) {
	if l := st.locks[r.ID]; l != nil {
		st.dropLock(l)
	}
	for _, l := range st.Blockers(r) {
		if yields(l.Transcript, r) {
			st.dropLock(l)
		}
	}
}

// Sync calls done once a lock is on disk, or has failed to get there.
func (st *Store) Sync(l *Lock, done func(error)) {
	if l.fetchAfter = st.host.Now() + certifyWait; l.onDisk {
		done(nil)
		return
	}
	if l.since == 0 {
		l.since = st.host.Now()
	}
	if len(l.waiters) == 0 {
		st.unwritten = append(st.unwritten, l)
	}
	l.waiters = append(l.waiters, done)
	st.writeLocks()
}

// writeLocks writes all that wait as one group, unless one is being written.
func (st *Store) writeLocks() {
	if st.writing || len(st.unwritten) == 0 {
		return
	}
	n := transcripts.GroupSize(len(st.unwritten), func(i int) int { return len(st.unwritten[i].Transcript.Bytes) })
	group := slices.Clone(st.unwritten[:n])
	st.writing, st.unwritten = true, slices.Delete(st.unwritten, 0, n)
	var err error
	st.host.Work(host.IO, func() {
		entries := make([]transcripts.Entry, len(group))
		for i, l := range group {
			entries[i] = transcripts.NewEntry(l.Transcript.ID, &dkg.Record{Endorsements: l.Checked, Transcript: l.Transcript.Bytes})
		}
		_, err = st.Files.pending.Write(st.Files.disk, entries)
	}, func() {
		if st.writing = false; err != nil {
			st.host.Log().Error("cannot write a key transcript; refusing to make keys", "err", err)
			err = diskError(err)
		}
		for _, l := range group {
			waiters := l.waiters
			l.onDisk, l.waiters = err == nil, nil
			l.failed = err != nil
			for _, waiter := range waiters {
				waiter(err)
			}
		}
		st.writeLocks()
	})
}

// awaited reports whether a pending transcript must stay: a lock's does until its certificate is on disk.
func (st *Store) awaited(id ident.Digest) bool {
	r := st.byID[id]
	return st.locks[id] != nil || r != nil && r.unsaved != nil || slices.Contains(st.unreadable, id)
}

// sweepLocks removes the files of pending transcripts that are of no more use.
func (st *Store) sweepLocks() {
	if st.writing {
		return
	}
	idle := st.Files.pending.Idle(st.awaited)
	if len(idle) == 0 {
		return
	}
	var err error
	st.writing = true
	st.host.Work(host.IO, func() { err = st.Files.pending.Sweep(st.Files.disk, idle) }, func() {
		if st.writing = false; err != nil {
			st.host.Log().Warn("cannot remove a superseded key transcript", "err", err)
		}
		st.writeLocks()
	})
}

// Certify turns a lock into keys, and calls done once they are on disk.
func (st *Store) Certify(id ident.Digest, stored []dkg.Endorsement, done func(error)) {
	st.Look(Query{Runs: []ident.Digest{id}}, func(v *View, err error) {
		switch {
		case err != nil:
			done(err)
		case v.Run(id) != nil:
			st.WhenSaved(v.Run(id), done)
		case st.locks[id] == nil:
			done(ErrNoLock)
		default:
			st.certify(st.locks[id], stored, done)
		}
	})
}

func (st *Store) certify(l *Lock, stored []dkg.Endorsement, done func(error)) {
	id := l.Transcript.ID
	keys := l.Keys
	l.Keys, l.fetchAfter = nil, st.host.Now()+certifyWait
	var got *Recovered
	var err error
	st.host.Work(ClassOf(&l.Transcript.Run), func() {
		if keys == nil {
			got, err = st.Files.Recover(&dkg.Record{Endorsements: stored, Transcript: l.Transcript.Bytes})
		} else if err = st.Files.member.Unanimous(dkg.Stored, id, stored); err == nil {
			got = st.Files.pack(l.Transcript, stored, keys)
		}
	}, func() {
		if err != nil {
			done(err)
			return
		}
		st.Install([]*Recovered{got}, func(runs []*Run, err error) {
			if err != nil {
				done(err)
				return
			}
			runs[0].Own = runs[0].Own || keys != nil
			runs[0].Weighed = runs[0].Weighed || runs[0].Origin == Unexamined // its lock has held the room
			runs[0].Examine(l.Transcript, l.Import)
			st.WhenSaved(runs[0], done)
		})
	})
}
