package backup

import (
	"io/fs"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
)

// Holding is what a party's data directory has.
type Holding struct {
	// Known is the transcripts that it has, or has had.
	Known []ident.Digest

	found, confirmed []ident.Digest
}

// Survey reads a party's data directory. After an error, it has what the other files show.
func (o Operator) Survey(data fs.FS) (Holding, error) {
	reader, own, err := store.OpenReader(data, o.Secret, o.Cell)
	unsure := func(id ident.Digest) bool { return standingAt(reader, id) < confirmed }
	return Holding{Known: own, found: reader.Found, confirmed: slices.DeleteFunc(slices.Clone(own), unsure)}, err
}

// Holds is the Known of a Survey.
func (o Operator) Holds(data fs.FS) ([]ident.Digest, error) {
	h, err := o.Survey(data)
	return h.Known, err
}

// Lacking counts the transcripts of which the backup has no sound copy.
func (r *Report) Lacking(ids []ident.Digest) int {
	return absent(ids, r.with(unstated, unconfirmed, confirmed))
}

// Behind counts the transcripts that the party has confirmed, and that the backup lacks or calls unconfirmed.
func (r *Report) Behind(h Holding) int { return absent(h.confirmed, r.with(unstated, confirmed)) }

// Beyond counts the backup's sound transcripts that the party lacks, and whose keys a client may know.
func (r *Report) Beyond(h Holding) int { return absent(r.with(unstated, confirmed), h.found) }

func absent(ids, from []ident.Digest) int {
	missing := map[ident.Digest]bool{}
	for _, id := range ids {
		missing[id] = true
	}
	for _, id := range from {
		delete(missing, id)
	}
	return len(missing)
}
