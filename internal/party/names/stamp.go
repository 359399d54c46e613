// Package names is what one seat knows of the names under its stamp: the message of each,
// its promise and its vote, and its result (rules 11 to 14). It reads no clock,
// sends nothing and starts no job.
//
// A name is in one of three forms, and moves only to the right:
//
//	in a run ---anything else touches it---> an entry ---its result---> stored
//	    '--------------------------its result------------------------------^
//
// A run is the names that one batch brought and that nothing else has asked about,
// kept together (batch.go, proposal.go). An entry is one name, to which the rules apply (entry.go, acceptor.go).
// Every name is in the stamp's table, and has a result unless an entry or a run says
// otherwise. Only [Stamp.find] looks a name up, and it takes the name out of its run.
package names

import (
	"iter"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/results"
)

// Roughly what names cost in memory, besides their messages and the table.
const (
	entryBytes       = 320
	cancelledBytes   = 32
	voteBytes        = 144
	declarationBytes = 64
)

// Config is what a stamp's seat is built from.
type Config struct {
	Panel     ident.Panel
	Self      ident.Party
	Threshold int
	Table     *results.Table
	// Barred is the coordinators that may add nothing until there is room.
	Barred map[uint16]bool
	// Refuses reports whether a client may bring no new name to sign until there is room.
	Refuses func(ident.Client) bool
	// SilentFrom is when a coordinator will count as silent, unless it is heard again. Nothing then yields to its ballots.
	SilentFrom func(ident.Incarnation) time.Duration
	// Changed is told when a question about an entry may have a new answer.
	Changed func(*Entry)
}

// Stamp is one seat's names.
type Stamp struct {
	Config
	id      ident.PanelID
	parties ident.PartySet
	stage   stage

	entries   map[results.Name]*Entry
	runs      map[results.Reservation]*run
	cancelled map[results.Name]bool

	lane    ident.PanelID // the last that was found to sit wholly in the panel
	tallies []*tally
}

type stage uint8

const (
	open    stage = iota
	closing       // closed to coordinators, but it still votes, and takes results
	closed
)

// tally is what one coordinator's messages have added to a stamp.
type tally struct {
	coordinator uint16
	unsettled   int64 // bytes
	names       int64
}

// New returns a stamp with no names.
func New(cfg Config) *Stamp {
	return &Stamp{
		Config: cfg, id: cfg.Panel.ID(), parties: cfg.Panel.Parties(),
		entries: map[results.Name]*Entry{}, runs: map[results.Reservation]*run{}, cancelled: map[results.Name]bool{},
	}
}

// ID is the panel's.
func (s *Stamp) ID() ident.PanelID { return s.id }

// Open reports whether the seat serves coordinators.
func (s *Stamp) Open() bool { return s.stage == open }

// Wind stops the seat from admitting anything, so that its orphans can be tidied.
func (s *Stamp) Wind() { s.stage = max(s.stage, closing) }

// Close forgets every name. The seat refuses for ever.
func (s *Stamp) Close() {
	s.stage = closed
	s.Table.Close()
	s.entries, s.runs, s.cancelled = map[results.Name]*Entry{}, map[results.Reservation]*run{}, map[results.Name]bool{}
}

// find returns a name's entry, if it has or now needs one, and whether it has a result that stands.
func (s *Stamp) find(name results.Name) (e *Entry, settled bool) {
	if e := s.entries[name]; e != nil {
		return e, e.settled
	}
	at, position, known := s.Table.Find(name)
	if r := s.runs[at]; known && r != nil && r.has(position) {
		return r.spill(position), false
	}
	return nil, known && s.stage != closed
}

// add starts an entry for a name that is in the table.
func (s *Stamp) add(name results.Name, digest ident.Digest, key *ident.Key, payer uint16) *Entry {
	e := &Entry{Stamp: s, name: name, digest: digest, key: *key, payer: s.tallyOf(payer)}
	e.charge(entryBytes)
	s.entries[name] = e
	return e
}

// seats reports whether every member of the lane sits in the stamp's panel.
func (s *Stamp) seats(lane *Lane) bool {
	if s.lane == lane.ID {
		return true
	}
	for i := range lane.Members.Seats {
		if s.Panel.Index(lane.Members.Peer(i)) < 0 {
			return false
		}
	}
	s.lane = lane.ID
	return true
}

func (s *Stamp) tallyOf(coordinator uint16) *tally {
	for _, t := range s.tallies {
		if t.coordinator == coordinator {
			return t
		}
	}
	s.tallies = append(s.tallies, &tally{coordinator: coordinator})
	return s.tallies[len(s.tallies)-1]
}

// Usage is the memory that one coordinator's messages have added to a stamp, in bytes.
type Usage struct{ Total, Unsettled int64 }

// Usage yields each coordinator's.
func (s *Stamp) Usage() iter.Seq2[uint16, Usage] {
	return func(yield func(uint16, Usage) bool) {
		for _, t := range s.tallies {
			table := s.Table.Memory() * t.names / int64(max(s.Table.Len(), 1))
			if !yield(t.coordinator, Usage{t.unsettled + table, t.unsettled}) {
				return
			}
		}
	}
}
