package keys

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

func (n *network) cell(number ident.Cell) []*node {
	return slices.DeleteFunc(n.parties(), func(x *node) bool { return x.peer.Cell != number })
}

// dropFirstCell revises the manifest. The first cell does not hear of that.
func (n *network) dropFirstCell() {
	if err := n.SetCells(slices.Clone(n.Manifest.Cells[1:])...); err != nil {
		n.t.Fatal(err)
	}
	for _, x := range n.cell(1) {
		x.SetManifest(n.Manifest)
	}
	n.pass(0)
}

func TestADeadFirstCellStopsCreationUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	keys := n.create("a")
	for _, x := range n.cell(0) {
		n.kill(x)
	}
	o := n.tryCreate("b")
	if o.code() != service.Retry || !strings.Contains(o.refusal.Message, "cell 0") || !strings.Contains(o.refusal.Message, "manifest") {
		t.Errorf("with the first cell dead: %v", o.refusal)
	}
	n.dropFirstCell()
	o = call(n, n.startDesk(1, 1).create, wanting("a", "b"))
	if o.refusal != nil || o.value[0] != keys[0] {
		t.Fatalf("the next cell gave %v, %v; the first had confirmed %v", o.value, o.refusal, keys)
	}
	n.pass(0)
	n.checkSettled(o.value)
}

func TestAKeyIsConfirmedOnlyOnceTheNextCellHasIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.addCell(1)
	for copies := range ident.Party(5) {
		n.meddle = func(p *packet) bool {
			return p.m.Type() != wire.TypeFetched || p.to.peer.Cell == 0 || p.to.peer.Party <= copies
		}
		o := n.tryCreate("a")
		if (o.refusal == nil) != (copies == 4) || o.refusal != nil && !strings.Contains(o.refusal.Message, "cell 1") {
			t.Errorf("with %d copies in the next cell: %v", copies, o.refusal)
		}
	}
}

func TestAFirstCellWithoutTheSecondMakesNoKey(t *testing.T) {
	t.Parallel()
	for name, part := range map[string]func(*network){
		"it was removed": (*network).dropFirstCell,
		"the second cell is dead": func(n *network) {
			for _, x := range n.cell(1) {
				n.kill(x)
			}
		},
	} {
		n := newNetwork(t, 2, 3, 1)
		n.addCell(1)
		n.create("a")
		part(n)
		began := n.now
		if o := n.tryCreate("b"); o.code() != service.Retry || n.party(1).Count() != 1 || n.now-began > time.Second {
			t.Errorf("%s: after %v it gave %v, %v, and holds %d keys", name, n.now-began, o.value, o.refusal, n.party(1).Count())
		}
	}
}

func TestARolledBackFirstCellWaitsForTheNext(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.create("a")
	var restore []func()
	for _, x := range n.cell(0) {
		old := x.disk.Snapshot()
		restore = append(restore, func() { n.restartOn(x, old) })
	}
	keys := n.create("b")
	n.meddle = func(p *packet) bool { return p.from.peer.Cell == p.to.peer.Cell }
	for _, x := range n.cell(0) {
		n.kill(x)
	}
	for _, f := range restore {
		f()
	}
	n.pass(2 * catchup.FetchTimeout)
	if o := n.tryCreate("b"); o.code() != service.Retry {
		t.Errorf("label b had key %v, and now gives %v", keys, o.value)
	}
	n.meddle = nil
	if n.pass(time.Second); !slices.Equal(n.create("b"), keys) {
		t.Error("label b has another key")
	}
}

func TestLaterCellsRecallOnlyWhatTheSecondHolds(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	keys := n.create("confirmed")
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched || p.to.peer.Cell != 1 }
	if o := n.tryCreate("uncopied"); o.code() != service.Retry || n.cell(2)[0].Count() != 2 {
		t.Fatalf("with a second cell that copies nothing: %v", o)
	}
	recalls := func(cell ident.Cell, label string) []service.KeyInfo {
		return call(n, n.startDesk(cell, 3).recall, wanting(label)).value
	}
	for cell := range ident.Cell(3) {
		if got := recalls(cell, "confirmed"); !slices.Equal(got, keys) {
			t.Errorf("cell %d recalls %v, want %v", cell, got, keys)
		}
		if got := recalls(cell, "uncopied"); got != nil {
			t.Errorf("cell %d confirms a key that the second cell lacks", cell)
		}
	}
	if err := n.SetCells(n.Manifest.Cells[1]); err != nil {
		t.Fatal(err)
	}
	for _, x := range n.parties() {
		x.SetManifest(n.Manifest)
	}
	if recalls(0, "uncopied") != nil {
		t.Error("a removed cell confirms a key that the second cell lacks")
	}
}

// settle installs a manifest with just these cells on the parties that are up.
func (n *network) settle(cells ...ident.Cell) {
	var listed []manifest.Cell
	for _, cell := range cells {
		listed = append(listed, n.newCell(cell))
	}
	if err := n.SetCells(listed...); err != nil {
		n.t.Fatal(err)
	}
	for _, x := range n.parties() {
		x.SetManifest(n.Manifest)
	}
	n.pass(time.Second)
}

// strand has a cell certify keys that no other copies, and then kills it. The result starts it again.
func (n *network) strand(cell ident.Cell, labels ...string) (revive func()) {
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
	desk, doomed := n.startDesk(cell, 3), n.cell(cell)
	if o := call(n, desk.create, wanting(labels...)); o.refusal == nil || doomed[0].store.Named("g", labels[0]) == nil {
		n.t.Fatalf("cell %d confirmed a key by itself, or certified none: %v", cell, o)
	}
	if o := call(n, desk.desk.Find, service.FindKey{Group: "g", Label: labels[0]}); o.code() != service.Retry {
		n.t.Fatalf("a key that only cell %d has was found: %v", cell, o)
	}
	for _, x := range append(doomed, desk) {
		n.kill(x)
	}
	n.meddle = nil
	return func() {
		for _, x := range doomed {
			n.startParty(cell, x.peer.Party, x.disk)
		}
		n.pass(time.Second)
	}
}

// checkNamed demands that a cell finds and lists just these keys, with no alarm.
func (n *network) checkNamed(cell ident.Cell, keys []service.KeyInfo) {
	n.t.Helper()
	desk := n.startDesk(cell, 4)
	defer n.kill(desk)
	n.checkFound(desk, keys)
	if o := call(n, desk.desk.List, service.ListKeys{}); !slices.Equal(o.value.Keys, keys) {
		n.t.Fatalf("cell %d lists %v, %v", cell, o.value, o.refusal)
	}
	if slices.ContainsFunc(n.parties(), func(x *node) bool { return len(x.alarms) > 0 }) {
		n.t.Fatal("there is an alarm")
	}
}

func TestAKeyThatWasNeverConfirmedTakesNoLabel(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(8) {
		n := newNetwork(t, 2, 3, seed)
		n.addCell(1)
		n.pass(time.Second)
		revive := n.strand(0, "a", "b")
		n.settle(1)
		keys := call(n, n.startDesk(1, 3).create, wanting("a")).value
		revive()
		n.checkNamed(1, keys)
		n.settle(0, 1)
		made := begin(n, n.coordinator(1).create, wanting("b"))
		n.until("an answer", func() bool { return made.done || n.party(1).Count() > 4 })
		if !made.done || made.refusal != nil {
			t.Fatalf("a void key's label gets more keys than one, or none: %v", made.refusal)
		}
		keys = append(keys, made.value...)
		for _, x := range n.parties() {
			n.restart(x)
		}
		n.pass(time.Second)
		n.checkNamed(0, keys)
		n.checkNamed(1, keys)

		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
		n.handOver(next)
		n.retire(next)
		n.pass(time.Second)
		if n.checkNamed(next.Manifest.Cells[0].Number, keys); n.parties()[0].Count() != 4 {
			t.Fatal("the keys that have no label were not handed over")
		}
	}
}

// The later of two stranded keys turns up after the earlier was confirmed.
func TestANewerKeyThatWasNeverConfirmedTakesNoLabelEither(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	n.pass(time.Second)
	reviveFirst := n.strand(0, "a")
	n.settle(1, 2)
	reviveSecond := n.strand(1, "a")
	n.settle(0, 2)
	reviveFirst()
	keys := n.create("a")
	n.settle(0, 1, 2)
	reviveSecond()
	for cell := range ident.Cell(3) {
		n.checkNamed(cell, keys)
	}
}

func TestAStrandedKeyIsConfirmedOnlyWithEveryParty(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.pass(time.Second)
	revive := n.strand(0, "a")
	n.settle(1)
	// One operator of cell 1 confirms another key, and goes down.
	n.meddle = func(p *packet) bool {
		return p.m.Type() != wire.TypeFetched && (p.m.Type() != wire.TypeCertify || p.to.peer.Party == 1)
	}
	desk, lone := n.startDesk(1, 3), n.cell(1)[0]
	begin(n, desk.create, wanting("a"))
	n.pass(0)
	n.kill(desk)
	n.kill(lone)
	n.meddle = nil
	n.settle(0, 1)
	revive()
	if n.pass(2 * catchup.FetchTimeout); call(n, n.coordinator(1).desk.Find, service.FindKey{Group: "g", Label: "a"}).code() != service.Retry {
		t.Fatal("the older key was confirmed, though the absent party's would displace it")
	}
	n.startParty(1, 1, lone.disk)
	n.pass(2 * time.Second)
	n.checkNamed(0, []service.KeyInfo{service.KeyInfo(lone.store.Entry(lone.store.Named("g", "a")))})
}

func TestACellThatWasNeverFilledMakesNoKeyHoweverLongItWaits(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, after [][]ident.Cell // the cell that has the keys is cut off in between
		empty         ident.Cell
	}{
		"a second cell":                       {after: [][]ident.Cell{{0, 1}, {1}}, empty: 1},
		"the first cell's number, used again": {before: [][]ident.Cell{{0, 1}, {1}}, after: [][]ident.Cell{{0, 1}, {0}}},
	} {
		n := newNetwork(t, 2, 3, 1)
		keys := n.create("a")
		for _, cells := range c.before {
			if n.settle(cells...); len(n.cell(1)) == 0 {
				n.startCell(1)
				n.pass(time.Second)
			}
		}
		for _, x := range n.cell(c.empty) {
			n.kill(x)
		}
		n.meddle = func(p *packet) bool { return p.from.peer.Cell == p.to.peer.Cell }
		for _, cells := range c.after {
			n.settle(cells...)
		}
		n.startCell(c.empty)
		n.pass(5 * time.Minute)
		desk := n.startDesk(c.empty, 3)
		if o := call(n, desk.create, wanting("a")); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "has not copied the keys") {
			t.Errorf("%s: creating gave %v, %v", name, o.value, o.refusal)
		}
		if call(n, desk.desk.Get, service.GetKey{ID: keys[0].ID}).code() != service.Retry || call(n, desk.desk.List, service.ListKeys{}).code() != service.Retry ||
			slices.ContainsFunc(n.cell(c.empty), func(x *node) bool { return x.Usable() || x.Unknown(keys[0].ID) }) {
			t.Errorf("%s: it passes for having every key", name)
		}
		n.meddle = nil
		n.pass(2 * time.Second)
		for _, x := range n.cell(c.empty) {
			n.checkHeld(x, keys) // so it signs without a restore
		}
		x := n.cell(c.empty)[0]
		n.restoreOn(x, n.export(n.cell(1 - c.empty)[0], false), x.disk)
		if got := call(n, desk.create, wanting("a", "b")); got.refusal != nil || got.value[0] != keys[0] {
			t.Errorf("%s: once the other's backup is restored, it gives %v", name, got)
		}
	}
}

// A cell that has fallen behind has keys, and yet not all.
func TestAThirdCellThatLagsMakesNoKeyOnceItIsAlone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	n.create("a")
	n.pass(time.Second)
	n.meddle = func(p *packet) bool { return (p.from.peer.Cell == 2) == (p.to.peer.Cell == 2) }
	n.create("b")
	n.settle(1, 2)
	n.settle(2)
	n.pass(time.Minute)
	desk := n.startDesk(2, 3)
	if o := call(n, desk.create, wanting("b")); o.code() != service.Retry || n.cell(2)[0].Count() != 1 {
		t.Errorf("creating gave %v, %v", o.value, o.refusal)
	}
	if o := call(n, desk.desk.Find, service.FindKey{Group: "g", Label: "b"}); o.code() != service.Retry {
		t.Errorf("finding gave %v, %v", o.value, o.refusal)
	}
}

func TestACellThatStalledAsksBeforeItCallsAKeyUnknown(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(10) {
		n := newNetwork(t, 2, 3, seed)
		n.addCell(1)
		n.addCell(2)
		n.pass(time.Second)
		desk := n.startDesk(2, 3).desk
		n.meddle = func(p *packet) bool { return p.to.peer.Cell != 2 }
		keys := n.create("a")
		if slices.ContainsFunc(n.cell(2), func(x *node) bool { return x.Unknown(keys[0].ID) }) {
			t.Fatal("a request to sign would be told that the key is unknown")
		}
		n.pass(time.Second)
		n.meddle = nil
		find, get, list := begin(n, desk.Find, service.FindKey{Group: "g", Label: "a"}), begin(n, desk.Get, service.GetKey{ID: keys[0].ID}), begin(n, desk.List, service.ListKeys{})
		if n.pass(0); find.value != keys[0] || get.value != keys[0] || !slices.Equal(list.value.Keys, keys) {
			t.Fatalf("got %v, %v and %v", find, get, list)
		}
		first, search := n.cell(2)[0].Unknown(ident.Key{1}), desk.Search(ident.Key{1})
		if n.pass(0); first || !search.Absent || call(n, desk.Get, service.GetKey{}).code() != service.UnknownKey {
			t.Fatal("a key that does not exist is not called unknown after one round trip")
		}
	}
}

// Four parties have the certificate, and have shown the key. Then three of them lie, and the other three are only asked.
func TestThreeLiarsCannotHideAKeyFromThoseWhoLackItsCertificate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.create("other")
	late := n.newPuppet()
	late.all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore)
	n.meddle = func(p *packet) bool {
		if a, ok := p.m.(*wire.KeyAnswer); ok && p.from.peer.Party <= 3 {
			a.Keys = slices.DeleteFunc(a.Keys, func(key wire.KeyEntry) bool { return key.Label == "a" })
		}
		return p.m.Type() != wire.TypeKeyQuery || p.to.peer.Party != 4
	}
	for p := ident.Party(1); p <= 4; p++ {
		n.coordinator(2).Send(n.party(p).peer, late.message(wire.TypeCertify, p))
	}
	n.pass(0)
	desk := n.coordinator(1).desk
	find, list := begin(n, desk.Find, service.FindKey{Group: "g", Label: "a"}), begin(n, desk.List, service.ListKeys{})
	if n.until("the answers", func() bool { return find.done && list.done }); find.code() != service.Retry || list.code() != service.Retry {
		t.Errorf("finding gave %v, and listing %v, %v", find.refusal, list.value, list.refusal)
	}
}

func TestNoKeyIsShownBeforeItsCertificateIsOnDisk(t *testing.T) {
	t.Parallel()
	inRAMAndIndexed(t, func(t *testing.T, limits store.Limits) {
		n := newLimitedNetwork(t, 2, 3, 1, limits)
		n.create("other")
		late := n.newPuppet()
		late.all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore)
		for _, x := range n.parties() {
			x.writesHang = true
			n.coordinator(2).Send(x.peer, late.message(wire.TypeCertify, x.peer.Party))
		}
		n.pass(time.Second)
		if o := call(n, n.coordinator(1).desk.Find, service.FindKey{Group: "g", Label: "a"}); n.party(1).Count() != 2 || o.refusal == nil {
			t.Errorf("a key that a power cut would leave unfinished was found: %v", o.value)
		}
		if keys := n.party(1).store; keys.RunOf(keys.Named("g", "a")).Standing() == store.Confirmed {
			t.Error("it is confirmed, which a twin would take on trust")
		}
	})
}

func TestConfirmedKeysAreFoundAfterARestartWithTheSecondCellDown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	keys := n.create("a")
	for _, x := range n.parties() {
		if x.peer.Cell == 0 {
			n.restart(x)
		} else {
			n.kill(x)
		}
	}
	n.pass(time.Second)
	n.checkListedOnceAllAreUp(0, keys, "cell 1")
}

// Two parties confirm the earlier of two stranded keys. The third has not yet, when the later one reaches it.
func TestPartiesCannotConfirmRivalStrandedKeys(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.pass(time.Second)
	revive := n.strand(0, "a")
	n.settle(1)
	var certificate *packet
	n.meddle = func(p *packet) bool {
		if p.m.Type() == wire.TypeCertify && p.to.peer.Party == 1 {
			certificate = p
		}
		return p.m.Type() != wire.TypeCertify
	}
	desk := n.startDesk(1, 3)
	begin(n, desk.create, wanting("a"))
	n.pass(0)
	n.kill(desk)
	n.settle(0, 1)
	// Party 1 votes for the earlier key, and hears neither of its new ballot nor that it is confirmed.
	hidesOutcome := func(p *packet) bool {
		m, ok := p.m.(*wire.Catalog)
		confirmed := ok && m.State != nil && len(m.State.Unconfirmed) < m.Total
		return p.to.peer.Party == 1 && (confirmed || p.m.Type() == wire.TypeBallots)
	}
	n.meddle = func(p *packet) bool { return !hidesOutcome(p) }
	revive()
	shown := call(n, n.coordinator(1).desk.Find, service.FindKey{Group: "g", Label: "a"})
	n.meddle = func(p *packet) bool {
		return !hidesOutcome(p) && (p.m.Type() != wire.TypeFetched || p.to == n.party(1))
	}
	n.flying = append(n.flying, *certificate)
	n.pass(2 * catchup.FetchTimeout)
	if n.party(1).Count() != 2 {
		t.Fatal("the later key has not reached party 1")
	}
	n.meddle = nil
	n.pass(2 * catchup.FetchTimeout)
	if shown.refusal != nil {
		t.Fatal(shown.refusal)
	}
	n.checkNamed(0, []service.KeyInfo{shown.value})
	n.checkNamed(1, []service.KeyInfo{shown.value})
}

func TestOneOperatorsTwinDoesNotFillACell(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("other")
	// Parties 2 and 3 confirm a key that party 1 has only stored.
	late := n.newPuppet()
	late.all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore)
	n.meddle = func(p *packet) bool {
		return p.m.Type() != wire.TypeFetched || p.to.peer.Cell == 1 && (p.from.peer.Cell == 1 || p.from.peer.Party == 1)
	}
	for p := ident.Party(2); p <= 3; p++ {
		n.coordinator(2).Send(n.party(p).peer, late.message(wire.TypeCertify, p))
	}
	n.pass(0)
	find := service.FindKey{Group: "g", Label: "a"}
	if o := call(n, n.coordinator(1).desk.Find, find); o.refusal != nil {
		t.Fatal(o.refusal)
	}
	n.addCell(1)
	n.pass(5 * time.Second)
	for _, x := range n.cell(0) {
		n.kill(x)
	}
	n.settle(1)
	desk := n.startDesk(1, 3)
	if made, found := call(n, desk.create, wanting("a")), call(n, desk.desk.Find, find); made.code() != service.Retry || found.code() != service.Retry {
		t.Errorf("creating gave %v, and finding %v", made, found.refusal)
	}
}
