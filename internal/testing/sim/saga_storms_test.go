package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/crypto/frost"
)

// sagaShapes lists each as often as it should come up. A 4-of-7 saga costs as much as many small ones.
var sagaShapes = [][2]int{{2, 3}, {2, 3}, {2, 3}, {2, 3}, {2, 3}, {2, 3}, {2, 3}, {2, 3}, {2, 3}, {2, 3}, {2, 3}, {2, 3}, {3, 4}, {3, 5}, {3, 5}, {4, 7}}

// author writes a seed's script. It never sees the run, so a seed's steps stay the same when the product changes.
type author struct {
	*rand.Rand
	script
	cells []int // of each epoch
	saves []string
}

func (a *author) add(format string, args ...any) {
	a.steps = append(a.steps, fmt.Sprintf(format, args...))
}
func (a *author) maybe(p float64) bool        { return a.Float64() < p }
func (a *author) oneOf(from ...string) string { return from[a.IntN(len(from))] }
func (a *author) coordinator() string         { return a.oneOf("c1", "c2") }
func (a *author) epoch() int                  { return 1 + a.IntN(len(a.cells)) }

// compose tells of a cluster's life: before a succession, during it, and after it.
func compose(seed uint64) script {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 0x73616761)), cells: []int{1}}
	size := sagaShapes[a.IntN(len(sagaShapes))]
	a.shape, a.seed = shape{size[0], size[1], frost.FROST3}, seed
	a.chapter(0.3)
	if a.maybe(0.2) {
		a.chapter(0)
		return a.script
	}
	a.add("save Y")
	a.add("succeed")
	a.cells = append(a.cells, 1)
	if a.maybe(0.3) {
		a.chapter(0.2)
		a.add("obey")
	}
	if a.handOver(); a.maybe(0.2) { // the old epoch forgets its successor
		a.add("stop c1,c2")
		a.loseTo("Y", "e1")
		a.add("start c1,c2")
		a.pause()
		a.change(a.coordinator(), "")
	}
	for _, next := range []string{a.oneOf("c1", "c2", "c1,c2"), "c1,c2"} {
		if a.maybe(0.6) {
			a.chapter(0.1)
		}
		a.add("install %s", next)
	}
	if a.add("wait 500ms"); a.maybe(0.15) { // a grant, which a new cell or disk must keep
		a.steps = append(a.steps, "revoke second c1", "rest", "enable second", "rest")
	}
	if a.chapter(0.1); a.maybe(0.25) {
		a.steps = append(a.steps, "start all", "obey", "rest", "retire")
		a.chapter(0.1)
	}
	return a.script
}

// chapter is a few events, and with some chance a new cell among them.
func (a *author) chapter(growth float64) {
	for range 1 + a.IntN(3) {
		if newest := &a.cells[len(a.cells)-1]; *newest == 1 && a.maybe(growth) {
			a.add("grow")
			*newest++
			a.pause()
		}
		if a.maybe(0.4) {
			a.save()
		}
		if a.maybe(0.15) {
			a.add("%s", a.oneOf("foul", "slow "+a.parties(), "slow "+a.parties(), "pause "+a.parties()))
		}
		switch a.IntN(10) {
		case 0, 1, 2:
			a.change(a.coordinator(), "")
		case 3, 4:
			a.unseenLoss()
		case 5:
			a.lose()
		case 6:
			a.change(a.coordinator(), " &")
			a.moment()
			a.mishap()
		case 7:
			a.mishap()
		case 8:
			a.lose()
			a.pause()
			a.change(a.coordinator(), "")
		default:
			a.change(a.coordinator(), " &")
			a.change(a.coordinator(), "")
		}
		a.pause()
	}
}

func (a *author) save() {
	a.saves = append(a.saves, string(rune('A'+len(a.saves)%24)))
	a.add("save %s", a.saves[len(a.saves)-1])
}

func (a *author) change(via, hurry string) {
	verb, label := a.oneOf("freeze", "freeze", "freeze", "thaw", "thaw", "revoke", "create", "create"), a.oneOf("first", "first", "first", "a")
	switch verb {
	case "create":
		label = a.oneOf("a", "a", "b")
	case "revoke":
		label = a.oneOf("second", "second", "b")
	}
	a.add("%s %s %s%s", verb, label, via, hurry)
}

func (a *author) moment() { a.add("wait %dms", a.IntN(1+400>>a.IntN(7))) }

func (a *author) pause() {
	switch a.IntN(6) {
	case 0, 1:
		a.add("rest")
	case 2, 3:
		a.add("wait 600ms")
	default:
		a.moment()
	}
	if a.maybe(0.2) {
		a.add("check")
	}
}

// parties names one party, some of a cell, a cell, or an epoch.
func (a *author) parties() string {
	e := a.epoch()
	cell := fmt.Sprintf("e%d.%d", e, 1+a.IntN(a.cells[e-1]))
	switch a.IntN(5) {
	case 0:
		return cell
	case 1, 2:
		return fmt.Sprint("e", e)
	}
	var some []string
	for _, p := range a.Perm(a.shape.n)[:1+a.IntN(a.shape.t)] {
		some = append(some, fmt.Sprintf("%s.%d", cell, p+1))
	}
	return strings.Join(some, ",")
}

// mishap loses no disk.
func (a *author) mishap() {
	nodes := a.oneOf(a.parties(), a.parties(), a.coordinator(), "all", "e1,e2")
	verb := a.oneOf("stop", "cut", "cut", "isolate")
	if a.add("%s %s", verb, nodes); a.maybe(0.4) {
		a.change(a.coordinator(), "")
	}
	if a.moment(); verb == "isolate" {
		a.add("join")
	} else {
		a.add("start %s", nodes)
	}
}

// lose takes some parties' disks away, and perhaps restarts the coordinators, with or without theirs.
func (a *author) lose() { a.loseTo(a.oneOf(append([]string{"Z"}, a.saves...)...), a.parties()) }

func (a *author) loseTo(name, nodes string) {
	if verb := a.oneOf("rollback", "rollback", "restore", "restore", "wipe"); verb == "wipe" && strings.Count(nodes, ".") > 1 {
		a.add("wipe %s", nodes)
	} else {
		a.add("%s %s %s", strings.Replace(verb, "wipe", "rollback", 1), nodes, name)
	}
	if a.maybe(0.5) {
		coordinators := a.oneOf("c1", "c2", "c1,c2", "c1,c2")
		a.add(a.oneOf("stop %s", "stop %s", "wipe %s", "rollback %s "+name), coordinators)
		nodes += "," + coordinators
	}
	a.add("start %s", nodes)
}

// unseenLoss has an epoch lose a change that only one coordinator has seen. That one may stay down.
func (a *author) unseenLoss() {
	via, other := "c1", "c2"
	if a.maybe(0.5) {
		via, other = other, via
	}
	a.save()
	a.add("stop %s", other)
	if a.maybe(0.15) { // the parties start beside a stale coordinator, and a far one that has many pages to give back
		a.add("heap %s", via)
		a.change(via, "")
		a.steps = append(a.steps, "wait 600ms", "far "+via, "stop e1", "start "+other, a.oneOf("restore", "rollback")+" e1 "+a.saves[len(a.saves)-1], "start e1", "wait 1200ms")
		a.change(other, "")
		return
	}
	a.change(via, "")
	if a.pause(); a.maybe(0.5) {
		a.add("stop %s", via)
	}
	a.loseTo(a.saves[len(a.saves)-1], fmt.Sprint("e", a.epoch()))
	a.add("start %s", other)
}

// handOver may be interrupted.
func (a *author) handOver() {
	if a.maybe(0.3) {
		a.add("handover %s &", a.coordinator())
		a.add("wait %dms", 200+a.IntN(1200))
		[]func(){a.mishap, a.lose, func() { a.change(a.coordinator(), "") }}[a.IntN(3)]()
	}
	a.add("handover %s", a.coordinator())
}

// kindOf is the promise that an error says was broken.
func kindOf(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

// shrink leaves out every step that a failure of some kind does not need.
func shrink(t *testing.T, sc script, failure error) (script, error) {
	for before := 0; before != len(sc.steps); {
		before = len(sc.steps)
		for size := max(1, len(sc.steps)/4); size > 0; size /= 2 {
			for end := len(sc.steps); end >= size; end -= size {
				shorter := sc
				shorter.steps = slices.Delete(slices.Clone(sc.steps), end-size, end)
				if err := tell(t, shorter, nil).Err; errors.Is(err, kindOf(failure)) {
					sc, failure = shorter, err
				}
			}
		}
	}
	return sc, failure
}
