package results

import (
	"fmt"
	"strings"
	"time"
)

// The store tells the age of a result by how long the party has run since, for
// a wall clock that jumped ahead would have it delete everything. That count
// outlasts a restart in the names of the parts, and of one empty file.
const (
	ageSuffix = ".age"
	// numberBits keeps a count of milliseconds within a time.Duration.
	numberBits = 42
	// MaxRetention is as good as for ever, and leaves room to add an age.
	MaxRetention = 100 * 365 * 24 * time.Hour
)

// age is how long the store has been open, over all runs.
func (s *Store) age() time.Duration { return s.ageAtZero + s.host.Now() }

// grain is the most by which a restart prolongs a result's life, twice over: a part
// is written for no longer, and the age is noted as often.
func (s *Store) grain() time.Duration { return max(s.retention/256, tickInterval) }

// note is what the empty file's name says, in milliseconds of age: when it was made,
// and when the newest signature (up to 0.8.0) and details that went before their time were written.
type note struct{ at, signatures, details uint64 }

func (n note) path() string {
	return fmt.Sprintf("%s/%012x-%x-%x%s", Dir, n.at, n.signatures, n.details, ageSuffix)
}

func parseNote(file string) (n note, ok bool) {
	_, err := fmt.Sscanf(strings.TrimSuffix(file, ageSuffix), "%x-%x-%x", &n.at, &n.signatures, &n.details)
	return n, err == nil && max(n.at, n.signatures, n.details) < 1<<numberBits && n.path() == Dir+"/"+file
}

// adopt takes in a note from an earlier run. Later ones come later.
func (s *Store) adopt(n note) {
	s.replaceNote(&n)
	s.next = max(s.next, n.at+1)
	if n.details > 0 {
		s.detailsCut = time.Duration(n.details)*time.Millisecond + s.retention
	}
}

func (s *Store) replaceNote(n *note) {
	if s.noted != nil {
		s.strays = append(s.strays, s.noted.path())
	}
	s.noted = n
}

// noteAge has the sweeper replace the note, when that is due.
func (s *Store) noteAge() {
	milliseconds := func(d time.Duration) uint64 { return uint64(max(d, 0).Milliseconds()) }
	n, last := note{at: milliseconds(s.age()), details: milliseconds(s.detailsCut - s.retention)}, s.noted
	switch {
	case s.empty():
		s.replaceNote(nil)
	case last == nil || n.details != last.details || n.at >= last.at+milliseconds(s.grain()):
		s.replaceNote(&n)
		s.noteDue = true
	}
}

// made is the store's age when the part's first signatures were made, or for copies their last.
func (id partID) made() time.Duration {
	return (time.Duration(id.number) - time.Duration(id.older)) * time.Millisecond
}
