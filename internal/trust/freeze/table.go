package freeze

import (
	"cmp"
	"crypto/sha256"
	"sync"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
)

// TargetMemory is the most that a target takes in a table, which is just after its map has doubled.
const TargetMemory = 72

// Subject is the hash of a target and its group. With the group in it, no owner can reach another group's key.
type Subject [16]byte

func subjectOf(group string, t Target) Subject {
	var room [1 + ident.MaxName + len(ident.Key{}) + frost.MaxPath]byte
	text := append(room[:0], byte(len(group)))
	text = append(text, group...)
	text = append(text, t.Key[:]...)
	text = append(text, t.Path...)
	sum := sha256.Sum256(text)
	return Subject(sum[:])
}

// Subjects are those of the query's targets.
func (q *Query) Subjects() []Subject {
	subjects := make([]Subject, len(q.Targets))
	for i, t := range q.Targets {
		subjects[i] = subjectOf(q.Group, t)
	}
	return subjects
}

// Table is the state of every target that was ever frozen. A thawed one stays, or its
// freeze could be replayed. The zero value is empty, and it is safe for concurrent use.
// Once it has a [Shelf], whatever looks at a target may block.
type Table struct {
	Binding frost.Binding // says which paths lie beneath which
	// ReasonRoom is the memory for the reasons of freezes that hold. Those that find none are only in their records.
	ReasonRoom int64

	weight atomic.Uint64

	mu sync.RWMutex
	contents
}

type contents struct {
	states map[Subject]State // with no pointers, so the collector never reads it
	shelf  Shelf             // or nil; states has any later state
	err    error             // the first in reading it
	size   int               // targets, in either
	groups map[string]bool   // that have any
	// reserved has the targets whose first freeze the party has certified, and not yet been given.
	// They count against the bounds, or an owner could gather certificates first.
	reserved map[string]map[Subject]struct{} // by group
	pending  int                             // of those
	counted  map[string]int                  // targets of both kinds, by group

	reasons     map[Subject]string
	reasonBytes int64
}

// reasonMemory is the most that a reason takes beside its text.
const reasonMemory = 80

// Frozen reports whether a key of the group is frozen, or any child on the way to the path's.
func (t *Table) Frozen(group string, key ident.Key, path string) (bool, error) {
	if t.weight.Load() == 0 {
		return false, nil
	}
	t.mu.RLock()
	some, err := t.groups[group], t.err
	t.mu.RUnlock()
	if !some {
		return false, err
	}
	for above := range t.Binding.Above(path) {
		if held, err := t.state(subjectOf(group, Target{key, above})); err != nil || held.Frozen() {
			return held.Frozen(), err
		}
	}
	return false, nil
}

// Stops is Frozen, or true if the table cannot tell.
func (t *Table) Stops(group string, key ident.Key, path string) bool {
	frozen, err := t.Frozen(group, key, path)
	return frozen || err != nil
}

// Look answers a query.
func (t *Table) Look(q *Query) (_ States, err error) {
	states := make(States, len(q.Targets))
	for i := 0; i < len(states) && err == nil; i++ {
		states[i], err = t.state(subjectOf(q.Group, q.Targets[i]))
	}
	return states, err
}

// States is Look for a table that has no shelf, or whose Err is checked afterwards.
func (t *Table) States(q *Query) States {
	states, _ := t.Look(q)
	return states
}

// Reasons has that of each target's freeze, or is nil if none has any.
func (t *Table) Reasons(q *Query) (reasons []string) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for i := 0; i < len(q.Targets) && len(t.reasons) > 0; i++ {
		if reason := t.reasons[subjectOf(q.Group, q.Targets[i])]; reason != "" {
			if reasons == nil {
				reasons = make([]string, len(q.Targets))
			}
			reasons[i] = reason
		}
	}
	return reasons
}

func (t *Table) setReason(s Subject, reason string) {
	if old, had := t.reasons[s]; had {
		t.reasonBytes -= int64(reasonMemory + len(old))
		delete(t.reasons, s)
	}
	if size := int64(reasonMemory + len(reason)); reason != "" && t.reasonBytes+size <= t.ReasonRoom {
		t.reasonBytes += size
		t.reasons[s] = reason
	}
}

// Lacks reports whether applying the change would alter the table.
func (t *Table) Lacks(ch *Change) bool {
	for i, held := range t.States(&ch.Query) {
		if ch.State(i).beats(held) {
			return true
		}
	}
	return false
}

// Apply merges a change in. It takes the lock for one target at a time, so signing never waits for long.
func (t *Table) Apply(ch *Change) {
	for i, target := range ch.Targets {
		t.merge(ch.Group, subjectOf(ch.Group, target), ch.State(i), ch.Reason)
	}
}

func (t *Table) merge(group string, s Subject, next State, reason string) {
	held, err := t.state(s)
	t.mu.Lock()
	defer t.mu.Unlock()
	if held = cmp.Or(t.states[s], held); err != nil || !next.beats(held) {
		return
	}
	if held == (State{}) {
		t.count(group, s)
		t.size++
	}
	if _, reserved := t.reserved[group][s]; reserved {
		delete(t.reserved[group], s)
		t.pending--
	}
	t.states[s] = next
	t.setReason(s, reason)
	t.groups[group] = true
	t.weight.Add(next.Mark.rank() - held.Mark.rank())
}

// count adds a target that was never frozen to its group's count, unless it is reserved.
func (t *Table) count(group string, s Subject) {
	if t.states == nil {
		t.states = map[Subject]State{}
		t.groups = map[string]bool{}
		t.reserved = map[string]map[Subject]struct{}{}
		t.counted = map[string]int{}
		t.reasons = map[Subject]string{}
	}
	if _, reserved := t.reserved[group][s]; !reserved {
		t.counted[group]++
	}
}

// unfrozen calls visit, under the lock, for each target that was never frozen.
func (t *Table) unfrozen(q *Query, visit func(Subject)) {
	for _, target := range q.Targets {
		s := subjectOf(q.Group, target)
		held, err := t.state(s)
		t.mu.Lock()
		if err == nil && cmp.Or(t.states[s], held) == (State{}) {
			visit(s)
		}
		t.mu.Unlock()
	}
}

// Reserve makes some targets count before they are frozen.
func (t *Table) Reserve(q *Query) {
	t.unfrozen(q, func(s Subject) {
		t.count(q.Group, s)
		if t.reserved[q.Group] == nil {
			t.reserved[q.Group] = map[Subject]struct{}{}
		}
		of := t.reserved[q.Group]
		before := len(of)
		of[s] = struct{}{}
		t.pending += len(of) - before
	})
}

// Reserved lists up to so many of a group's targets that are reserved.
func (t *Table) Reserved(group string, most int) (subjects []Subject) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for s := range t.reserved[group] {
		if len(subjects) == most {
			break
		}
		subjects = append(subjects, s)
	}
	return subjects
}

// Counts reports whether one of a group's targets was ever frozen or reserved.
func (t *Table) Counts(group string, s Subject) bool {
	held, _ := t.state(s) // a table that has failed counts nothing
	t.mu.RLock()
	defer t.mu.RUnlock()
	_, reserved := t.reserved[group][s]
	return reserved || cmp.Or(t.states[s], held) != State{}
}

// Uncounted is how many of some targets were never frozen or reserved.
func (t *Table) Uncounted(q *Query) (count int) {
	t.unfrozen(q, func(s Subject) {
		if _, reserved := t.reserved[q.Group][s]; !reserved {
			count++
		}
	})
	return count
}

// Counted is how many of a group's targets were ever frozen or reserved. Each counts once.
func (t *Table) Counted(group string) int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.counted[group]
}

// Weight is the sum of the marks' ranks, so it grows with every freeze.
func (t *Table) Weight() uint64 { return t.weight.Load() }

// Len is the number of targets that were ever frozen.
func (t *Table) Len() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.size
}

// Memory is the most that the table takes with no shelf.
func (t *Table) Memory() int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return int64(t.size+t.pending) * TargetMemory
}

// Digest is equal for equal tables. It is slow, and must not overlap [Table.Apply]: a lock that it held would stall signing.
func (t *Table) Digest() (d ident.Digest) {
	h := sha256.New()
	var row []byte
	t.each(func(s Subject, state State) {
		row = append(append(row[:0], s[:]...), state.Mark[:]...)
		if state.Thawed {
			row = append(row, 1)
		} else {
			row = append(row, 0)
		}
		h.Write(row)
	})
	h.Sum(d[:0])
	return d
}
