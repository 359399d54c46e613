package keys

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// loseAll empties every disk, and restores a backup to one party.
func (n *network) loseAll(dir string, to ident.Peer) {
	n.wipeAll(n.parties())
	n.restoreOn(n.find(func(p ident.Peer) bool { return p.Identity() == to.Identity() }), dir, memdisk.New(nil))
	n.pass(catchup.RemindEvery)
}

// makeAndLose makes keys, and then goes back to a backup from before them. It returns one that has them.
func (n *network) makeAndLose(labels ...string) (keys []service.KeyInfo, latest string) {
	n.create("base")
	n.pass(time.Second)
	older := n.export(n.party(1), false)
	keys = n.create(labels...)
	n.pass(time.Second)
	latest = n.export(n.party(1), false)
	n.loseAll(older, n.party(1).peer)
	n.giveUpLost()
	return keys, latest
}

// checkKept demands that every cell finds those keys by their labels, lists them, and lists no other but base and those in also.
func (n *network) checkKept(when string, keys []service.KeyInfo, also ...service.KeyInfo) {
	n.t.Helper()
	for _, cell := range n.Manifest.Cells {
		desk := n.startDesk(cell.Number, 4)
		list := call(n, desk.desk.List, service.ListKeys{})
		for _, key := range keys {
			if o := call(n, desk.desk.Find, service.FindKey{Group: "g", Label: key.Label}); o.value != key {
				n.t.Fatalf("%s, label %s gives %v, %v in cell %d, and not %v", when, key.Label, o.value, o.refusal, cell.Number, key.ID)
			}
		}
		want := slices.SortedFunc(slices.Values(slices.Concat(keys, also)), func(a, b service.KeyInfo) int { return wire.KeyEntry(a).Compare(wire.KeyEntry(b)) })
		if got := slices.DeleteFunc(list.value.Keys, func(key service.KeyInfo) bool { return key.Label == "base" }); !slices.Equal(got, want) {
			n.t.Fatalf("%s, cell %d lists %v, %v, and not %v", when, cell.Number, got, list.refusal, want)
		}
		n.kill(desk)
	}
}

func (n *network) partiesNumbered(numbers ...ident.Party) []*node {
	return slices.DeleteFunc(n.parties(), func(x *node) bool { return !slices.Contains(numbers, x.peer.Party) })
}

// forClusters runs a test with one cell and with two, in several orders of events.
func forClusters(t *testing.T, test func(*testing.T, *network)) {
	t.Parallel()
	for seed := range seedCount(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 3, 5, seed)
			if seed%2 == 1 {
				n.addCell(1)
			}
			test(t, n)
		})
	}
}

func TestAClashCostsNoOtherLabelOfItsCall(t *testing.T) {
	forClusters(t, func(t *testing.T, n *network) {
		lost, latest := n.makeAndLose("a", "b")
		keys := append(n.create("a"), lost[1])
		n.restoreOn(n.party(1), latest, n.party(1).disk)
		n.checkKept("after the restore", keys)
		if o := call(n, n.coordinator(1).desk.Get, service.GetKey{ID: lost[0].ID}); o.value != (service.KeyInfo{ID: lost[0].ID, Group: "g"}) {
			t.Errorf("the key that lost its label gives %v, %v", o.value, o.refusal)
		}

		n.wipeAll(n.partiesNumbered(1))
		n.checkKept("once the restored party has lost its disks", keys)
		all := n.parties()
		n.killAll(all)
		n.revive(all)
		n.checkKept("after a power cut", keys)
		n.wipeAll(n.partiesNumbered(2, 3, 4, 5))
		n.checkKept("once all but one have lost their disks", keys)

		dir := n.export(n.party(2), false)
		if held := keysIn(must(n.operator(n.party(2).peer).Verify(t.Context(), os.DirFS(dir)))); slices.Contains(held, lost[0]) || !slices.Contains(held, lost[1]) {
			t.Errorf("the backup lists %v", held)
		}
		n.loseAll(dir, n.party(3).peer)
		n.checkKept("after a restore of every disk", keys)
		if got := n.create("a", "b"); !slices.Equal(got, keys) {
			t.Fatalf("creating gives %v, and not %v", got, keys)
		}

		next := n.succeed(n.Cluster, 2, 3, n.Manifest.Cluster().Everyone())
		n.handOver(next)
		n.retire(next)
		n.pass(time.Second)
		n.checkKept("after a succession", keys)
		if o := call(n, n.coordinator(1).desk.Get, service.GetKey{ID: lost[0].ID}); o.value.ID != lost[0].ID {
			t.Errorf("in the successor, the key that lost its label gives %v", o.refusal)
		}
	})
}

// A few parties' word revives no void run where another cell has made keys.
func TestInALaterCellTRestoresBringBackTheOtherLabelsOfAClash(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3, 5, 1)
	n.addCell(1)
	n.pass(time.Second)
	n.killAll(n.cell(0))
	n.settle(1)
	desk := n.startDesk(1, 3)
	older := n.exportAfter(desk, "base")
	lost := call(n, desk.create, wanting("a", "b")).value
	latest := n.exportAfter(desk, "base")
	n.loseAll(older, n.cell(1)[0].peer)
	n.giveUpLost()
	keys := call(n, desk.create, wanting("a")).value
	for _, x := range n.cell(1)[:3] {
		if o := call(n, desk.desk.Find, service.FindKey{Group: "g", Label: "b"}); o.refusal == nil {
			t.Fatalf("before a restore to %v, the label gives %v", x.peer, o.value)
		}
		n.restoreOn(x, latest, x.disk)
		if o := call(n, desk.create, wanting("b")); o.refusal == nil && o.value[0] != lost[1] {
			t.Fatal("the label has a second key")
		}
	}
	n.checkKept("after t restores", append(keys, lost[1]))
}

// exportAfter makes sure that a label has a key, and then exports from some party.
func (n *network) exportAfter(desk *node, label string) string {
	call(n, desk.create, wanting(label))
	n.pass(time.Second)
	return n.export(n.parties()[0], false)
}

func TestEachOfAChainOfClashesCostsOnlyItsLabel(t *testing.T) {
	forClusters(t, func(_ *testing.T, n *network) {
		first, oldest := n.makeAndLose("b", "c")
		second, older := n.makeAndLose("a", "b")
		keys := append(n.create("a"), second[1])
		n.restoreOn(n.party(1), older, n.party(1).disk)
		n.wipeAll(n.partiesNumbered(1))
		n.restoreOn(n.party(1), oldest, n.party(1).disk)
		n.checkKept("after both restores", append(keys, first[1]))
		n.wipeAll(n.partiesNumbered(1))
		n.wipeAll(n.partiesNumbered(2, 3, 4, 5))
		n.checkKept("on new disks", append(keys, first[1]))
	})
}

func TestKeysThatClashedComeBackFromFewerThanTParties(t *testing.T) {
	forClusters(t, func(_ *testing.T, n *network) {
		lost, latest := n.makeAndLose("a", "a2", "a3", "b")
		all := slices.Concat(lost, n.create("a", "a2", "a3", "x"))
		for _, x := range n.cell(0)[:3] {
			n.restoreTied(x, latest)
		}
		for i := range 3 { // as the runbook says
			higher := &all[i]
			if bytes.Compare(higher.ID[:], all[i+4].ID[:]) < 0 {
				higher = &all[i+4]
			}
			n.disableIn(n.Cluster, higher.ID)
			higher.Disabled = true
		}
		var keys []service.KeyInfo
		for _, label := range []string{"a", "a2", "a3", "b", "x"} {
			keys = append(keys, n.create(label)...)
		}
		losers := slices.DeleteFunc(all, func(key service.KeyInfo) bool { return slices.Contains(keys, key) })
		n.checkKept("with t parties restored", keys, losers...)
		dir := n.export(n.party(1), false)
		for _, when := range []string{"under the same revision", "under a later revision"} {
			n.wipeAll(n.partiesNumbered(3, 4, 5))
			n.checkKept("with t disks lost "+when, keys, losers...)
			n.loseAll(dir, n.party(1).peer)
			n.checkKept("with one party restored "+when, keys, losers...)
			n.settle([]ident.Cell{0, 1}[:len(n.Manifest.Cells)]...)
		}
	})
}

func TestKeysThatClashedAreRestoredWithTheSecondCellDown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3, 5, 1)
	n.addCell(1)
	lost, latest := n.makeAndLose("a", "b")
	n.create("a")
	n.restoreOn(n.party(1), latest, n.party(1).disk)
	dir := n.export(n.party(1), false)
	n.killAll(n.cell(1))
	n.loseAll(dir, n.party(1).peer)
	n.checkUnlisted(0, lost[1:], "cell 1")
	n.settle(0)
	if o := call(n, n.coordinator(1).desk.List, service.ListKeys{}); !slices.Contains(o.value.Keys, lost[1]) {
		t.Errorf("listing gives %v, %v", o.value, o.refusal)
	}
}

func TestAJuniorKeyIsNotShownWhileItsRivalIsMissing(t *testing.T) {
	t.Parallel()
	inRAMAndIndexed(t, func(t *testing.T, limits store.Limits) {
		n := newLimitedNetwork(t, 3, 5, 1, limits)
		lost, latest := n.makeAndLose("a", "b")
		n.create("a")
		n.restoreOn(n.party(1), latest, n.party(1).disk)
		standings := without(n.party(2).disk, transcriptDir, "keys/shares", indexDir, pendingDir)
		n.killAll(n.parties())
		for p := range n.Manifest.Cluster().Everyone().All() {
			d := n.restore(ident.Peer{Party: p}, latest, memdisk.New(nil))
			if p == 2 {
				d = without(d, confirmedDir)
				for _, f := range standings.Files() {
					_ = d.Replace(f.Name, must(standings.Read(f.Name)))
				}
			}
			n.startParty(0, p, d)
		}
		n.meddle = func(p *packet) bool {
			if a, ok := p.m.(*wire.KeyAnswer); ok && p.from.peer.Party == 2 && len(a.Keys) > 0 {
				t.Errorf("the party gives the label to %v", a.Keys)
			}
			return p.m.Type() != wire.TypeCatalog
		}
		if call(n, n.coordinator(1).desk.Find, service.FindKey{Group: "g", Label: "a"}); n.party(2).Find(lost[0].ID) == nil {
			t.Error("the party lacks the junior key")
		}
	})
}

// The void run has a label that no confirmed key has, and that is being made when the liar speaks.
func TestALiarCannotTakeALabelFromAKeyThatIsBeingMade(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3, 5, 1)
	n.addCell(1)
	n.pass(time.Second)
	revive := n.strand(0, "a", "b")
	n.settle(1)
	desk := n.startDesk(1, 3)
	call(n, desk.create, wanting("a"))
	revive()
	n.killAll(n.cell(0))
	liar := n.cell(1)[4]
	var certificates []packet
	lying := false
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.Catalog); ok && m.State != nil && p.from == liar && lying {
			m.State.Unconfirmed = nil
		}
		if p.m.Type() == wire.TypeCertify {
			certificates = append(certificates, *p)
		}
		finishes := p.m.Type() == wire.TypeStore && p.from.peer.IsParty()
		return p.m.Type() != wire.TypeCertify && !finishes
	}
	call(n, desk.create, wanting("b"))
	lying = true
	liar.store.SetWhole(liar.store.WholeAt() + 1) // so that it has news
	n.pass(5 * time.Second)
	honest := n.cell(1)[0]
	void := honest.store.Runs()[1]
	if len(certificates) == 0 || !void.Claimed() {
		t.Fatal("no certificate is on its way, or the lie was not heard")
	}
	if void.Standing() == store.Confirmed || honest.store.Unfinished() == 0 {
		t.Fatal("the party has given the label away, though others may have the certificate of its new key")
	}
	n.meddle, n.flying = nil, append(n.flying, certificates...)
	n.pass(5 * time.Second)
	if s := honest.store.Named("g", "b"); honest.store.RunOf(s) == void || !honest.store.RunOf(s).Settled() || void.Standing() != store.Void {
		t.Error("the new key does not have the label, or the liar's run is no longer void")
	}
}
