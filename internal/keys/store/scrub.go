package store

import (
	"cmp"
	"io/fs"
	"math"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/keys/transcripts"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// RescrubEvery is the pause between checks of the transcripts, after the first pass.
	RescrubEvery = time.Minute
	// NoticeEvery is the least pause between looks for transcripts' files that have gone. Each thousand files add as much again.
	NoticeEvery = time.Second
	// patrolBytes is more of the index than one transcript's keys take.
	patrolBytes = 768 << 10
	// maxLost stops the checks until peers have given some back, since each lost run is resident.
	maxLost = wire.MaxCatalogPage / 2
)

// scrubber finds the transcripts that the disk has lost.
type scrubber struct {
	lost     map[*Run]bool // whose shares the party has, while their transcripts are missing or damaged
	doubtful bool          // a log has been lost, and no pass has ended since

	cold        bool         // see [Store.Cold]
	patrol      index.Patrol // the running job's alone
	scrubbed    int
	scrubbing   bool
	scrubAfter  time.Duration
	noticeAfter time.Duration
}

// Lost is FoundLost, but not zero while there may be more to find.
func (st *Store) Lost() int {
	if st.doubtful {
		return max(st.FoundLost(), 1)
	}
	return st.FoundLost()
}

// FoundLost is the number of transcripts that the disk once had and now lacks, void ones aside, as far as they have been found.
// The party may sign on with their shares, but could not give them to a new disk.
func (st *Store) FoundLost() int {
	lost := st.Missing()
	for r := range st.lost {
		if r.Standing() != Void {
			lost++
		}
	}
	return lost
}

// Lost reports whether the run's transcript is missing or damaged.
func (r *Run) Lost() bool { return r.lost }

func (st *Store) setLost(r *Run, lost bool) {
	r.lost = lost
	if lost {
		st.lost[r] = true
	} else {
		delete(st.lost, r)
	}
}

// placeOf is where a resident run's transcript lies, or zero if it is lost.
func (st *Store) placeOf(r *Run) transcripts.Place {
	if !r.OnDisk() {
		return transcripts.Place{}
	}
	return cmp.Or(st.Files.certified.Place(r.ID), r.filed)
}

// Reading returns a function, for a job, that reads a run's record.
func (st *Store) Reading(r *Run) func() (*dkg.Record, error) {
	if r.unsaved != nil && r.unsaved.transcript != nil {
		return r.unsaved.transcript.Record
	}
	filed := r.filed
	return func() (*dkg.Record, error) {
		rec, _, err := st.Files.certified.Read(r.ID, filed)
		return rec, err
	}
}

// Read passes done the record of each run, or nil where the disk has lost it.
func (st *Store) Read(runs []*Run, done func([]*dkg.Record)) {
	records := make([]*dkg.Record, len(runs))
	errs := make([]error, len(runs))
	var reads []func() (*dkg.Record, error)
	for _, r := range runs {
		reads = append(reads, st.Reading(r))
	}
	_, release := st.pin()
	st.UseDisk(func() {
		for i, read := range reads {
			records[i], errs[i] = read()
		}
	}, func() {
		for i, r := range runs {
			if errs[i] != nil {
				st.lose(r, errs[i])
			}
		}
		done(records)
		release()
	})
}

// lose notes that the disk has failed to give a run's transcript.
func (st *Store) lose(r *Run, why error) {
	r = st.admit(r)
	if !r.lost && r.unsaved == nil {
		st.host.Log().Warn("a key transcript is damaged; peers will be asked for it", "err", why)
		st.setLost(r, true)
		st.events.Lost(r)
	}
}

// LostRuns returns those whose transcripts the party needs again.
func (st *Store) LostRuns() (runs []*Run) {
	for i := 0; len(runs) < len(st.lost); i++ {
		if r := st.resident[i]; r.lost {
			runs = append(runs, r)
		}
	}
	return runs
}

// scrub reads the transcripts in turn, so that damage is mended while peers still have good copies. The
// first pass is brisk, and later ones are slow until they meet a loss. After the loss of a log it does not pause.
func (st *Store) scrub() {
	if st.scrubbing || st.Total() == 0 || st.host.Now() < st.scrubAfter || len(st.lost) >= maxLost || st.broken {
		return
	}
	st.scrubbing = true
	if st.scrubAfter > 0 {
		st.Notice(st.scrubIndex)
	} else {
		st.scrubIndex()
	}
}

func (st *Store) scrubIndex() {
	st.search(&st.errands, func(x searcher) error { return st.patrol.Step(x.Set, patrolBytes) }, func(error) { st.scrubSome() })
}

func (st *Store) scrubSome() {
	from := st.scrubbed
	st.scrubbed = math.MaxInt // until it has read them, unless a loss has it begin again meanwhile
	st.RunsFrom(from, wire.MaxFetch, dkg.MaxKeys, func(batch []*Run, err error) {
		if err != nil {
			st.scrubbed = min(st.scrubbed, from)
			st.scrubbing = false
			return
		}
		known := len(st.lost)
		st.Read(batch, func([]*dkg.Record) {
			st.scrubbed = min(st.scrubbed, from+len(batch))
			st.scrubbing = false
			ended := st.scrubbed == st.Total()
			if ended || st.scrubAfter > 0 {
				st.scrubbed %= st.Total()
				st.scrubAfter = st.host.Now() + RescrubEvery
				st.doubtful = false
			}
			if st.scrubAfter > 0 && len(st.lost) > known {
				st.rescrub()
			}
			if st.doubtful {
				st.scrub()
			}
		})
	})
}

func (st *Store) rescrub() {
	st.scrubbed = 0
	st.scrubAfter = 0
}

// Notice counts as lost the transcripts whose files have gone, and writes again what the other logs
// have lost, unless it has just looked. It then calls done.
func (st *Store) Notice(done func()) {
	kept := st.keptFiles()
	if st.Total()+len(kept) == 0 || st.host.Now() < st.noticeAfter {
		done()
		return
	}
	st.noticeAfter = math.MaxInt64
	d := st.Files.disk
	x, release := st.pin()
	var files int
	var gone []ident.Digest
	var unlocked []ident.Digest
	var logLost, segmentLost, standingsLost, ballotsLost bool
	var rewritten []string
	var unwritten error
	st.UseDisk(func() {
		rewritten, unwritten = writeLost(d, kept)
		files, gone = st.Files.certified.Notice()
		logLost = d.shrunk(transcriptDir, d.snapshot())
		standingsLost = cmp.Or(d.shrunk(confirmedDir, d.snapshot()), st.Files.confirmed.spoiled(d))
		ballotsLost = st.Files.ballots.spoiled(d)
		_, unlocked = st.Files.pending.Notice()
		segments := sizes{}
		for _, s := range x.Set {
			segments[st.Files.index.File(s.Name)] = s.Size
		}
		segmentLost = len(segments) > 0 && d.shrunk(indexDir, segments)
	}, func() {
		st.noticeAfter = st.host.Now() + NoticeEvery*time.Duration(1+files/1000)
		st.wroteLost(rewritten, unwritten)
		for _, id := range gone {
			if r := st.byID[id]; r != nil {
				st.lose(r, fs.ErrNotExist)
			}
		}
		if logLost {
			st.doubtful = true
			st.rescrub()
		}
		if segmentLost {
			_ = st.unread(fs.ErrNotExist)
		}
		if standingsLost {
			st.recordAgain()
		}
		if ballotsLost {
			st.host.Log().Warn("the log of ballots is damaged, and will be written again")
			st.ballotsLost = true
			st.writeBallots()
		}
		for _, id := range unlocked {
			if l := st.locks[id]; l != nil && l.onDisk {
				l.onDisk = false
				st.Sync(l, func(error) {})
			}
		}
		done()
		release()
	})
}
