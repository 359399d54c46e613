package store

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"path"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/spill"
	"keelway.example/oncesig/internal/keys/transcripts"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/secret"
)

// Reader reads the certified transcripts in a party's data directory. It takes no lock and writes
// nothing there, so the party may be running. It sorts what the logs say on disk, so its memory is bounded.
type Reader struct {
	// Known is how often the party's other logs name a run. Each of those is among its Runs, even if it is lost.
	Known int
	// Last is the confirmed run that came last, or zero.
	Last ident.Digest

	from      transcripts.Source
	certified *transcripts.Dir
	box       *seal.Box
	standings *standingsLog // without its runs
	notes     spill.Sorter
	table     *spill.Table
	tableErr  error
}

// A note is a run's ID, one of these, and what that says.
const (
	noteCopy      = iota // its place
	noteShares           // 1 if it has a revision, or 0
	noteConfirmed        // its rank
	notePresumed
)

// Kept is what a data directory says of a run.
type Kept struct {
	ID   ident.Digest
	Lost bool // the party is known to have held it, and its logs have no copy

	Confirmed bool
	Rank      Rank
	Presumed  bool
	Unlogged  bool // there is no log of standings

	shared, revised bool // by the log of shares
}

// OpenReader finds the transcripts that a party keeps in dir for one cell. After an error, the reader has what the other files hold.
func OpenReader(dir fs.FS, self *secret.Party, cell ident.Cell) (*Reader, error) {
	return openReader(readOnly{dir}, seal.NewBox(self.Sealing(), self.Number, cell))
}

func openReader(from transcripts.Source, box *seal.Box) (*Reader, error) {
	r := &Reader{from: from, certified: transcripts.New(from, box, transcriptDir), box: box}
	// The other two logs come first, since a running party writes them last.
	r.standings = scanStandings(&frames{box: box, dir: confirmedDir}, from, r.noteStandings)
	r.addIndexed(from, box)
	// A run that the standings confirm needs no other sign, and opening its shares would take a microsecond for each key.
	confirmed, confirmedErr := r.notes.Table()
	shares := &frames{box: box, dir: shareDir, skip: func(id ident.Digest) bool {
		notes, _ := confirmed.Find(id[:])
		if len(notes) > 0 {
			r.Last = id
		}
		return len(notes) > 0
	}}
	_, _ = readShares(shares, from, func(s *shareSet) { r.note(s.id, noteShares, byte(min(s.revision, 1))) })
	confirmed.Close()
	r.Known = r.notes.Len()
	_, err := r.certified.Walk(from, func(id ident.Digest, at transcripts.Place) { r.note(id, noteCopy, codec.Append(nil, at.Fields)...) })
	r.table, r.tableErr = r.notes.Table()
	r.tableErr = cmp.Or(r.tableErr, confirmedErr)
	return r, cmp.Or(r.Err(), err)
}

func (r *Reader) note(id ident.Digest, kind byte, says ...byte) {
	var room [128]byte
	r.notes.Add(append(append(append(room[:0], id[:]...), kind), says...))
}

func (r *Reader) noteStandings(x Standings) {
	for _, id := range x.Confirmed {
		r.note(id, noteConfirmed, 0)
	}
	for _, j := range x.Junior {
		r.note(j.ID, noteConfirmed, byte(j.Rank))
	}
	for _, id := range x.Presumed {
		r.note(id, notePresumed)
	}
}

// addIndexed adds the runs that the index has as confirmed. The party would not confirm those again if their records
// in the log were damaged, since it no longer reads them. If the index cannot be read, the log's word stands.
func (r *Reader) addIndexed(from transcripts.Source, box *seal.Box) {
	if r.standings.err == nil {
		return
	}
	x, _, segments, err := readRoot(from, newIndex(from, box))
	if err != nil {
		return
	}
	r.noteStandings(Standings{Confirmed: x.standings.Confirmed, Junior: x.standings.Junior})
	sc := segments.Scan()
	defer sc.Close()
	err = sc.Seek(atPosition(rowPlace, 0))
	for position := 0; position < x.Position && err == nil; position++ {
		var lot wire.Lot
		if _, value := sc.Row(); codec.Decode(value, lot.Fields) != nil {
			return
		}
		if len(x.resident) > 0 && x.resident[0].position == position {
			x.resident = x.resident[1:]
		} else {
			r.note(lot.ID, noteConfirmed, 0)
		}
		err = sc.Next()
	}
}

// StandingsDamaged reports whether the log of standings has unreadable bytes, or has lost some that the index covers.
func (r *Reader) StandingsDamaged() bool {
	if r.standings.err != nil {
		return true
	}
	x, _, _, _ := readRoot(r.from, newIndex(r.from, r.box))
	files, err := r.from.List(confirmedDir)
	present := sizes{}
	for _, f := range files {
		present[confirmedDir+"/"+f.Name] = f.Size
	}
	for name, size := range x.sizes() {
		if path.Dir(name) == confirmedDir && present[name] < size {
			return true
		}
	}
	return err != nil
}

// Runs yields them in the order of their IDs. The caller must then look at Err.
func (r *Reader) Runs(yield func(Kept) bool) {
	for c := r.notes.Cursor(); c.Valid(); {
		k := Kept{ID: ident.Digest(c.Record()), Lost: true, Unlogged: r.standings.absent()}
		for ; c.Find(k.ID[:]); c.Next() {
			k.take(c.Record()[len(k.ID):])
		}
		if !yield(k) {
			return
		}
	}
}

func (k *Kept) take(note []byte) {
	switch note[0] {
	case noteCopy:
		k.Lost = false
	case noteShares:
		k.shared = true
		k.revised = note[1] > 0
	case noteConfirmed:
		if !k.Confirmed { // the best rank comes first
			k.Rank = Rank(note[1])
		}
		k.Confirmed = true
	case notePresumed:
		k.Presumed = true
	}
}

// Err says that the sort has failed, so that any run may be missing.
func (r *Reader) Err() error { return cmp.Or(r.notes.Err(), r.tableErr) }

func (r *Reader) places(id ident.Digest) ([]transcripts.Place, error) {
	notes, err := r.table.Find(append(id[:], noteCopy))
	places := make([]transcripts.Place, len(notes))
	for i, note := range notes {
		err = cmp.Or(err, codec.Decode(note[len(id)+1:], places[i].Fields))
	}
	return places, err
}

// Read returns a transcript with its certificate. It is safe for concurrent use.
func (r *Reader) Read(id ident.Digest) (*dkg.Record, error) {
	places, err := r.places(id)
	if err != nil {
		return nil, err
	}
	rec, _, err := r.certified.Read(id, places...)
	return rec, err
}

// readOnly is a file system whose files can be read at an offset.
type readOnly struct{ fs.FS }

func (d readOnly) Read(name string) ([]byte, error) { return fs.ReadFile(d.FS, name) }

func (d readOnly) ReadAt(name string, b []byte, offset int64) error {
	f, err := d.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	at, ok := f.(io.ReaderAt)
	if !ok {
		return &fs.PathError{Op: "read", Path: name, Err: errors.ErrUnsupported}
	}
	_, err = at.ReadAt(b, offset)
	return err
}

func (d readOnly) List(dir string) (files []host.File, _ error) {
	entries, err := fs.ReadDir(d.FS, dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			files = append(files, host.File{Name: e.Name(), Size: info.Size()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}
