package freeze

import (
	"bytes"
	"maps"
	"slices"
)

// Shelf is states that a table has no memory for. It is a pointer, never changes, and is safe for concurrent use.
type Shelf interface {
	// Find gives zero for a subject that it lacks.
	Find(Subject) (State, error)
	// Each goes in the order of the subjects.
	Each(visit func(Subject, State)) error
}

// Shelve moves the states that are in RAM to the shelf that add returns, which must also have
// all of the last. That one may then be destroyed. It must not overlap [Table.Apply].
func (t *Table) Shelve(add func(map[Subject]State) (Shelf, error)) error {
	shelf, err := add(t.states)
	if err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.shelf, t.states = shelf, map[Subject]State{}
	}
	return err
}

// InRAM is the number of states that Shelve would move, and whether those are all.
func (t *Table) InRAM() (states int, all bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.states), t.shelf == nil
}

// Err says that the shelf has failed. The table then answers nothing and takes no change, until it becomes another.
func (t *Table) Err() error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.err
}

// Become takes over a table that nothing else uses.
func (t *Table) Become(other *Table) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.contents = other.contents
	t.weight.Store(other.Weight())
}

// state holds no lock while it waits for the shelf.
func (t *Table) state(s Subject) (State, error) {
	for {
		t.mu.RLock()
		held, found := t.states[s]
		shelf, err := t.shelf, t.err
		t.mu.RUnlock()
		if found || shelf == nil || err != nil {
			return held, err
		}
		if held, err = shelf.Find(s); err == nil || t.fail(shelf, err) {
			return held, err
		}
	}
}

// fail reports whether an error counts, which it does not if its shelf has been replaced.
func (t *Table) fail(shelf Shelf, err error) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.shelf == shelf {
		t.err = err
	}
	return t.shelf == shelf
}

func compare(a, b Subject) int { return bytes.Compare(a[:], b[:]) }

// Sorted returns the subjects of some states, in order.
func Sorted(states map[Subject]State) []Subject {
	subjects := slices.AppendSeq(make([]Subject, 0, len(states)), maps.Keys(states))
	slices.SortFunc(subjects, compare)
	return subjects
}

// each visits every state in the order of the subjects, unless the shelf fails.
func (t *Table) each(visit func(Subject, State)) {
	inRAM := Sorted(t.states)
	if t.shelf != nil {
		err := t.shelf.Each(func(s Subject, state State) {
			for ; len(inRAM) > 0 && compare(inRAM[0], s) < 0; inRAM = inRAM[1:] {
				visit(inRAM[0], t.states[inRAM[0]])
			}
			if len(inRAM) == 0 || inRAM[0] != s {
				visit(s, state)
			}
		})
		if err != nil {
			t.fail(t.shelf, err)
		}
	}
	for _, s := range inRAM {
		visit(s, t.states[s])
	}
}
