package marks_test

import (
	"strconv"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/mark"
)

func ofClient(key *mark.Key, number uint64) mark.Signed {
	return key.Sign(mark.Mark{Writer: mark.Writer{len(mark.Run{}): mark.ClientSlot}, Number: number}, nil)
}

// relay is poll for a coordinator that lacks the store's key.
func (n *network) relay(by *node, store mark.Store, shown ...mark.Signed) (heard, *service.Refusal) {
	h := heard{}
	g := h.gateway(nil)
	g.Relayed = store
	return h, n.pollAs(by, g, shown...)
}

func TestWithNoPasswordOnlyAClientsSignedMarkIsKept(t *testing.T) {
	n := newNetwork(t, 0)
	c, own := n.coordinator(0, 1), ofClient(key, 1)
	if _, no := n.relay(c, key.Store(), own); no != nil {
		t.Fatal(no)
	}
	for what, s := range map[string]mark.Signed{"another store's": ofClient(mark.NewKey("theirs"), 2), "a gateway's": signed(1, 1)} {
		if _, no := n.relay(c, key.Store(), s); no == nil {
			t.Errorf("%s mark was taken", what)
		}
	}
	n.restartAll()
	if h, _ := n.relay(c, key.Store()); len(h) != 1 || h[own.Writer] != own.Mark {
		t.Errorf("the parties show %v", h)
	}
}

func TestAClientThatMakesUpStoresStopsNoOther(t *testing.T) {
	const quota = 2048
	n := newNetwork(t, 0)
	n.stop(5, 6, 7)
	c, storeOf := n.coordinator(0, 1), func(i int) *mark.Key { return mark.NewKey(strconv.Itoa(i)) }
	n.show(c, signed(1, 1))
	for i := range quota + 1 {
		if _, no := n.relay(c, storeOf(i).Store(), ofClient(storeOf(i), 1)); no != nil {
			t.Fatalf("store %d: %v", i, no)
		}
	}
	n.start(0, 5, memdisk.New(nil))
	n.wait(3 * time.Second)
	n.only(true, 2, 3, 4, 5)
	for i, want := range map[int]int{0: 0, 1: 1, quota: 1} {
		if h, no := n.relay(c, storeOf(i).Store()); no != nil || len(h) != want {
			t.Errorf("of store %d the parties show %v: %v", i, h, no)
		}
	}
	n.wantShown(c, signed(1, 1))
	if _, no := n.poll(c, mark.NewKey("new"), mark.NewKey("new").Sign(markOf(1, 1), nil)); no != nil {
		t.Errorf("a gateway's new store: %v", no)
	}
}
