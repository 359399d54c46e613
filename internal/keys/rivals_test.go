package keys

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

var rivalSeeds = flag.Uint64("rival-seeds", 200, "how many races between two stranded keys to simulate")

// The first cell returns a key, and is lost before the second hears that it is confirmed.
func TestACellThatTakesOverLeavesNoReturnedKeyOutOfAListing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.addCell(1)
	n.pass(time.Second)
	n.meddle = func(p *packet) bool {
		m, ok := p.m.(*wire.Catalog)
		return !ok || p.from.peer.Cell == p.to.peer.Cell || p.from.peer.Cell == 1 || m.State == nil || len(m.State.Unconfirmed) > 0
	}
	keys, away := n.create("a"), n.cell(1)[6:]
	n.killAll(slices.Concat(n.cell(0), away))
	n.meddle = nil
	n.settle(1)
	desk := n.startDesk(1, 3).desk
	for _, when := range []string{"at first", "after restarts"} {
		if o := call(n, desk.List, service.ListKeys{}); o.code() != service.Retry && !slices.Equal(o.value.Keys, keys) {
			t.Errorf("%s, listing gives %v, %v", when, o.value, o.refusal)
		}
		six := n.cell(1)
		n.killAll(six)
		n.revive(six)
	}
	n.revive(away)
	n.checkNamed(1, keys)
}

// Two cells each strand a key for one label. They come back in any order, while party 1 tells each
// peer what it likes about both, and the others are paused and restarted. Any one of those and the liars make a quorum.
func TestALiarCannotSplitPartiesBetweenTwoStrandedKeys(t *testing.T) {
	t.Parallel()
	for seed := range *rivalSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 2, 3, seed)
			n.addCell(1)
			n.addCell(2)
			n.pass(time.Second)
			down := n.cell(0)
			n.strand(0, "a")
			n.settle(1, 2)
			down = append(down, n.cell(1)...)
			if seed%2 == 0 {
				n.strand(1, "a")
				n.settle(0, 2)
			} else { // the second key is of the present revision, and its cell goes on
				again := n.strand(1, "a")
				n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
				again()
				down = down[:3]
			}
			n.raceRivals(down)
		})
	}
}

func (n *network) raceRivals(down []*node) {
	odds := 2 + n.rng.IntN(12)
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.Catalog); ok && m.State != nil && p.from.peer.Party == 1 && p.to.peer.Party != 1 {
			m.State.Unconfirmed, m.State.Ready = nil, true
			for _, r := range p.from.store.Runs() {
				if n.rng.IntN(odds) > 0 {
					m.State.Unconfirmed = append(m.State.Unconfirmed, wire.UnconfirmedRun{Position: r.Position, OnDisk: true})
				}
			}
		}
		n.voteForAnything(p, 1)
		return true
	}
	var shown ident.Key
	run := func(steps int) {
		for range steps {
			if !n.step() {
				n.tick()
			}
			for _, x := range n.parties() {
				if s := x.store.Named("g", "a"); x.peer.Party != 1 && s != nil && x.store.MayShow(x.store.RunOf(s)) && !x.store.Unrecorded(s.Key()) {
					if shown != (ident.Key{}) && shown != s.Key() {
						n.t.Fatalf("a client could be given %v for the label, and then %v by %v", shown, s.Key(), x.peer)
					}
					shown = s.Key()
				}
			}
		}
	}
	for range 30 {
		switch x := n.parties()[n.rng.IntN(len(n.parties()))]; {
		case len(down) > 0 && n.rng.IntN(2) == 0:
			i := n.rng.IntN(len(down))
			n.startParty(down[i].peer.Cell, down[i].peer.Party, down[i].disk)
			down = slices.Delete(down, i, i+1)
		case n.rng.IntN(8) == 0:
			n.restart(x)
		default:
			x.paused = !x.paused && n.rng.IntN(2) == 0
		}
		run(n.rng.IntN(100))
	}
	for _, x := range n.parties() {
		x.paused = false
	}
	n.revive(down)
	run(100)

	// Once the lies have ended, and restarts have made the parties forget them, the label has a key.
	n.meddle = nil
	all := n.parties()
	n.killAll(all)
	n.revive(all)
	n.pass(catchup.RemindEvery)
	if run(1); shown == (ident.Key{}) {
		n.t.Fatal("the label has no key")
	}
}

// Two cells strand a key each. The first is listed again, and is lost as it gives the label its key.
func TestALabelOutlastsTheCellThatSettledIt(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"word of the key", "the second cell's power"} {
		t.Run(lost, func(t *testing.T) {
			n := newNetwork(t, 2, 3, 1)
			n.addCell(1)
			n.addCell(2)
			n.pass(time.Second)
			first := n.strand(0, "a")
			n.settle(1, 2)
			second := n.strand(1, "a")
			n.settle(0, 2)
			n.meddle = func(p *packet) bool {
				m, ok := p.m.(*wire.Catalog)
				return !ok || p.from.peer.Cell != 0 || p.to.peer.Cell != 2 || m.State == nil || len(m.State.Unconfirmed) > 0
			}
			first()
			n.pass(5 * time.Second)
			if lost != "word of the key" { // it arrives, and reaches no disk
				for _, x := range n.cell(2) {
					x.stalled = true
				}
				n.meddle = nil
				n.pass(5 * time.Second)
			}
			given := call(n, n.startDesk(0, 4).desk.Find, service.FindKey{Group: "g", Label: "a"})
			gone, third := n.cell(0), n.cell(2)
			n.killAll(slices.Concat(gone, third))
			n.meddle = nil
			n.revive(third)
			n.settle(1, 2)
			second()
			n.pass(5 * time.Second)
			kept := call(n, n.startDesk(1, 4).desk.Find, service.FindKey{Group: "g", Label: "a"})
			if kept.refusal != nil || given.refusal == nil && given.value != kept.value {
				t.Fatalf("the label gave %v, and then %v, %v", given.value, kept.value, kept.refusal)
			}
			n.settle(0, 1, 2)
			n.revive(gone)
			n.checkNamed(0, []service.KeyInfo{kept.value})
		})
	}
}

// showSettledKey has the first cell show the earlier of two stranded keys. It and the second are killed before the second hears
// that it is confirmed. The results are that key, the parties of those two cells, and what starts the cell with the rival key.
func (n *network) showSettledKey() (_ service.KeyInfo, chooser, backer []*node, rival func()) {
	n.addCell(1)
	n.addCell(2)
	n.pass(time.Second)
	first := n.strand(0, "a")
	n.settle(1, 2)
	second := n.strand(1, "a")
	n.settle(0, 2)
	n.meddle = hideConfirmations(0)
	first()
	n.pass(5 * time.Second)
	given := call(n, n.startDesk(0, 4).desk.Find, service.FindKey{Group: "g", Label: "a"})
	chooser = n.cell(0)
	backer = n.cell(2)
	if given.refusal != nil || backer[0].store.Runs()[0].Standing() != store.Unconfirmed {
		n.t.Fatalf("the first cell was not alone in showing the key: %v", given.refusal)
	}
	n.killAll(slices.Concat(chooser, backer))
	n.meddle = nil
	return given.value, chooser, backer, second
}

// The cell that chose the key never comes back, and the one that backed it misses some revisions.
func TestALabelOutlastsRevisionsThatItsBackerMisses(t *testing.T) {
	t.Parallel()
	for missed := range 3 {
		n := newNetwork(t, 2, 3, 1)
		given, _, backer, rival := n.showSettledKey()
		for range missed {
			n.settle(2)
		}
		n.settle(1, 2)
		n.revive(backer)
		rival()
		n.pass(5 * time.Second)
		n.checkNamed(1, []service.KeyInfo{given})
		n.checkNamed(2, []service.KeyInfo{given})
	}
}

func TestALabelOutlastsTwoRevisionsThatItsChooserMisses(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	given, chooser, _, rival := n.showSettledKey()
	n.settle(0)
	n.settle(0, 1)
	n.revive(chooser)
	rival()
	n.pass(5 * time.Second)
	n.checkNamed(0, []service.KeyInfo{given})
	n.checkNamed(1, []service.KeyInfo{given})
}
