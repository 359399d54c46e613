package keys

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// restoreTied restores a backup as release 0.5.0 did, which left its runs in one rank with their rivals on the disk.
func (n *network) restoreTied(x *node, dir string) {
	n.kill(x)
	o := n.operator(x.peer)
	var standings store.Standings
	for k := range must(store.OpenReader(readable(n.restore(x.peer, dir, memdisk.New(nil))), o.Secret, o.Cell)).Runs {
		if k.Confirmed {
			standings.Add(k.ID, k.Rank)
		}
	}
	d := n.restore(x.peer, dir, x.disk)
	must(0, NewFiles(d, o.Manifest, o.Secret, o.Cell).EndRestore(standings, false))
	n.startParty(x.peer.Cell, x.peer.Party, d)
	n.pass(2 * time.Second)
}

// clash is a cluster that has lost some keys and given their labels second ones. The latest backup has the first.
type clash struct {
	*network
	first, second []service.KeyInfo
	latest        string
}

func newClash(t *testing.T, seed uint64) clash {
	c := clash{network: newNetwork(t, 4, 7, seed)}
	labels := strings.Split("abcdefgh", "")
	c.first, c.latest = c.makeAndLose(labels...)
	c.second = c.create(labels...)
	return c
}

// differs reports whether a party gives some label to its first key.
func (c clash) differs(p ident.Party) bool {
	return slices.ContainsFunc(c.first, func(key service.KeyInfo) bool { return c.party(p).store.Named("g", key.Label).Key() == key.ID })
}

// checkHandsOver demands that a successor gets both keys of each label, and the label with the second.
func (c clash) checkHandsOver() {
	c.t.Helper()
	next := c.succeed(c.Cluster, 2, 3, c.Manifest.Cluster().Everyone())
	c.handOver(next)
	c.retire(next)
	c.pass(time.Second)
	c.checkKept("after the succession", c.second)
	for _, key := range c.first {
		c.checkShares(key.ID)
	}
}

func TestARestoreTakesNoLabelFromAKeyThatItsPartyHasConfirmed(t *testing.T) {
	c := newClash(t, 1)
	for _, x := range c.partiesNumbered(1, 2, 3, 4, 5) {
		c.restoreOn(x, c.latest, x.disk)
		if c.differs(x.peer.Party) {
			t.Fatalf("party %d has moved a label", x.peer.Party)
		}
	}
	c.restoreOn(c.party(1), c.latest, c.party(1).disk)
	c.checkKept("with most parties restored, and one twice", c.second)
	c.loseAll(c.export(c.party(1), false), c.party(2).peer)
	c.checkKept("after a restore of every disk", c.second)
}

func TestTwoDamagedCopiesInTurnKeepTheOrderOfAClash(t *testing.T) {
	c := newClash(t, 1)
	c.restoreOn(c.party(1), c.latest, c.party(1).disk)
	one := c.party(1)
	for _, order := range [][]service.KeyInfo{{c.first[0], c.second[0]}, {c.second[0], c.first[0]}} {
		d := memdisk.New(nil)
		for _, lost := range order {
			dir := c.export(one, false)
			must(0, os.Remove(store.FileName(dir+"/transcripts", one.store.RunOf(one.Find(lost.ID)).ID)))
			c.restore(one.peer, dir, d)
		}
		c.killAll(c.parties())
		if c.startParty(0, 1, d); c.differs(1) {
			t.Errorf("without %v first, a label has moved", order[0].ID)
		}
	}
}

func TestAnyFourOldPartiesHandOverAfterAClash(t *testing.T) {
	t.Parallel()
	for how, restore := range map[string]func(clash, *node){
		"to their disks":   func(c clash, x *node) { c.restoreOn(x, c.latest, x.disk) },
		"to empty disks":   func(c clash, x *node) { c.restoreOn(x, c.latest, memdisk.New(nil)) },
		"by release 0.5.0": func(c clash, x *node) { c.restoreTied(x, c.latest) },
	} {
		for restored := 1; restored < 4; restored++ {
			t.Logf("the first keys are restored %s at %d parties", how, restored)
			c := newClash(t, uint64(restored))
			for _, x := range c.partiesNumbered([]ident.Party{1, 2, 3}[:restored]...) {
				restore(c, x)
			}
			if c.differs(1) == (how == "to their disks") {
				t.Fatal("the restored party differs from the rest when it should not, or the reverse")
			}
			c.killAll(c.partiesNumbered(5, 6, 7))
			c.checkHandsOver()
		}
	}
}

// Party 1 has only three peers' word for the second keys, as it would if they were void and those three were lying.
func TestADealerFollowsNobodyToAKeyThatItHoldsAsJunior(t *testing.T) {
	c := newClash(t, 1)
	c.killAll(c.partiesNumbered(5, 6, 7))
	c.ofOld.Gone = partySet(5, 6, 7)
	c.restoreOn(c.party(1), c.latest, memdisk.New(nil))
	next := c.succeed(c.Cluster, 2, 3, c.Manifest.Cluster().Everyone())
	x := c.startCourier(next.Manifest)
	c.pass(5 * time.Second)
	if trouble := x.courier.Progress().Trouble; !strings.Contains(trouble, "label_clash") || c.partiesOf(next)[0].Find(c.second[0].ID) != nil {
		t.Fatalf("the handover comes to %+v", x.courier.Progress())
	}

	c.restoreOn(c.party(1), c.export(c.party(2), false), memdisk.New(nil)) // as the runbook says
	c.awaitEnd(x)
	c.retire(next)
	c.pass(time.Second)
	c.checkKept("after the succession", c.second)
}

func TestACourierCannotTakeALabelFromAKeyThatHasNoEqual(t *testing.T) {
	c := newClash(t, 1)
	c.restoreOn(c.party(1), c.latest, c.party(1).disk)
	c.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.Bequeath); ok {
			m.Follow = true
			m.Unlabelled = nil
			for i := range 1 + len(c.first) + len(c.second) {
				m.Unlabelled = append(m.Unlabelled, i)
			}
		}
		return true
	}
	c.checkHandsOver()
}

func TestALabelWhoseKeysTieNamesNeitherUntilOneIsDisabled(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys, latest := n.makeAndLose("a")
	keys = append(keys, n.create("a")...)
	slices.SortFunc(keys, func(a, b service.KeyInfo) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	all := n.parties()
	n.killAll(all)
	for _, x := range all {
		n.restoreTied(x, latest)
	}
	find := func() *outcome[service.KeyInfo] {
		return call(n, n.coordinator(1).desk.Find, service.FindKey{Group: "g", Label: "a"})
	}
	for _, refusal := range []*service.Refusal{find().refusal, n.tryCreate("a").refusal} {
		if refusal == nil || !strings.Contains(refusal.Message, "label_clash") {
			t.Fatalf("a call by the label gets %v", refusal)
		}
	}
	for _, key := range keys {
		n.checkShares(key.ID)
	}
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.checkWaits(next, "label_clash")
	n.disableIn(n.Cluster, keys[1].ID)
	n.disableIn(next, keys[1].ID)
	if o := find(); o.value != keys[0] {
		t.Errorf("with one key disabled, the label gives %v, %v", o.value, o.refusal)
	}
	n.handOver(next)
}

func (n *network) disableIn(epoch *fixture.Cluster, key ident.Key) {
	n.relayed = true
	for p := range epoch.Manifest.Cluster().Everyone().All() {
		must(0, epoch.Amend(p, func(rules *policy.Rules) { rules.Disabled = append(rules.Disabled, key) }))
	}
}
