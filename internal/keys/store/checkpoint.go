package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A checkpoint moves the recent runs from RAM to the index, in these stages:
//
//	cut     note how long the logs are, and how many runs there are; wait until those are saved
//	write   a job makes a segment of them
//	join    searches begin to use that segment, and the root is rewritten
//	evict   once all earlier searches have ended, RAM drops what the segment has
//
// The logs keep everything, so a kill at any stage costs only the time to do it again.

const (
	mergesAtOnce = 2 // so that small segments do not pile up behind a large merge
	mergeRetry   = time.Minute
)

type indexing struct {
	root     root
	segments index.Set
	cohorts  []*cohort // oldest first
	broken   bool

	weight   int64 // of the recent runs
	due      bool  // whatever they weigh
	cut      *cut  // from the first stage to the end of the last
	indexErr error
	cutAfter time.Duration

	merges     []*index.Merge
	mergeAfter time.Duration

	rootBytes   int
	rootStale   bool
	rootWriting bool
	rootAfter   time.Duration
	bookmark    wire.Bookmark // of the root on the disk
	retired     index.Set     // merged away and read no more; the root on the disk may still name them
}

type cut struct {
	runs    int // of the recent ones
	logs    sizes
	writing bool
}

// plan is a checkpoint that is being written.
type plan struct {
	root    root
	added   []wholeRun
	placed  []runRow
	counts  map[string]int // of the added keys, by group
	leaving map[ident.Digest]bool
	segment *index.Segment // nil if there is no new row
}

// Bookmark is the part of the catalog that a restart will not change.
func (st *Store) Bookmark() wire.Bookmark { return st.bookmark }

// Readings returns those of the last checkpoint.
func (st *Store) Readings() []Reading { return st.root.readings }

// Checkpoint has one made soon.
func (st *Store) Checkpoint() { st.due = true }

// tangled reports whether a run's shares must stay in the table, beside those that it shares a label or a key with.
func (st *Store) tangled(r *Run) bool {
	return r.Contested() || r.blocked
}

// markBlocked notes which runs have a label or a key that is locked.
func (st *Store) markBlocked() {
	for _, r := range st.whole {
		r.blocked = false
	}
	for name := range st.locked {
		_, s := st.probeLabel(name)
		if name.isKey() {
			s = st.find(ident.Key([]byte(name.Label)))
		}
		if s != nil {
			s.run.blocked = true
		}
	}
}

// finished reports whether there is no more to know of a run than that it is confirmed, and on the disk.
func (st *Store) finished(r *Run) bool {
	recorded := r.logged && !r.unrecorded && !r.raising
	return st.ticked && r.Settled() && recorded && r.OnDisk() && r.Keys > 0 && !st.tangled(r) && !st.events.Keeps(r)
}

// reviewResident makes a checkpoint due if enough runs have finished since they were put in the index.
func (st *Store) reviewResident() {
	if len(st.resident) == len(st.recent) || st.cut != nil {
		return
	}
	var weight int64
	for _, r := range st.resident {
		if r.Position < st.root.Position && st.finished(r) {
			weight += runWeight
		}
	}
	st.due = st.due || weight > 0 && weight+st.weight >= st.limits.Recent
}

// checkpoint takes the next of the first two stages, if it can.
func (st *Store) checkpoint() {
	if st.cut == nil && (st.due || st.weight >= st.limits.Recent) && st.host.Now() >= st.cutAfter && !st.broken {
		st.cut = &cut{runs: len(st.recent), logs: st.Files.disk.snapshot()}
		for id := range st.rebuilds {
			delete(st.cut.logs, st.Files.certified.Place(id).File)
		}
	}
	c := st.cut
	if c == nil || c.writing || slices.ContainsFunc(st.recent[:c.runs], func(r *Run) bool { return r.unsaved != nil }) {
		return
	}
	c.writing = true
	p := st.plan(c.runs)
	st.cover(p, c.logs)
	var err error
	x, release := st.pin()
	st.host.Work(host.IO, func() { err = p.write(st.Files, x) }, func() {
		release()
		if errors.Is(err, ErrUnread) {
			_ = st.unread(err)
		}
		if err != nil && st.indexErr == nil {
			st.host.Log().Error("cannot write the index of keys; keeping them in memory and trying again", "err", err)
		}
		st.indexErr = err
		if err != nil {
			st.cut = nil
			st.cutAfter = st.host.Now() + 10*SaveRetry
			return
		}
		st.due = false
		st.rootStale = true
		st.join(p, func() {
			st.events.Indexed(p.leaving)
			st.evict(p)
			st.cut = nil
			st.checkpoint()
			st.rebuild()
			st.events.Changed()
		})
		st.writeRoot()
		st.merge()
	})
}

// plan is for a checkpoint after so many of the recent runs.
func (st *Store) plan(runs int) *plan {
	was := &st.root
	p := &plan{leaving: map[ident.Digest]bool{}, counts: countByGroup(st.recent[:runs])}
	p.root = root{serial: was.serial + 1, Bookmark: was.Bookmark, count: was.count, made: was.made, revised: st.revised}
	for _, r := range st.recent[:runs] {
		p.added = append(p.added, wholeRun{r, r.shares})
		p.root.Position++
		p.root.Chain = sha256.Sum256(append(p.root.Chain[:], r.ID[:]...))
		p.root.count += r.fresh
		p.root.made += r.made()
	}
	st.markBlocked()
	for _, r := range st.resident {
		if r.Position >= p.root.Position {
			continue
		}
		if place := st.placeOf(r); place != r.filed || r.Position >= was.Position {
			p.placed = append(p.placed, runRow{r, place})
		}
		if st.finished(r) {
			p.leaving[r.ID] = true
		} else {
			p.root.resident = append(p.root.resident, residence{r.Position, st.tangled(r)})
		}
	}
	slices.SortFunc(p.root.resident, func(a, b residence) int { return cmp.Compare(a.position, b.position) })
	return p
}

// cover puts in a checkpoint all else that a start would learn from some logs.
func (st *Store) cover(p *plan, logs sizes) {
	x := &p.root
	for _, name := range slices.Sorted(maps.Keys(logs)) {
		x.logs = append(x.logs, logSize{name, logs[name]})
	}
	x.standings = st.loggedBeside(p.leaving)
	x.begun = st.begun
	x.doubtful = st.doubtful
	x.readings = st.events.Readings(p.leaving)
}

// write blocks.
func (p *plan) write(files *Files, x searcher) (err error) {
	b := index.NewBatch(p.root.serial)
	for _, row := range p.placed {
		b.Add(withID(rowRun, row.ID), codec.Append(nil, row.fields))
	}
	for _, group := range slices.Sorted(maps.Keys(p.counts)) {
		count, err := x.countIn(group)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnread, err)
		}
		b.Add(groupKey(group), binary.BigEndian.AppendUint64(nil, uint64(count+p.counts[group])))
	}
	for _, r := range p.added {
		addRows(b, r.Run, r.shares)
	}
	if b.Len() > 0 {
		b.Add(atPosition(rowChain, p.root.Position), p.root.Chain[:])
		p.segment, err = files.index.Write(files.disk, b)
	}
	return err
}

// join calls then once RAM may drop what a checkpoint has written.
func (st *Store) join(p *plan, then func()) {
	st.root = p.root
	st.recent = slices.Clone(st.recent[len(p.added):])
	for _, r := range p.added {
		st.weight -= r.weight
	}
	for _, row := range p.placed {
		row.filed = row.place
	}
	segments := slices.Clip(st.segments)
	if p.segment != nil {
		segments = append(segments, p.segment)
	}
	st.replaceSegments(segments, then)
}

// evict keeps any run that has met a rival or lost its transcript since the plan. A start would find that out again.
func (st *Store) evict(p *plan) {
	st.markBlocked()
	maps.DeleteFunc(st.cache.absent, func(id ident.Key, _ bool) bool { return st.find(id) != nil })
	st.retain(func(r *Run) bool { return r.Position >= st.root.Position || st.tangled(r) })
	if len(p.leaving) == 0 {
		return
	}
	var staying []*Run
	var gone []ident.Digest
	for _, r := range st.resident {
		if p.leaving[r.ID] && st.finished(r) && st.placeOf(r) == r.filed {
			gone = append(gone, r.ID)
			delete(st.presumed, r.ID)
		} else {
			staying = append(staying, r)
		}
	}
	st.setResident(staying)
	st.Files.certified.Forget(gone...)
}

// writeRoot brings the one on the disk up to date, and then removes the segments that it no longer names.
func (st *Store) writeRoot() {
	if st.rootWriting || !st.rootStale && len(st.retired) == 0 || st.host.Now() < st.rootAfter {
		return
	}
	x := st.root
	x.segments = nil
	for _, s := range st.segments {
		x.segments = append(x.segments, s.Ref)
	}
	retired := st.retired
	st.retired = nil
	st.rootStale = false
	st.rootWriting = true
	files := st.Files
	var sealed []byte
	var err error
	st.host.Work(host.IO, func() {
		sealed = files.box.Seal(nil, rootFile, nil, codec.Append(nil, x.fields))
		err = files.disk.Replace(rootFile, sealed)
		if err == nil {
			err = files.remove(retired)
		}
	}, func() {
		st.rootWriting = false
		if err != nil {
			st.host.Log().Warn("cannot write the root of the index of keys; the next start may be slow", "err", err)
			st.retired = append(st.retired, retired...)
			st.rootStale = true
			st.rootAfter = st.host.Now() + 10*SaveRetry
			return
		}
		st.rootBytes = len(sealed)
		if x.Position > st.bookmark.Position+wire.MaxCatalogPage { // peers hear of a smaller step with the next run
			st.version++
		}
		st.bookmark = x.Bookmark
		st.writeRoot()
	})
}

func (fs *Files) remove(segments index.Set) (err error) {
	for _, s := range segments {
		fs.index.Cache.Forget(s)
		err = cmp.Or(fs.disk.Remove(fs.index.File(s.Name)), err)
	}
	return err
}

// merge begins one among the segments that are newer than any being merged, if they are ripe.
func (st *Store) merge() {
	if len(st.merges) == mergesAtOnce || st.host.Now() < st.mergeAfter || st.due || st.broken {
		return
	}
	idle := st.segments
	if len(st.merges) > 0 {
		busy := st.merges[len(st.merges)-1].Of
		idle = idle[slices.Index(idle, busy[0])+len(busy):]
	}
	if ripe := idle.Ripe(st.limits.Segment); ripe != nil {
		m := &index.Merge{Of: ripe}
		st.merges = append(st.merges, m)
		st.stepMerge(m)
	}
}

func (st *Store) stepMerge(m *index.Merge) {
	var merged *index.Segment
	var err error
	st.host.Work(host.IO, func() { merged, err = m.Step(st.Files.disk) }, func() {
		if err == nil && merged == nil && !st.broken {
			st.stepMerge(m)
			return
		}
		st.merges = slices.DeleteFunc(st.merges, func(other *index.Merge) bool { return other == m })
		if err != nil {
			st.host.Log().Warn("cannot merge the index of keys; finding one may be slow", "err", st.unread(err))
			st.mergeAfter = st.host.Now() + mergeRetry
		}
		if merged != nil {
			st.replaceSegments(m.Apply(st.segments, merged), func() {
				st.retired = append(st.retired, m.Of...)
				st.writeRoot()
			})
			st.merge()
		}
	})
}
