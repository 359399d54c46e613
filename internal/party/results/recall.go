package results

import (
	"errors"
	"maps"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/pages"
)

// errReshelved means that parts were shelved or brought back during a read, which should be made again.
var errReshelved = errors.New("the shelves have changed")

// locate finds the shelved parts that may have each of some stamps. With nothing to read, it calls done at once.
func (s *Store) locate(stamps []ident.PanelID, done func(map[ident.PanelID][]*part, error)) {
	if s.starting {
		s.parked = append(s.parked, func() { s.locate(stamps, done) })
		return
	}
	if len(stamps) == 0 || len(s.stacks) == 0 {
		done(nil, nil)
		return
	}
	stacks := s.stacks
	changes := s.changes
	var found [][][]uint32 // by shelf, and then by stamp
	var err error
	s.startRead(func(r *pages.Reader) {
		for i := 0; err == nil && i < len(stacks); i++ {
			var positions [][]uint32
			positions, err = s.positions(r, stacks[i].catalogue, stamps)
			found = append(found, positions)
		}
	}, func() {
		if changes == s.changes && err != nil && pages.Failure(err) == nil {
			s.distrustShelf(stacks[len(found)-1], err)
		}
		if changes != s.changes {
			s.locate(stamps, done)
			return
		}
		parts := map[ident.PanelID][]*part{}
		for i, byStamp := range found {
			for j, positions := range byStamp {
				for _, position := range positions {
					if int(position) < len(stacks[i].parts) && stacks[i].parts[position] != nil {
						parts[stamps[j]] = append(parts[stamps[j]], stacks[i].parts[position])
					}
				}
			}
		}
		done(parts, err)
	})
}

// readOutlines shows visit each section of some shelved parts, in a job. It then calls done in a step.
func (s *Store) readOutlines(parts []*part, visit func(p *part, c *contents), done func(error)) {
	if len(parts) == 0 {
		done(nil)
		return
	}
	sizes := make([]int64, len(parts))
	for i, p := range parts {
		sizes[i] = p.size[indexKind]
	}
	changes := s.changes
	var failed *part
	var err error
	s.startRead(func(r *pages.Reader) {
		for i, p := range parts {
			var c *contents
			if c, err = s.readContents(r, p.partID, sizes[i]); err != nil {
				failed = p
				return
			}
			visit(p, c)
		}
	}, func() {
		if changes != s.changes || failed != nil && failed.evicted() {
			err = errReshelved
		} else if failed != nil {
			s.reindex(failed, err)
		}
		done(err)
	})
}

// Recall reads what is shelved of some stamps. Unless done is given an error, [Store.Describe]
// knows all their rows in that step, and most likely for a while after. It may call done at once.
func (s *Store) Recall(stamps []ident.PanelID, done func(error)) {
	if len(s.stacks) == 0 && !s.starting {
		done(nil)
		return
	}
	changes := s.changes
	found := map[ident.PanelID][]*section{}
	sought := map[ident.PanelID]bool{}
	var missing []ident.PanelID
	for _, stamp := range stamps {
		sections, known := s.recalled[stamp]
		found[stamp] = sections
		if !known && !sought[stamp] {
			sought[stamp] = true
			missing = append(missing, stamp)
		}
	}
	visit := func(p *part, c *contents) {
		for i, o := range c.sections {
			if sought[o.stamp] {
				found[o.stamp] = append(found[o.stamp], &section{part: p, tally: o.tally, list: o.list, last: i == len(c.sections)-1})
			}
		}
	}
	end := func(err error) {
		if changes != s.changes || errors.Is(err, errReshelved) {
			s.Recall(stamps, done)
			return
		}
		if err == nil {
			s.remember(found)
		}
		done(err)
	}
	s.locate(missing, func(located map[ident.PanelID][]*part, err error) {
		if err != nil {
			end(err)
			return
		}
		parts := slices.Concat(slices.Collect(maps.Values(located))...)
		slices.SortFunc(parts, compareParts)
		s.readOutlines(slices.Compact(parts), visit, end)
	})
}

func (s *Store) remember(found map[ident.PanelID][]*section) {
	if s.recalled == nil || len(s.recalled) >= s.mostSections {
		s.recalled = map[ident.PanelID][]*section{}
	}
	maps.Copy(s.recalled, found)
}
