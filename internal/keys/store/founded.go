package store

import (
	"io/fs"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/secret"
)

// Founded reports whether the party has keys, and has been whole. Its mark of a first start has then served.
// A party deletes that mark as soon as it is whole, which is before it can make a key.
func (st *Store) Founded() bool {
	return st.WholeAt() > 0 && (st.Count() > 0 || st.Rebuilding() || st.Missing() > 0)
}

// Founded is [Store.Founded] for a data directory, whose party may be running.
func Founded(dir fs.FS, self *secret.Party, cell ident.Cell) bool {
	r, _ := OpenReader(dir, self, cell)
	return r.standings.wholeAt > 0 && r.notes.Len() > 0
}
