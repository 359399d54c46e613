package store

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/protocol/wire"
)

// start says what Open does about the index. Each is tried if the one before fails.
type start int

const (
	fromCheckpoint start = iota // it reads only what the logs have gained since
	fromLogs                    // it reads them all, and builds the index as it goes
	inRAM                       // the disk does not give back what is written to it
)

// Former is what a process knew before it gave its index up. The host may have put back the logs as well, and a
// party that runs on must not forget by that: coordinators notice a loss of keys only across a restart (rules 31 and 32).
type Former struct {
	runs   int
	locks  []*Lock
	raised map[ident.Digest]wire.SignedBallot
	marks  map[Mark]bool
	kept   map[string][]byte
}

// Former is for opening a broken store again, once it has nothing under way.
func (st *Store) Former() *Former {
	f := &Former{runs: st.Total() + st.Missing(), raised: maps.Clone(st.raised), marks: maps.Clone(st.marks), kept: maps.Clone(st.kept)}
	for _, l := range st.MakingLocks() {
		f.locks = append(f.locks, &Lock{Transcript: l.Transcript, Checked: l.Checked})
	}
	return f
}

var errStandingsLost = errors.New("the log of confirmed keys has lost some of what the index covers")

// opening is a store that is being loaded.
type opening struct {
	*Store
	former *Former // or nil
	logs   *uncovered
	spills bool  // whether it writes segments, to stay within its memory
	failed int64 // the weight of the last one, if that could not be written
	err    error // the first in reading the index
}

// Open loads a party's keys. It blocks, and uses only the host's log. Damage is never fatal: the index is built
// again, and whatever else is missing is fetched again. Of the events, only Clashed is called before it returns.
// former is nil when the process starts.
func Open(h host.Host, files *Files, limits Limits, events Events, former *Former) *Store {
	how := fromCheckpoint
	if former != nil {
		how = fromLogs
	}
	for ; ; how++ {
		st, err := load(h, files, limits, events, former, how)
		if err == nil {
			return st
		}
		h.Log().Warn("the index of keys is of no use, and will be built again", "err", err)
	}
}

// load fails only in reading the index.
func load(h host.Host, files *Files, limits Limits, events Events, former *Former, how start) (*Store, error) {
	st := &Store{
		Table: newTable(), Files: files, host: h, limits: limits, events: events, rebuilds: map[ident.Digest]bool{},
		errands: queue{limit: ErrandsAtOnce}, lookups: queue{limit: LookupsAtOnce, awaited: true}, loads: queue{limit: LookupsAtOnce, awaited: true},
		scrubber:      scrubber{lost: map[*Run]bool{}},
		indexing:      indexing{cohorts: []*cohort{{}}},
		confirmations: confirmations{marks: map[Mark]bool{}, kept: map[string][]byte{}},
		locking:       locking{locks: map[ident.Digest]*Lock{}, locked: map[Name]*Lock{}},
	}
	st.cache.absent = map[ident.Key]bool{}
	st.setResident(nil)
	files.index = newIndex(files.disk, files.box)
	files.index.Cache.Limit = limits.Pages
	clear(files.disk.sizes)
	o := &opening{Store: st, logs: &uncovered{ledger: files.disk}, former: former, spills: how < inRAM}
	if how == fromCheckpoint {
		o.loadRoot()
	}
	for _, stage := range []func(){
		o.sweepIndex, o.loadConfirmations, st.loadMarks, st.loadBallots, o.recollect, o.loadResident, o.loadShares, o.loadTranscripts, o.loadLocks,
		o.findLastRecorded,
	} {
		if o.err == nil {
			stage()
		}
	}
	if o.err != nil {
		return nil, o.err
	}
	st.diskBytes += o.logs.skipped
	st.cold = len(st.segments) > 0
	st.unlogged = st.older && (st.Total() > 0 || st.Rebuilding())
	st.recorded = maps.Collect(maps.All(st.recorded)) // which had room for every run that was read
	st.recordedRuns, st.recordedKeys = uint64(len(st.recorded)+st.Total()), st.count
	for _, r := range st.resident {
		if !r.logged {
			st.recordedRuns--
			st.recordedKeys -= r.Keys
		}
		st.migrate(r)
	}
	return st, nil
}

func (o *opening) findLastRecorded() {
	for at := o.Total() - 1; at >= 0; at-- {
		if r := o.byPosition[at]; r == nil || r.logged {
			last, err := o.RunAt(at)
			if o.ok(err) {
				o.lastRecorded = last
			}
			return
		}
	}
}

func (o *opening) recollect() {
	if o.former == nil {
		return
	}
	o.had = o.former.runs
	o.forgetful = true
	o.marks = maps.Clone(o.former.marks)
	maps.Copy(o.kept, o.former.kept)
	for _, b := range o.former.raised {
		o.ballotsLost = o.ballotsLost || b.Ballot != o.raised[b.Run].Ballot
		o.applyBallot(ballotRecord{raised: b})
	}
}

// ok takes the outcome of reading the index.
func (o *opening) ok(err error) bool {
	if o.err == nil {
		o.err = err
	}
	return o.err == nil
}

func (o *opening) searcher() searcher { return searcher{o.segments} }

func (o *opening) loadRoot() {
	x, size, segments, err := readRoot(o.Files.disk, o.Files.index)
	if size == 0 && errors.Is(err, fs.ErrNotExist) || !o.ok(err) {
		return
	}
	o.root = x
	o.rootBytes = size
	o.segments = segments
	o.bookmark = x.Bookmark
	o.count = x.count
	o.made = x.made
	o.revised = x.revised
	o.logs.covered = x.sizes()
	o.due = o.logs.shrunk(transcriptDir, o.logs.covered)
	o.doubtful = o.due || x.doubtful
	if o.logs.shrunk(confirmedDir, o.logs.covered) { // the runs must be confirmed again, for backups to say so
		o.ok(errStandingsLost)
	}
	// The last record of standings may have reached the disk, and not yet the store, when the checkpoint was made.
	for _, l := range slices.Backward(x.logs) {
		if path.Dir(l.name) == confirmedDir {
			delete(o.logs.covered, l.name)
			break
		}
	}
}

// sweepIndex removes what the checkpoint does not name. That only wastes room, so errors do not matter.
func (o *opening) sweepIndex() {
	d := o.Files.disk
	files, _ := d.List(indexDir)
	for _, f := range files {
		name := indexDir + "/" + f.Name
		named := slices.ContainsFunc(o.segments, func(s *index.Segment) bool { return o.Files.index.File(s.Name) == name })
		if strings.HasSuffix(name, index.Suffix) && !named || name == rootFile && o.rootBytes == 0 {
			_ = d.Remove(name)
		}
	}
}

func (o *opening) loadResident() {
	for _, at := range o.root.resident {
		r, err := o.searcher().runAt(at.position)
		var shares []Share
		if err == nil && at.whole {
			shares, err = o.searcher().shares(at.position)
		}
		if !o.ok(err) {
			return
		}
		o.recall(o.admit(r))
		o.setLost(r, true)
		if at.whole {
			o.promote(wholeRun{r, shares})
		}
	}
	for _, id := range slices.Concat(sortedIDs(o.recorded), sortedIDs(o.presumed)) {
		if o.byID[id] == nil && o.has(id) {
			delete(o.recorded, id)
			delete(o.presumed, id)
		}
	}
}

func (o *opening) has(id ident.Digest) bool {
	r, err := o.searcher().run(id)
	return !o.ok(err) || r != nil || o.byID[id] != nil
}

func (o *opening) loadShares() {
	bytes, err := readShares(o.Files.shares.without(o.has), o.logs, func(s *shareSet) {
		p, err := o.searcher().precedents(s)
		if !o.ok(err) {
			return
		}
		o.setLost(o.hold(s, p), true)
		if o.spills && o.weight >= 2*o.limits.Recent+o.failed+o.failed/4 {
			o.spill()
		}
	})
	o.diskBytes += bytes
	if err != nil {
		o.host.Log().Warn("part of the share log is unreadable; transcripts make up for it", "err", err)
	}
}

// spill moves the recent runs' shares to the index. No root names those segments until the checkpoint that follows the start.
func (o *opening) spill() {
	if !o.due {
		o.host.Log().Info("indexing the keys, which later starts will not have to do")
	}
	o.due = true
	p := o.plan(len(o.recent))
	p.root.readings = o.root.readings
	if err := p.write(o.Files, o.searcher()); err != nil {
		if o.failed == 0 {
			o.host.Log().Error("cannot write the index of keys; keeping them in memory and trying again", "err", err)
		}
		o.failed = o.weight
		return
	}
	o.failed = 0
	o.join(p, func() { o.evict(p) })
	m := &index.Merge{Of: o.segments.Ripe(o.limits.Segment)}
	if len(m.Of) < spillsPerMerge {
		return
	}
	var merged *index.Segment
	var err error
	for merged == nil && err == nil {
		merged, err = m.Step(o.Files.disk)
	}
	if err == nil { // or else it is tried again, and reported, after the start
		o.segments = m.Apply(o.segments, merged)
		_ = o.Files.remove(m.Of)
	}
}

// spillsPerMerge leaves most merging until the party is serving.
const spillsPerMerge = 16

func (o *opening) loadTranscripts() {
	dir := o.Files.certified
	found, err := dir.LoadFrom(o.logs)
	if err != nil {
		o.host.Log().Warn("cannot list key transcripts", "err", err)
	}
	o.diskBytes += found.Bytes
	for _, r := range o.resident {
		if size := o.logs.sizes[r.filed.File]; size > 0 && size == o.logs.covered[r.filed.File] {
			o.setLost(r, !r.filed.Within(size))
		}
	}
	var indexed []ident.Digest
	for _, id := range found.IDs {
		if r := o.byID[id]; r != nil {
			o.setLost(r, false)
			continue
		}
		r, err := o.searcher().run(id)
		switch {
		case !o.ok(err):
			return
		case r == nil:
			o.toRebuild = append(o.toRebuild, id)
			o.rebuilds[id] = true
			if o.older && !o.revised { // the log of shares is not there to say
				o.revised, _ = o.Files.revisedBy(o.Files.Read(id))
			}
		case r.filed != dir.Place(id): // it was lost, and has come back since the checkpoint
			o.admit(r)
		default:
			indexed = append(indexed, id)
		}
	}
	dir.Forget(indexed...)
	if len(found.Damaged) > 0 || len(o.lost) > 0 || o.doubtful {
		o.host.Log().Warn("a key transcript is damaged, missing or half written; peers will be asked for what is lacking", "files", found.Damaged)
	}
}
