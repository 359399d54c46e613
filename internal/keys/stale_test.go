package keys

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// removedBehindACut cuts cell 1 off from cells 0 and 2, which go on. It alone hears that it now makes keys, and makes one.
func removedBehindACut(t *testing.T) (*network, service.KeyInfo) {
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	n.create("a")
	n.pass(time.Second)
	n.meddle = func(p *packet) bool { return (p.from.peer.Cell == 1) == (p.to.peer.Cell == 1) }
	if err := n.SetCells(n.Manifest.Cells[1]); err != nil {
		t.Fatal(err)
	}
	for _, x := range n.cell(1) {
		for _, twin := range n.parties() {
			if twin.peer.Cell != 1 && n.adjacent(x, twin) {
				x.LinkDown(twin.peer)
				twin.LinkDown(x.peer)
			}
		}
		x.SetManifest(n.Manifest)
	}
	n.pass(time.Second)
	return n, call(n, n.startDesk(1, 3).create, wanting("b")).value[0]
}

func TestACellThatIsCutOffFromItsRemovalCallsNoKeyUnknown(t *testing.T) {
	t.Parallel()
	n, key := removedBehindACut(t)
	for _, x := range []*node{n.coordinator(1), n.startDesk(2, 4)} {
		find, get := call(n, x.desk.Find, service.FindKey{Group: "g", Label: "b"}), call(n, x.desk.Get, service.GetKey{ID: key.ID})
		if find.code() != service.Retry || get.code() != service.Retry {
			t.Errorf("cell %d says %v and %v", x.peer.Cell, find.refusal, get.refusal)
		}
		party := n.cell(x.peer.Cell)[0]
		party.Unknown(key.ID)
		if n.pass(time.Second); party.Unknown(key.ID) {
			t.Errorf("%v would refuse to sign with it as unknown", party.peer)
		}
	}
}

func TestACellThatIsCutOffFromItsRemovalListsEveryKey(t *testing.T) {
	t.Parallel()
	n, key := removedBehindACut(t)
	for _, x := range []*node{n.coordinator(1), n.startDesk(2, 4)} {
		if o := call(n, x.desk.List, service.ListKeys{}); o.refusal == nil && !slices.Contains(o.value.Keys, key) {
			t.Errorf("cell %d leaves out a key that the other cell has made", x.peer.Cell)
		}
	}
}

// rollBackTwo makes a key, and then puts two of three parties back to before it while the third is away.
func rollBackTwo(t *testing.T) (n *network, old, late service.KeyInfo, keeper *node) {
	n = newNetwork(t, 2, 3, 1)
	old = n.create("old")[0]
	n.pass(time.Second)
	disks := []*memdisk.Disk{n.party(1).disk.Snapshot(), n.party(2).disk.Snapshot()}
	late, keeper = n.create("late")[0], n.party(3)
	n.beat()
	n.killAll(n.parties())
	n.startParty(0, 1, disks[0])
	n.startParty(0, 2, disks[1])
	n.beat()
	return n, old, late, keeper
}

// informFalsely has the parties told that a peer has heard from all, as a fork from before a key would say.
func (n *network) informFalsely() {
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.Catalog); ok && m.State != nil {
			m.State.Informed = true
		}
		return true
	}
	n.until("they believe it", func() bool {
		return !slices.ContainsFunc(n.parties(), func(x *node) bool { return !x.copier.Informed() })
	})
	n.meddle = nil
}

// beat lets a second pass, and tells the desks what the parties' heartbeats would.
func (n *network) beat() {
	n.pass(time.Second)
	for _, x := range n.nodes {
		for _, p := range n.parties() {
			if x.desk != nil {
				x.desk.NoteTallies(p.peer, p.Tallies())
			}
		}
	}
}

// denials counts the ways in which a coordinator hides a key.
func (n *network) denials(x *node, key service.KeyInfo) (count int) {
	name := service.FindKey{Group: key.Group, Label: key.Label}
	list := call(n, x.desk.List, service.ListKeys{})
	for _, hidden := range []bool{
		call(n, x.desk.Find, name).code() == service.UnknownKey,
		call(n, x.desk.FindAll, service.FindKeys{Names: []service.FindKey{name}}).value[0].Refusal.Code == service.UnknownKey,
		call(n, x.desk.Get, service.GetKey{ID: key.ID}).code() == service.UnknownKey,
		call(n, x.desk.Vouch, service.VouchKeys{Keys: []service.KeyInfo{key}}).code() == service.UnknownKey,
		list.refusal == nil && !slices.Contains(list.value.Keys, key),
	} {
		if hidden {
			count++
		}
	}
	return count
}

func TestACoordinatorThatSawARollbackHidesNoKey(t *testing.T) {
	t.Parallel()
	n, old, late, keeper := rollBackTwo(t)
	n.informFalsely()
	x := n.coordinator(2) // which took no part in making it
	if denials := n.denials(x, late); denials > 0 {
		t.Errorf("it hides the key in %d ways", denials)
	}
	if o := call(n, x.desk.Find, service.FindKey{Group: "g", Label: "old"}); o.value != old {
		t.Errorf("an older key gives %v", o.refusal)
	}
	n.revive([]*node{keeper})
	n.beat()
	if o := call(n, x.desk.List, service.ListKeys{}); !slices.Contains(o.value.Keys, late) {
		t.Errorf("with every party back, listing gives %v, %v", o.value, o.refusal)
	}
}

func TestACoordinatorSeesTheRollbackOfAPartyThatItNeverHeard(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.create("old")
	n.pass(time.Second)
	var disks []*memdisk.Disk
	for _, x := range n.partiesNumbered(1, 2, 3, 4) {
		disks = append(disks, x.disk.Snapshot())
	}
	late := n.create("late")[0]
	n.pass(time.Second)
	n.killAll(n.partiesNumbered(2, 3, 4))
	n.giveUpLost()
	x := n.coordinator(1)
	if n.beat(); call(n, x.desk.Get, service.GetKey{ID: late.ID}).value != late {
		t.Fatal("it does not show the key before the rollback")
	}
	keepers := n.partiesNumbered(5, 6, 7)
	n.killAll(n.parties())
	for i, d := range disks {
		n.startParty(0, ident.Party(i+1), d)
	}
	n.informFalsely()
	n.beat()
	if denials := n.denials(x, late); denials > 0 {
		t.Errorf("it hides the key in %d ways", denials)
	}
	n.revive(keepers[:1])
	n.beat()
	if o := call(n, x.desk.List, service.ListKeys{}); !slices.Contains(o.value.Keys, late) {
		t.Errorf("with a party back that has the key, listing gives %v, %v", o.value, o.refusal)
	}
}

func TestNoKeyIsMadeOverOneThatEveryPartyHasLost(t *testing.T) {
	t.Parallel()
	n, old, late, _ := rollBackTwo(t)
	n.proofs = true
	n.startParty(0, 3, memdisk.New(nil))
	n.restart(n.coordinator(1))
	n.beat()
	for _, x := range []*node{n.coordinator(1), n.coordinator(2)} {
		if denials := n.denials(x, late); denials > 0 {
			t.Errorf("it hides the key in %d ways", denials)
		}
		if o := call(n, x.create, wanting("late")); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "restore the latest backup") {
			t.Fatalf("its label gets %v, %v", o.value, o.refusal)
		}
	}
	if losers := n.losers(); losers.Len() != 3 {
		t.Errorf("only %v are said to have lost keys", losers)
	}
	if n.create("old")[0] != old {
		t.Error("an older label has another key")
	}
	n.giveUpLost()
	n.beat()
	n.kill(n.party(3))
	if denials := n.denials(n.coordinator(1), late); denials != 5 {
		t.Errorf("once the key is given up, only %d answers are final", denials)
	}
}

func TestAnOldBackupInAnotherCellDoesNotPassForTheLatest(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.create("old")
	n.pass(time.Second)
	older := n.export(n.party(1), false)
	late := n.create("late")
	n.pass(time.Second)
	latest := n.export(n.party(1), false)
	n.killAll(n.parties())
	n.addCell(1)
	if err := n.SetCells(n.Manifest.Cells[1]); err != nil {
		t.Fatal(err)
	}
	n.loseAll(older, n.cell(1)[0].peer)
	x := n.startDesk(1, 1)
	if o := call(n, x.create, wanting("late")); o.code() != service.Retry || n.denials(x, late[0]) > 0 {
		t.Fatalf("the key is hidden, or its label gets %v, %v", o.value, o.refusal)
	}
	for _, p := range n.cell(1) {
		n.restoreOn(p, latest, p.disk)
	}
	n.pass(catchup.RemindEvery)
	if o := call(n, x.create, wanting("late", "new")); o.refusal != nil || o.value[0] != late[0] {
		t.Errorf("after the latest backup, the label gets %v, %v", o.value, o.refusal)
	}
}

func TestACoordinatorThatStartsAfterARollbackHidesNoKey(t *testing.T) {
	t.Parallel()
	n, _, late, _ := rollBackTwo(t)
	n.giveUpLost()
	x := n.coordinator(1)
	if n.beat(); n.denials(x, late) > 0 {
		t.Error("it hides a key that the absent party has")
	}
}

func TestALiarCannotGiveALabelToAVoidKey(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(10) {
		n, keys := withLaterVoidKey(newNetwork(t, 3, 5, seed))
		n.meddle = func(p *packet) bool {
			if m, ok := p.m.(*wire.Catalog); ok && m.State != nil && p.from.peer.Party == 5 {
				m.State.Unconfirmed = nil
				if s := p.from.Find(keys[0].ID); s != nil { // it swaps the two keys' standings
					m.State.Unconfirmed = []wire.UnconfirmedRun{{Position: p.from.store.RunOf(s).Position, OnDisk: true}}
				}
			}
			return true
		}
		check := func(settled bool) {
			n.pass(10 * time.Second)
			for _, x := range n.cell(0) {
				s := x.store.Named("g", "a")
				confirmed := s != nil && x.store.RunOf(s).Standing() == store.Confirmed
				if x.peer.Party != 5 && (confirmed && s.Key() != keys[0].ID || settled && !confirmed) {
					t.Fatalf("seed %d: at %v the label has lost its key", seed, x.peer)
				}
			}
		}
		of := func(p ident.Party) []*node {
			return slices.DeleteFunc(n.parties(), func(x *node) bool { return x.peer.Party != p })
		}
		n.restart(n.party(5))
		check(true)
		if o := call(n, n.coordinator(1).desk.List, service.ListKeys{}); !slices.Equal(o.value.Keys, keys) {
			t.Fatalf("seed %d: listing gives %v, %v", seed, o.value, o.refusal)
		}

		// An operator loses every disk while another is away, so too few can tell it which key is the right one.
		away := of(2)
		n.killAll(away)
		n.wipeAll(of(1))
		check(false)
		n.revive(away)
		check(true)
	}
}

// Each honest party is away while the other is told that one of the two keys is confirmed.
func TestALiarCannotHaveTwoStrandedKeysConfirmedInTurn(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	n.pass(time.Second)
	first := n.cell(0)
	n.strand(0, "a")
	n.settle(1, 2)
	second := n.cell(1)
	n.strand(1, "a")
	n.settle(0, 2)
	var claimed ident.Key
	lie := func(p *packet) bool {
		if m, ok := p.m.(*wire.Catalog); ok && m.State != nil && p.from.peer.Party == 1 && p.to.peer.Party != 1 {
			m.State.Unconfirmed = nil
			for _, r := range p.from.store.Runs() {
				if p.from.store.ShareOf(r, 0).Key() != claimed {
					m.State.Unconfirmed = append(m.State.Unconfirmed, wire.UnconfirmedRun{Position: r.Position, OnDisk: true})
				}
			}
		}
		return true
	}
	shown := func() (key ident.Key) { // by party 2, which with the liar is enough for a client
		if keys := n.party(2).store; keys.Named("g", "a") != nil && keys.MayShow(keys.RunOf(keys.Named("g", "a"))) {
			key = keys.Named("g", "a").Key()
		}
		return key
	}

	third := n.partiesNumbered(3)
	n.killAll(third)
	n.meddle, claimed = lie, first[0].store.Named("g", "a").Key()
	n.revive(first[:2])
	before, away := shown(), n.partiesNumbered(2)
	n.killAll(away)

	claimed = second[0].store.Named("g", "a").Key()
	n.revive(slices.Concat(third, first[2:], second[:1]))
	n.pass(10 * time.Second)
	n.revive(away)
	if after := shown(); after == (ident.Key{}) || before != (ident.Key{}) && after != before {
		t.Errorf("a client could be given %v for the label, and then %v", before, after)
	}
}

// Party 1 calls runs confirmed at random, and signs any ballot.
func TestALabelKeepsItsKeyWhileCellsComeAndGoAndAPeerLies(t *testing.T) {
	t.Parallel()
	seeds := []uint64{109, 323, 355} // which once showed a short listing or a second key
	for seed := range seedCount(*churnSeeds / 6) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChurn(t, seed, new(churnMarks))
			usual := c.meddle
			c.meddle = func(p *packet) bool {
				if m, ok := p.m.(*wire.Catalog); ok && m.State != nil && p.from.peer.Party == 1 && p.to.peer.Party != 1 {
					m.State.Unconfirmed = slices.DeleteFunc(m.State.Unconfirmed, func(wire.UnconfirmedRun) bool { return seed/7%2|uint64(c.rng.IntN(2)) == 1 })
				}
				c.voteForAnything(p, 1)
				return usual(p)
			}
			c.live()
		})
	}
}

// Party 1 shows a key that its twin lacks. Of the second cell only party 2 has the key, and it is down after the failover.
func TestALiarCannotHideAKeyAfterAFailover(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	base := n.create("base")[0]
	n.pass(time.Second)
	others := []*node{n.cell(1)[0], n.cell(1)[2]}
	n.killAll(others)
	n.meddle = func(p *packet) bool {
		if a, ok := p.m.(*wire.RunReply); ok && p.from == n.party(1) && a.Verdict == wire.KeyAlone {
			a.Verdict = wire.KeyDone
		}
		if m, ok := p.m.(*wire.Catalog); ok && m.State != nil && p.from.peer.Party == 1 {
			m.State.Informed = true
		}
		if a, ok := p.m.(*wire.KeyAnswer); ok && p.from.peer.Party == 1 && a.Verdict == wire.KeyLater {
			a.Verdict, a.Keys = wire.KeyDone, []wire.KeyEntry{wire.KeyEntry(base)}
		}
		return true
	}
	key, keeper := n.create("a")[0], n.cell(1)
	n.killAll(n.parties())
	n.settle(1)
	n.revive(others)
	if listed, err := n.listIn(1); err == nil && !slices.Contains(listed, key) {
		t.Error("a listing leaves out a key that was returned")
	}
	n.revive(keeper)
	if listed, err := n.listIn(1); !slices.Contains(listed, key) {
		t.Errorf("with every party back, the listing is %v, %v", listed, err)
	}
}

func TestARunThatIsHeldUnconfirmedAfterAFailoverIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	n := newTwoCells(t, 1)
	n.loseCellThatConfirmed(n.allowed("g", "a=A"))
	x := n.startDesk(1, 1) // of the coordinator that saw it
	if o := call(n, x.create, wanting("other")); o.refusal != nil {
		t.Error(o.refusal)
	}
}
