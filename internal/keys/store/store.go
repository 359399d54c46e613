// Package store holds a party's keys: its shares in a [Table] that jobs may read, their
// transcripts in [Files], and a [Store] that keeps the two in step and decides which key
// a label names (rules 19, 20, 23 and 29).
package store

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math"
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
	// ErrandsAtOnce bounds the jobs that wait for the disk, beside one writer for each directory.
	// The host has few workers for that, and signing needs them too.
	ErrandsAtOnce = 8
	maxUnsaved    = 128 << 20 // bytes, past which no more is fetched; 60,000 transcripts of one key fit
	// SaveRetry is the pause after a write that failed.
	SaveRetry = time.Second
	// RescrubEvery is the pause between checks of the transcripts, after the first pass.
	RescrubEvery = time.Minute
	// NoticeEvery is the least pause between looks for transcripts' files that have gone. Each thousand files add as much again.
	NoticeEvery = time.Second
)

// Events are what a Store tells its owner. Each is called in a step.
type Events struct {
	Installed func(*Run)   // a run has come since the start
	Lost      func(*Run)   // its file has turned out missing or damaged
	Clashed   func([]Name) // those labels have two confirmed keys
	Changed   func()       // a job has ended that may let other work go on
	Busy      func() bool  // whether runs are under way, which are about to need the log of locks
}

// Store keeps the runs in RAM and those on disk in step. Its own methods are steps.
type Store struct {
	*Table
	Files *Files

	host      host.Host
	events    Events
	byID      map[ident.Digest]*Run
	diskBytes int64
	version   uint64
	lost      map[*Run]bool // held in memory, while their transcripts are missing or damaged

	unsaved      []*Run // and not being saved
	unsavedBytes int
	saving       bool
	saveErr      error
	saveAfter    time.Duration

	toRebuild  []ident.Digest // on disk, but not in the share log
	rebuilding int
	rebuilds   map[ident.Digest]bool // waiting or under way

	scrubbed    int
	scrubbing   bool
	scrubAfter  time.Duration
	noticeAfter time.Duration

	errands  []errand // waiting
	underway int

	confirmations
	balloting
	locking
}

// Open loads a party's keys. It blocks. Damage is never fatal: whatever is missing is fetched again.
// Of the events, only Clashed is called before it returns.
func Open(h host.Host, files *Files, events Events) *Store {
	st := &Store{
		Table: newTable(), Files: files, host: h, events: events, byID: map[ident.Digest]*Run{}, rebuilds: map[ident.Digest]bool{},
		lost:          map[*Run]bool{},
		confirmations: confirmations{marks: map[Mark]bool{}},
		locking:       locking{locks: map[ident.Digest]*Lock{}, locked: map[Name]*Lock{}},
	}
	st.loadConfirmations()
	st.loadMarks()
	st.loadBallots()
	st.loadShares()
	st.loadTranscripts()
	st.loadLocks()
	for _, r := range st.Runs() {
		st.migrate(r)
	}
	return st
}

// Tick does the store's upkeep, and should be called a few times a second.
func (st *Store) Tick() {
	st.ticked = true
	st.save()
	st.record()
	st.sweepLocks()
	st.scrub()
	st.rebuild()
}

// Run returns the run with an ID, or nil.
func (st *Store) Run(id ident.Digest) *Run { return st.byID[id] }

// Needs reports whether the party lacks a run, or has lost its file.
func (st *Store) Needs(id ident.Digest) bool { r := st.byID[id]; return r == nil || r.lost }

// Lost is the number of transcripts that the disk once had and now lacks, void ones aside.
// The party may sign on with their shares, but could not give them to a new disk.
func (st *Store) Lost() int {
	lost := st.Missing()
	for r := range st.lost {
		if r.Standing() != Void {
			lost++
		}
	}
	return lost
}

func (st *Store) setLost(r *Run, lost bool) {
	if r.lost = lost; lost {
		st.lost[r] = true
	} else {
		delete(st.lost, r)
	}
}

// Rebuilding reports whether the party's own disk is about to yield more runs.
func (st *Store) Rebuilding() bool { return len(st.rebuilds) > 0 }

// Rebuilds reports whether it is about to yield this one.
func (st *Store) Rebuilds(id ident.Digest) bool { return st.rebuilds[id] }

// Saved reports whether no run waits for the disk.
func (st *Store) Saved() bool { return st.unsavedBytes == 0 }

// Backlogged reports whether so much waits for a working disk that no more should be fetched.
func (st *Store) Backlogged() bool { return st.unsavedBytes > maxUnsaved && st.saveErr == nil }

// Err is why the last save failed, or nil.
func (st *Store) Err() error { return st.saveErr }

// OnDisk reports whether a run is synced and not known to be damaged.
func (r *Run) OnDisk() bool { return r != nil && r.unsaved == nil && !r.lost }

// Kept reports whether a run has reached a disk: this one, or if this one fails, that of a peer that confirms it.
func (st *Store) Kept(r *Run) bool { return r.unsaved == nil || st.saveErr != nil && r.Claimed() }

// Bytes is about how much of the disk the keys take.
func (st *Store) Bytes() int64 { return st.diskBytes }

// Version rises whenever a run comes, is saved or changes its standing.
func (st *Store) Version() uint64 { return st.version }

type errand struct{ job, done func() }

// UseDisk runs a job that waits for the disk, in its turn.
func (st *Store) UseDisk(job, done func()) {
	st.errands = append(st.errands, errand{job, done})
	st.runErrands()
}

func (st *Store) runErrands() {
	for ; len(st.errands) > 0 && st.underway < ErrandsAtOnce; st.underway++ {
		e := st.errands[0]
		st.errands[0], st.errands = errand{}, st.errands[1:]
		st.host.Work(host.IO, e.job, func() {
			st.underway--
			e.done()
			st.runErrands()
		})
	}
}

// Short abbreviates an ID for messages.
func Short(id ident.Digest) string { return hex.EncodeToString(id[:8]) }

func (st *Store) loadShares() {
	bytes, err := readShares(st.Files.shares, st.Files.disk, func(s *shareSet) { st.setLost(st.hold(s), true) })
	if st.diskBytes += bytes; err != nil {
		st.host.Log().Warn("part of the share log is unreadable; transcripts make up for it", "err", err)
	}
}

func (st *Store) loadTranscripts() {
	found, err := st.Files.certified.Load()
	if err != nil {
		st.host.Log().Warn("cannot list key transcripts", "err", err)
	}
	st.diskBytes += found.Bytes
	for _, id := range found.IDs {
		if r := st.byID[id]; r != nil {
			st.setLost(r, false)
		} else {
			st.toRebuild, st.rebuilds[id] = append(st.toRebuild, id), true
		}
	}
	if len(found.Damaged) > 0 || len(st.lost) > 0 {
		st.host.Log().Warn("a key transcript is damaged, missing or half written; peers will be asked for what is lacking", "files", found.Damaged)
	}
}

// hold puts a run's shares in the table, unless they are there.
func (st *Store) hold(s *shareSet) *Run {
	if r := st.byID[s.id]; r != nil {
		return r
	}
	r := &Run{
		CatalogEntry: wire.CatalogEntry{ID: s.id, Keys: len(s.keys)}, Revision: s.revision,
		Sources: s.sources, Estate: s.estate, HeldBack: s.heldBack, Presumed: st.presumed[s.id],
	}
	r.Ballot = wire.Ballot{Revision: s.revision}
	if b, ok := st.raised[r.ID]; ok {
		r.Ballot = b.Ballot
	}
	r.stand(Unconfirmed)
	if rank, ok := st.recorded[r.ID]; ok {
		r.rank.Store(uint32(rank))
		r.stand(Confirmed)
		r.logged = true
		delete(st.recorded, r.ID)
	}
	if !r.Settled() {
		st.unsettled = append(st.unsettled, r)
	}
	st.byID[s.id] = r
	st.add(r, s.group, s.labels, s.keys)
	st.settle(r)
	return r
}

// Install makes a run's keys usable at once, and saves it when the disk allows.
func (st *Store) Install(got *Recovered) *Run {
	defer clear(got.shares.keys)
	r, w := st.byID[got.shares.id], got.writes
	fresh := r == nil
	switch {
	case fresh:
		r = st.hold(&got.shares)
	case !r.lost:
		return r
	default:
		w.frame = nil
	}
	st.setLost(r, false)
	if r.unsaved == nil {
		r.unsaved, st.unsaved = &w, append(st.unsaved, r)
		st.unsavedBytes += w.size()
		st.save()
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
	for len(st.toRebuild) > 0 && st.rebuilding < rebuildsAtOnce {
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
			st.rebuilding--
			delete(st.rebuilds, id)
			if err != nil {
				st.host.Log().Warn("a key transcript is damaged; peers will be asked for it", "err", err)
			} else {
				got.writes.transcript, got.writes.found = nil, file
				st.migrate(st.Install(got))
			}
			st.rebuild()
			st.events.Changed()
		})
	}
}

// Read passes done the record of each run, or nil where the disk has lost it.
func (st *Store) Read(runs []*Run, done func([]*dkg.Record)) {
	records, errs, inRAM := make([]*dkg.Record, len(runs)), make([]error, len(runs)), make([]transcripts.Entry, len(runs))
	for i, r := range runs {
		if r.unsaved != nil {
			inRAM[i] = r.unsaved.transcript
		}
	}
	st.UseDisk(func() {
		for i, r := range runs {
			if inRAM[i] != nil {
				records[i], errs[i] = inRAM[i].Record()
			} else {
				records[i], errs[i] = st.Files.Read(r.ID)
			}
		}
	}, func() {
		for i, r := range runs {
			if errs[i] != nil {
				st.lose(r, errs[i])
			}
		}
		done(records)
	})
}

// lose notes that the disk has failed to give a run's transcript.
func (st *Store) lose(r *Run, why error) {
	if !r.lost && r.unsaved == nil {
		st.host.Log().Warn("a key transcript is damaged; peers will be asked for it", "err", why)
		st.setLost(r, true)
		st.events.Lost(r)
	}
}

// scrub reads the transcripts in turn, so that damage is mended while peers
// still have good copies. The first pass is brisk, and later ones are slow until they meet a loss.
func (st *Store) scrub() {
	if st.scrubbing || len(st.Runs()) == 0 || st.host.Now() < st.scrubAfter {
		return
	}
	var batch []*Run
	for keys := 0; keys < dkg.MaxKeys && len(batch) < wire.MaxFetch && st.scrubbed < len(st.Runs()); st.scrubbed++ {
		batch, keys = append(batch, st.Runs()[st.scrubbed]), keys+st.Runs()[st.scrubbed].Keys
	}
	if st.scrubbed == len(st.Runs()) || st.scrubAfter > 0 {
		st.scrubbed %= len(st.Runs())
		st.scrubAfter = st.host.Now() + RescrubEvery
	}
	st.scrubbing = true
	slow := st.scrubAfter > 0
	read := func() {
		known := len(st.lost)
		st.Read(batch, func([]*dkg.Record) {
			if st.scrubbing = false; slow && len(st.lost) > known {
				st.scrubbed, st.scrubAfter = 0, 0
			}
		})
	}
	if slow {
		st.Notice(read)
	} else {
		read()
	}
}

// Notice counts as lost the transcripts whose files have gone, unless it has just looked, and then calls done.
func (st *Store) Notice(done func()) {
	if len(st.Runs()) == 0 || st.host.Now() < st.noticeAfter {
		done()
		return
	}
	st.noticeAfter = math.MaxInt64
	var files int
	var gone []ident.Digest
	st.UseDisk(func() { files, gone = st.Files.certified.Notice() }, func() {
		st.noticeAfter = st.host.Now() + NoticeEvery*time.Duration(1+files/1000)
		for _, id := range gone {
			if r := st.byID[id]; r != nil {
				st.lose(r, fs.ErrNotExist)
			}
		}
		done()
	})
}
