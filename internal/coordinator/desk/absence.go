package desk

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// A party that needs word from others before it can call a key unknown is unsure of a request for it. The desk then asks for that
// word. An answer serves only requests that came before its question left (rule 31), since callers know an imported key's ID beforehand.

const (
	searchesAtOnce = 32
	maxSearches    = 4096 // that wait
)

// Search is the question whether a key exists.
type Search struct {
	Ended  bool
	Absent bool // the key did not exist at some time after [Desk.Search] returned
	// Doubt, if not nil, is why only parties that are away can tell.
	Doubt *service.Refusal

	key      ident.Key
	wantedAt time.Duration
}

type searches struct {
	unasked   map[ident.Key]*Search
	toAsk     []*Search // the same, oldest first
	searching int
}

// Search returns a search that has not begun before the call.
func (d *Desk) Search(key ident.Key) *Search {
	s := d.unasked[key]
	if s == nil {
		if len(d.toAsk) >= maxSearches {
			return &Search{Ended: true}
		}
		s = &Search{key: key}
		d.unasked[key], d.toAsk = s, append(d.toAsk, s)
		if len(d.toAsk) == 1 { // the rest of this step's requests may share it
			d.host.After(0, d.beginSearches)
		}
	}
	s.wantedAt = d.host.Now()
	return s
}

func (d *Desk) beginSearches() {
	for len(d.toAsk) > 0 && d.searching < searchesAtOnce {
		s := d.toAsk[0]
		d.toAsk = d.toAsk[1:]
		delete(d.unasked, s.key)
		if s.Ended = d.host.Now() > s.wantedAt+pollTimeout; !s.Ended {
			d.beginSearch(s)
		}
	}
}

// beginSearch asks this cell and the two lowest side by side, since either may be held up.
func (d *Desk) beginSearch(s *Search) {
	d.searching++
	waiting := 2
	one := func(absent bool) {
		waiting--
		s.Absent = s.Absent || absent
		if s.Ended = waiting == 0; s.Ended {
			d.searching--
			d.host.After(0, d.beginSearches)
		}
	}
	d.NoKey(s.key, service.Approval{Unproven: true}, func(absent bool, doubt *service.Refusal) {
		s.Doubt = doubt
		one(absent)
	})
	if d.AskLowest == nil {
		one(false)
		return
	}
	d.AskLowest(s.key, one)
}
