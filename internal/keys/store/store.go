// Package store holds a party's keys, and decides which key a label names (rules 19, 20, 23 and 29).
//
// The truth is in logs, which [Files] writes. Checkpoints copy it into an index on the disk, so that neither memory nor the time
// to start grows with the number of keys (rule 33). RAM has the latest runs, the few that are in dispute, and caches.
// So a step that must know whether the party has something asks [Store.Look].
//
// The files, in a party's data directory:
//
//   - keys/transcripts/*.v2.log (version 2; each transcript 1 to 9): runs of key generation, of an
//     import or of a handover: every party's encrypted shares, and seven signatures. If lost or
//     damaged: fetched from a peer or a backup; a background read finds damage.
//   - keys/pending/*.v2.log (the same versions): runs that await their certificates. If lost or
//     damaged: finished by the others, or made again.
//   - first-start, keys/restored (no version): nothing; they say that the epoch is new, or that a
//     backup was restored, and are deleted once they have served. If lost or damaged: the party waits
//     for the keys.
//   - keys/restore-unfinished (no version): nothing; it says that the last restore failed, and one
//     that succeeds deletes it. If lost or damaged: the party takes its peers' word that no key is
//     missing.
//   - keys/restore-unchecked, keys/restore-unchecked-copy (no version): nothing; they say that a restore here,
//     or where the keys were copied from, had no list of keys, and are deleted once the coordinators show notes
//     from before. If lost or damaged: a label that is newer than the backup may get a second key.
//   - keys/rebuilt (no version): nothing; it says that a party on a new disk has copied keys that are
//     not yet confirmed, and is deleted once they are. If lost or damaged: a listing may leave those
//     keys out until all seven are up.
//   - keys/refilling (no version): nothing; it says that a party on a new disk has copied keys that
//     record no revision, and is deleted once it has every key. If lost or damaged: with keys/confirmed
//     lost too, those keys pass for all.
//   - keys/confirmed/* (version 1 to 4): which runs are confirmed, and the last revision under which
//     the cell had every key. If lost or damaged: confirmed again; with no such directory, keys that
//     record no revision count as confirmed.
//   - keys/shares/* (version 1 to 3): the party's own shares. If lost or damaged: rebuilt from the
//     transcripts.
//   - keys/index/root, *.seg (version 2): the shares and runs, sorted by key, label and run. The root
//     names the segments, and the length of each log that they cover. If lost or damaged: rebuilt
//     from the logs.
//   - keys/ballots/* (version 1): the ballots of stranded runs, each with seven signatures, and since
//     which revision the cell has made keys. If lost or damaged: fetched from a peer or a twin.
//   - keys/passed-over (no version): nothing; it says that the operator has signed to pass over this
//     epoch. If lost or damaged: the handover could end after all.
//   - keys/succession/closed (no version): that the epoch has a successor; IDs of runs then
//     unfinished. If lost or damaged: it may make keys that the successor lacks.
//   - keys/succession/successor (a manifest's version): the successor that a restored backup named. If
//     lost or damaged: the same, unless a peer has it.
package store

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/transcripts"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	rebuildsAtOnce = 4
	// SaveRetry is the pause after a write that failed.
	SaveRetry  = time.Second
	minBacklog = 1 << 20 // bytes that may wait for the disk, whatever the limits
	keyBytes   = 2 << 10 // on the disk, with its pending transcript
)

// Events are what a Store tells its owner. Each is called in a step.
type Events struct {
	Installed func(*Run)      // a run has come since the start
	Lost      func(*Run)      // its file has turned out missing or damaged
	Clashed   func([]Name)    // those labels have two confirmed keys
	Changed   func()          // a job has ended that may let other work go on
	Busy      func() bool     // whether runs are under way, which are about to need the log of locks
	Keeps     func(*Run) bool // whether a run must stay resident
	// Readings returns what a checkpoint is to record, with which some runs cease to be resident.
	Readings func(leaving map[ident.Digest]bool) []Reading
	// Indexed comes just before they do.
	Indexed func(leaving map[ident.Digest]bool)
}

// Store keeps the runs in RAM and those on disk in step. Its own methods are steps.
type Store struct {
	*Table
	Files *Files

	host      host.Host
	events    Events
	limits    Limits
	diskBytes int64
	version   uint64
	cache     shareCache

	unsaved      []*Run // and not being saved
	unsavedBytes int
	saving       bool
	saveErr      error
	saveAfter    time.Duration

	toRebuild  []ident.Digest // on disk, but not in the share log
	rebuilding int
	rebuilds   map[ident.Digest]bool // waiting or under way

	errands, lookups, loads queue

	catalog
	indexing
	scrubber
	confirmations
	balloting
	locking
}

// Tick does the store's upkeep, and should be called a few times a second.
func (st *Store) Tick() {
	if !st.ticked {
		st.warm()
	}
	st.ticked = true
	st.save()
	st.record()
	st.writeBallots()
	st.sweepLocks()
	st.scrub()
	st.rebuild()
	st.reviewResident()
	st.checkpoint()
	st.writeRoot()
	st.merge()
}

// Needs reports whether the party lacks a run, or has lost its file. It is for one that was lacking or resident at some time since [Events.Indexed] last named it.
func (st *Store) Needs(id ident.Digest) bool { r := st.byID[id]; return r == nil || r.lost }

// Rebuilding reports whether the party's own disk is about to yield more runs.
func (st *Store) Rebuilding() bool { return len(st.rebuilds) > 0 || st.broken }

// Rebuilds reports whether it is about to yield this one.
func (st *Store) Rebuilds(id ident.Digest) bool { return st.rebuilds[id] }

// Saved reports whether no run waits for the disk.
func (st *Store) Saved() bool { return st.unsavedBytes == 0 }

// Backlogged reports whether so much waits for the disk that no more should be fetched.
// A party whose disk fails takes more, so that it can sign, in the memory that caches would have had.
func (st *Store) Backlogged() bool {
	unsaved := int64(st.unsavedBytes)
	if st.saveErr != nil || st.indexErr != nil {
		return unsaved+st.Memory() > max(5*st.limits.Recent+st.limits.Pages+st.limits.Shares, minBacklog)
	}
	unindexed := st.cut != nil && max(st.weight, st.memory) > max(3*st.limits.Recent, minBacklog)
	return unindexed || unsaved > max(2*st.limits.Recent, minBacklog)
}

// Err is why the last save failed, or nil.
func (st *Store) Err() error { return st.saveErr }

// OnDisk reports whether a run is synced and not known to be damaged.
func (r *Run) OnDisk() bool { return r != nil && r.unsaved == nil && !r.lost }

// Kept reports whether a run has reached a disk: this one, or if this one fails, that of a peer that confirms it.
func (st *Store) Kept(r *Run) bool { return r.unsaved == nil || st.saveErr != nil && r.Claimed() }

// Bytes is about how much of the disk the keys take.
func (st *Store) Bytes() int64 { return st.diskBytes + st.segments.Bytes() + int64(st.rootBytes) }

// BytesWith is about what they will take once all that the party has stored, and so many more keys, are saved and indexed.
func (st *Store) BytesWith(keys int) int64 {
	for _, l := range st.locks {
		keys += len(l.Transcript.Labels)
	}
	return st.Bytes() + int64(st.unsavedBytes) + st.weight/4*5 + int64(keys)*keyBytes
}

// Version rises whenever a run comes, is saved or changes its standing.
func (st *Store) Version() uint64 { return st.version }

// Short abbreviates an ID for messages.
func Short(id ident.Digest) string { return hex.EncodeToString(id[:8]) }

// recall gives a resident run the standing that the logs record.
func (st *Store) recall(r *Run) {
	rank, confirmed := st.recorded[r.ID]
	delete(st.recorded, r.ID)
	r.Presumed = st.presumed[r.ID]
	r.logged = confirmed
	r.rank.Store(uint32(rank))
	r.standing.Store(uint32(Unconfirmed)) // a run from the index comes as confirmed, whatever it is
	if confirmed {
		r.stand(Confirmed)
	}
	if !r.Settled() {
		st.unsettled = append(st.unsettled, r)
	}
}

// promote puts the shares of a run from the index in the table, unless they are there.
func (st *Store) promote(w wholeRun) {
	if r := st.admit(w.Run); r.shares == nil {
		st.add(r, w.shares)
		st.settle(r)
	}
}

// hold adds to the catalog a run that the party lacks.
func (st *Store) hold(s *shareSet, p precedents) *Run {
	for _, rival := range p.rivals {
		st.promote(rival)
	}
	r := st.admit(&Run{
		CatalogEntry: wire.CatalogEntry{ID: s.id, Keys: len(s.keys)}, Position: st.Total(), Group: s.group, Revision: s.revision,
		Sources: s.sources, Estate: s.estate, HeldBack: s.heldBack,
	})
	if st.recall(r); r.logged {
		st.noteRecorded(r)
	}
	r.Forgotten = r.Position < st.had
	r.fresh = st.add(r, s.sharesAt(r.Position))
	r.weight = runWeight + sharesMemory(r.shares)
	st.recent = append(st.recent, r)
	st.weight += r.weight
	st.count += r.fresh
	st.made += r.made()
	st.revised = st.revised || r.Revision > 0
	st.settle(r)
	return r
}

// Install makes some runs' keys usable, and saves them when the disk allows. It first searches the index for their
// keys and labels, and installs nothing if that fails. With no index, it calls done before it returns.
func (st *Store) Install(all []*Recovered, done func([]*Run, error)) {
	found := make([]precedents, len(all))
	st.search(&st.errands, func(x searcher) (err error) {
		for i := 0; i < len(all) && err == nil; i++ {
			found[i], err = x.precedents(&all[i].shares)
		}
		return err
	}, func(err error) {
		var runs []*Run
		for i, got := range all {
			if err == nil {
				runs = append(runs, st.install(got, found[i]))
			}
			clear(got.shares.keys)
		}
		done(runs, err)
	})
}

func (st *Store) install(got *Recovered, p precedents) *Run {
	if p.same != nil {
		st.admit(p.same)
	}
	r := st.byID[got.shares.id]
	w := got.writes
	fresh := r == nil
	switch {
	case fresh:
		if r = st.hold(&got.shares, p); got.dealt {
			r.Origin = Dealt
		}
	case !r.lost:
		return r
	default:
		w.frame = nil
	}
	st.setLost(r, false)
	if r.unsaved == nil {
		r.unsaved = &w
		st.unsaved = append(st.unsaved, r)
		st.unsavedBytes += w.size()
		st.save()
	}
	if fresh && r.Revision == 0 && st.wholeAt == 0 && !st.unlogged && !st.Marked(Refilling) {
		st.Mark(Refilling, func(err error) { st.marks[Refilling] = err == nil })
	}
	if fresh {
		st.events.Installed(r)
	}
	return r
}

// WhenSaved calls done once the next attempt to save a run has ended, or now if it is saved.
func (st *Store) WhenSaved(r *Run, done func(error)) {
	if r.unsaved == nil {
		done(nil)
		return
	}
	r.waiters = append(r.waiters, done)
	if i := slices.Index(st.unsaved, r); i > 0 { // it goes ahead of what was only fetched
		st.unsaved[0], st.unsaved[i] = r, st.unsaved[0]
	}
}

// save writes all that waits as one group, unless one is being written.
func (st *Store) save() {
	if st.saving || len(st.unsaved) == 0 || st.host.Now() < st.saveAfter {
		return
	}
	runs := slices.Clone(st.unsaved[:transcripts.GroupSize(len(st.unsaved), func(i int) int { return st.unsaved[i].unsaved.size() })])
	st.saving, st.unsaved = true, st.unsaved[len(runs):]
	group := make([]*writes, len(runs))
	for i, r := range runs {
		group[i] = r.unsaved
	}
	var w written
	var err error
	st.host.Work(host.IO, func() { w, err = st.Files.save(group) }, func() { st.saved(runs, w, err) })
}

func (st *Store) saved(runs []*Run, w written, err error) {
	if err != nil {
		err = diskError(err)
	}
	if err != nil && st.saveErr == nil {
		st.host.Log().Error("cannot write keys to disk; keeping them in memory and trying again", "err", err)
	}
	st.saving, st.saveErr, st.diskBytes = false, err, st.diskBytes+int64(w.bytes)
	for _, r := range runs {
		if w.transcripts { // a log never gives room back, so no retry may repeat them
			st.unsavedBytes -= len(r.unsaved.transcript)
			r.unsaved.transcript = nil
		}
		if err == nil {
			st.unsavedBytes -= r.unsaved.size()
			r.unsaved = nil
		}
	}
	if err != nil {
		st.unsaved, st.saveAfter = append(runs, st.unsaved...), st.host.Now()+SaveRetry
		runs = slices.Clone(st.unsaved)
	}
	if st.save(); !st.events.Busy() {
		st.sweepLocks()
	}
	st.version++
	st.checkpoint()
	st.rebuild()
	st.events.Changed()
	for _, r := range runs {
		r.wake(err)
	}
}

// ErrDisk wraps every failure to write.
var ErrDisk = errors.New("it cannot write to its disk")

func diskError(err error) error { return fmt.Errorf("%w: %w", ErrDisk, err) }

func (r *Run) wake(err error) {
	for _, waiter := range r.waiters {
		waiter(err)
	}
	r.waiters = nil
}

// rebuild gets from the party's own transcripts what the share log lacks.
func (st *Store) rebuild() {
	for len(st.toRebuild) > 0 && st.rebuilding < rebuildsAtOnce && !st.Backlogged() && !st.broken {
		id := st.toRebuild[0]
		st.toRebuild = st.toRebuild[1:]
		st.rebuilding++
		var got *Recovered
		var file string
		var err error
		st.host.Work(host.Refill, func() {
			var rec *dkg.Record
			if rec, file, err = st.Files.certified.Read(id); err == nil {
				got, err = st.Files.Recover(rec)
			}
		}, func() {
			if err != nil {
				st.host.Log().Warn("a key transcript is damaged; peers will be asked for it", "err", err)
				st.Files.disk.forget(st.Files.certified.Place(id).File)
				st.rebuilt(id)
				return
			}
			got.writes.transcript = nil
			got.writes.found = file
			st.Install([]*Recovered{got}, func(runs []*Run, err error) {
				if err != nil {
					st.toRebuild = append(st.toRebuild, id)
					st.rebuilding--
					return
				}
				st.migrate(runs[0])
				st.rebuilt(id)
			})
		})
	}
}

func (st *Store) rebuilt(id ident.Digest) {
	st.rebuilding--
	delete(st.rebuilds, id)
	st.rebuild()
	st.events.Changed()
}
