package results

import "keelway.example/oncesig/internal/base/ident"

// A copy is a signature that another party has passed on, and that no seat here took. It is filed
// under the complements of its stamp and name, so that nothing takes it for this party's own result.

// maxCopyTables bounds the stamps whose copies are being written.
const maxCopyTables = 256

// Copy is the query for a copy of what q asks for.
func (q Query) Copy() Query {
	for i := range q.Stamp {
		q.Stamp[i] = ^q.Stamp[i]
	}
	for i := range q.Name {
		q.Name[i] = ^q.Name[i]
	}
	return Query{Stamp: q.Stamp, Name: q.Name, Bare: true}
}

// HasCopies reports whether a query for a copy under the stamp could find one.
func (s *Store) HasCopies(stamp ident.PanelID) bool {
	aside := Query{Stamp: stamp}.Copy().Stamp
	return s.tables[aside] != nil || len(s.byStamp[aside]) > 0
}

// PutCopy stores a copy, unless the same one has just been stored or there is no room.
func (s *Store) PutCopy(stamp ident.PanelID, r Record) {
	q := Query{Stamp: stamp, Name: r.Name}.Copy()
	t := s.tables[q.Stamp]
	switch {
	case s.Recent(q) != nil, t == nil && s.copyTables == maxCopyTables, t != nil && t.closed:
		return
	case t == nil:
		t = s.Begin(q.Stamp)
		s.copyTables++
		s.host.After(partLife, func() {
			s.copyTables--
			t.Close()
		})
	}
	r.Name = q.Name
	t.Put([]Record{r})
}
