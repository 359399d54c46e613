package freeze

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
)

// TargetMemory is the most that a target takes in a table, which is just after its map has doubled.
const TargetMemory = 72

// subject is the hash of a target and its group. With the group in it, no owner can reach another group's key.
type subject [16]byte

func subjectOf(group string, t Target) subject {
	var room [1 + ident.MaxName + len(ident.Key{}) + frost.MaxPath]byte
	text := append(room[:0], byte(len(group)))
	text = append(text, group...)
	text = append(text, t.Key[:]...)
	text = append(text, t.Path...)
	sum := sha256.Sum256(text)
	return subject(sum[:])
}

// Table is the state of every target that was ever frozen. A thawed one stays, or its
// freeze could be replayed. The zero value is empty, and it is safe for concurrent use.
type Table struct {
	weight atomic.Uint64

	mu     sync.RWMutex
	states map[subject]State // with no pointers, so the collector never reads it
	groups map[string]bool   // that have any
	// reserved has the targets whose first freeze the party has certified, and not yet been given.
	// They count against the bounds, or an owner could gather certificates first.
	reserved map[subject]struct{}
	counted  map[string]int // targets of both kinds, by group
}

// Stops reports whether a key of the group is frozen, or its child at the path, if there is one.
func (t *Table) Stops(group string, key ident.Key, path string) bool {
	if t.weight.Load() == 0 {
		return false
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if !t.groups[group] {
		return false
	}
	return t.states[subjectOf(group, Target{Key: key})].Frozen() || path != "" && t.states[subjectOf(group, Target{key, path})].Frozen()
}

// States answers a query.
func (t *Table) States(q *Query) States {
	states := make(States, len(q.Targets))
	for i, target := range q.Targets {
		s := subjectOf(q.Group, target)
		t.mu.RLock()
		states[i] = t.states[s]
		t.mu.RUnlock()
	}
	return states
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
		t.merge(ch.Group, subjectOf(ch.Group, target), ch.State(i))
	}
}

func (t *Table) merge(group string, s subject, next State) {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := t.states[s]
	if !next.beats(held) {
		return
	}
	t.count(group, s)
	delete(t.reserved, s)
	t.states[s] = next
	t.groups[group] = true
	t.weight.Add(uint64(next.Mark.count() - held.Mark.count()))
}

func (t *Table) isCounted(s subject) bool {
	_, held := t.states[s]
	_, reserved := t.reserved[s]
	return held || reserved
}

// count reports whether a target is new, and if so adds it to its group's count.
func (t *Table) count(group string, s subject) bool {
	if t.states == nil {
		t.states = map[subject]State{}
		t.groups = map[string]bool{}
		t.reserved = map[subject]struct{}{}
		t.counted = map[string]int{}
	}
	if t.isCounted(s) {
		return false
	}
	t.counted[group]++
	return true
}

// Reserve makes some targets count before they are frozen.
func (t *Table) Reserve(q *Query) {
	for _, target := range q.Targets {
		s := subjectOf(q.Group, target)
		t.mu.Lock()
		if t.count(q.Group, s) {
			t.reserved[s] = struct{}{}
		}
		t.mu.Unlock()
	}
}

// Uncounted is how many of some targets were never frozen or reserved.
func (t *Table) Uncounted(q *Query) (count int) {
	for _, target := range q.Targets {
		s := subjectOf(q.Group, target)
		t.mu.RLock()
		if !t.isCounted(s) {
			count++
		}
		t.mu.RUnlock()
	}
	return count
}

// Counted is how many of a group's targets were ever frozen or reserved. Each counts once.
func (t *Table) Counted(group string) int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.counted[group]
}

// Weight is the sum of the marks' counts, so it grows with every freeze.
func (t *Table) Weight() uint64 { return t.weight.Load() }

// Len is the number of targets that were ever frozen.
func (t *Table) Len() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.states)
}

// Memory is the most that the table takes.
func (t *Table) Memory() int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return int64(len(t.states)+len(t.reserved)) * TargetMemory
}

// Digest is equal for equal tables. It is slow, and must not overlap [Table.Apply]: a lock that it held would stall signing.
func (t *Table) Digest() (d ident.Digest) {
	subjects := slices.AppendSeq(make([]subject, 0, len(t.states)), maps.Keys(t.states))
	slices.SortFunc(subjects, func(a, b subject) int { return bytes.Compare(a[:], b[:]) })
	h := sha256.New()
	var row []byte
	for _, s := range subjects {
		state := t.states[s]
		row = append(append(row[:0], s[:]...), state.Mark[:]...)
		if state.Thawed {
			row = append(row, 1)
		} else {
			row = append(row, 0)
		}
		h.Write(row)
	}
	h.Sum(d[:0])
	return d
}
