package keys

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// shownWithout is certifiedAbove, after which all the parties are down.
func (n *network) shownWithout(last ident.Party) (key service.KeyInfo, down []*node) {
	key, down = n.certifiedAbove(last), n.parties()
	n.killAll(down)
	n.meddle = nil
	return key, down
}

// certifiedAbove gives a client a key of which the parties up to some number have only a lock.
func (n *network) certifiedAbove(last ident.Party) service.KeyInfo {
	late := n.newPuppet()
	late.all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore)
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched || p.to.peer.Party > last }
	for _, x := range n.cell(0)[last:] {
		n.coordinator(2).Send(x.peer, late.message(wire.TypeCertify, x.peer.Party))
	}
	n.pass(0)
	o := call(n, n.coordinator(1).desk.Find, service.FindKey{Group: "g", Label: "a"})
	if o.refusal != nil || n.party(last).Find(o.value.ID) != nil {
		n.t.Fatalf("the key is not shown, or party %d has it: %v", last, o.refusal)
	}
	return o.value
}

// checkNotHidden demands that every way of looking for a key gives it, or else retry.
func (n *network) checkNotHidden(key service.KeyInfo) {
	n.t.Helper()
	desk := n.startDesk(0, 4)
	defer n.kill(desk)
	find := begin(n, desk.desk.Find, service.FindKey{Group: "g", Label: key.Label})
	get := begin(n, desk.desk.Get, service.GetKey{ID: key.ID})
	list := begin(n, n.listAsOneOfTwo(desk), service.ListKeys{})
	n.until("the answers", func() bool { return find.done && get.done && list.done })
	for _, o := range []*outcome[service.KeyInfo]{find, get} {
		if o.value != key && o.code() != service.Retry {
			n.t.Fatalf("a key that a client knows gives %v, %v", o.value, o.refusal)
		}
	}
	if !slices.Contains(list.value.Keys, key) && list.code() != service.Retry {
		n.t.Fatalf("listing gives %v, %v", list.value, list.refusal)
	}
}

func TestAKeyWhoseCertificatesAreAllLostIsFinishedAgain(t *testing.T) {
	t.Parallel()
	for spared := ident.Party(1); spared <= 3; spared++ {
		n := newNetwork(t, 4, 7, uint64(spared))
		other := n.create("other")
		key, down := n.shownWithout(spared)
		n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeStore }
		n.revive(down[:spared])
		n.wipeAll(down[spared:])
		n.checkNotHidden(key)
		for _, x := range n.parties()[spared:] {
			x = n.restart(x)
			n.pass(time.Second)
			if x.Unknown(key.ID) || !x.Usable() {
				t.Fatalf("%v calls the key unknown, or does not sign with the others", x.peer)
			}
		}
		n.checkNotHidden(key)

		n.meddle = nil
		n.pass(5 * time.Second)
		keys := []service.KeyInfo{key, other[0]}
		n.checkNamed(0, keys)
		n.checkSettled(keys)
		n.checkShares(key.ID)
	}
}

// The second cell is down, so the key cannot be confirmed again.
func TestAKeyThatIsFinishedAgainIsLeftOutOfNoListing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	other := n.create("other")
	key, down := n.shownWithout(1)
	n.meddle = func(p *packet) bool {
		finishes := p.m.Type() == wire.TypeRunReply || p.m.Type() == wire.TypeFetched && p.to.store.Locked()
		return !finishes || p.to.peer.Party == 1
	}
	n.revive(down[:1])
	n.wipeAll(down[1:3])
	if n.party(1).Find(key.ID) == nil || !n.party(2).store.Locked() {
		t.Fatal("party 1 is not the only one to have finished the key")
	}
	n.checkNotHidden(key)

	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
	n.pass(5 * time.Second)
	keys := []service.KeyInfo{key, other[0]}
	n.checkHeld(n.party(2), keys)
	n.checkNotHidden(key)

	n.meddle = nil
	n.revive(down[3:])
	n.checkNamed(0, keys)
}

func TestALockThatFourPeersCannotFinishHoldsUpNoNewDisk(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.create("a")
	n.storedOnly("b")
	n.killAll(n.parties()[5:])
	n.wipeAll(n.parties()[4:])
	if err := n.party(5).copier.Unfilled(); err != nil {
		t.Error(err)
	}
}
