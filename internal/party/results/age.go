package results

import (
	"fmt"
	"strconv"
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

func agePath(number uint64) string { return fmt.Sprintf("%s/%012x%s", Dir, number, ageSuffix) }

func parseAge(file string) (number uint64, ok bool) {
	number, _ = strconv.ParseUint(strings.TrimSuffix(file, ageSuffix), 16, numberBits)
	return number, agePath(number) == Dir+"/"+file
}

// noteAge has the sweeper replace the file that shows the age, when that is due.
func (s *Store) noteAge() {
	now := s.age()
	if len(s.parts) > 0 && now-s.notedAt < s.grain() {
		return
	}
	if s.noted != "" {
		s.strays = append(s.strays, s.noted)
	}
	if s.noted, s.notedAt = "", now; len(s.parts) > 0 {
		s.noted, s.noteDue = agePath(uint64(now.Milliseconds())), true
	}
}
