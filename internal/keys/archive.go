package keys

import (
	"errors"
	"io/fs"

	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/trust/secret"
)

// Archive reads the certified transcripts in a party's data directory. It takes
// no lock and writes nothing, so the party may be running.
type Archive struct {
	dir fs.FS
	box *seal.Box
}

// NewArchive returns the transcripts that a party keeps in dir for one cell.
func NewArchive(dir fs.FS, self *secret.Party, cell ident.Cell) *Archive {
	return &Archive{dir: dir, box: seal.NewBox(self.Sealing(), self.Number, cell)}
}

// List returns the IDs of the transcripts.
func (a *Archive) List() ([]ident.Digest, error) { return ListIDs(a.dir, transcriptDir) }

// Read returns a transcript with its certificate.
func (a *Archive) Read(id ident.Digest) (*dkg.Record, error) {
	sealed, err := fs.ReadFile(a.dir, FileName(transcriptDir, id))
	if err != nil {
		return nil, err
	}
	return openRecord(a.box, transcriptDir, id, sealed)
}

// ListIDs returns the IDs that files in dir are named after. A missing directory has none.
func ListIDs(root fs.FS, dir string) (ids []ident.Digest, err error) {
	entries, err := fs.ReadDir(root, dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, e := range entries {
		if id, ok := parseName(e.Name()); ok {
			ids = append(ids, id)
		}
	}
	return ids, nil
}
