package keys

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

var withdrawalSeeds = flag.Uint64("withdrawal-seeds", 40, "how many histories with withdrawn imports to simulate")

// withdrawCertified withdraws an import that has its certificate, and that the second cell gets only afterwards.
func (n *network) withdrawCertified(r service.CreateKeys) {
	n.t.Helper()
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
	if o := call(n, n.coordinator(1).create, r); o.refusal == nil || n.party(1).Find(r.Import.Keys[0]) == nil {
		n.t.Fatalf("the import did not stop half way: %v", o)
	}
	n.withdrawImports()
	n.meddle = nil
	n.pass(time.Minute)
}

func newTwoCells(t *testing.T, seed uint64) *network {
	n := newNetwork(t, 2, 3, seed)
	n.addCell(1)
	n.pass(time.Second)
	return n
}

func (n *network) checkLists(keys ...service.KeyInfo) {
	n.t.Helper()
	if o := call(n, n.coordinator(1).desk.List, service.ListKeys{}); o.refusal != nil || !slices.Equal(o.value.Keys, keys) {
		n.t.Fatalf("listing gives %v, %v, and not %v", o.value, o.refusal, keys)
	}
}

func TestAWithdrawnImportFreesItsLabelsAndItsPlaceInTheCap(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(12) {
		n := newTwoCells(t, seed)
		must(0, n.Amend(2, func(rules *policy.Rules) { rules.Clients[0].MaxKeys = 2 }))
		r := n.allowed("g", "a=A", "b=B")
		if seed%3 == 2 {
			n.withdrawCertified(r)
		} else {
			n.failImport(r, []wire.Type{wire.TypeStore, wire.TypeCertify}[seed%3])
			n.withdrawImports()
		}
		if seed >= 6 {
			all := n.parties()
			n.killAll(all)
			n.revive(all)
		}
		n.pass(5 * time.Second)
		n.checkLists()
		keys := slices.Concat(n.create("a"), n.create("c"))
		if keys[0].ID == r.Import.Keys[0] {
			t.Fatalf("seed %d: the label has the withdrawn key", seed)
		}
		n.checkDenied(wanting("d"), "have 2 keys")
		n.allowBy(n.Manifest.Cluster().Everyone(), "g", r)
		n.wipeAll(n.partiesNumbered(1))
		n.pass(5 * time.Second)
		n.checkLists(keys...)
	}
}

func TestAWithdrawnImportCanBeAllowedAgain(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(4) {
		n := newTwoCells(t, seed)
		if r := n.allowed("g", "a=A"); seed%2 == 0 {
			n.withdrawCertified(r)
		} else {
			n.failImport(r, wire.TypeCertify)
			n.withdrawImports()
			n.checkNoKeyComes()
		}
		n.checkLists(n.imports(n.coordinator(1), n.allowed("g", "a=A", "b=B"))...)
	}
}

func TestAnImportThatIsAllowedAgainPassesNoCap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		n := newTwoCells(t, seed)
		n.relayed = true
		limit := func(keys int) { must(0, n.Amend(2, func(rules *policy.Rules) { rules.Clients[0].MaxKeys = keys })) }
		limit(2)
		r := n.allowed("g", "a=A", "b=B")
		n.withdrawCertified(r)
		keys := n.create("c")
		n.allowBy(n.Manifest.Cluster().Everyone(), "g", r)
		switch all := n.parties(); seed % 3 {
		case 1:
			n.killAll(all)
			n.revive(all)
		case 2:
			n.wipeAll(n.partiesNumbered(1))
		}
		n.pass(time.Minute)
		n.checkLists(keys...)
		n.checkDenied(r, "raise the cap")
		n.pass(5 * time.Second)
		keys = append(keys, n.create("d")...)
		n.checkLists(keys...)

		if limit(4); seed >= 3 {
			n.pass(time.Minute)
		}
		n.checkLists(slices.Concat(n.imports(n.coordinator(1), r), keys)...)
	}
}

func TestAWithdrawnImportGetsNoLabelInASuccessor(t *testing.T) {
	t.Parallel()
	n := newTwoCells(t, 1)
	keys := n.create("made")
	r := n.allowed("g", "a=A")
	n.withdrawCertified(r)
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.checkWaits(next, "keys of withdrawn imports")
	for p := range next.Manifest.Cluster().Everyone().All() {
		must(0, next.Amend(p, func(rules *policy.Rules) { rules.Disabled = r.Import.Keys }))
	}
	n.handOver(next)
	n.retire(next)
	n.checkLists(keys...)
}

// loseCellThatConfirmed withdraws an import that only a lost cell has confirmed, and returns a desk of the next.
func (n *network) loseCellThatConfirmed(r service.CreateKeys) ([]service.KeyInfo, *node) {
	n.meddle = func(p *packet) bool {
		return p.from.Holder == nil || p.to.peer.Cell == 0 || p.from.store.Named("g", "a") == nil || len(p.from.store.Unsettled()) > 0
	}
	keys := n.imports(n.coordinator(1), r)
	n.killAll(n.cell(0))
	n.meddle = nil
	n.withdrawImports()
	n.settle(1)
	return keys, n.startDesk(1, 3)
}

// Operators may tidy their policies once an import is in.
func TestAnImportThatALostCellMayHaveConfirmedKeepsItsLabels(t *testing.T) {
	t.Parallel()
	n := newTwoCells(t, 1)
	r := n.allowed("g", "a=A")
	keys, x := n.loseCellThatConfirmed(r)
	if o := call(n, x.create, wanting("a")); o.refusal == nil || !strings.Contains(o.refusal.Message, "allow it again") || n.denials(x, keys[0]) > 0 {
		t.Fatalf("the key is hidden, or its label gets %v, %v", o.value, o.refusal)
	}
	n.allowBy(n.Manifest.Cluster().Everyone(), "g", r)
	n.pass(time.Second)
	n.checkNamed(1, keys)
}

// Party 3 is broken, and has kept the certificate back until party 1 has stored a rival.
func TestALateCertificateTakesNoLabelFromTheRunThatReplacedIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	imported, made := n.newPuppet(), n.newPuppet()
	imported.request, made.request, made.call = n.allowed("g", "a=A"), wanting("a"), 1
	imported.all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore)
	certificate, hidden := imported.message(wire.TypeCertify, 3), n.party(3).disk.Snapshot()
	n.withdrawImports()
	n.pass(10 * time.Second)
	made.all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore)
	n.meddle = func(p *packet) bool { return p.from.peer.Party != 2 || p.to.Holder == nil }
	made.do(wire.TypeCertify, 2)
	n.allowBy(n.Manifest.Cluster().Everyone(), "g", imported.request)
	n.restartOn(n.party(3), hidden)
	imported.send(3, certificate)
	n.pass(5 * time.Second)
	one := n.party(1)
	if s := one.Find(imported.request.Import.Keys[0]); s == nil || one.store.RunOf(s).Standing() == store.Confirmed {
		t.Fatal("party 1 lacks the import, or has confirmed it")
	}
}

func TestRolledBackPartiesConfirmNoImportThatWasReplaced(t *testing.T) {
	t.Parallel()
	n := newTwoCells(t, 1)
	r := n.allowed("g", "a=A")
	n.withdrawCertified(r)
	var old []*node
	for _, x := range n.partiesNumbered(1, 2) {
		old = append(old, &node{peer: x.peer, disk: x.disk.Snapshot()})
	}
	keys, keepers := n.create("a"), n.partiesNumbered(3)
	n.pass(time.Second)
	n.killAll(n.parties())
	n.allowBy(partySet(1, 2), "g", r)
	n.revive(old)
	n.pass(5 * time.Second)
	if o := call(n, n.coordinator(1).desk.Find, service.FindKey{Group: "g", Label: "a"}); o.code() != service.Retry {
		t.Fatalf("the label gives %v, %v", o.value, o.refusal)
	}
	n.revive(keepers)
	n.pass(5 * time.Second)
	n.checkLists(keys...)
}

// withdrawals is a churn in which imports fail, are withdrawn and are allowed again, while
// keys are made for their labels, and fewer than t operators go back to older disks.
type withdrawals struct {
	*disasters
	imports []service.CreateKeys
	older   map[ident.Peer]*memdisk.Disk
}

func (w *withdrawals) someOperators() ident.PartySet {
	everyone := w.Manifest.Cluster().Everyone()
	if w.rng.IntN(4) > 0 {
		return everyone
	}
	return ident.PartySet(w.rng.Uint32()) & everyone
}

// spoil makes a call whose messages of one kind reach only some parties.
func (w *withdrawals) spoil(r service.CreateKeys) {
	maker, usual, deaf := w.Manifest.Cells[0].Number, w.meddle, w.someOperators()
	lost := []wire.Type{wire.TypeStore, wire.TypeCertify, wire.TypeFetched}[w.rng.IntN(3)]
	w.notef("cell %d is asked for %v, import: %t, and %v miss type %d", maker, r.Labels, r.Import != nil, deaf, lost)
	w.meddle = func(p *packet) bool {
		return (p.m.Type() != lost && p.m.Type() != wire.TypeFetched || !deaf.Has(p.to.peer.Party)) && usual(p)
	}
	w.desks[maker].create(r, w.approve(r), func(keys []service.KeyInfo, _ *service.Refusal) { w.told(maker, keys...) })
	w.run(w.rng.IntN(150 * len(w.Parties)))
	w.desks[maker] = w.restart(w.desks[maker])
	if r.Import != nil {
		operators := w.someOperators()
		w.notef("%v withdraw every import", operators)
		w.withdrawAt(operators)
	}
	w.ask(maker)
	w.run(w.rng.IntN(40 * len(w.Parties)))
	w.meddle = usual
}

func (w *withdrawals) failImport() {
	w.calm()
	w.labels++
	r := w.allowed("g", fmt.Sprintf("%d=%c", w.labels, 'A'+len(w.imports)))
	w.imports = append(w.imports, r)
	if w.spoil(r); w.rng.IntN(2) == 0 {
		w.swapDisks()
	}
	w.pass(time.Duration(w.rng.IntN(5)) * time.Second)
	w.spoil(wanting(r.Labels...))
}

func (w *withdrawals) allowAgain() { w.allowAt(w.someOperators()) }

// repeatAll ends what is left as the manual says. An import whose label is taken is denied.
func (w *withdrawals) repeatAll() {
	everyone, maker := w.Manifest.Cluster().Everyone(), w.Manifest.Cells[0].Number
	w.meddle = nil
	w.calm()
	w.withdrawAt(everyone)
	w.pass(10 * time.Second)
	w.allowAt(everyone)
	for _, r := range w.imports {
		w.told(maker, call(w.network, w.desks[maker].create, r).value...)
	}
}

func (w *withdrawals) allowAt(operators ident.PartySet) {
	w.notef("%v allow every import again", operators)
	w.withdrawAt(operators)
	for _, r := range w.imports {
		w.allowBy(operators, "g", r)
	}
}

// swapDisks has the first t-1 operators' hosts swap each disk with the one that they last put aside.
func (w *withdrawals) swapDisks() {
	w.notef("hosts swap disks")
	for _, cell := range w.Manifest.Cells {
		w.each(cell.Number, func(peer ident.Peer, m *machine) {
			if int(peer.Party) >= w.Manifest.Threshold {
				return
			}
			if w.halt(peer, m); w.older[peer] == nil {
				w.older[peer] = m.disk.Snapshot()
			}
			m.disk, w.older[peer] = w.older[peer], m.disk
			w.boot(peer, m)
		})
	}
}

func TestALabelKeepsItsKeyWhileImportsAreWithdrawn(t *testing.T) {
	t.Parallel()
	var replaced, kept, voided atomic.Int64
	t.Run("seed", func(t *testing.T) {
		for seed := range *withdrawalSeeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := &withdrawals{disasters: &disasters{churn: newChurn(t, seed, new(churnMarks))}, older: map[ident.Peer]*memdisk.Disk{}}
				w.careful = true
				if w.pass(time.Second); seed%4 > 0 {
					w.revise(1)
				}
				events := []func(){w.failImport, w.failImport, w.allowAgain, w.swapDisks, w.probe, w.event}
				for range 12 {
					events[w.rng.IntN(len(events))]()
				}
				w.repeatAll()
				w.heal()
				for _, r := range w.imports {
					switch key := r.Import.Keys[0]; {
					case w.confirmed[r.Labels[0]] == key:
						kept.Add(1)
					case w.parties()[0].Find(key) != nil:
						voided.Add(1)
					default:
						replaced.Add(1)
					}
				}
			})
		}
	})
	t.Logf("%d imports came in, %d were replaced without a certificate, and %d with one", kept.Load(), replaced.Load(), voided.Load())
	if min(kept.Load(), replaced.Load(), voided.Load()) == 0 {
		t.Error("the histories never reach one of those")
	}
}

// loseAKey makes a key, and puts every party back on a disk from before it.
func (n *network) loseAKey(label string) {
	var old []*node
	for _, x := range n.parties() {
		old = append(old, &node{peer: x.peer, disk: x.disk.Snapshot()})
	}
	n.create(label)
	n.killAll(n.parties())
	n.revive(old)
	n.pass(time.Second)
}

func TestAFailedImportMakesUpForNoLostKey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	r := n.allowed("g", "a=A")
	n.failImport(r, wire.TypeCertify)
	n.loseAKey("lost")
	for _, request := range []service.CreateKeys{r, wanting("lost")} {
		if o := call(n, n.coordinator(1).create, request); o.code() != service.Retry {
			t.Fatalf("%v get %v, %v", request.Labels, o.value, o.refusal)
		}
	}
	n.giveUpLost()
	n.imports(n.coordinator(1), r)
}

func TestAWithdrawnImportMakesUpForNoLostKeyInAHandover(t *testing.T) {
	t.Parallel()
	n := newTwoCells(t, 1)
	n.withdrawCertified(n.allowed("g", "a=A"))
	n.loseAKey("lost")
	n.giveUpLost()
	n.tellCourierOfRuns(1)
	n.checkWaits(n.succeed(n.Cluster, 2, 3, partySet(1, 2)), "restore the latest backup")
}

func TestAFailedImportHoldsUpNoDryRunUnderACap(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.capKeys(3)
	n.failImport(n.allowed("g", "a=A", "b=B"), wire.TypeCertify)
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.RunReply); ok && m.Endorsement != (wire.RunReply{}).Endorsement {
			t.Error("a party has endorsed a dry run")
		}
		return true
	}
	other := n.allowed("g", "c=C")
	other.Import.DryRun = true
	if o := call(n, n.coordinator(1).create, other); o.refusal != nil {
		t.Error(o.refusal)
	}
	if o := n.tryCreate("d"); o.refusal == nil || !strings.Contains(o.refusal.Message, "repeat or withdraw") {
		t.Errorf("another key gets %v", o.refusal)
	}
}

func TestAWithdrawnImportHidesNoRunThatReplacesIt(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(8) {
		n := newTwoCells(t, seed)
		n.withdrawCertified(n.allowed("g", "a=C")) // whose ID is low
		n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeBallots }
		n.tryCreate("a")
		n.meddle = nil
		if n.create("a"); n.party(1).Transcripts() != 2 {
			t.Fatalf("seed %d: the label has had %d keys", seed, n.party(1).Transcripts())
		}
	}
}

func TestAKeyFromACoordinatorWithNoNoteMakesUpForNoLostKey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.proofs = true
	n.kill(n.coordinator(2))
	latest := n.party(1)
	n.loseAKey("lost")
	if o := n.tryCreate("lost"); o.code() != service.Retry {
		t.Fatalf("the loss is not noticed: %v, %v", o.value, o.refusal)
	}
	other := n.startDesk(0, 3)
	for _, label := range []string{"as-many", "more"} {
		n.kill(n.coordinator(1))
		for _, x := range n.parties() { // which remember what it has shown them
			n.restart(x)
		}
		n.pass(time.Second)
		if o := call(n, other.create, wanting(label)); o.refusal != nil {
			t.Fatal(o.refusal)
		}
		n.startDesk(0, 1)
		n.pass(time.Second)
		if o := n.tryCreate("lost"); o.refusal == nil {
			t.Fatalf("the coordinator that noticed the loss gives the label a second key, %v", o.value[0].ID)
		}
	}
	n.pass(time.Second)
	everyone := n.Manifest.Cluster().Everyone()
	if losers := n.losers(); losers != everyone {
		t.Errorf("the alarm names parties %v", losers)
	}
	if o := call(n, n.coordinator(1).desk.List, service.ListKeys{}); o.code() != service.Retry {
		t.Errorf("a listing gets %v", o.refusal)
	}

	n.kill(n.party(1))
	n.revive([]*node{latest})
	n.pass(3 * time.Second)
	if n.create("lost", "new"); n.party(2).Count() != 4 {
		t.Errorf("there are %d keys once the lost one is back", n.party(2).Count())
	}
}

func TestANewKeyMakesUpForNoLostKeyInAHandover(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.kill(n.coordinator(2))
	n.loseAKey("lost")
	n.kill(n.coordinator(1))
	if o := call(n, n.startDesk(0, 3).create, wanting("other")); o.refusal != nil {
		t.Fatal(o.refusal)
	}
	n.ofOld.Facts = n.notes[1]
	n.checkWaits(n.succeed(n.Cluster, 2, 3, partySet(1, 2)), "restore the latest backup")
}

func TestAWithdrawnImportGivesNoShareToSignWith(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(4) {
		n := newTwoCells(t, seed)
		r := n.allowed("g", "a=A")
		n.withdrawCertified(r)
		check := func(want bool) {
			t.Helper()
			for range 2 {
				n.pass(2 * time.Second)
				all := n.parties()
				for _, x := range all {
					if got, err := x.Withdrawn(x.Find(r.Import.Keys[0])); got != want || err != nil {
						t.Fatalf("seed %d: at %v, withdrawn is %t: %v", seed, x.peer, got, err)
					}
				}
				n.killAll(all)
				n.revive(all)
			}
			n.pass(2 * time.Second)
		}
		if check(true); seed < 2 {
			n.create("a")
		} else {
			n.imports(n.coordinator(1), n.allowed("g", "a=A"))
		}
		check(seed < 2)
	}
}
