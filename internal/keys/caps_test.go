package keys

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/create"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// storedOnlyAt asks for two keys, lets only one party store them, and restarts all, which forget whatever else they knew.
func (n *network) storedOnlyAt(holder ident.Party) {
	n.leaveAt(holder, wanting(fmt.Sprint("a", holder), fmt.Sprint("b", holder)))
}

func (n *network) leaveAt(holder ident.Party, r service.CreateKeys) {
	n.meddle = func(p *packet) bool {
		return p.m.Type() != wire.TypeStore || p.to.peer.Party == holder && !p.from.peer.IsParty()
	}
	begin(n, n.coordinator(1).create, r)
	n.pass(0)
	n.restart(n.coordinator(1))
	for _, x := range n.parties() {
		n.restart(x)
	}
	n.pass(time.Second)
}

func (n *network) checkCapped(most int) {
	n.t.Helper()
	n.meddle = nil
	n.pass(4 * create.FinishAfter)
	made := len(must(n.listIn(0)))
	if made == 0 || made > most {
		n.t.Fatalf("under a cap of %d, there are %d keys", most, made)
	}
	for ; made < most; made++ {
		n.create(fmt.Sprint("last", made))
	}
}

func TestARunThatTheCappingPartyHasForgottenCountsAgainstItsCap(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.relayed = true
	n.capKeys(2)
	n.storedOnlyAt(1)
	n.storedOnlyAt(2)
	n.checkCapped(2)
}

func TestRunsThatDifferentPartiesHaveStoredPassNoCap(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3, 5, 1)
	n.relayed = true
	n.capKeys(5)
	for p := range n.Manifest.Cluster().Everyone().All() {
		n.storedOnlyAt(p)
	}
	n.checkCapped(5)
}

func TestFailedCreatesNearACapHoldUpNoOtherForGood(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.relayed = true
	n.storedOnlyAt(1)
	n.storedOnlyAt(2)
	n.capKeys(5)
	n.checkCapped(5)
}

func TestFailedImportsNearACapCanBeRepeated(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.relayed = true
	first, second, last := n.allowed("g", "a=A", "b=B"), n.allowed("g", "c=C", "d=D"), n.allowed("g", "e=E")
	n.leaveAt(1, first)
	n.leaveAt(2, second)
	n.capKeys(6)
	n.pass(create.FinishAfter)

	n.meddle = func(p *packet) bool {
		if m, is := p.m.(*wire.RunReply); is && p.from.peer.Party == 1 && m.Endorsement != (dkg.Endorsement{}) {
			t.Error("a run that may pass the cap is endorsed")
		}
		return true
	}
	last.Import.DryRun = true
	if o := call(n, n.coordinator(1).create, last); o.refusal != nil {
		t.Errorf("the dry run gets %v", o.refusal)
	}
	last.Import.DryRun = false
	for _, r := range []service.CreateKeys{last, wanting("f")} {
		if o := call(n, n.coordinator(1).create, r); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "repeat or withdraw") {
			t.Errorf("got %v, %v", o.value, o.refusal)
		}
	}

	n.meddle = nil
	n.pass(2 * create.SessionGrace) // for runs whose Abandon overtook their Deal
	for _, r := range []service.CreateKeys{first, second, last} {
		n.imports(n.coordinator(1), r)
	}
	n.create("f")
	n.checkDenied(wanting("g"), "they have 6")
}
