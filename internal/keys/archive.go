package keys

import (
	"errors"
	"io"
	"io/fs"

	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/trust/secret"
)

// Archive reads the certified transcripts in a party's data directory. It takes
// no lock and writes nothing, so the party may be running.
type Archive struct{ certified *rack }

// OpenArchive finds the transcripts that a party keeps in dir for one cell, and returns their IDs.
func OpenArchive(dir fs.FS, self *secret.Party, cell ident.Cell) (*Archive, []ident.Digest, error) {
	a := &Archive{newRack(readOnly{dir}, seal.NewBox(self.Sealing(), self.Number, cell), transcriptDir)}
	found, err := a.certified.load()
	return a, found.ids, err
}

// Read returns a transcript with its certificate.
func (a *Archive) Read(id ident.Digest) (*dkg.Record, error) {
	rec, _, err := a.certified.read(id)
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

// ListIDs returns the IDs that files in dir are named after. A missing directory has none.
func ListIDs(root fs.FS, dir string) (ids []ident.Digest, err error) {
	files, err := readOnly{root}.List(dir)
	for _, f := range files {
		if id, ok := parseName(f.Name); ok {
			ids = append(ids, id)
		}
	}
	return ids, err
}
