package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/ident"
)

// A backup may have more runs than fit in memory, which has only two bytes for each: its standing, and whether
// it is sound. Their IDs are sorted on disk, and their keys are read again when they are needed.

const idBytes = len(ident.Digest{})

// workers is how many files are in memory at once.
func workers() int { return min(runtime.GOMAXPROCS(0), 8) }

// place is where one copy of a run is, or should be.
type place struct{ file, entry int }

const placeBytes = 6

func (p place) append(b []byte) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(b, uint32(p.file)), uint16(p.entry))
}

func placeAt(b []byte) place {
	return place{int(binary.BigEndian.Uint32(b)), int(binary.BigEndian.Uint16(b[4:]))}
}

func (r *Report) standing(p place) *standing { return &r.files[p.file].standings[p.entry] }
func (r *Report) sound(p place) *bool        { return &r.files[p.file].sound[p.entry] }

// enter notes the runs that a file should hold. If those are unknown, it keeps their standings for when the file is back.
func (r *Report) enter(f *file, entries ...entry) {
	if len(entries) > 0 && len(f.standings) != len(entries) {
		f.standings = make([]standing, len(entries))
	}
	f.sound = make([]bool, len(entries))
	var record []byte
	for i, e := range entries {
		record = place{f.number, i}.append(append(record[:0], e.id[:]...))
		r.copies.Add(binary.BigEndian.AppendUint16(record, uint16(e.keys)))
	}
}

// row is a run with all its copies. Two exports at once may each have packed it.
type row struct {
	id     ident.Digest
	copies []place // in the order in which their standings were stated

	// Of the first sound copy, or else of the first.
	at       place
	sound    bool
	keys     int
	standing standing
}

// has reports whether the run is sound and has one of those standings, whatever its rank. The row may be nil.
func (w *row) has(standings ...standing) bool {
	return w != nil && w.sound && slices.Contains(standings, min(w.standing, confirmed))
}

// rows yields them in the order of their IDs, each valid until the next. The caller must then look at r.copies.Err.
func (r *Report) rows() iter.Seq[*row] {
	return func(yield func(*row) bool) {
		var w row
		for c := r.copies.Cursor(); c.Valid(); {
			w = row{id: ident.Digest(c.Record()), copies: w.copies[:0]}
			for ; c.Valid() && bytes.HasPrefix(c.Record(), w.id[:]); c.Next() {
				at := placeAt(c.Record()[idBytes:])
				if len(w.copies) == 0 || !w.sound && *r.sound(at) {
					w.at = at
					w.sound = *r.sound(at)
					w.standing = *r.standing(at)
					w.keys = int(binary.BigEndian.Uint16(c.Record()[idBytes+placeBytes:]))
				}
				w.copies = append(w.copies, at)
			}
			if !yield(&w) {
				return
			}
		}
	}
}

// join visits each run that the backup or a party knows of, with nil for the one that does not.
func (r *Report) join(h Holding, visit func(*row, *owned) error) error {
	own := h.cursor()
	for w := range r.rows() {
		for own.Valid() && bytes.Compare(own.Record(), w.id[:]) < 0 {
			if err := visit(nil, takeOwned(own)); err != nil {
				return err
			}
		}
		var match *owned
		if own.Find(w.id[:]) {
			match = takeOwned(own)
		}
		// After a failure, a run would pass for one that the party does not know of.
		if err := cmp.Or(r.copies.Err(), h.err()); err != nil {
			return err
		}
		if err := visit(w, match); err != nil {
			return err
		}
	}
	for own.Valid() && r.copies.Err() == nil {
		if err := visit(nil, takeOwned(own)); err != nil {
			return err
		}
	}
	return cmp.Or(r.copies.Err(), h.err())
}

// count gives all of a run's copies its latest standing, with a party's word last, and leaves only one marked as sound.
func (r *Report) count(news Holding) error {
	return r.join(news, func(w *row, own *owned) error {
		if w == nil {
			return nil
		}
		latest := unstated
		for _, at := range w.copies {
			latest = updated(latest, *r.standing(at))
		}
		if own != nil {
			latest = updated(latest, own.standing)
		}
		for _, at := range w.copies {
			*r.standing(at) = latest
			*r.sound(at) = w.sound && at == w.at
		}
		if w.sound {
			r.Keys += w.keys
			r.Transcripts++
		}
		return nil
	})
}

// eachFile handles the files side by side, until one gives an error.
func (r *Report) eachFile(ctx context.Context, doing string, workers int, handle func(*file) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	var done atomic.Int64
	for _, f := range r.files {
		if running.Err() != nil {
			break
		}
		group.Go(func() error {
			err := handle(f)
			r.in.operator.progress(doing, int(done.Add(1)), len(r.files))
			return err
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// reread visits the sound runs that are wanted, with their keys and standings.
func (r *Report) reread(ctx context.Context, workers int, wanted func(place) bool, visit func(*run) error) error {
	return r.eachFile(ctx, "reading the keys in files", workers, func(f *file) error {
		picked := make([]bool, len(f.sound))
		for i, sound := range f.sound {
			picked[i] = sound && wanted(place{f.number, i})
		}
		if !slices.Contains(picked, true) {
			return nil
		}
		entries, records := r.in.records(f.fileName, func(i int) bool { return picked[i] })
		changed := fmt.Errorf("%s has changed, or cannot be read again", f.path())
		if len(entries) != len(picked) {
			return changed
		}
		for i, e := range entries {
			if !picked[i] {
				continue
			}
			x, err := r.in.parse(records[i])
			if err != nil || x.id != e.id {
				return changed
			}
			x.at = place{f.number, i}
			x.standing = f.standings[i]
			if err := x.findKeys(); err != nil {
				return err
			}
			if err := visit(x); err != nil {
				return err
			}
		}
		return nil
	})
}

func everywhere(place) bool { return true }
