package store

import (
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/transcripts"
)

const (
	confirmationVersion = 1
	maxConfirmed        = 1 << 16 // runs in one record
)

// confirmation is a record of the log in confirmedDir. Losing one costs only time,
// since the party then confirms those runs again before it speaks of them.
type confirmation struct {
	wholeAt uint64
	runs    []ident.Digest
}

func (x *confirmation) fields(c *codec.Codec) {
	version := confirmationVersion
	codec.Uint(c, &version)
	c.Require(version == confirmationVersion)
	codec.Uint(c, &x.wholeAt)
	codec.List(c, &x.runs, maxConfirmed, func(id *ident.Digest, c *codec.Codec) { c.Fixed(id[:]) })
}

func readConfirmations(log *frames, from transcripts.Source, each func(*confirmation)) (bytes int64, _ error) {
	return log.read(from, func(_ ident.Digest, plain []byte) error {
		var c confirmation
		err := codec.Decode(plain, c.fields)
		if err == nil {
			each(&c)
		}
		return err
	})
}

// Confirm records durably that runs are confirmed, and that the party had every key
// under a revision of the manifest. It returns the bytes written. Calls must take turns.
func (fs *Files) Confirm(wholeAt uint64, runs []ident.Digest) (int, error) {
	var data []byte
	for len(data) == 0 || len(runs) > 0 {
		c := confirmation{wholeAt, runs[:min(len(runs), maxConfirmed)]}
		data, runs = append(data, fs.confirmed.frame(ident.Digest{}, codec.Append(nil, c.fields))...), runs[len(c.runs):]
	}
	return len(data), fs.confirmed.append(fs.disk, data, true)
}

// confirmations is the store's knowledge of which runs are confirmed, and of whether it has them all.
type confirmations struct {
	unconfirmed []*Run                // in the order of the catalog; may still hold some that are confirmed
	recorded    map[ident.Digest]bool // confirmed by the log, and not held now
	wholeAt     uint64
	older       bool // the directory was last used by a release that kept no such log

	unrecorded      []ident.Digest
	recordedWholeAt uint64
	begun           bool // the log has a record
	recording       bool
	ticked          bool     // Open is over, so a migration is recorded whole
	waiters         []func() // for the next record
}

func (st *Store) loadConfirmations() {
	bytes, err := readConfirmations(st.Files.confirmed, st.Files.disk, func(c *confirmation) {
		st.begun, st.wholeAt = true, max(st.wholeAt, c.wholeAt)
		for _, id := range c.runs {
			st.recorded[id] = true
		}
	})
	if st.diskBytes += bytes; err != nil {
		st.host.Log().Warn("part of the log of confirmed keys is unreadable; they will be confirmed again", "err", err)
	}
	st.recordedWholeAt, st.older = st.wholeAt, bytes == 0 && err == nil
}

// migrate confirms a run that an older release left on this disk, since that one told clients of all that it held.
func (st *Store) migrate(r *Run) {
	if st.older && r.Revision == 0 {
		st.Confirm(r)
	}
}

// Older reports whether the party started on the keys of a release that did not record whether it had them all.
func (st *Store) Older() bool {
	return st.older && (len(st.Runs()) > 0 || st.Rebuilding()) && !slices.ContainsFunc(st.Runs(), func(r *Run) bool { return r.Revision > 0 })
}

// Unconfirmed returns the runs that are unconfirmed or void, in the order of the catalog.
func (st *Store) Unconfirmed() []*Run {
	confirmed := func(r *Run) bool { return r.Standing() == Confirmed }
	if slices.ContainsFunc(st.unconfirmed, confirmed) {
		st.unconfirmed = slices.DeleteFunc(slices.Clone(st.unconfirmed), confirmed)
	}
	return st.unconfirmed
}

// Confirm gives a run's keys their labels for good, and lets clients be told of them.
func (st *Store) Confirm(r *Run) {
	if r.Standing() != Confirmed {
		r.stand(Confirmed)
		st.unrecorded = append(st.unrecorded, r.ID)
		st.settle(r)
		st.record()
	}
}

// Claim notes that a peer calls a run confirmed. That may be a lie, so it only lets the run be confirmed in the usual way.
func (st *Store) Claim(r *Run) {
	if r.Standing() != Confirmed && !r.Claimed {
		r.Claimed = true
		r.stand(Unconfirmed)
		st.settle(r)
	}
}

// settle draws the consequences of a run's coming, or of a change in its standing.
func (st *Store) settle(r *Run) {
	st.version++
	if clashes := st.decide(r); len(clashes) > 0 {
		st.events.Clashed(clashes)
	}
	st.release(r)
}

// WholeAt is the last revision of the manifest under which the party's cell had every key, or zero.
func (st *Store) WholeAt() uint64 { return st.wholeAt }

// SetWhole raises WholeAt.
func (st *Store) SetWhole(revision uint64) {
	if revision > st.wholeAt {
		st.wholeAt = revision
		st.version++
	}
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
	if st.recording || !st.mayRecord() || st.begun && len(st.unrecorded) == 0 && wholeAt == st.recordedWholeAt {
		return
	}
	runs, waiters := st.unrecorded, st.waiters
	st.recording, st.unrecorded, st.waiters = true, nil, nil
	var bytes int
	var err error
	st.UseDisk(func() { bytes, err = st.Files.Confirm(wholeAt, runs) }, func() {
		if st.recording = false; err != nil {
			st.unrecorded = append(runs, st.unrecorded...)
		} else {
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
