package store

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/transcripts"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/secret"
)

// Reader reads the certified transcripts in a party's data directory. It takes
// no lock and writes nothing, so the party may be running.
type Reader struct {
	certified *transcripts.Dir
	// Known is how many runs the party's other logs name. Each of those is among the IDs, even if it is lost.
	Known int
	// Found is the IDs that are not lost.
	Found []ident.Digest

	standings *standingsLog
}

// OpenReader finds the transcripts that a party keeps in dir for one cell, and returns their IDs.
// Those include any that the party is known to have held and its logs have lost, which Read then names.
// After an error, the reader has what the other files hold.
func OpenReader(dir fs.FS, self *secret.Party, cell ident.Cell) (*Reader, []ident.Digest, error) {
	from, box := readOnly{dir}, seal.NewBox(self.Sealing(), self.Number, cell)
	// The other two logs come first, since a running party writes them last.
	standings := readStandings(&frames{box: box, dir: confirmedDir}, from)
	standings.addIndexed(from, box)
	held := slices.Collect(maps.Keys(standings.confirmed))
	_, _ = readShares(&frames{box: box, dir: shareDir}, from, func(s *shareSet) { held = append(held, s.id) })
	r := &Reader{certified: transcripts.New(from, box, transcriptDir), Known: len(held), standings: standings}
	found, err := r.certified.Load()
	r.Found = slices.Clone(found.IDs)
	listed := map[ident.Digest]bool{}
	for _, id := range found.IDs {
		listed[id] = true
	}
	for _, id := range held {
		if !listed[id] {
			listed[id], found.IDs = true, append(found.IDs, id)
		}
	}
	return r, found.IDs, err
}

// addIndexed adds the runs that the index has as confirmed. The party would not confirm those again if their records
// in the log were damaged, since it no longer reads them. If the index cannot be read, the log's word stands.
func (l *standingsLog) addIndexed(from transcripts.Source, box *seal.Box) {
	if l.err == nil {
		return
	}
	x, _, segments, err := readRoot(from, newIndex(from, box))
	if err != nil {
		return
	}
	l.apply(Standings{Confirmed: x.standings.Confirmed, Junior: x.standings.Junior})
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
			l.confirmed[lot.ID] = 0
		}
		err = sc.Next()
	}
}

// Confirmed reports whether the party has recorded a run as confirmed, and with which rank, and if not, whether it can tell.
func (r *Reader) Confirmed(id ident.Digest) (_ Rank, confirmed, known bool) {
	l := r.standings
	rank, confirmed := l.confirmed[id]
	return rank, confirmed, confirmed || !l.absent() && !l.presumed[id]
}

// Read returns a transcript with its certificate.
func (r *Reader) Read(id ident.Digest) (*dkg.Record, error) {
	rec, _, err := r.certified.Read(id)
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
