package catchup

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// This is a model of rule 29 for one label, with every order of events tried. It shares no code with the product.
//
// Two operators are honest. The others lie, so they sign anything, claim anything, and pass any certificate on
// at any time. One honest party that shows a key is then enough for a client. A restore, and a removed cell that
// starts again, also bring old runs at any time. No honest operator loses a disk.

var modelRevisions = flag.Int("model-revisions", 3, "up to how many revisions the model of labels tries in every order, at most 5")

const (
	modelCells  = 3
	modelRounds = 3 // of each revision. A run is made in the first.
	noCell      = -1
)

// layout is the two lowest cells of a revision.
type layout struct{ maker, second int }

func (l layout) cells() []int {
	if l.second == noCell {
		return []int{l.maker}
	}
	return []int{l.maker, l.second}
}

// modelBallot is revision*modelRounds + round, where revisions count from 1. Zero stands for no run.
type modelBallot uint8

func (b modelBallot) revision() int { return int(b) / modelRounds }

func madeUnder(revision int) modelBallot { return modelBallot(revision * modelRounds) }

// next is the ballot that follows b under a revision.
func (b modelBallot) next(revision int) modelBallot { return max(b, madeUnder(revision)) + 1 }

// process is what one party has on its disk. Each array is indexed by run.
type process struct {
	ballot    [2]modelBallot
	locked    [2]bool
	confirmed [2]bool
}

type operator struct {
	revision uint8
	cells    [modelCells]process
	signed   [2]uint32 // for each run, the set of ballots that await the other operator's signature
}

type world struct {
	operators [2]operator
	made      [2]modelBallot
	certified [2]uint32 // for each run, the set of ballots that all have signed
	shown     [2]bool
}

// key is the same for two worlds that differ only in which operator is which.
func (w *world) key() [5]uint64 {
	a := w.operators[0].key()
	b := w.operators[1].key()
	shared := uint64(w.certified[0]) | uint64(w.certified[1])<<20 | uint64(w.made[0])<<40 | uint64(w.made[1])<<48 | pair(w.shown)<<56
	if slices.Compare(a[:], b[:]) > 0 {
		return [5]uint64{b[0], b[1], a[0], a[1], shared}
	}
	return [5]uint64{a[0], a[1], b[0], b[1], shared}
}

func (o *operator) key() [2]uint64 {
	disks := uint64(o.revision)
	for _, p := range o.cells {
		disks = disks<<16 | uint64(p.ballot[0])<<10 | uint64(p.ballot[1])<<4 | pair(p.locked)<<2 | pair(p.confirmed)
	}
	return [2]uint64{disks, uint64(o.signed[0])<<32 | uint64(o.signed[1])}
}

func pair(flags [2]bool) (bits uint64) {
	for i, set := range flags {
		if set {
			bits |= 1 << i
		}
	}
	return bits
}

// slip is a clause of the rule that the model leaves out.
type slip string

const (
	noSlip            slip = ""
	orderByMaking     slip = "rivals are ordered by the revision that made them"
	claimLeads        slip = "a peer's claim puts a run first"
	ballotByQuorum    slip = "t signatures raise a ballot"
	oneBallot         slip = "one ballot settles a contest"
	voteWithoutTwin   slip = "a party votes for a run that its twin lacks"
	twinLacksBallot   slip = "a party confirms a run before its twin has the ballot"
	anyAge            slip = "a run of any age is confirmed without a ballot"
	lockIgnored       slip = "a lock on a rival does not delay a confirmation"
	restoreConfirms   slip = "a restore confirms what it adds"
	copyOmitsBallots  slip = "a new cell copies runs without their ballots"
	confirmedMaySwing slip = "a party that has confirmed a run votes for its rival"
)

type model struct {
	plan []layout // revision 1 comes first
	slip slip
}

// event is one step of a history.
type event struct {
	what     string
	operator int
	run      int
}

func (m model) layoutOf(o *operator) layout { return m.plan[o.revision-1] }

// since is the revision from which an operator's making cell has made keys without a break.
func (m model) since(o *operator) int {
	since := int(o.revision)
	for since > 1 && m.plan[since-2].maker == m.layoutOf(o).maker {
		since--
	}
	return since
}

// hold gives a process a run, or a higher ballot for it.
func (w *world) hold(p *process, run int, b modelBallot) {
	p.ballot[run] = max(p.ballot[run], b)
	p.locked[run] = false
	if p.ballot[run] >= w.made[1-run] {
		p.locked[1-run] = false
	}
}

// sign adds an operator's signature, and makes a certificate if that was the last.
func (w *world) sign(who, run int, b modelBallot, enough bool) {
	bit := uint32(1) << b
	other := &w.operators[1-who]
	switch {
	case w.certified[run]&bit != 0:
	case enough || other.signed[run]&bit != 0:
		w.certified[run] |= bit
		other.signed[run] &^= bit
	case int(other.revision) <= b.revision():
		w.operators[who].signed[run] |= bit
	}
}

// revise moves an operator to the next revision. A cell that joins the two lowest copies from the one that stays.
func (m model) revise(w world, who int) (world, bool) {
	o := &w.operators[who]
	if int(o.revision) == len(m.plan) {
		return w, false
	}
	before := m.layoutOf(o).cells()
	o.revision++
	after := m.layoutOf(o).cells()
	stays := after[slices.IndexFunc(after, func(cell int) bool { return slices.Contains(before, cell) })]
	for _, cell := range after {
		for run, b := range o.cells[stays].ballot {
			if b == 0 || slices.Contains(before, cell) {
				continue
			}
			if m.slip == copyOmitsBallots {
				b = w.made[run]
			}
			w.hold(&o.cells[cell], run, b)
		}
	}
	m.forget(&w, who)
	return w, true
}

// forget clears what can no longer matter, so that fewer states differ.
func (m model) forget(w *world, who int) {
	o := &w.operators[who]
	for cell := range o.cells {
		if !slices.ContainsFunc(m.plan[o.revision-1:], func(l layout) bool { return slices.Contains(l.cells(), cell) }) {
			o.cells[cell] = process{}
		}
	}
	for run := range 2 {
		w.operators[1-who].signed[run] &^= 1<<madeUnder(int(o.revision)) - 1
	}
}

// store endorses a new run, if the party knows of no key for the label.
func (m model) store(w world, who, run int) (world, bool) {
	o := &w.operators[who]
	p := &o.cells[m.layoutOf(o).maker]
	b := madeUnder(int(o.revision))
	inTurn := run == 0 || w.made[0] != 0
	if *p != (process{}) || !inTurn || w.made[run] != 0 && w.made[run] != b {
		return w, false
	}
	w.made[run] = b
	p.locked[run] = true
	w.sign(who, run, b, false)
	return w, true
}

// twinBallot is a run's ballot in the second cell, or in the only one.
func (m model) twinBallot(o *operator, run int) modelBallot {
	return o.cells[slices.Max(m.layoutOf(o).cells())].ballot[run]
}

// inStep reports whether the making party has all that its twin had when this revision came.
// The model lets it look at the twin as it is now, so it demands only the runs and ballots of earlier revisions.
func (m model) inStep(o *operator) bool {
	p := &o.cells[m.layoutOf(o).maker]
	for run, own := range p.ballot {
		if b := m.twinBallot(o, run); b > own && b.revision() < int(o.revision) && m.slip != copyOmitsBallots {
			return false
		}
	}
	return true
}

func (m model) leads(w *world, p *process, run int) bool {
	rival := 1 - run
	switch {
	case p.ballot[rival] == 0 || m.slip == claimLeads:
		return true
	case m.slip == orderByMaking:
		return w.made[run] >= w.made[rival]
	}
	return p.ballot[run] >= p.ballot[rival] // a tie may go either way
}

// vote signs the next ballot of a run, if the party may. A signature changes nothing at the signer
// and takes no choice from the liars, so the model gives each as soon as it can.
func (m model) vote(w *world, who, run int) {
	o := &w.operators[who]
	p := &o.cells[m.layoutOf(o).maker]
	b := p.ballot[run].next(int(o.revision))
	if p.ballot[run] == 0 || b.revision() != int(o.revision) {
		return
	}
	void := p.confirmed[1-run] && m.slip != confirmedMaySwing
	backed := m.twinBallot(o, run) > 0 || m.slip == voteWithoutTwin
	first := m.leads(w, p, run) || p.confirmed[1-run]
	if !p.confirmed[run] && (void || !backed || !first || !m.inStep(o)) {
		return
	}
	w.sign(who, run, b, m.slip == ballotByQuorum)
}

// confirm shows a run by the party's own judgement. A second party that showed it would only have fewer choices after that.
func (m model) confirm(w world, who, run int) (world, bool) {
	o := &w.operators[who]
	p := &o.cells[m.layoutOf(o).maker]
	b := p.ballot[run]
	rival := p.ballot[1-run]
	recent := b.revision()+1 >= m.since(o) || m.slip == anyAge
	backed := m.twinBallot(o, run) >= b || m.slip == twinLacksBallot && m.twinBallot(o, run) > 0
	unopposed := rival == 0 || b > rival.next(int(o.revision)) || m.slip == oneBallot && b > rival && b.revision() == int(o.revision)
	blocked := p.locked[1-run] && m.slip != lockIgnored
	if b == 0 || w.shown[run] || p.confirmed[1-run] || !recent || !backed || !unopposed || blocked {
		return w, false
	}
	p.confirmed[run] = true
	w.shown[run] = true
	return w, true
}

// steps yields every state that one event leads to.
func (m model) steps(w world, yield func(event, world)) {
	for who := range w.operators {
		if next, ok := m.revise(w, who); ok {
			yield(event{"takes a revision", who, -1}, next)
		}
		for run := range 2 {
			if next, ok := m.store(w, who, run); ok {
				yield(event{"stores", who, run}, next)
			}
			if next, ok := m.confirm(w, who, run); ok {
				yield(event{"shows", who, run}, next)
			}
			m.deliver(w, who, run, yield)
		}
	}
}

// deliver yields the states in which one of an operator's parties has been given any certificate of a run.
// A twin is given only those that let it back its maker. Any other could as well come once it makes keys itself.
func (m model) deliver(w world, who, run int, yield func(event, world)) {
	o := &w.operators[who]
	atMaker := o.cells[m.layoutOf(o).maker].ballot[run]
	for i, cell := range m.layoutOf(o).cells() {
		for b := o.cells[cell].ballot[run] + 1; w.certified[run]>>b != 0; b++ {
			useful := i == 0 || b == atMaker || atMaker > 0 && b == w.made[run]
			if w.certified[run]>>b&1 == 0 || !useful {
				continue
			}
			next := w
			next.hold(&next.operators[who].cells[cell], run, b)
			next.shown[run] = next.shown[run] || m.slip == restoreConfirms
			yield(event{[]string{"is given a certificate of", "has its twin given a certificate of"}[i], who, run}, next)
		}
	}
}

// explore returns the number of states, and the shortest history in which both keys are shown, if there is one.
func (m model) explore() (states int, history string) {
	type visit struct {
		world
		from int
		by   event
	}
	var start world
	for who := range start.operators {
		start.operators[who].revision = 1
	}
	seen := map[[5]uint64]bool{}
	queue := []visit{{world: start}}
	for i := 0; i < len(queue); i++ {
		if queue[i].shown == [2]bool{true, true} {
			var lines []string
			for ; i > 0; i = queue[i].from {
				by := queue[i].by
				lines = append(lines, fmt.Sprintf("operator %d %s %s", by.operator+1, by.what, []string{"", "X", "Y"}[by.run+1]))
			}
			slices.Reverse(lines)
			return len(queue), fmt.Sprintf("with the cells %v:\n%s", m.plan, strings.Join(lines, "\n"))
		}
		m.steps(queue[i].world, func(by event, next world) {
			m.vote(&next, by.operator, 0)
			m.vote(&next, by.operator, 1)
			if key := next.key(); !seen[key] {
				seen[key] = true
				queue = append(queue, visit{next, i, by})
			}
		})
	}
	return len(queue), ""
}

// plans returns each sequence of so many revisions in which every one keeps one of the two lowest cells of the last.
func plans(revisions int) [][]layout {
	layouts := []layout{{0, noCell}, {1, noCell}, {2, noCell}, {0, 1}, {0, 2}, {1, 2}}
	all := [][]layout{{{0, 1}}, {{0, noCell}}}
	for range revisions - 1 {
		var longer [][]layout
		for _, plan := range all {
			last := plan[len(plan)-1]
			for _, l := range layouts {
				if l != last && slices.ContainsFunc(l.cells(), func(cell int) bool { return slices.Contains(last.cells(), cell) }) {
					longer = append(longer, append(slices.Clone(plan), l))
				}
			}
		}
		all = longer
	}
	return all
}

// longPlans change the making cell with each revision.
var longPlans = [][]layout{
	{{0, 1}, {1, 2}, {0, 1}, {1, noCell}},
}

func TestNoOrderOfEventsGivesALabelTwoKeysInTheModel(t *testing.T) {
	t.Parallel()
	for _, plan := range slices.Concat(plans(*modelRevisions), longPlans) {
		t.Run(fmt.Sprint(plan), func(t *testing.T) {
			t.Parallel()
			states, history := model{plan, noSlip}.explore()
			if history != "" {
				t.Fatalf("both keys are shown, %s", history)
			}
			t.Logf("%d states", states)
		})
	}
}

func TestTheModelNeedsEachClauseOfTheRule(t *testing.T) {
	t.Parallel()
	for _, s := range []slip{
		orderByMaking, claimLeads, ballotByQuorum, oneBallot, voteWithoutTwin, twinLacksBallot,
		anyAge, lockIgnored, restoreConfirms, copyOmitsBallots, confirmedMaySwing,
	} {
		t.Run(string(s), func(t *testing.T) {
			t.Parallel()
			for _, plan := range slices.Concat(plans(*modelRevisions), longPlans) {
				if _, history := (model{plan, s}).explore(); history != "" {
					t.Log(history)
					return
				}
			}
			t.Error("no history shows both keys")
		})
	}
}
