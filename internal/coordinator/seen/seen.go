// Package seen is a coordinator's note of how many keys and freezes the parties have had. Parties that
// all go back to older disks, or to an old backup, cannot tell that they have lost any, but it can (rule 32).
//
// The note is a TOML file with a table for each epoch. A binary file beside it has the freezes themselves, which
// the coordinator can give back. Losing those files costs nothing but that protection.
package seen

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
)

// Counts has a number for each party of a cell.
type Counts [ident.MaxParties + 1]uint64

// Attested is the most that so many parties' counts reach.
func (c Counts) Attested(parties int) uint64 {
	slices.Sort(c[:])
	return c[len(c)-parties]
}

// Cell is what the parties of a cell have. A count falls only if its party restarts on a lost or older disk.
type Cell struct {
	Runs    Counts // of keys, confirmed
	Freezes Counts // thawed ones too
	Last    [ident.MaxParties + 1]Landmark
}

// Landmark is the run that came last to a party, when it had so many.
type Landmark struct {
	Runs uint64
	ID   ident.Digest
}

const most = math.MaxInt64 // that TOML can hold

// Raise takes a party's counts, where they are higher.
func (c *Cell) Raise(p ident.Party, runs, freezes uint64) {
	c.Runs[p] = max(c.Runs[p], min(runs, most))
	c.Freezes[p] = max(c.Freezes[p], min(freezes, most))
}

// Epoch is the most that each party of an epoch has had. It is safe for concurrent
// use, and never waits for a disk. The zero value is kept in RAM only.
type Epoch struct {
	changed func()       // may be nil
	blind   *atomic.Bool // likewise

	mu        sync.Mutex
	cells     map[ident.Cell]Cell
	succeeded bool
	merges    uint64
}

// Raise is [Cell.Raise].
func (e *Epoch) Raise(p ident.Peer, runs, freezes uint64) {
	e.change(p.Cell, func(c Cell) Cell {
		c.Raise(p.Party, runs, freezes)
		return c
	})
}

// Pass takes a party's landmark, if it is later than the last, and the party has shown those of so many merges.
func (e *Epoch) Pass(p ident.Peer, l Landmark, merges uint64) {
	l.Runs = min(l.Runs, most)
	e.change(p.Cell, func(c Cell) Cell {
		if l.Runs > c.Last[p.Party].Runs && l.ID != (ident.Digest{}) && merges == e.merges {
			c.Last[p.Party] = l
		}
		return c
	})
}

// merge takes in what a file says. Its landmarks come first, since no party has been asked for them.
func (e *Epoch) merge(number ident.Cell, read Cell) {
	e.change(number, func(was Cell) Cell {
		c := was
		for p, l := range read.Last {
			if c.Raise(ident.Party(p), read.Runs[p], read.Freezes[p]); l.Runs > 0 {
				c.Last[p] = l
			}
		}
		if c != was {
			e.merges++
		}
		return c
	})
}

// Merges is how often a file has told it something new, with which the parties must be compared again.
func (e *Epoch) Merges() uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.merges
}

// Blind reports whether there may be a note that has yet to be read.
func (e *Epoch) Blind() bool { return e.blind != nil && e.blind.Load() }

// Landmarks is those of an operator's parties in every cell.
func (e *Epoch) Landmarks(p ident.Party) (runs []ident.Digest) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, number := range slices.Sorted(maps.Keys(e.cells)) {
		if l := e.cells[number].Last[p]; l.Runs > 0 && !slices.Contains(runs, l.ID) {
			runs = append(runs, l.ID)
		}
	}
	return runs
}

func (e *Epoch) change(number ident.Cell, changed func(Cell) Cell) {
	e.mu.Lock()
	defer e.mu.Unlock()
	cell := changed(e.cells[number])
	if cell == e.cells[number] {
		return
	}
	if e.cells == nil {
		e.cells = map[ident.Cell]Cell{}
	}
	e.cells[number] = cell
	e.announce()
}

func (e *Epoch) announce() {
	if e.changed != nil {
		e.changed()
	}
}

// Of is the most that each party of one cell has had.
func (e *Epoch) Of(cell ident.Cell) Cell {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.cells[cell]
}

// Runs is the most runs that so many parties of any one cell have had.
func (e *Epoch) Runs(parties int) (runs uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, cell := range e.cells {
		runs = max(runs, cell.Runs.Attested(parties))
	}
	return runs
}

// RunsOf is the most runs that an operator's party in any cell has had.
func (e *Epoch) RunsOf(p ident.Party) (runs uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, cell := range e.cells {
		runs = max(runs, cell.Runs[p])
	}
	return runs
}

// Weight is Runs for freezes.
func (e *Epoch) Weight(parties int) (weight uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, cell := range e.cells {
		weight = max(weight, cell.Freezes.Attested(parties))
	}
	return weight
}

// NoteSuccessor notes that the epoch has a signed successor.
func (e *Epoch) NoteSuccessor() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.succeeded {
		e.succeeded = true
		e.announce()
	}
}

// Succeeded reports whether that was ever noted.
func (e *Epoch) Succeeded() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.succeeded
}
