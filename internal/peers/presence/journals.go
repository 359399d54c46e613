package presence

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// Unread stands for the start of a journal that cannot be read yet, which is not a short one.
	Unread = math.MaxUint64
	// AbsenceGrace is how long a party remembers an incarnation that may only be cut off.
	AbsenceGrace = time.Minute
)

// Journals remembers how long each party's journal has been, and so notices one that comes back
// shorter (rule 10). Coordinators keep it too, since all the parties may be rolled back together.
type Journals struct {
	parties [ident.MaxParties + 1]shown
}

// shown is what outlives a party's incarnations.
type shown struct {
	speaker ident.Incarnation // the last heard from
	length  uint64            // the longest that it has shown
	met     time.Duration
	// runs is the marks of the latest that are known, oldest first. A journal that
	// ends in one of the outdated lacks a later one's claims, however long it is.
	runs, outdated []uint32
	// writer is the mark of the latest that is known to have written, or zero.
	writer uint32
}

// lostBy reports whether a beat is of a journal without the latest claims, however long it is. A peer that never
// met the journal's runs has the party's word for that. A known run says more, since the party's list can be lost.
func (h *shown) lostBy(b *wire.Beat) bool {
	return slices.Contains(h.outdated, b.JournalAfter) || b.JournalLacks && !slices.Contains(h.runs, b.JournalAfter)
}

const maxRuns = 64

// MarkOf is what a beat says of a run.
func MarkOf(run ident.Incarnation) uint32 { return binary.BigEndian.Uint32(run[:]) }

// with is a new list of runs, which has this one too.
func with(runs []uint32, mark uint32) []uint32 {
	if mark == 0 || slices.Contains(runs, mark) {
		return runs
	}
	return slices.Concat(runs[max(len(runs)+1-maxRuns, 0):], []uint32{mark})
}

// Life is what is known of one incarnation's journal.
type Life struct {
	Peer  ident.Peer
	Since time.Duration // when it was met
	// Proven is set once it has answered a beat sent after it was met. A beat left
	// over from before a crash looks like a new incarnation with a short journal.
	Proven bool
	// before is what its party had shown when it was met. Until it is judged against
	// that, it does not count, or one that dies at once would erase the history.
	before shown
	judged bool
	start  uint64
	after  uint32
}

// Meet takes note of a new incarnation.
func (j *Journals) Meet(peer ident.Peer, now time.Duration) Life {
	return Life{Peer: peer, Since: now, before: j.parties[peer.Party]}
}

// Before is the incarnation that was last heard before this one, the length that it had shown, and when it was met.
func (l *Life) Before() (_ ident.Incarnation, length uint64, met time.Duration) {
	return l.before.speaker, l.before.length, l.before.met
}

// Question is what beats to the incarnation are to ask about. It is judged only once it has answered. The life may be nil.
func (l *Life) Question() uint32 {
	if l == nil || l.judged || l.before.length == 0 {
		return 0
	}
	return l.before.writer
}

// Judge compares an incarnation's journal, once, with what the last one showed.
func (l *Life) Judge(b *wire.Beat, alarms *Alarms) (rolledBack bool) {
	l.Proven = l.Proven || b.Echo > l.Since
	start, h := b.JournalStart, &l.before
	if l.judged || !l.Proven || start == Unread || b.JournalAsked != l.Question() {
		return false
	}
	l.judged, l.start, l.after = true, start, b.JournalAfter
	// The older side of a fork, when it is met again, has itself passed the length.
	forkedAlready := b.JournalLength >= h.length && b.Sent > AbsenceGrace
	rolledBack = start < h.length && h.speaker != l.Peer.Incarnation && !forkedAlready
	if rolledBack {
		alarms.Raise(status.RolledBack, l.Peer.Party, fmt.Sprintf("incarnation %s started with %d journal entries, but %s had shown %d",
			l.Peer.Incarnation, start, h.speaker, h.length))
	} else if h.lostBy(b) && !slices.Contains(h.runs, MarkOf(l.Peer.Incarnation)) {
		rolledBack = true
		alarms.Raise(status.RolledBack, l.Peer.Party, fmt.Sprintf("incarnation %s started with an older journal than the one in which %s had shown %d entries",
			l.Peer.Incarnation, h.speaker, h.length))
	}
	if rolledBack { // once is enough
		h.outdated = slices.DeleteFunc(slices.Clone(h.outdated), func(mark uint32) bool { return mark == l.after })
	}
	return rolledBack
}

// Note takes a synced length that an incarnation has shown, and reports whether its journal was seen to grow.
func (j *Journals) Note(l *Life, length uint64) (grew bool) {
	if !l.judged {
		return false
	}
	h := &j.parties[l.Peer.Party]
	if h.speaker != l.Peer.Incarnation {
		*h = shown{speaker: l.Peer.Incarnation, met: l.Since, outdated: l.before.outdated, writer: l.after}
		h.runs = with(with(l.before.runs, l.after), MarkOf(h.speaker))
	}
	if length > l.start && h.length <= l.start {
		h.writer = MarkOf(h.speaker)
		h.outdated = slices.DeleteFunc(slices.Clone(h.runs), func(mark uint32) bool { return mark == MarkOf(h.speaker) })
	}
	grew = h.length != 0 && length > h.length
	h.length = max(h.length, length)
	return grew
}
