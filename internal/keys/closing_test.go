package keys

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/keys/succession"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// A coordinator stalls with a certificate in its hands, and a whole handover passes.
func TestAKeyCertifiedAfterTheEstateIsNeverConfirmed(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		n := newNetwork(t, 2, 3, 1)
		keys, stalled := n.create("b"), n.newPuppet()
		stalled.all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore)
		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
		n.handOver(next)
		if restart {
			for _, x := range n.partiesOf(n.Cluster) {
				n.restart(x)
			}
			n.pass(time.Second)
		}
		stalled.all(wire.TypeCertify)
		n.pass(time.Second)

		holder, desk := n.party(1), n.coordinator(1).desk
		late := service.KeyInfo(holder.store.Entry(holder.store.Named("g", "a")))
		if o := n.tryCreate("a"); o.refusal == nil {
			t.Errorf("a key that the successor lacks was confirmed: %v", o.value)
		}
		if o := call(n, desk.Find, service.FindKey{Group: "g", Label: "a"}); o.code() != service.Retry {
			t.Errorf("finding it gave %v, %v", o.value, o.refusal)
		}
		if o := call(n, desk.Vouch, service.VouchKeys{Keys: []service.KeyInfo{late}}); o.refusal == nil {
			t.Error("it was vouched for")
		}
		if o := call(n, desk.List, service.ListKeys{}); o.code() != service.Retry || !slices.Equal(n.create("b"), keys) {
			t.Errorf("the old epoch lists %v, and left %v", o.value, keys)
		}
	}
}

// Whoever gathers a retired epoch's secrets could certify keys that it knows, under any labels.
func TestARetiredEpochHandsNothingOver(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		n := newNetwork(t, 2, 3, 1)
		n.create("planted")
		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
		before := next.Manifest
		if err := next.Revise(func(c *manifest.Contents) { c.Retired = true }); err != nil {
			t.Fatal(err)
		}
		if one := n.partiesOf(next)[0]; restart {
			n.restart(one)
		} else {
			one.SetManifest(next.Manifest)
		}
		courier := n.startCourier(before).courier
		n.pass(10 * time.Second)
		if p := courier.Progress(); !strings.Contains(p.Trouble, "retired") ||
			slices.ContainsFunc(n.partiesOf(next), func(x *node) bool { return x.Count() > 0 }) {
			t.Errorf("the handover came to %+v", p)
		}
	}
}

// stallBeforeCertifying leaves label "a" stored by every party, with its certificate in a coordinator's hands.
func stallBeforeCertifying(t *testing.T, seed uint64) (*network, *puppet) {
	n := newNetwork(t, 4, 7, seed)
	n.create("b")
	stalled := n.newPuppet()
	stalled.all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore)
	return n, stalled
}

// at has a client call the first cell of another epoch.
func (n *network) at(e *fixture.Cluster, calls func(desk *node)) {
	old, tagger, desk := n.Cluster, n.tagger, n.startDesk(e.Manifest.Cells[0].Number, 3)
	n.later[0] = n.epochOf(0)
	n.Cluster, n.tagger = e, approval.NewTagger(e.Client, e.Manifest)
	n.pass(time.Second)
	calls(desk)
	n.kill(desk)
	n.Cluster, n.tagger = old, tagger
}

func (n *network) createAt(e *fixture.Cluster, label string) (o *outcome[[]service.KeyInfo]) {
	n.at(e, func(desk *node) { o = call(n, desk.create, wanting(label)) })
	return o
}

func TestASecondHandoverMovesNoLabel(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(12) {
		n, stalled := stallBeforeCertifying(t, seed+1)
		next := n.succeed(n.Cluster, 4, 7, partySet(1, 2, 3, 4))
		n.handOver(next)
		stalled.all(wire.TypeCertify)
		first := n.createAt(next, "a")
		n.handOver(next)
		again := n.createAt(next, "a")
		if first.refusal != nil || first.value[0].ID != n.party(1).store.Named("g", "a").Key() || !slices.Equal(again.value, first.value) {
			t.Fatalf("seed %d: the successor gave %v, and then %v", seed+1, first, again)
		}
	}
}

func TestALabelThatTheHandoverCannotFinishIsHeldBack(t *testing.T) {
	t.Parallel()
	for _, retire := range []bool{false, true} {
		n, _ := stallBeforeCertifying(t, 1)
		absent := n.party(7)
		n.kill(absent)
		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3, 4))
		n.handOver(next)
		for _, x := range n.partiesOf(next) {
			n.restart(x)
		}
		n.at(next, func(desk *node) {
			made, found := call(n, desk.create, wanting("a")), call(n, desk.desk.Find, service.FindKey{Group: "g", Label: "a"})
			if made.code() != service.Retry || !strings.Contains(made.refusal.Message, "until that epoch is retired") || found.code() != service.Retry ||
				call(n, desk.create, wanting("c")).refusal != nil {
				t.Fatalf("the successor gave %v and %v, or makes no other key", made, found)
			}
		})
		if retire {
			if err := next.Revise(func(c *manifest.Contents) { c.Retired = true }); err != nil {
				t.Fatal(err)
			}
			for _, x := range n.partiesOf(next) {
				x.SetManifest(next.Manifest)
			}
		} else {
			n.startParty(0, 7, absent.disk)
			n.pass(time.Second)
			n.handOver(next)
		}
		o := n.createAt(next, "a")
		if old := n.party(1).store.Named("g", "a"); o.refusal != nil || !retire && o.value[0].ID != old.Key() {
			t.Errorf("with the old epoch retired %t: got %v, %v", retire, o.value, o.refusal)
		}
	}
}

func TestACourierCannotDropALabelThatIsHeldBack(t *testing.T) {
	t.Parallel()
	n, _ := stallBeforeCertifying(t, 1)
	n.kill(n.party(7))
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3, 4))
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.Close); ok {
			m.HeldBack = nil
		}
		return true
	}
	courier := n.startCourier(next.Manifest).courier
	if n.pass(3 * time.Second); courier.Progress().Ended || courier.Progress().Handed != 1 {
		t.Errorf("the handover came to %+v", courier.Progress())
	}
}

// Every old party had lost the key, which then comes back from a backup.
func TestAnInheritedKeyWhoseLabelIsTakenGetsNone(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(6) {
		n := newNetwork(t, 2, 3, seed)
		lost := n.create("a", "b")
		backup := n.party(3).disk.Snapshot()
		n.rollBackToFirstStart()
		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
		n.handOver(next)
		keys := append(n.createAt(next, "a").value, lost[1])
		n.restartOn(n.party(3), backup)
		n.pass(time.Second)
		n.handOver(next)
		desk := n.retire(next)
		n.wipe(n.parties()[0])
		n.pass(time.Second)
		n.checkNamed(next.Manifest.Cells[0].Number, keys)
		nameless := call(n, desk.Get, service.GetKey{ID: lost[0].ID}).value
		if nameless != (service.KeyInfo{ID: lost[0].ID, Group: "g"}) || call(n, desk.Vouch, service.VouchKeys{Keys: []service.KeyInfo{nameless}}).refusal != nil {
			t.Fatalf("the key is described as %v, or is not vouched for", nameless)
		}
		n.checkShares(lost[0].ID)
	}
}

func (n *network) ending(x *node) (certificate []byte) {
	x.Ending(func(b []byte) { certificate = b })
	n.pass(0)
	return certificate
}

func TestAFurtherSuccessorTakesTheKeysWhenANewPartyIsLost(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.someKeys()
	unfinished := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeClose }
	courier := n.startCourier(unfinished.Manifest)
	n.until("the keys are handed over", func() bool { return courier.courier.Progress().Handed == len(keys) })
	n.kill(n.partiesOf(unfinished)[2])
	n.meddle = nil
	survivor := n.partiesOf(unfinished)[0]
	n.pass(succession.StallAfter - time.Second)
	early := len(survivor.alarms)
	if n.pass(2 * time.Second); early > 0 || !slices.Contains(survivor.alarms, status.HandoverStalled) || n.ending(survivor) != nil {
		t.Fatalf("the alarms are %v, or the handover has a certificate", survivor.alarms)
	}
	n.kill(courier)

	further := must(unfinished.Rescue(rand.NewChaCha8([32]byte{7}), 2, 3, partySet(1, 2), n.Cluster))
	n.later[further.Manifest.Cells[0].Number] = further
	n.startCell(further.Manifest.Cells[0].Number)
	n.handOver(further)
	certificate := n.ending(n.partiesOf(further)[0])
	run := codec.Append(nil, must(n.partiesOf(further)[0].store.Files.Read(n.partiesOf(further)[0].store.Runs()[0].ID)).Fields)
	if further.Manifest.CheckEnding(string(certificate)) != nil || unfinished.Manifest.CheckEnding(string(certificate)) == nil || further.Manifest.CheckEnding(string(run)) == nil {
		t.Error("the certificate of the end is refused, or another passes for it")
	}

	n.startParty(unfinished.Manifest.Cells[0].Number, 3, memdisk.New(nil))
	courier = n.startCourier(unfinished.Manifest)
	if n.pass(5 * time.Second); !strings.Contains(courier.courier.Progress().Trouble, "further successor") {
		t.Errorf("the skipped handover came to %+v", courier.courier.Progress())
	}
	n.checkInherited(further, keys)
	n.create("new")
}

func TestNoShareIsDealtUntilTheHandoverIsRecorded(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	failure := errors.New("the audit record cannot be written")
	for _, x := range n.parties() {
		x.succession.BeforeDealing = func(_ *manifest.Manifest, done func(error)) { done(failure) }
	}
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3))
	courier := n.startCourier(next.Manifest)
	if n.pass(3 * time.Second); !strings.Contains(courier.courier.Progress().Trouble, failure.Error()) || n.partiesOf(next)[0].Count() > 0 {
		t.Fatalf("the handover came to %+v", courier.courier.Progress())
	}
	failure = nil
	n.awaitEnd(courier)
	n.checkInherited(next, keys)
}

func TestARetirementMakesUpForABackupThatLacksTheHandoversEnd(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a", "b")
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.pass(2 * time.Second)
	founded := map[ident.Party]*memdisk.Disk{}
	for _, x := range n.partiesOf(next) {
		founded[x.peer.Party] = x.disk.Snapshot()
	}
	courier, one := n.startCourier(next.Manifest), n.partiesOf(next)[0]
	for one.Count() < len(keys) || !one.store.Saved() || !one.store.Recorded() {
		if !n.step() {
			n.tick()
		}
	}
	if !one.Unended() {
		t.Fatal("the backup would have the handover's end")
	}
	dir := n.export(one, false)
	n.awaitEnd(courier)
	certificate := n.ending(one)
	if err := next.Revise(func(c *manifest.Contents) { c.Retired, c.Ending = true, string(certificate) }); err != nil {
		t.Fatal(err)
	}
	n.retire(next)
	stillWait := func(disks string) {
		if n.pass(2 * time.Second); slices.ContainsFunc(n.partiesOf(next), func(x *node) bool { return !x.Unended() }) {
			t.Fatalf("%s has the handover's end", disks)
		}
	}
	n.killAll(n.partiesOf(next))
	for p := range next.Manifest.Cluster().Everyone().All() {
		n.startParty(one.peer.Cell, p, founded[p])
	}
	stillWait("a disk from before the handover")
	n.wipeAll(n.partiesOf(next))
	stillWait("an empty disk")
	n.restoreOn(n.partiesOf(next)[0], dir, memdisk.New(nil))
	n.pass(5 * time.Second)
	if slices.ContainsFunc(n.partiesOf(next), (*node).Awaiting) {
		t.Fatal("a party still awaits an epoch that is retired")
	}
	n.checkSettled(keys)
}

// Otherwise the keys could be lost with no sign, and their labels would be free.
func TestTheEndOfAHandoverCountsKeysThatCameLate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.relayed = true
	keys := n.someKeys()
	whole := n.party(3).disk.Snapshot()
	n.rollBackToFirstStart()
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.handOver(next)

	// The old parties would no longer pass the successor's policies.
	n.amend(n.Cluster, func(r *policy.Rules) { r.Disabled = []ident.Key{keys[0].ID} }, 1, 2, 3)
	n.restartOn(n.party(3), whole)
	n.pass(time.Second)
	n.handOver(next)
	for _, x := range n.partiesOf(next) {
		if !slices.ContainsFunc(x.store.Runs(), func(r *store.Run) bool { return r.Keys == 0 && r.Estate == len(keys) && r.OnDisk() }) {
			t.Errorf("%v has no end of the handover that counts %d keys", x.peer, len(keys))
		}
	}
}
