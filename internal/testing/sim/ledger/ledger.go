// Package ledger judges what clients are told about freezes, thaws, revocations and labels, across cells,
// epochs and restores (rule 41). It imports nothing of the product, and sees no message and no file.
//
// It keeps, for each node, what that node must know by now. That is a lower bound, so a
// fault that it reports is one, and an answer that may rest on lost knowledge passes. A node must know:
//
//   - what it has confirmed to a client, if it is a coordinator;
//   - after a rest, what any node that it could reach knew, of its own epoch or an earlier one;
//   - at the end of a handover, what bound the old parties, if it is a new party;
//   - after a rollback or a restore, what it knew when the copy was made.
//
// A party that starts must also know, but for thaws, what a coordinator of its epoch does that runs on beside it with no fault (rule 43).
//
// A thaw is done without the epochs before its own, so it binds those only after a rest (rule 36).
//
// Word of a lost key comes from a coordinator alone, and a party need keep it only until it stops or that one loses its disk.
//
// A fact binds a call if the call's coordinator must know it, or any t parties of the call's cell include one
// that must, or no more of them have lost their disks than the confirmation said that it withstands.
package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// The promises that can be broken.
var (
	ErrFrozenSigns  = errors.New("a frozen key is not frozen")
	ErrRevokedSigns = errors.New("a revoked key signs")
	ErrThawUndone   = errors.New("a key is stopped, with no freeze or revocation in force")
	ErrSecondKey    = errors.New("a label has a second key")
	ErrKeyUnknown   = errors.New("a confirmed key is called unknown")
	ErrFalseAlarm   = errors.New("a false alarm")
)

// Cell counts epochs from 1, and an epoch's cells from 1.
type Cell struct{ Epoch, Number int }

// Node is a party of a cell, or a coordinator, whose Cell is zero.
type Node struct {
	Cell   Cell
	Number int
}

// IsParty tells the two apart.
func (n Node) IsParty() bool { return n.Cell.Epoch != 0 }

func (n Node) String() string {
	if !n.IsParty() {
		return fmt.Sprint("c", n.Number)
	}
	return fmt.Sprintf("e%d.%d.%d", n.Cell.Epoch, n.Cell.Number, n.Number)
}

// Kind is a kind of fact.
type Kind string

// The kinds.
const (
	Freeze     Kind = "freeze"
	Thaw       Kind = "thaw"
	Revocation Kind = "revocation"
	Label      Kind = "label"
)

// Fact is a change that a client has asked for. Unless it is confirmed, it may or may not hold.
type Fact struct {
	Kind  Kind
	Epoch int    // that was asked
	Label string // of a Label
	Key   string // which a Label has once it is confirmed
	Ends  *Fact  // the freeze that a Thaw names
	Call  *Call  // that asks for a Label

	// Overruled says of a Revocation that the epoch before had the key disabled already, and that its own had enabled it since.
	// The old policies then gain nothing, so they tell no later epoch of it.
	Overruled bool

	asked, answered moment
	confirmed       bool
	withstands      map[Cell]int
}

// moment orders what the ledger is told. Zero is never.
type moment int

func (m moment) before(other moment) bool { return m != 0 && m < other }

type facts map[*Fact]bool

// Memory is what a disk must hold.
type Memory struct {
	knows facts
	has   facts // the labels whose key it has a share of
}

func (m Memory) clone() Memory {
	c := Memory{facts{}, facts{}}
	maps.Copy(c.knows, m.knows)
	maps.Copy(c.has, m.has)
	return c
}

// lacks reports whether a fact is the label of a key that the disk need not have.
func (m Memory) lacks(f *Fact) bool { return f.Kind == Label && !m.has[f] }

// Backup is the part that a backup of the disk must hold.
func (m Memory) Backup() Memory {
	b := m.clone()
	maps.DeleteFunc(b.knows, func(f *Fact, _ bool) bool { return f.Kind == Revocation })
	return b
}

// Ledger follows one cluster, whose epochs are all t-of-n.
type Ledger struct {
	t, n     int
	now      moment
	facts    []*Fact
	disks    map[Node]Memory
	replaced map[Node]moment // when each party last lost its disk
	losses   []moment        // when any did
	beside   map[Link]facts  // what coordinator A knew when party B started
	rested   moment
}

// New returns the ledger of a cluster with no key.
func New(t, n int) *Ledger {
	return &Ledger{t: t, n: n, disks: map[Node]Memory{}, replaced: map[Node]moment{}, beside: map[Link]facts{}}
}

func (l *Ledger) tick() moment {
	l.now++
	return l.now
}

func (l *Ledger) disk(n Node) Memory {
	if l.disks[n].knows == nil {
		l.disks[n] = Memory{}.clone()
	}
	return l.disks[n]
}

// Save is for a copy of a node's disk.
func (l *Ledger) Save(n Node) Memory {
	m := l.disks[n].clone()
	maps.DeleteFunc(m.knows, func(f *Fact, _ bool) bool { return n.IsParty() && m.lacks(f) })
	return m
}

// Replace is for a node that gets another disk. The zero Memory is an empty one.
// That is how the runbook has a coordinator's owner give up the lost keys that it knew of.
func (l *Ledger) Replace(n Node, m Memory) {
	old := l.disks[n]
	if l.disks[n] = m.clone(); n.IsParty() {
		l.replaced[n] = l.tick()
		l.losses = append(l.losses, l.now)
		return
	}
	for other, d := range l.disks {
		if other.IsParty() {
			maps.DeleteFunc(d.knows, func(f *Fact, _ bool) bool { return d.lacks(f) && old.knows[f] })
		}
	}
}

// Stop is for a node that stops. A party keeps word of a key that it lacks in RAM alone.
func (l *Ledger) Stop(n Node) {
	maps.DeleteFunc(l.beside, func(link Link, _ facts) bool { return link.A == n || link.B == n })
	if n.IsParty() {
		l.disks[n] = l.Save(n)
	}
}

// Beside is for a party that starts while a coordinator of its epoch runs, and nothing hinders their link.
func (l *Ledger) Beside(coordinator, party Node) {
	l.beside[Link{coordinator, party}] = maps.Clone(l.disk(coordinator).knows)
}

// Hinder is for any fault of a link, a disk or a process that runs.
func (l *Ledger) Hinder() { clear(l.beside) }

func (l *Ledger) knows(n Node, f *Fact) bool {
	for link, known := range l.beside {
		if link.B == n && known[f] && f.Kind != Thaw && f.Epoch == n.Cell.Epoch {
			return true
		}
	}
	return l.disks[n].knows[f]
}

// Unconfirmed is the part of a copy that a backup must hold, if its party had yet to confirm some of the keys made since the last rest.
func (l *Ledger) Unconfirmed(m Memory) Memory {
	m = m.clone()
	for _, set := range []facts{m.knows, m.has} {
		maps.DeleteFunc(set, func(f *Fact, _ bool) bool { return f.Kind == Label && l.rested < f.answered })
	}
	return m
}

// count is how many parties of a cell pass a test.
func (l *Ledger) count(c Cell, test func(Node) bool) (parties int) {
	for p := range l.n {
		if test(Node{c, p + 1}) {
			parties++
		}
	}
	return parties
}

func (l *Ledger) replacedSince(c Cell, then moment) int {
	return l.count(c, func(n Node) bool { return l.replaced[n] > then })
}

// Ask is for a change that is about to be sent.
func (l *Ledger) Ask(f Fact) *Fact {
	f.asked = l.tick()
	// The answer may be about the key that an earlier call made.
	if i := slices.IndexFunc(l.facts, func(old *Fact) bool { return f.Kind == Label && old.Label == f.Label }); i >= 0 {
		f.asked = l.facts[i].asked
	}
	l.facts = append(l.facts, &f)
	return &f
}

// GiveUp is for a change whose call has ended without success.
func (l *Ledger) GiveUp(f *Fact) { f.answered = l.tick() }

// Confirm is for a change that has succeeded, and was said to withstand so many lost disks in each of some cells.
func (l *Ledger) Confirm(f *Fact, via Node, withstands int, cells ...Cell) {
	f.answered, f.confirmed, f.withstands = l.tick(), true, map[Cell]int{}
	l.disk(via).knows[f] = true
	for _, c := range cells {
		f.withstands[c] = withstands
	}
}

// Lift is for operators who may have ended the revocations that pass a test.
func (l *Ledger) Lift(test func(*Fact) bool) {
	for _, f := range l.facts {
		f.confirmed = f.confirmed && (f.Kind != Revocation || !test(f))
	}
}

// Made is Confirm for a label, which every party of a cell has stored.
func (l *Ledger) Made(f *Fact, key string, via Node, c Cell) {
	f.Key = key
	l.Confirm(f, via, 0)
	repeated := slices.ContainsFunc(l.facts, func(old *Fact) bool { return old != f && old.Label == f.Label })
	if repeated || l.replacedSince(c, f.asked) > 0 { // it may have been found, at fewer parties or in another cell
		return
	}
	for p := range l.n {
		d := l.disk(Node{c, p + 1})
		d.knows[f], d.has[f] = true, true
	}
}

// holds reports whether any t parties of a cell include one that must know a fact.
func (l *Ledger) holds(f *Fact, c Cell) bool {
	underWay := f.Kind == Thaw && c.Epoch < f.Epoch && l.rested < f.answered
	if most, said := f.withstands[c]; said && !underWay && l.replacedSince(c, f.asked) <= most {
		return true
	}
	return l.count(c, func(n Node) bool { return !l.disks[n].knows[f] }) < l.t
}

// shows is holds, for a cell that must also pass the fact on.
func (l *Ledger) shows(f *Fact, c Cell) bool {
	return l.holds(f, c) && (!f.Overruled || c.Epoch == f.Epoch)
}

func (l *Ledger) binds(f *Fact, via Node, c Cell) bool {
	everywhere := len(l.replaced) == 0 || l.disks[via].knows[f]
	told := l.count(c, func(n Node) bool { return !l.knows(n, f) }) < l.t
	return f.confirmed && (everywhere && f.Epoch <= c.Epoch || l.holds(f, c) || told)
}

// Link is two running nodes that can reach each other.
type Link struct{ A, B Node }

// Rest is for a time without faults, long enough for all that is known to spread.
func (l *Ledger) Rest(links []Link) {
	l.rested = l.tick()
	linked, newest := map[Node]bool{}, map[Node]int{}
	for _, link := range links {
		epoch := max(link.A.Cell.Epoch, link.B.Cell.Epoch)
		newest[link.A], newest[link.B] = max(newest[link.A], epoch), max(newest[link.B], epoch)
		if link.A.Cell == link.B.Cell {
			linked[link.A], linked[link.B] = true, true
		}
	}
	for _, f := range l.facts {
		for n := range linked {
			reached := func(o Node) bool {
				return o == n || slices.Contains(links, Link{n, o}) || slices.Contains(links, Link{o, n})
			}
			if l.count(n.Cell, reached) >= l.t && l.shows(f, n.Cell) && f.Kind != Label {
				l.disk(n).knows[f] = true
			}
		}
	}
	for spreading := true; spreading; {
		spreading = false
		for _, link := range links {
			spreading = l.pass(link.A, link.B, newest[link.B]) || l.pass(link.B, link.A, newest[link.A]) || spreading
		}
	}
}

// pass reports whether a node, which serves epochs up to some one, has learnt anything from another.
func (l *Ledger) pass(from, to Node, epoch int) bool {
	source, sink := l.disk(from), l.disk(to)
	before := len(sink.knows) + len(sink.has)
	peers := from.IsParty() && to.IsParty()
	for f := range source.knows {
		if (peers || f.Epoch <= epoch) && (!from.IsParty() || !source.lacks(f)) {
			sink.knows[f] = true
		}
	}
	if peers {
		maps.Copy(sink.has, source.has)
	}
	return len(sink.knows)+len(sink.has) > before
}

// HandOver is for the start of a handover between two cells. Call the result if it ends.
func (l *Ledger) HandOver(from, to Cell) (ended func()) {
	began, estate := l.tick(), Memory{}.clone()
	for _, f := range l.facts {
		estate.knows[f] = f.confirmed && l.shows(f, from)
		estate.has[f] = l.count(from, func(n Node) bool { return !l.disks[n].has[f] }) < l.t
	}
	for _, set := range []facts{estate.knows, estate.has} {
		maps.DeleteFunc(set, func(_ *Fact, is bool) bool { return !is })
	}
	return func() {
		if l.replacedSince(from, began)+l.replacedSince(to, began) > 0 {
			return
		}
		// A handover waits while there is word of a lost key, so one that ends may do so because that was given up.
		maps.DeleteFunc(estate.knows, func(f *Fact, _ bool) bool { return estate.lacks(f) && !l.holds(f, from) })
		for p := range l.n {
			d := l.disk(Node{to, p + 1})
			maps.Copy(d.knows, estate.knows)
			maps.Copy(d.has, estate.has)
		}
	}
}

// Keeps reports whether some party of an epoch must have a share of a key.
func (l *Ledger) Keeps(epoch int, key string) bool {
	for n, d := range l.disks {
		for f := range d.has {
			if n.Cell.Epoch == epoch && f.Key == key {
				return true
			}
		}
	}
	return false
}

// MayHaveLostKeys reports whether every party of an epoch may have lost some key that was asked of it or of an earlier one.
func (l *Ledger) MayHaveLostKeys(epoch int) bool {
	return slices.ContainsFunc(l.facts, func(f *Fact) bool {
		return f.Kind == Label && f.Epoch <= epoch && !l.Keeps(epoch, f.Key) && slices.ContainsFunc(slices.Collect(maps.Values(l.replaced)), f.asked.before)
	})
}

// MayHaveLostFreezes reports whether a freeze was asked for before a disk was lost, and no node need know it.
func (l *Ledger) MayHaveLostFreezes() bool {
	return slices.ContainsFunc(l.facts, func(f *Fact) bool {
		kept := slices.ContainsFunc(slices.Collect(maps.Values(l.disks)), func(d Memory) bool { return d.knows[f] })
		return f.Kind == Freeze && !kept && l.lostBetween(f.asked, 0)
	})
}

// LeftBehind reports whether an epoch may lack a key that an earlier one made after it had lost a disk.
func (l *Ledger) LeftBehind(epoch int) bool {
	return slices.ContainsFunc(l.facts, func(f *Fact) bool {
		return f.Kind == Label && f.Epoch < epoch && !l.Keeps(epoch, f.Key) && l.lostBetween(0, f.asked)
	})
}

// lostBetween reports whether some party lost its disk after one moment, and before another unless that is never.
func (l *Ledger) lostBetween(from, to moment) bool {
	return slices.ContainsFunc(l.losses, func(at moment) bool { return from < at && !to.before(at) })
}

// LostADisk reports whether some party of an epoch has had its disk replaced.
func (l *Ledger) LostADisk(epoch int) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(l.replaced)), func(n Node) bool { return n.Cell.Epoch == epoch })
}

// Confirmed counts the facts that are.
func (l *Ledger) Confirmed() int {
	return len(slices.DeleteFunc(slices.Clone(l.facts), func(f *Fact) bool { return !f.confirmed }))
}
