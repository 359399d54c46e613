package keys

import (
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// dealt returns an import of keys, each given as "label=K". One holder's share is K's first byte, and the other's is 1.
func (n *network) dealt(group string, lie func(*dkg.Dealing), names ...string) service.CreateKeys {
	x := &service.Import{Epoch: n.Manifest.Cluster().ID, Holders: []string{"ann", "bob"}}
	r := service.CreateKeys{Group: group, Import: x}
	var weighted [2][]curve.Scalar
	for _, name := range names {
		label, key, _ := strings.Cut(name, "=")
		whole := curve.ScalarOf(uint64(key[0]) + 1)
		weighted[0] = append(weighted[0], curve.ScalarOf(uint64(key[0])))
		weighted[1] = append(weighted[1], curve.ScalarOf(1))
		r.Labels = append(r.Labels, label)
		x.Keys = append(x.Keys, ident.Key(new(edwards25519.Point).ScalarBaseMult(&whole).Bytes()))
	}
	x.Lots = []ident.Digest{r.Lot().Digest()}
	for i := range weighted {
		h := n.Manifest.Roster().Holder(r.Lot(), i, weighted[i])
		d := must(h.Deal([32]byte{byte(n.rng.Uint64())}))
		if i == 1 && lie != nil {
			lie(d)
		}
		x.Dealings = append(x.Dealings, h.Publish(d))
	}
	return r
}

func (n *network) allowBy(operators ident.PartySet, group string, r service.CreateKeys) {
	allowed := policy.Import{Group: group, ID: n.Manifest.Roster().ImportID(r.Import.Lots)}
	for p := range operators.All() {
		if err := n.Amend(p, func(rules *policy.Rules) { rules.Imports = append(rules.Imports, allowed) }); err != nil {
			n.t.Fatal(err)
		}
	}
}

// allowed is an honest import that every operator allows.
func (n *network) allowed(group string, names ...string) service.CreateKeys {
	r := n.dealt(group, nil, names...)
	n.allowBy(n.Manifest.Cluster().Everyone(), group, r)
	return r
}

func (n *network) imports(via *node, r service.CreateKeys) []service.KeyInfo {
	n.t.Helper()
	var want []service.KeyInfo
	for i, label := range r.Labels {
		want = append(want, service.KeyInfo{ID: r.Import.Keys[i], Group: r.Group, Label: label})
	}
	if o := call(n, via.create, r); !slices.Equal(o.value, want) {
		n.t.Fatalf("the import gave %v, %v", o.value, o.refusal)
	}
	return want
}

func (n *network) checkDenied(r service.CreateKeys, why string) {
	n.t.Helper()
	if o := call(n, n.coordinator(1).create, r); o.code() != service.Denied || !strings.Contains(o.refusal.Message, why) {
		n.t.Errorf("got %v, %v, and not %q", o.value, o.refusal, why)
	}
}

func TestAnImportAddsTheKeysThatAreNewAndMovesNone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	made := n.create("made")
	n.imports(n.coordinator(1), n.allowed("g", "b=B"))
	all := n.allowed("g", "a=A", "b=B", "c=C")
	n.imports(n.coordinator(1), all)
	keys := n.imports(n.coordinator(2), all)
	n.checkDenied(n.allowed("g", "d=D", "made=E"), "already has another key")
	n.checkDenied(n.allowed("g", "d=D", "e=A"), "already held")
	n.checkDenied(n.allowed("h", "a=A"), "already held")
	n.checkSettled(append(made, keys...))
	for _, key := range keys {
		n.checkShares(key.ID)
	}
	if got := n.party(1).Transcripts(); got != 3 || n.create("c")[0] != keys[2] {
		t.Errorf("there are %d transcripts, or a label has lost its imported key", got)
	}
}

func TestEveryOperatorMustAllowTheVeryKeysOfAnImport(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	everyone := n.Manifest.Cluster().Everyone()
	r := n.dealt("g", nil, "a=A")
	n.allowBy(everyone.Without(3), "g", r)
	n.allowBy(everyone, "h", r)
	n.checkDenied(r, "party 3 says \"its policy does not allow this import")
	n.allowBy(everyone, "g", r)

	thief := n.dealt("g", nil, "a=T")
	n.checkDenied(thief, "does not allow")
	thief.Import.Lots = r.Import.Lots
	n.checkDenied(thief, "not part of the import")
	thief.Import.Epoch[0]++
	n.checkDenied(thief, "another cluster or epoch")
	n.checkSettled(nil)
}

func TestTagsForImportingAndForMakingAreNotInterchangeable(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	r := n.allowed("g", "a=A")
	for _, pair := range [][2]service.CreateKeys{{r, wanting("a")}, {wanting("a"), r}} {
		var code service.Code
		n.coordinator(1).desk.Create(pair[0], n.approve(pair[1]), func(_ service.Created, no *service.Refusal) {
			if no != nil {
				code = no.Code
			}
		})
		n.pass(time.Second)
		if code != service.Denied {
			t.Errorf("got %q", code)
		}
	}
	n.checkSettled(nil)
}

func TestALyingHolderIsNamedAndADryRunKeepsNothing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	honest := n.allowed("g", "a=A", "b=B")
	lying := n.dealt("g", func(d *dkg.Dealing) { d.Shares[6][1][0] ^= 1 }, "a=A", "b=B")
	for _, dry := range []bool{false, true} {
		lying.Import.DryRun = dry
		n.checkDenied(lying, "party 7 says \"dealing of holder bob")
	}
	honest.Import.DryRun = true
	if o := call(n, n.coordinator(1).create, honest); o.refusal != nil {
		t.Fatal(o.refusal)
	}
	n.pass(time.Second)
	n.checkSettled(nil)
}

func TestAnImportThatIsKilledAtAnyStepCanBeRepeated(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(100) {
		n := newNetwork(t, 2, 3, seed)
		begin(n, n.coordinator(1).create, n.allowed("g", "a=A", "b=B"))
		for range seed % 100 / 2 {
			n.step()
		}
		for _, x := range slices.Clone(n.nodes) {
			if x.desk != nil || n.rng.IntN(2) == 0 {
				n.restart(x)
			}
		}
		keys := n.imports(n.coordinator(2), n.dealt("g", nil, "a=A", "b=B"))
		n.pass(time.Second)
		n.checkSettled(keys)
		n.checkShares(keys[1].ID)
	}
}

// The holders' dealings can be replayed at will, so this rests on the parties' tokens.
func TestInterleavedImportsOfOneKeyNeverSplitTheParties(t *testing.T) {
	t.Parallel()
	for _, rival := range []string{"a=B", "b=A"} {
		n := newNetwork(t, 2, 3, 1)
		first := n.newPuppet()
		second := n.newPuppet()
		first.request = n.allowed("g", "a=A")
		second.request = n.allowed("g", rival)
		second.call = 1
		first.all(wire.TypeDeal, wire.TypeCheck)
		store := first.message(wire.TypeStore, 1)
		n.pass(10 * time.Second)
		second.all(wire.TypeDeal, wire.TypeCheck)
		if !second.do(wire.TypeStore, 2) || first.send(1, store).Verdict == wire.KeyDone {
			t.Fatalf("%s: the run that was given up is the one to be stored", rival)
		}
		n.pass(10 * time.Second)
		if !first.do(wire.TypeDeal, 1) || !first.do(wire.TypeCheck, 1) {
			t.Fatalf("%s: party 1 refuses to begin the first run again", rival)
		}
		if first.send(1, store).Verdict == wire.KeyDone {
			t.Fatalf("%s: both runs were stored", rival)
		}
		n.checkDenied(first.request, "already")
		n.checkSettled(n.imports(n.coordinator(2), second.request))
	}
}

// A broken party can vouch for a run that was given up.
func TestAPartyStoresOneTranscriptForAnImportedKey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	given := n.newPuppet()
	kept := n.newPuppet()
	given.request = n.allowed("g", "a=A")
	kept.request = n.allowed("h", "a=A")
	given.all(wire.TypeDeal, wire.TypeCheck)
	check := given.message(wire.TypeCheck, 3).(*wire.Check)
	run := &dkg.Run{
		Serial: policy.ImportSerial(n.Manifest.Roster().ImportID(given.request.Import.Lots)), Client: n.tagger.Client(), Revision: n.Manifest.Revision,
		Group: "g", Labels: []string{"a"}, Imported: given.request.Import.Keys,
	}
	broken := n.party(3).member
	old, _, err := broken.CheckLot(run, given.request.Lot(), check.Imported, check.Dealings)
	if err != nil {
		t.Fatal(err)
	}
	store := given.message(wire.TypeStore, 1).(*wire.Store)
	store.Checked.Transcript = old.Bytes
	store.Witness = 3
	store.Stored = broken.Endorse(dkg.Stored, old.ID)

	for _, steps := range [][]wire.Type{{wire.TypeDeal, wire.TypeCheck, wire.TypeStore}, {wire.TypeCertify}} {
		kept.all(steps...)
		n.restart(n.party(1))
		n.pass(time.Second)
		if r := given.send(1, store); !strings.Contains(r.Detail, "one of the keys") {
			t.Errorf("after step %d, a second transcript gets %+v", steps[len(steps)-1], r)
		}
	}
}

// A cell is lost with an import that it never confirmed. The next cell takes the key in again, and then the first comes back.
func TestAStrandedImportTakesNoKeyFromALaterOne(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(6) {
		n := newNetwork(t, 2, 3, seed)
		n.addCell(1)
		n.pass(time.Second)
		n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
		stranded := n.allowed([]string{"g", "h"}[seed%2], "a=A", "b=B")
		if o := call(n, n.coordinator(1).create, stranded); o.refusal == nil || n.party(1).Count() != 2 {
			t.Fatalf("nothing was stranded: %v", o)
		}
		lost := n.cell(0)
		n.killAll(lost)
		n.meddle = nil
		n.settle(1)
		desk := n.startDesk(1, 3)
		keys := n.imports(desk, n.allowed("g", "a=A"))
		keys = append(keys, call(n, desk.create, wanting("b")).value...)
		n.revive(lost)
		n.settle(0, 1)
		n.pass(5 * time.Second)
		for _, via := range []*node{n.coordinator(1), desk} {
			if o := call(n, via.desk.Get, service.GetKey{ID: keys[0].ID}); o.value != keys[0] {
				t.Fatalf("seed %d: in cell %d the key is now %v, %v", seed, via.peer.Cell, o.value, o.refusal)
			}
			if o := call(n, via.desk.List, service.ListKeys{Group: "g"}); !slices.Equal(o.value.Keys, keys) {
				t.Fatalf("seed %d: cell %d lists %v, %v", seed, via.peer.Cell, o.value, o.refusal)
			}
			if o := call(n, via.desk.Find, service.FindKey{Group: "g", Label: "a"}); o.value != keys[0] {
				t.Fatalf("seed %d: in cell %d its label gives %v, %v", seed, via.peer.Cell, o.value, o.refusal)
			}
		}
		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
		n.handOver(next)
		if o := call(n, n.retire(next).Get, service.GetKey{ID: keys[0].ID}); o.value != keys[0] {
			t.Fatalf("seed %d: in the successor the key is %v, %v", seed, o.value, o.refusal)
		}
	}
}

// strandImport leaves an import certified in a cell that then dies, and returns that cell's parties.
func (n *network) strandImport(cell ident.Cell, r service.CreateKeys) []*node {
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
	desk := n.startDesk(cell, 3)
	lost := n.cell(cell)
	if o := call(n, desk.create, r); o.refusal == nil || lost[0].Find(r.Import.Keys[0]) == nil {
		n.t.Fatalf("nothing was stranded: %v", o)
	}
	n.killAll(append(lost, desk))
	n.meddle = nil
	return lost
}

// Two cells in turn strand an import of one key. The earlier is confirmed, and then the later turns up.
func TestAStrandedImportTakesNoKeyFromAnEarlierOneThatWasConfirmed(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(4) {
		n := newNetwork(t, 2, 3, seed)
		n.addCell(1)
		n.addCell(2)
		n.pass(time.Second)
		first := n.allowed("g", "a=A")
		earlier := n.strandImport(0, first)
		n.settle(1, 2)
		later := n.strandImport(1, n.allowed([]string{"g", "h"}[seed/2%2], "z=A"))
		n.settle(2)
		n.revive(earlier)
		n.settle(0, 2)
		n.pass(5 * time.Second)
		keys := n.imports(n.coordinator(1), first)

		n.revive(later)
		n.settle(0, 1, 2)
		n.pass(5 * time.Second)
		n.restart(n.party(1))
		n.pass(time.Second)
		for _, x := range n.parties() {
			if got := service.KeyInfo(x.Find(keys[0].ID).Entry()); got != keys[0] || x.Transcripts() != 2 {
				t.Fatalf("seed %d: with %d transcripts, %v knows the key as %v", seed, x.Transcripts(), x.peer, got)
			}
		}
		n.checkNamed(0, keys)
	}
}

// failImport leaves an import stored at all parties but the first, or with lost set to Certify, at all.
func (n *network) failImport(r service.CreateKeys, lost wire.Type) {
	n.t.Helper()
	n.meddle = func(p *packet) bool { return p.m.Type() != lost || lost == wire.TypeStore && p.to.peer.Party != 1 }
	if o := call(n, n.coordinator(1).create, r); o.refusal == nil || n.party(2).store.Unfinished() != 1 {
		n.t.Fatalf("the import did not fail half way: %v", o)
	}
	n.meddle = nil
	n.pass(2 * time.Second)
}

func (n *network) withdrawImports() { n.withdrawAt(n.Manifest.Cluster().Everyone()) }

func (n *network) withdrawAt(operators ident.PartySet) {
	for p := range operators.All() {
		if err := n.Amend(p, func(rules *policy.Rules) { rules.Imports = nil }); err != nil {
			n.t.Fatal(err)
		}
	}
}

func (n *network) checkNoKeyComes() {
	n.t.Helper()
	n.pass(time.Minute)
	for _, x := range n.parties() {
		n.checkHeld(x, nil)
	}
}

func TestOnlyARepeatOfAFailedImportFinishesIt(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(4) {
		n := newNetwork(t, 2, 3, seed)
		r := n.allowed("g", "a=A", "b=B")
		n.failImport(r, []wire.Type{wire.TypeStore, wire.TypeCertify}[seed%2])
		if seed/2%2 == 1 {
			n.restart(n.party(2))
		}
		n.checkDenied(wanting("a"), "unfinished import")
		r.Import.DryRun = true
		n.checkDenied(r, "dry run")
		r.Import.DryRun = false
		n.checkNoKeyComes()

		n.withdrawAt(partySet(1, 3))
		n.checkDenied(wanting("a"), "unfinished import")
		n.checkDenied(n.allowed("g", "a=A"), "unfinished import")
		n.checkNoKeyComes()

		n.checkSettled(n.imports(n.coordinator(1), n.allowed("g", "a=A", "b=B", "c=C")))
	}
}

func TestNoCoordinatorCanFinishAWithdrawnImport(t *testing.T) {
	t.Parallel()
	for _, last := range []wire.Type{wire.TypeStore, wire.TypeCertify} {
		n := newNetwork(t, 2, 3, 1)
		p := n.newPuppet()
		p.request = n.allowed("g", "a=A")
		p.all(wire.TypeDeal, wire.TypeCheck)
		own := p.message(wire.TypeStore, 1).(*wire.Store)
		late := []wire.Message{own}
		if last == wire.TypeCertify {
			p.all(wire.TypeStore)
			late = []wire.Message{p.message(wire.TypeCertify, 1)}
		} else {
			adopted := *own
			adopted.Witness, adopted.Stored = 2, p.send(2, own).Endorsement
			adopted.Checked.Transcript = n.party(2).store.MakingLocks()[0].Transcript.Bytes
			late = append(late, &adopted)
		}
		n.withdrawImports()
		for _, m := range late {
			if r := p.send(1, m); r.Verdict == wire.KeyDone {
				t.Errorf("party 1 takes a %T after the withdrawal", m)
			}
		}
		n.checkNoKeyComes()
	}
}

func TestAHandoverFinishesAnImportUnlessItIsWithdrawn(t *testing.T) {
	t.Parallel()
	for _, withdrawn := range []bool{false, true} {
		n := newNetwork(t, 2, 3, 1)
		n.create("made")
		r := n.allowed("g", "a=A")
		n.failImport(r, wire.TypeCertify)
		n.restart(n.party(1))
		if n.pass(time.Second); withdrawn {
			n.withdrawImports()
		}
		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
		n.handOver(next)
		if o := call(n, n.retire(next).Get, service.GetKey{ID: r.Import.Keys[0]}); (o.code() == service.UnknownKey) != withdrawn {
			t.Errorf("withdrawn is %v, and the successor says %v, %v", withdrawn, o.value, o.refusal)
		}
	}
}

func TestAKeyThatWasAskedForBeforeItsImportIsNotUnknownAfterIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	n.pass(time.Second)
	r, third := n.allowed("g", "a=A"), n.startDesk(2, 3).desk
	key := r.Import.Keys[0]
	unknown := func() bool {
		return slices.ContainsFunc(n.cell(2), func(x *node) bool { return x.Missing(key) == wire.UnknownKey }) || n.searchFails(third, key)
	}
	if !unknown() {
		t.Fatal("the key is not unknown before its import")
	}
	n.meddle = func(p *packet) bool { return p.to.peer.Cell != 2 || p.from.peer.Cell == 2 }
	if n.imports(n.coordinator(1), r); unknown() {
		t.Error("the key is unknown after its import")
	}
}
