package keys

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// says puts a question that needs no client to a desk, with the word of a backer.
func says[R any](n *network, ask func(R, service.Approval, func(bool, *service.Refusal)), r R, backer ident.Cell) (yes bool) {
	answered := false
	ask(r, service.Approval{Unproven: true, Backer: backer}, func(said bool, _ *service.Refusal) {
		yes = said
		answered = true
	})
	n.until("an answer", func() bool { return answered })
	return yes
}

func TestAnUnknownKeyNeedsOnlyTPartiesOfEachCell(t *testing.T) {
	n := newNetwork(t, 4, 7, 1)
	n.addCell(1)
	n.addCell(2)
	key := n.create("a")[0]
	n.killAll(slices.Concat(n.cell(0)[4:], n.cell(1)[:1]))
	n.pass(time.Second)
	first := n.coordinator(1).desk
	if !says(n, n.startDesk(1, 3).desk.Backs, 0, 0) || says(n, n.startDesk(2, 4).desk.Backs, 0, 0) {
		t.Error("the second cell does not back the first, or the third does")
	}
	if !says(n, first.NoKey, ident.Key{}, 1) || says(n, first.NoKey, key.ID, 1) {
		t.Error("with the second cell's word, the first cannot tell which key exists")
	}
	get := func(r service.GetKey, a service.Approval, done func(service.KeyInfo, *service.Refusal)) {
		a.Backer = 1
		first.Get(r, a, done)
	}
	if o := call(n, get, service.GetKey{}); o.code() != service.UnknownKey {
		t.Errorf("a lookup gives %v", o.refusal)
	}

	// One coordinator's word must not have settled it for others.
	if says(n, first.NoKey, ident.Key{}, 0) || says(n, first.NoKey, ident.Key{}, 2) || n.party(1).Unknown(ident.Key{}) {
		t.Error("the first cell is sure without the word of the second")
	}
}

func TestASecondCellThatHasTakenOverBacksNoOther(t *testing.T) {
	n, _ := removedBehindACut(t)
	if says(n, n.startDesk(1, 5).desk.Backs, 0, 0) {
		t.Error("it says that the removed cell makes keys")
	}
}
