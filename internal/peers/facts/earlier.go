package facts

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

// After a restore, an earlier epoch's parties may be alone in having a freeze or a policy. So a teller that starts lists
// nothing to a successor, whose gate is shut meanwhile, until the memo has all that t parties of each earlier cell have.
// An earlier epoch must not be able to stop its successor, so the wait has two bounds.
const (
	awayWait    = time.Second // for a cell with fewer than t parties in reach, which may all be liars
	readingWait = time.Minute
)

// progress is how far a memo has read one cell, at best.
type progress uint8

const (
	away    progress = iota
	reading          // t parties are linked
	read             // it has had all that t parties listed
)

func (m *Memo) progressOf(cell ident.Cell) progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.cells[cell]
}

func (m *Memo) setProgress(cell ident.Cell, p progress) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.cells == nil {
		m.cells = map[ident.Cell]progress{}
	}
	m.cells[cell] = p
}

// noteProgress tells the memo how far the cell has been read, and reads at full speed while a successor may lack something.
func (t *Teller) noteProgress() {
	linked, level := 0, 0
	for _, l := range t.reader.links {
		if linked++; l.level && t.HasAllOf(l.Peer) {
			level++
		}
	}
	threshold, now := t.History().Latest().Threshold, away
	t.reader.Hurried = level < threshold && t.History().Successor() != nil
	switch {
	case level >= threshold || t.progress == read:
		now = read
	case linked >= threshold:
		now = reading
	}
	if now != t.progress {
		t.progress = now
		t.memo.setProgress(t.cell, now)
	}
}

func (t *Teller) awaitsEarlier() bool {
	if t.waited {
		return false
	}
	waited := t.host.Now() - t.waitFrom
	for _, epoch := range t.History().Latest().Signing()[1:] {
		for _, cell := range epoch.Cells {
			if p := t.memo.progressOf(cell.Number); p == away && waited < awayWait || p == reading && waited < readingWait {
				return true
			}
		}
	}
	t.waited = true
	return false
}
