package rows

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// ErrTooMany ends a search that has passed its limit.
var ErrTooMany = errors.New("too many rows match")

// Found is what a search has found so far. Several scans may add to it at once.
type Found struct {
	// Before and after these times, each cell's exports may lack a row.
	Begins, Ends map[ident.Cell]time.Time

	query Query
	// aliases are the other names under which an event befalls the child that is sought: each key above it, by path and by ID.
	aliases []signer

	mu       sync.Mutex
	requests map[request][]attempt
	releases map[claim]wire.Bits
	events   map[happening]*sighting
}

// NewFound starts a search.
func NewFound(q Query) *Found {
	f := &Found{query: q, requests: map[request][]attempt{}, releases: map[claim]wire.Bits{}, events: map[happening]*sighting{}}
	if q.Key != nil && q.Path != "" {
		for path := range q.Binding.Above(q.Path) {
			above := signer{*q.Key, path}
			f.aliases = append(f.aliases, above, signer{key: q.addresses(above)[0]})
		}
	}
	return f
}

// Table returns the rows, oldest first. All scans must have ended.
func (f *Found) Table() Table {
	if f.query.Events {
		return f.eventTable()
	}
	return f.signatureTable()
}

// Scan reads one export.
type Scan struct {
	*Query
	found *Found
	cell  ident.Cell
	party ident.Party
	// open says, of each claim whose release has yet to come, whether any of its requests matched.
	open map[ident.Digest]bool
}

// Scan begins an export of one party.
func (f *Found) Scan(cell ident.Cell, party ident.Party) *Scan {
	return &Scan{Query: &f.query, found: f, cell: cell, party: party, open: map[ident.Digest]bool{}}
}

// Add takes the export's next group.
func (s *Scan) Add(g *journal.Group) error {
	at := time.UnixMilli(g.UnixMS)
	if s.Events {
		s.addEvents(g, at)
	} else {
		s.addClaims(g, at)
	}
	s.found.mu.Lock()
	defer s.found.mu.Unlock()
	if s.Limit > 0 && len(s.found.requests)+len(s.found.events) > s.Limit {
		return fmt.Errorf("%w: the limit is %d", ErrTooMany, s.Limit)
	}
	return nil
}

// sighting is when the parties recorded something. Each goes by its host's clock.
type sighting struct {
	first   int64 // the earliest time within the query's span, in Unix milliseconds
	covered bool  // there is such a time
	parties ident.PartySet
}

func (s *Scan) see(seen *sighting, at time.Time) {
	seen.parties = seen.parties.With(s.party)
	if s.covers(at, 0) && (!seen.covered || at.UnixMilli() < seen.first) {
		seen.first = at.UnixMilli()
		seen.covered = true
	}
}

func (s *sighting) time() string { return time.UnixMilli(s.first).UTC().Format(TimeLayout) }

// TimeLayout is how an audit spells a time in UTC.
const TimeLayout = "2006-01-02T15:04:05.000Z"
