package store

import (
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/transcripts"
)

const (
	standingsVersion = 1
	presumedVersion  = 2       // adds Presumed
	maxStandings     = 1 << 16 // runs of each kind in one record
)

// Standings is a record of the log in confirmedDir. Losing one costs only time,
// since the party then confirms those runs again before it speaks of them.
type Standings struct {
	WholeAt   uint64 // a revision of the manifest under which the party had every key
	Confirmed []ident.Digest
	Presumed  []ident.Digest // restored from a backup that does not say whether they were confirmed
}

func (x *Standings) fields(c *codec.Codec) {
	version := standingsVersion
	if len(x.Presumed) > 0 {
		version = presumedVersion
	}
	codec.Uint(c, &version)
	c.Require(version == standingsVersion || version == presumedVersion)
	codec.Uint(c, &x.WholeAt)
	id := func(id *ident.Digest, c *codec.Codec) { c.Fixed(id[:]) }
	if codec.List(c, &x.Confirmed, maxStandings, id); version == presumedVersion {
		codec.List(c, &x.Presumed, maxStandings, id)
	}
}

// standingsLog is what all the sound records of that log say.
type standingsLog struct {
	wholeAt             uint64
	confirmed, presumed map[ident.Digest]bool
	records             int
	bytes               int64
	err                 error
}

// absent reports whether there is no log: it was lost, or the directory is new, or a release that kept none used it last.
func (l *standingsLog) absent() bool { return l.bytes == 0 && l.err == nil }

func readStandings(log *frames, from transcripts.Source) *standingsLog {
	l := &standingsLog{confirmed: map[ident.Digest]bool{}, presumed: map[ident.Digest]bool{}}
	l.bytes, l.err = log.read(from, func(_ ident.Digest, plain []byte) error {
		var x Standings
		if err := codec.Decode(plain, x.fields); err != nil {
			return err
		}
		l.records, l.wholeAt = l.records+1, max(l.wholeAt, x.WholeAt)
		for _, id := range x.Confirmed {
			l.confirmed[id] = true
		}
		for _, id := range x.Presumed {
			l.presumed[id] = true
		}
		return nil
	})
	return l
}

// record adds to the log durably, and returns the bytes written. Calls must take turns.
func (fs *Files) record(rest Standings) (int, error) {
	var data []byte
	for len(data) == 0 || len(rest.Confirmed)+len(rest.Presumed) > 0 {
		x := Standings{Confirmed: rest.Confirmed[:min(len(rest.Confirmed), maxStandings)], Presumed: rest.Presumed[:min(len(rest.Presumed), maxStandings)]}
		rest.Confirmed, rest.Presumed = rest.Confirmed[len(x.Confirmed):], rest.Presumed[len(x.Presumed):]
		if len(rest.Confirmed)+len(rest.Presumed) == 0 { // so that a torn write does not claim it
			x.WholeAt = rest.WholeAt
		}
		data = append(data, fs.confirmed.frame(ident.Digest{}, codec.Append(nil, x.fields))...)
	}
	return len(data), fs.confirmed.append(fs.disk, data, true)
}

// BeginRestore comes before a restore writes anything. If the directory has no log of standings, it
// begins one as the party's next start would have, so that what is restored is not taken for the party's own.
// wholeAt is the manifest's revision in one of the two lowest cells, and zero in others.
func (fs *Files) BeginRestore(wholeAt uint64) error {
	ids, _ := fs.List() // what cannot be read is written again
	if !readStandings(fs.confirmed, fs.disk).absent() {
		return nil
	}
	revisions := map[ident.Digest]uint64{}
	_, _ = readShares(fs.shares, fs.disk, func(s *shareSet) { revisions[s.id] = s.revision })
	for _, id := range ids {
		if _, known := revisions[id]; known {
			continue
		}
		if rec, err := fs.Read(id); err == nil {
			if t, err := fs.member.Parse(rec.Transcript); err == nil {
				revisions[id] = t.Revision
			}
		}
	}
	var x Standings
	for id, revision := range revisions {
		if revision == 0 {
			x.Confirmed = append(x.Confirmed, id)
		}
	}
	if len(revisions) > 0 && len(x.Confirmed) == len(revisions) {
		x.WholeAt = wholeAt
	}
	_, err := fs.record(x)
	return err
}

// EndRestore records what is new in the standings of a backup whose runs have been saved.
// whole is the operator's word that the party has every key (rule 32).
func (fs *Files) EndRestore(x Standings, whole bool) error {
	l := readStandings(fs.confirmed, fs.disk)
	x.Confirmed = slices.DeleteFunc(slices.Clone(x.Confirmed), func(id ident.Digest) bool { return l.confirmed[id] })
	x.Presumed = slices.DeleteFunc(slices.Clone(x.Presumed), func(id ident.Digest) bool { return l.confirmed[id] || l.presumed[id] })
	if !whole {
		x.WholeAt = 0
	}
	var err error
	if len(x.Confirmed)+len(x.Presumed) > 0 || x.WholeAt > l.wholeAt {
		_, err = fs.record(x)
	}
	if err != nil || !whole {
		return err
	}
	return Restored.Put(fs.disk)
}
