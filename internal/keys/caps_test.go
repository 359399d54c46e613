package keys

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/create"
	"keelway.example/oncesig/internal/protocol/wire"
)

// storedOnlyAt asks for two keys, lets only one party store them, and restarts all, which forget whatever else they knew.
func (n *network) storedOnlyAt(holder ident.Party) {
	n.meddle = func(p *packet) bool {
		return p.m.Type() != wire.TypeStore || p.to.peer.Party == holder && !p.from.peer.IsParty()
	}
	begin(n, n.coordinator(1).create, wanting(fmt.Sprint("a", holder), fmt.Sprint("b", holder)))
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
