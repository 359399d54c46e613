package results

import "keelway.example/oncesig/internal/base/ident"

// A copy is a signature that another party has passed on, and that no seat here took. It is filed
// under the complements of its stamp and name, so that nothing takes it for this party's own result.

// maxLateTables bounds the tables that are open for copies and late results.
const maxLateTables = 256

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
	r.Name = q.Name
	s.PutLate(q.Stamp, r)
}

// PutLate is PutCopy for a result of a stamp that has closed, which then takes the place of any earlier one.
func (s *Store) PutLate(stamp ident.PanelID, r Record) {
	t := s.tables[stamp]
	switch {
	case s.Recent(Query{Stamp: stamp, Name: r.Name, Bare: true}) != nil, t == nil && s.lateTables == maxLateTables, t != nil && t.closed:
		return
	case t == nil:
		t = s.Begin(stamp)
		s.lateTables++
		s.host.After(partLife, func() {
			s.lateTables--
			t.Close()
		})
	}
	t.Put([]Record{r})
}
