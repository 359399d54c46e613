package store

import (
	"maps"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// confirmations is the store's knowledge of which runs are confirmed, and of whether it has them all.
type confirmations struct {
	unsettled []*Run                // in the order of the catalog; may still hold some that are settled
	recorded  map[ident.Digest]Rank // confirmed by the log, and not held now
	presumed  map[ident.Digest]bool
	tied      []ident.Digest
	had       int // runs, before this process loaded its keys again
	wholeAt   uint64
	older     bool // there was no such log at the start
	unlogged  bool // and there were keys
	forgetful bool // the log was absent or damaged at the start
	marks     map[Mark]bool
	kept      map[string][]byte // small files, by name
	keptLost  bool              // one of those, or a mark, could not be written again

	unrecorded      []*Run
	beingRecorded   []*Run
	recordedRuns    uint64
	recordedKeys    int  // of those that it holds
	lastRecorded    *Run // of those, in the catalog; or nil
	recordedWholeAt uint64
	begun           bool // the log has a record
	recording       bool
	standingsLost   bool     // the next record must repeat all that the log has said
	ticked          bool     // Open is over, so a migration is recorded whole
	waiters         []func() // for the next record
}

func (o *opening) loadConfirmations() {
	st := o.Store
	l := readStandings(st.Files.confirmed, o.logs, st.root.standings)
	if st.diskBytes += l.bytes; l.err != nil {
		st.host.Log().Warn("part of the log of confirmed keys is unreadable; they will be confirmed again", "err", l.err)
	}
	st.recorded, st.presumed, st.begun = l.confirmed, l.presumed, l.records > 0 || st.root.begun
	st.wholeAt, st.recordedWholeAt, st.older, st.forgetful = l.wholeAt, l.wholeAt, l.absent(), l.absent() || l.err != nil
}

// migrate takes a run that was on this disk at the start. It confirms one that an older release
// left, since that release told clients of all that it held.
func (st *Store) migrate(r *Run) {
	if r.Forgotten = st.forgetful; st.older && r.Revision == 0 {
		st.Confirm(r)
	}
}

// Unlogged reports whether the party started with keys, and with no log of their standings.
func (st *Store) Unlogged() bool { return st.unlogged }

// Older reports whether the party started on the keys of a release that did not record whether it had them all.
// Half a copy of such keys looks the same but for its mark, and so does one of inherited keys.
func (st *Store) Older() bool {
	return st.Unlogged() && !st.revised && !st.Marked(Refilling)
}

// Missing is the number of runs that the party once confirmed, or that this process once held, and that it has neither as keys nor as locks.
func (st *Store) Missing() int { return max(len(st.recorded)-st.Uncertified(), st.had-st.Total()) }

// Uncertified is the number of runs that the party once confirmed, and of which it has only a lock. Peers' word
// can confirm a run before its certificate is on this disk. The lock still holds the labels, and can be finished again.
func (st *Store) Uncertified() (runs int) {
	if len(st.recorded) == 0 {
		return 0
	}
	for id := range st.locks {
		if _, confirmed := st.recorded[id]; confirmed {
			runs++
		}
	}
	return runs
}

// Unsettled returns the runs that are unconfirmed, void or junior, in the order of the catalog.
func (st *Store) Unsettled() []*Run {
	if slices.ContainsFunc(st.unsettled, (*Run).Settled) {
		st.unsettled = slices.DeleteFunc(slices.Clone(st.unsettled), (*Run).Settled)
	}
	return st.unsettled
}

// Confirm gives a run's keys their labels for good, and lets clients be told of them.
func (st *Store) Confirm(r *Run) { st.ConfirmAt(r, 0) }

// ConfirmBehind confirms a run behind its confirmed rivals, if it has any.
func (st *Store) ConfirmBehind(r *Run) { st.ConfirmAt(r, r.due) }

// ConfirmAt confirms a run with a rank, unless it has a better one.
func (st *Store) ConfirmAt(r *Run, rank Rank) {
	if r.Standing() != Confirmed || rank < r.Rank() {
		r.rank.Store(uint32(rank))
		r.stand(Confirmed)
		r.unrecorded, st.unrecorded = true, append(st.unrecorded, r)
		st.settle(r)
		st.record()
	}
}

// MayShow reports whether a client may be told of a run's keys. The rival that a junior one is behind may be among the missing.
func (st *Store) MayShow(r *Run) bool {
	return r.Standing() == Confirmed && (r.Rank() == 0 || len(st.recorded) == 0)
}

// Claim notes that a peer calls a run confirmed. That may be a lie, so it changes no standing.
func (st *Store) Claim(r *Run, by ident.Party, rank Rank) {
	first := !r.Claimed()
	r.Claimants = r.Claimants.With(by)
	r.claimed[by] = rank
	if first && r.Standing() != Confirmed {
		st.reportClashes(r)
	}
}

func (st *Store) reportClashes(r *Run) {
	if clashes := st.decide(r); len(clashes) > 0 {
		st.events.Clashed(clashes)
	}
}

// settle draws the consequences of a run's coming, or of a change in its standing or ballot.
func (st *Store) settle(r *Run) {
	st.version++
	st.reportClashes(r)
	st.release(r)
	for rival := range st.Rivals(r) {
		for _, x := range []*Run{r, rival} {
			if r.Settled() && rival.Settled() && len(st.tied) < wire.MaxFetch && !slices.Contains(st.tied, x.ID) {
				st.tied = append(st.tied, x.ID)
			}
		}
	}
}

// Tied returns confirmed runs that share a label, with neither behind the other. They must not be changed.
func (st *Store) Tied() []ident.Digest { return st.tied }

// WholeAt is the last revision of the manifest under which the party's cell had every key, or zero.
func (st *Store) WholeAt() uint64 {
	if st.Marked(RestoreUnfinished) {
		return 0
	}
	return st.wholeAt
}

// SetWhole raises WholeAt.
func (st *Store) SetWhole(revision uint64) {
	if revision > st.wholeAt {
		st.wholeAt = revision
		st.version++
		st.record()
	}
}

// Recorded reports whether the logs have all that is confirmed, and every ballot and mark.
func (st *Store) Recorded() bool {
	return !st.recording && len(st.unrecorded) == 0 && !st.standingsLost && !st.ballotsLost && !st.rewritingBallots && !st.keptLost
}

// RecordedRuns is the number of runs that the log confirms.
func (st *Store) RecordedRuns() uint64 { return st.recordedRuns }

// RecordedKeys is the number of keys that the party has of those runs.
func (st *Store) RecordedKeys() uint64 { return uint64(max(0, min(st.recordedKeys, st.count))) }

// noteRecorded is for a run that the party holds and the log confirms, once both are so.
func (st *Store) noteRecorded(r *Run) {
	if st.recordedKeys += r.Keys; st.lastRecorded == nil || r.Position > st.lastRecorded.Position {
		st.lastRecorded = r
	}
}

// LastRun is the last in the catalog that the log confirms. It is zero for one of a handover, since a repeat of that gives other IDs.
func (st *Store) LastRun() (id ident.Digest) {
	if r := st.lastRecorded; r != nil && r.Keys > 0 && len(r.Sources) == 0 {
		return r.ID
	}
	return id
}

// HeldRuns counts unconfirmed runs too, which keep their labels, and which a cell that is lost may have confirmed.
func (st *Store) HeldRuns() uint64 {
	runs := uint64(st.Total())
	for _, r := range st.Unsettled() {
		if r.Standing() == Void || r.Dormant() {
			runs--
		}
	}
	return runs
}

// Unrecorded reports whether a key may be confirmed, while the log does not say so yet.
func (st *Store) Unrecorded(key ident.Key) bool {
	if st.Recorded() {
		return false
	}
	if s := st.Cached(key); s != nil {
		return st.RunOf(s).unrecorded
	}
	notInTable := func(r *Run) bool { return r.shares == nil }
	return slices.ContainsFunc(st.unrecorded, notInTable) || slices.ContainsFunc(st.beingRecorded, notInTable)
}

// WhenRecorded calls done once all that is confirmed now has been written to the log, or has failed to be.
func (st *Store) WhenRecorded(done func()) {
	if !st.recording && (len(st.unrecorded) == 0 || !st.mayRecord()) {
		done()
		return
	}
	st.waiters = append(st.waiters, done)
	st.record()
}

// mayRecord leaves what room a full disk has to the transcripts.
func (st *Store) mayRecord() bool {
	migrating := !st.begun && st.Older() && (st.Rebuilding() || !st.Saved())
	return st.ticked && !migrating && st.saveErr == nil
}

// record writes what is new to the log. The claim to have every key waits until the disk has them.
func (st *Store) record() {
	wholeAt := st.recordedWholeAt
	if st.Saved() {
		wholeAt = st.wholeAt
	}
	if st.recordedWholeAt > 0 {
		st.Unmark(FirstStart)
		st.Unmark(Refilling)
	}
	// An empty record would only hide from the next start that the log was lost.
	due := !st.begun && !st.unlogged || st.standingsLost || len(st.unrecorded) > 0 || wholeAt != st.recordedWholeAt
	if st.recording || !st.mayRecord() || !due {
		return
	}
	runs, waiters := st.unrecorded, st.waiters
	st.recording, st.unrecorded, st.waiters = true, nil, nil
	st.beingRecorded = runs
	var x Standings
	var repeat *repetition
	if st.standingsLost {
		x, repeat = st.loggedBeside(nil), st.newRepetition()
	}
	x.WholeAt, x.withdrawn, st.standingsLost = wholeAt, repeat != nil && wholeAt == 0, false
	for _, r := range runs {
		x.Add(r.ID, r.Rank())
	}
	var bytes int
	var err error
	st.UseDisk(func() {
		if repeat != nil {
			err = repeat.write(st.Files)
		}
		if err == nil {
			bytes, err = st.Files.record(x)
		}
	}, func() {
		st.beingRecorded = nil
		if repeat != nil {
			st.repeated(repeat, err)
		}
		if st.recording = false; err != nil {
			st.unrecorded = append(runs, st.unrecorded...)
		} else {
			for _, r := range runs {
				if r.unrecorded = false; !r.logged {
					r.logged = true
					st.recordedRuns++
					st.noteRecorded(r)
				}
			}
			st.begun, st.recordedWholeAt, st.diskBytes = true, wholeAt, st.diskBytes+int64(bytes)
			st.record()
		}
		if !st.recording {
			waiters, st.waiters = append(waiters, st.waiters...), nil
		}
		for _, done := range waiters {
			done()
		}
	})
}

// loggedBeside is what the log says, but for the runs that are leaving RAM or have left it.
func (st *Store) loggedBeside(leaving map[ident.Digest]bool) Standings {
	x := Standings{WholeAt: st.recordedWholeAt}
	for _, r := range st.resident {
		if r.logged && !leaving[r.ID] {
			x.Add(r.ID, r.Rank())
		}
	}
	for _, id := range sortedIDs(st.recorded) {
		x.Add(id, st.recorded[id])
	}
	x.Presumed = slices.DeleteFunc(sortedIDs(st.presumed), func(id ident.Digest) bool { return leaving[id] })
	return x
}

func (st *Store) recordAgain() {
	st.host.Log().Warn("the log of confirmed keys is damaged, and will be written again")
	st.standingsLost = true
	st.record()
}

// repetition confirms again, in the log, the runs that have left RAM.
type repetition struct {
	index    searcher
	release  func()
	indexed  int
	resident map[int]*Run

	bytes  int
	unread error
}

func (st *Store) newRepetition() *repetition {
	x, release := st.pin()
	return &repetition{index: x, release: release, indexed: st.root.Position, resident: maps.Clone(st.byPosition)}
}

// write blocks.
func (p *repetition) write(files *Files) error {
	files.confirmed.endSegment()
	for from := 0; from < p.indexed; from += wire.MaxCatalogPage {
		lots := make([]wire.Lot, min(p.indexed-from, wire.MaxCatalogPage))
		if p.unread = p.index.lots(from, lots); p.unread != nil {
			return p.unread
		}
		var x Standings
		for i, lot := range lots {
			if p.resident[from+i] == nil {
				x.Add(lot.ID, 0)
			}
		}
		bytes, err := files.record(x)
		if err != nil {
			return err
		}
		p.bytes += bytes
	}
	return nil
}

func (st *Store) repeated(p *repetition, err error) {
	_ = st.unread(p.unread)
	st.diskBytes += int64(p.bytes)
	st.standingsLost = st.standingsLost || err != nil
	st.due = st.due || err == nil && p.indexed > 0 // or the next start would miss what the root covers
	p.release()
}
