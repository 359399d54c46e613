package keys

import (
	"encoding/hex"
	"slices"
	"time"

	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	rebuildsAtOnce = 4
	saveBatch      = 16
	savesAtOnce    = 16        // jobs, whose syncs the file system merges
	maxUnsaved     = 128 << 20 // bytes, past which no more is fetched; 60,000 transcripts of one key fit
	saveRetry      = time.Second
	rescrubEvery   = time.Minute // for each file, after the first pass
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
	saving       int
	saveErr      error
	saveAfter    time.Duration

	toRebuild  []ident.Digest // on disk, but not in the share log
	rebuilding int

	scrubbed   int
	scrubbing  bool
	scrubAfter time.Duration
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
		if !k.vault.readShares(data, func(s *shareSet) { k.hold(s).lost = true }) || err != nil {
			k.host.Log().Warn("part of the share log is unreadable; transcripts make up for it", "file", f.Name, "err", err)
		}
	}
}

func (k *Holder) loadTranscripts() {
	ids, size, err := k.vault.list(transcriptDir)
	if err != nil {
		k.host.Log().Warn("cannot list key transcripts", "err", err)
	}
	k.diskBytes += size
	for _, id := range ids {
		if r := k.byID[id]; r != nil {
			r.lost = false
		} else {
			k.toRebuild, k.coming[id] = append(k.toRebuild, id), true
		}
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
		k.release(got.shares.id, got.shares.group, got.shares.labels)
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

func (k *Holder) save() {
	for k.saving < savesAtOnce && len(k.unsaved) > 0 && k.host.Now() >= k.saveAfter && (k.saveErr == nil || k.saving == 0) {
		k.saving++
		runs := slices.Clone(k.unsaved[:min(saveBatch, len(k.unsaved))])
		k.unsaved = k.unsaved[len(runs):]
		var batch []*files
		for _, r := range runs {
			batch = append(batch, r.unsaved)
		}
		var saved int
		var err error
		k.host.Work(host.IO, func() {
			for ; saved < len(batch); saved++ {
				if err = k.vault.save(*batch[saved]); err != nil {
					return
				}
			}
		}, func() { k.saved(runs[:saved], runs[saved:], err) })
	}
}

func (k *Holder) saved(done, failed []*run, err error) {
	for _, r := range done {
		k.diskBytes += int64(r.unsaved.size())
		k.unsavedBytes -= r.unsaved.size()
		r.unsaved = nil
		r.wake(nil)
	}
	if err != nil {
		if k.saveErr == nil {
			k.host.Log().Error("cannot write keys to disk; keeping them in memory and trying again", "err", err)
		}
		k.unsaved, k.saveAfter = append(failed, k.unsaved...), k.host.Now()+saveRetry
		for _, r := range k.unsaved {
			r.wake(err)
		}
	}
	k.saving, k.saveErr = k.saving-1, err
	k.save()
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
		var err error
		k.host.Work(host.Refill, func() {
			var rec *dkg.Record
			if rec, err = k.vault.Read(id); err == nil {
				got, err = k.vault.Recover(rec)
			}
		}, func() {
			k.rebuilding--
			delete(k.coming, id)
			if err != nil {
				k.host.Log().Warn("a key transcript is damaged; peers will be asked for it", "err", err)
			} else {
				got.files.transcript = nil
				k.install(got)
			}
			k.advance()
		})
	}
}

// readRuns passes done the record of each run, or nil where the disk has lost it.
func (k *Holder) readRuns(runs []*run, done func([]*dkg.Record)) {
	records, errs, inRAM := make([]*dkg.Record, len(runs)), make([]error, len(runs)), make([][]byte, len(runs))
	for i, r := range runs {
		if r.unsaved != nil {
			inRAM[i] = r.unsaved.transcript
		}
	}
	k.host.Work(host.IO, func() {
		for i, r := range runs {
			if inRAM[i] != nil {
				records[i], errs[i] = openRecord(k.vault.box, transcriptDir, r.ID, inRAM[i])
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
	k.readRuns(batch, func([]*dkg.Record) { k.scrubbing = false })
}
