package keys

import (
	"encoding/hex"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	rebuildsAtOnce = 4
	// errandsAtOnce bounds the jobs that wait for the disk, beside one writer for each rack.
	// The host has few workers for that, and signing needs them too.
	errandsAtOnce = 8
	maxUnsaved    = 128 << 20 // bytes, past which no more is fetched; 60,000 transcripts of one key fit
	saveRetry     = time.Second
	rescrubEvery  = time.Minute // for each file, after the first pass
)

// run is a certified transcript whose shares are in the table.
type run struct {
	wire.CatalogEntry
	position int           // in the catalog
	first    uint32        // position of its first share in the table
	lost     bool          // its file is missing or damaged
	copied   bool          // its twin in the heir has listed it
	unsaved  *files        // kept in RAM until the disk takes it
	waiters  []func(error) // for the next attempt to save it
}

// shelf keeps the runs in RAM and those on disk in step.
type shelf struct {
	runs      []*run // the catalog
	byID      map[ident.Digest]*run
	coming    map[ident.Digest]bool // being fetched, certified or rebuilt
	diskBytes int64

	unsaved      []*run // and not being saved
	unsavedBytes int
	saving       bool
	saveErr      error
	saveAfter    time.Duration

	toRebuild  []ident.Digest // on disk, but not in the share log
	rebuilding int

	scrubbed   int
	scrubbing  bool
	scrubAfter time.Duration

	errands  []errand // waiting
	underway int
}

type errand struct{ job, done func() }

// useDisk runs a job that waits for the disk, in its turn.
func (k *Holder) useDisk(job, done func()) {
	k.errands = append(k.errands, errand{job, done})
	k.runErrands()
}

func (k *Holder) runErrands() {
	for ; len(k.errands) > 0 && k.underway < errandsAtOnce; k.underway++ {
		e := k.errands[0]
		k.errands[0], k.errands = errand{}, k.errands[1:]
		k.host.Work(host.IO, e.job, func() {
			k.underway--
			e.done()
			k.runErrands()
		})
	}
}

func short(id ident.Digest) string { return hex.EncodeToString(id[:8]) }

func (k *Holder) loadShares() {
	segments, err := k.vault.disk.List(shareDir)
	if err != nil {
		k.host.Log().Warn("cannot list the share log", "err", err)
	}
	for _, f := range segments {
		k.diskBytes += f.Size
		data, err := k.vault.disk.Read(shareDir + "/" + f.Name)
		if !readShares(k.vault.box, data, func(s *shareSet) { k.hold(s).lost = true }) || err != nil {
			k.host.Log().Warn("part of the share log is unreadable; transcripts make up for it", "file", f.Name, "err", err)
		}
	}
}

func (k *Holder) loadTranscripts() {
	found, err := k.vault.certified.load()
	if err != nil {
		k.host.Log().Warn("cannot list key transcripts", "err", err)
	}
	k.diskBytes += found.bytes
	for _, id := range found.ids {
		if r := k.byID[id]; r != nil {
			r.lost = false
		} else {
			k.toRebuild, k.coming[id] = append(k.toRebuild, id), true
		}
	}
	if len(found.damaged) > 0 || slices.ContainsFunc(k.runs, func(r *run) bool { return r.lost }) {
		k.host.Log().Warn("a key transcript is damaged, missing or half written; peers will be asked for what is lacking", "files", found.damaged)
	}
}

// hold puts a run's shares in the table, unless they are there.
func (k *Holder) hold(s *shareSet) *run {
	if r := k.byID[s.id]; r != nil {
		return r
	}
	r := &run{CatalogEntry: wire.CatalogEntry{ID: s.id, Keys: len(s.keys)}, position: len(k.runs), first: k.table.size}
	k.runs, k.byID[s.id] = append(k.runs, r), r
	if clashes := k.table.add(r.position, s.group, s.labels, s.keys); clashes > 0 {
		k.host.Log().Error("some labels have two keys, so every party once lost them; both keys sign",
			"group", s.group, "labels", clashes, "transcript", short(s.id))
	}
	k.noteHandover(r, s)
	return r
}

// install makes a run's keys usable at once, and saves it when the disk allows.
func (k *Holder) install(got *Recovered) *run {
	defer clear(got.shares.keys)
	r, files := k.byID[got.shares.id], got.files
	switch {
	case r == nil:
		r = k.hold(&got.shares)
		k.release(got.shares.group, got.shares.labels)
		k.pruneOffers()
	case !r.lost:
		return r
	default:
		files.frame = nil
	}
	r.lost = false
	if r.unsaved == nil {
		r.unsaved, k.unsaved = &files, append(k.unsaved, r)
		k.unsavedBytes += files.size()
		k.save()
	}
	return r
}

// save writes all that waits as one group, unless one is being written.
func (k *Holder) save() {
	if k.saving || len(k.unsaved) == 0 || k.host.Now() < k.saveAfter {
		return
	}
	runs := slices.Clone(k.unsaved[:groupSize(len(k.unsaved), func(i int) int { return k.unsaved[i].unsaved.size() })])
	k.saving, k.unsaved = true, k.unsaved[len(runs):]
	group := make([]*files, len(runs))
	for i, r := range runs {
		group[i] = r.unsaved
	}
	var w written
	var err error
	k.host.Work(host.IO, func() { w, err = k.vault.save(group) }, func() { k.saved(runs, w, err) })
}

func (k *Holder) saved(runs []*run, w written, err error) {
	if err != nil && k.saveErr == nil {
		k.host.Log().Error("cannot write keys to disk; keeping them in memory and trying again", "err", err)
	}
	k.saving, k.saveErr, k.diskBytes = false, err, k.diskBytes+int64(w.bytes)
	for _, r := range runs {
		if w.transcripts { // a log never gives room back, so no retry may repeat them
			k.unsavedBytes -= len(r.unsaved.transcript)
			r.unsaved.transcript = nil
		}
		if err == nil {
			k.unsavedBytes -= r.unsaved.size()
			r.unsaved = nil
			r.wake(nil)
		}
	}
	if err != nil {
		k.unsaved, k.saveAfter = append(runs, k.unsaved...), k.host.Now()+saveRetry
		for _, r := range k.unsaved {
			r.wake(err)
		}
	}
	if k.save(); len(k.sessions) == 0 { // or else their log is about to be needed
		k.sweepLocks()
	}
}

func (r *run) wake(err error) {
	for _, waiter := range r.waiters {
		waiter(err)
	}
	r.waiters = nil
}

// rebuild gets from the party's own transcripts what the share log lacks.
func (k *Holder) rebuild() {
	for len(k.toRebuild) > 0 && k.rebuilding < rebuildsAtOnce {
		id := k.toRebuild[0]
		k.toRebuild = k.toRebuild[1:]
		k.rebuilding++
		var got *Recovered
		var file string
		var err error
		k.host.Work(host.Refill, func() {
			var rec *dkg.Record
			if rec, file, err = k.vault.certified.read(id); err == nil {
				got, err = k.vault.Recover(rec)
			}
		}, func() {
			k.rebuilding--
			delete(k.coming, id)
			if err != nil {
				k.host.Log().Warn("a key transcript is damaged; peers will be asked for it", "err", err)
			} else {
				got.files.transcript, got.files.found = nil, file
				k.install(got)
			}
			k.advance()
		})
	}
}

// readRuns passes done the record of each run, or nil where the disk has lost it.
func (k *Holder) readRuns(runs []*run, done func([]*dkg.Record)) {
	records, errs, inRAM := make([]*dkg.Record, len(runs)), make([]error, len(runs)), make([]entry, len(runs))
	for i, r := range runs {
		if r.unsaved != nil {
			inRAM[i] = r.unsaved.transcript
		}
	}
	k.useDisk(func() {
		for i, r := range runs {
			if inRAM[i] != nil {
				records[i], errs[i] = inRAM[i].record()
			} else {
				records[i], errs[i] = k.vault.Read(r.ID)
			}
		}
	}, func() {
		for i, r := range runs {
			if errs[i] != nil && !r.lost && r.unsaved == nil {
				k.host.Log().Warn("a key transcript is damaged; peers will be asked for it", "err", errs[i])
				r.lost = true
				k.want(r.CatalogEntry)
			}
		}
		done(records)
	})
}

// scrub reads the transcripts in turn, so that damage is mended while peers
// still have good copies. The first pass is brisk and later ones are slow.
func (k *Holder) scrub() {
	if k.scrubbing || len(k.runs) == 0 || k.host.Now() < k.scrubAfter {
		return
	}
	var batch []*run
	for keys := 0; keys < dkg.MaxKeys && len(batch) < wire.MaxFetch && k.scrubbed < len(k.runs); k.scrubbed++ {
		batch, keys = append(batch, k.runs[k.scrubbed]), keys+k.runs[k.scrubbed].Keys
	}
	if k.scrubbed == len(k.runs) || k.scrubAfter > 0 {
		k.scrubbed %= len(k.runs)
		k.scrubAfter = k.host.Now() + rescrubEvery
	}
	k.scrubbing = true
	read := func() { k.readRuns(batch, func([]*dkg.Record) { k.scrubbing = false }) }
	if k.scrubAfter > 0 {
		k.useDisk(k.vault.certified.notice, read)
	} else {
		read()
	}
}
