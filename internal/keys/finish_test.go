package keys

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/keys/create"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

func (n *network) capKeys(most int) {
	must(0, n.Amend(2, func(rules *policy.Rules) { rules.Clients[0].MaxKeys = most }))
}

func TestARunThatFailedIsFinishedUnaskedAndNoMoreFailMeanwhile(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(4) {
		n := newNetwork(t, 2, 3, seed)
		if seed%4 >= 2 {
			n.addCell(1)
		}
		n.create("a")
		n.pass(2 * time.Second)
		sound, before := n.party(2), n.party(2).store.Pinned()
		n.party(1).disk.FailSyncs(errors.New("the disk is full"))
		n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeAbandon } // which here could overtake the Store
		for i := range 5 {
			if o := n.tryCreate(fmt.Sprint("b", i)); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "disk is full") {
				t.Fatalf("got %v, %v", o.value, o.refusal)
			}
		}
		if n.pass(2 * time.Second); sound.store.Unfinished() != 1 || sound.store.Pinned() <= before {
			t.Fatalf("a sound party has %d locks, and counts %d bytes for them", sound.store.Unfinished(), sound.store.Pinned()-before)
		}
		n.create("a")

		n.capKeys(2)
		n.party(1).disk.FailSyncs(nil)
		n.pass(3 * create.FinishAfter)
		n.checkDenied(wanting("c"), "they have 2")
		keys := must(n.listIn(0))
		n.checkSettled(keys)
		n.checkShares(keys[1].ID)
		n.pass(create.SessionGrace) // for runs that were never abandoned
		n.capKeys(3)
		n.create("c")
	}
}

func TestAWithdrawnImportHoldsUpNoAnswerWhileAPartyIsAway(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("made")
	n.failImport(n.allowed("g", "a=A"), wire.TypeCertify)
	n.pass(create.FinishAfter)
	n.capKeys(2)
	n.checkDenied(wanting("b"), "unfinished imports hold 1")
	away := n.partiesNumbered(3)
	n.killAll(away)
	checkAwaits(n, n.coordinator(1).desk.List, service.ListKeys{}, "{3}")

	n.revive(away)
	n.withdrawImports()
	n.pass(create.FinishAfter)
	n.kill(n.party(3))
	n.checkNamed(0, keys)
}
