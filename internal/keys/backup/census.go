package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/spill"
	"keelway.example/oncesig/internal/keys/store"
)

// census sorts a backup's keys on disk, to find the few runs that share a label, and to count inherited keys once each.
type census struct {
	// A record of labels is the hash of a name, the hash of its key, and its run: a place in the backup, or
	// an ID and a standing for one that only the party has. Names that collide only have more runs looked at.
	labels    spill.Sorter
	seed      maphash.Seed
	inherited spill.Sorter // the keys' IDs
}

const hashBytes = 8

func newCensus() *census { return &census{seed: maphash.MakeSeed()} }

// add takes a run of the backup. It is safe for concurrent use.
func (s *census) add(x *run) {
	s.addLabels(x, x.at.append(nil))
	if !x.transcript.Makes() {
		for _, key := range x.keys {
			s.inherited.Add(key.ID[:])
		}
	}
}

// addOwn takes a run that only the party has.
func (s *census) addOwn(x *run) { s.addLabels(x, append(x.id[:], byte(x.standing))) }

func (s *census) addLabels(x *run, where []byte) {
	var record []byte
	for _, key := range x.keys {
		if key.Label == "" {
			continue
		}
		record = binary.BigEndian.AppendUint64(record[:0], maphash.Comparable(s.seed, store.Name{Group: key.Group, Label: key.Label}))
		record = binary.BigEndian.AppendUint64(record, maphash.Comparable(s.seed, key.ID))
		record = append(record, where...)
		s.labels.Add(record)
	}
}

// contested returns the runs that have a label for which there are several keys.
func (s *census) contested() (map[string]bool, error) {
	runs := map[string]bool{}
	var first [2 * hashBytes]byte
	var holders []string
	for c := s.labels.Cursor(); c.Valid(); {
		copy(first[:], c.Record())
		holders = holders[:0]
		several := false
		for ; c.Valid() && bytes.HasPrefix(c.Record(), first[:hashBytes]); c.Next() {
			several = several || !bytes.HasPrefix(c.Record(), first[:])
			holders = append(holders, string(c.Record()[len(first):]))
		}
		for i := 0; several && i < len(holders); i++ {
			runs[holders[i]] = true
		}
	}
	return runs, s.labels.Err()
}

// readContested reads the runs that the census finds, in the order of their IDs.
func (r *Report) readContested(ctx context.Context) (runs []*run, _ error) {
	found, err := r.census.contested()
	if err != nil || len(found) == 0 {
		return nil, err
	}
	for where := range found {
		if len(where) == placeBytes {
			continue
		}
		x, err := r.in.fetchKeys(ident.Digest([]byte(where)), standing(where[idBytes]))
		if err != nil {
			return nil, err
		}
		runs = append(runs, x.outline())
	}
	var mu sync.Mutex
	err = r.reread(ctx, workers(), func(at place) bool { return found[string(at.append(nil))] }, func(x *run) error {
		mu.Lock()
		defer mu.Unlock()
		runs = append(runs, x.outline())
		return nil
	})
	slices.SortFunc(runs, func(a, b *run) int { return compareIDs(a.id, b.id) })
	return runs, err
}

// fetchKeys is fetch for a run to which the backup gives a standing.
func (in inspector) fetchKeys(id ident.Digest, s standing) (*run, error) {
	x, err := in.fetch(id)
	if err != nil {
		return nil, err
	}
	x.standing = s
	return x, x.findKeys()
}

// countInherited needs a census of every run. A repeated handover may have left two sharings of a key.
func (r *Report) countInherited() error {
	defer r.census.inherited.Close()
	var last ident.Key
	r.inherited = 0
	for id := range r.census.inherited.All() {
		if ident.Key(id) != last {
			r.inherited++
		}
		last = ident.Key(id)
	}
	return r.census.inherited.Err()
}
