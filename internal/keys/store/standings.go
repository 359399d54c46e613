package store

import (
	"iter"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/transcripts"
)

const (
	standingsVersion = 1
	presumedVersion  = 2       // adds Presumed
	juniorVersion    = 3       // adds Junior
	withdrawnVersion = 4       // adds withdrawn
	maxStandings     = 1 << 16 // runs of each kind in one record
)

// Standings is a record of the log in confirmedDir. Losing one that lists runs costs only time,
// since the party then confirms those runs again before it speaks of them.
type Standings struct {
	WholeAt   uint64 // a revision of the manifest under which the party had every key
	Confirmed []ident.Digest
	Presumed  []ident.Digest // restored from a backup that does not say whether they were confirmed
	Junior    []Junior

	withdrawn bool // the WholeAt of earlier records no longer holds
}

// Junior is a confirmed run whose rank is above zero.
type Junior struct {
	ID   ident.Digest
	Rank Rank
}

// Add lists a confirmed run.
func (x *Standings) Add(id ident.Digest, rank Rank) {
	if rank == 0 {
		x.Confirmed = append(x.Confirmed, id)
	} else {
		x.Junior = append(x.Junior, Junior{id, rank})
	}
}

func (x *Standings) runs() int { return len(x.Confirmed) + len(x.Presumed) + len(x.Junior) }

func (x *Standings) fields(c *codec.Codec) { x.fieldsUpTo(maxStandings, c) }

func (x *Standings) fieldsUpTo(limit int, c *codec.Codec) {
	version := standingsVersion
	if len(x.Presumed) > 0 {
		version = presumedVersion
	}
	if len(x.Junior) > 0 {
		version = juniorVersion
	}
	if x.withdrawn {
		version = withdrawnVersion
	}
	codec.Uint(c, &version)
	c.Require(version >= standingsVersion && version <= withdrawnVersion)
	codec.Uint(c, &x.WholeAt)
	if codec.List(c, &x.Confirmed, limit, digestFields); version >= presumedVersion {
		codec.List(c, &x.Presumed, limit, digestFields)
	}
	if version >= juniorVersion {
		codec.List(c, &x.Junior, limit, func(j *Junior, c *codec.Codec) {
			c.Fixed(j.ID[:])
			codec.Uint(c, &j.Rank)
			c.Require(j.Rank <= MaxRank)
		})
	}
	if version >= withdrawnVersion {
		c.Bool(&x.withdrawn)
	}
}

// standingsLog is what all the sound records of that log say.
type standingsLog struct {
	wholeAt   uint64
	confirmed map[ident.Digest]Rank
	presumed  map[ident.Digest]bool
	records   int
	bytes     int64
	err       error
}

// absent reports whether there is no log: it was lost, or the directory is new, or a release that kept none used it last.
func (l *standingsLog) absent() bool { return l.bytes == 0 && l.err == nil }

// has reports whether the log confirms a run with that rank, or a better one.
func (l *standingsLog) has(id ident.Digest, rank Rank) bool {
	own, ok := l.confirmed[id]
	return ok && own <= rank
}

func readStandings(log *frames, from transcripts.Source, earlier ...Standings) *standingsLog {
	l := &standingsLog{confirmed: map[ident.Digest]Rank{}, presumed: map[ident.Digest]bool{}}
	for _, x := range earlier {
		l.applyWhole(x)
		l.applyRuns(x)
	}
	l.read(log, from, l.applyRuns)
	return l
}

// scanStandings keeps no run in memory. It passes each record to a function, unless that is nil.
func scanStandings(log *frames, from transcripts.Source, each func(Standings)) *standingsLog {
	l := new(standingsLog)
	l.read(log, from, each)
	return l
}

func (l *standingsLog) read(log *frames, from transcripts.Source, each func(Standings)) {
	l.bytes, l.err = log.read(from, func(_ ident.Digest, plain []byte) error {
		var x Standings
		if err := codec.Decode(plain, x.fields); err != nil {
			return err
		}
		l.records++
		l.applyWhole(x)
		if each != nil {
			each(x)
		}
		return nil
	})
}

func (l *standingsLog) applyWhole(x Standings) {
	if x.withdrawn {
		l.wholeAt = 0
	}
	l.wholeAt = max(l.wholeAt, x.WholeAt)
}

func (l *standingsLog) applyRuns(x Standings) {
	for _, id := range x.Confirmed {
		l.confirmed[id] = 0
	}
	for _, j := range x.Junior {
		if !l.has(j.ID, j.Rank) {
			l.confirmed[j.ID] = j.Rank
		}
	}
	for _, id := range x.Presumed {
		l.presumed[id] = true
	}
}

// record adds to the log durably, and returns the bytes written. Calls must take turns.
func (fs *Files) record(rest Standings) (int, error) {
	var data []byte
	for len(data) == 0 || rest.runs() > 0 {
		x := Standings{Confirmed: takeSome(&rest.Confirmed), Presumed: takeSome(&rest.Presumed), Junior: takeSome(&rest.Junior)}
		if rest.runs() == 0 { // so that a torn write does not claim it
			x.WholeAt, x.withdrawn = rest.WholeAt, rest.withdrawn
		}
		data = append(data, fs.confirmed.frame(ident.Digest{}, codec.Append(nil, x.fields))...)
	}
	return len(data), fs.confirmed.append(fs.disk, data, true)
}

// takeSome cuts from a list as much as one record holds.
func takeSome[T any](list *[]T) (some []T) {
	n := min(len(*list), maxStandings)
	some, *list = (*list)[:n], (*list)[n:]
	return some
}

// BeginRestore comes before a restore writes anything. If the directory has no log of standings, it
// begins one as the party's next start would have, so that what is restored is not taken for the party's own.
// Since the restore may be cut short, it withdraws the word of an earlier one, and any word of a party that lacks some of the backup's runs.
// wholeAt is the manifest's revision in one of the two lowest cells, and zero in others.
// It returns a reader of what the party has before the restore.
func (fs *Files) BeginRestore(wholeAt uint64, backup iter.Seq[ident.Digest]) (*Reader, error) {
	if err := fs.disk.Erase(rootFile); err != nil { // a log that it covers may be lost, and another about to get that name
		return nil, err
	}
	held, _ := openReader(fs.disk, fs.box) // what cannot be read is written again
	if held.standings.absent() {
		if err := fs.beginStandings(wholeAt, held); err != nil {
			return nil, err
		}
		held, _ = openReader(fs.disk, fs.box)
	}
	if err := held.Err(); err != nil {
		return nil, err
	}
	if _, err := fs.disk.Read(string(Restored)); err == nil || held.lacksAny(backup) {
		return held, fs.Withdraw()
	}
	return held, nil
}

func (r *Reader) lacksAny(ids iter.Seq[ident.Digest]) bool {
	for id := range ids {
		if places, _ := r.places(id); len(places) == 0 {
			return true
		}
	}
	return false
}

func (fs *Files) beginStandings(wholeAt uint64, held *Reader) error {
	var x Standings
	runs := 0
	for k := range held.Runs {
		revised, known := fs.revised(k, held)
		if known {
			runs++
		}
		if known && !revised {
			x.Confirmed = append(x.Confirmed, k.ID)
		}
	}
	if err := held.Err(); err != nil {
		return err
	}
	if runs > 0 && len(x.Confirmed) == runs {
		x.WholeAt = wholeAt
	}
	return fs.Record(x)
}

// revised reports whether a run was made under a revision, which those of older releases were not.
func (fs *Files) revised(k Kept, held *Reader) (revised, known bool) {
	if k.shared {
		return k.revised, true
	}
	return fs.revisedBy(held.Read(k.ID))
}

func (fs *Files) revisedBy(rec *dkg.Record, err error) (revised, known bool) {
	if err != nil {
		return false, false
	}
	t, err := fs.member.Parse(rec.Transcript)
	return err == nil && t.Revision > 0, err == nil
}

// Withdraw takes back the word that a stopped party has every key. It must then be restored again.
func (fs *Files) Withdraw() error {
	if err := RestoreUnfinished.Put(fs.disk); err != nil {
		return err
	}
	if scanStandings(fs.confirmed, fs.disk, nil).wholeAt > 0 {
		if _, err := fs.record(Standings{withdrawn: true}); err != nil {
			return err
		}
	}
	return fs.disk.Erase(string(Restored))
}

// Record records some standings of a stopped party's runs.
func (fs *Files) Record(x Standings) error {
	_, err := fs.record(x)
	return err
}

// EndRestore records the last of the standings of a backup whose runs have been saved.
// whole is the operator's word that the party has every key (rule 32).
func (fs *Files) EndRestore(x Standings, whole bool) error {
	l := scanStandings(fs.confirmed, fs.disk, nil)
	if !whole {
		x.WholeAt = 0
	}
	var err error
	if x.runs() > 0 || x.WholeAt > l.wholeAt {
		_, err = fs.record(x)
	}
	if err != nil || !whole {
		return err
	}
	return Restored.Put(fs.disk)
}

// FinishRestore comes last in a restore that found no problem, and lets the party be whole again.
func (fs *Files) FinishRestore() error { return fs.disk.Erase(string(RestoreUnfinished)) }
