package keys

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/protocol/service"
)

var firstTwo = [2]ident.Cell{0, 1}

// lacks reports whether a desk's cell says that there is no such key, to one who asks both of two cells.
func (n *network) lacks(x *node, key ident.Key, lowest [2]ident.Cell) (yes bool) {
	answered := false
	x.desk.NoKey(key, service.Approval{Unproven: true, Lowest: lowest}, func(said bool, _ *service.Refusal) {
		yes = said
		answered = true
	})
	n.until("an answer", func() bool { return answered })
	return yes
}

// askingBoth makes a desk's question one that cells 0 and 1 both get.
func askingBoth[R, V any](ask func(R, service.Approval, func(V, *service.Refusal))) func(R, service.Approval, func(V, *service.Refusal)) {
	return func(r R, a service.Approval, done func(V, *service.Refusal)) {
		a.Lowest = firstTwo
		ask(r, a, done)
	}
}

func TestAnUnknownKeyNeedsOnlyTPartiesOfEachCell(t *testing.T) {
	n := newNetwork(t, 4, 7, 1)
	n.addCell(1)
	n.addCell(2)
	key := n.create("a")[0]
	n.pass(time.Second)
	n.killAll(slices.Concat(n.cell(0)[4:], n.cell(1)[:1]))
	n.pass(time.Second)
	for cell, x := range []*node{n.coordinator(1), n.startDesk(1, 3)} {
		if !n.lacks(x, ident.Key{}, firstTwo) || n.lacks(x, key.ID, firstTwo) {
			t.Errorf("cell %d cannot tell which key exists", cell)
		}
		if o := call(n, askingBoth(x.desk.Get), service.GetKey{}); o.code() != service.UnknownKey {
			t.Errorf("in cell %d a lookup gives %v", cell, o.refusal)
		}
		if o := call(n, askingBoth(x.desk.List), service.ListKeys{}); !slices.Equal(o.value.Keys, []service.KeyInfo{key}) {
			t.Errorf("cell %d lists %v, %v", cell, o.value.Keys, o.refusal)
		}
		// One coordinator's word must not have settled it for others.
		if n.lacks(x, ident.Key{}, [2]ident.Cell{}) || n.lacks(x, ident.Key{}, [2]ident.Cell{0, 2}) {
			t.Errorf("cell %d is sure without the word of the other", cell)
		}
	}
	if n.party(1).Unknown(ident.Key{}) || n.lacks(n.startDesk(2, 4), ident.Key{}, firstTwo) {
		t.Error("a party remembers a coordinator's word, or the third cell stands in for the second")
	}
}

func TestASecondCellThatHasTakenOverDeniesNoKeyThatItMade(t *testing.T) {
	n, made := removedBehindACut(t)
	if n.lacks(n.startDesk(1, 5), made.ID, firstTwo) {
		t.Error("it agrees with the removed cell")
	}
}

func TestAnEmptySecondCellDeniesNoKey(t *testing.T) {
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	key := n.create("a")[0]
	n.killAll(n.parties())
	for p := range n.Manifest.Cluster().Everyone().All() {
		n.startParty(1, p, memdisk.New(nil))
	}
	n.pass(10 * time.Second)
	if n.lacks(n.startDesk(1, 3), key.ID, firstTwo) {
		t.Error("it says that the key does not exist")
	}
}
