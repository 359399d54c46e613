package keys

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/wire"
)

func TestARefillFromOnePeerKeepsFewRunsInRAM(t *testing.T) {
	t.Parallel()
	const runs = 2 * wire.MaxFetch
	n := newLimitedNetwork(t, 2, 3, 1, tiny)
	for i := range runs {
		n.create(fmt.Sprint("k", i))
	}
	n.pass(time.Second)
	copied := 0
	n.meddle = func(p *packet) bool {
		m, ok := p.m.(*wire.Fetched)
		if !ok {
			return true
		}
		if p.to.peer.Party != 2 || copied >= runs/2 {
			return false
		}
		copied += len(m.Records)
		return true
	}
	n.wipeAll([]*node{n.party(2), n.party(3)})
	n.pass(5 * time.Second)
	if st := n.party(2).store; st.Total() < runs/2 || st.Total() == runs || len(st.Unsettled()) > runs/20 {
		t.Errorf("half way, %d of its %d runs must stay in RAM", len(st.Unsettled()), st.Total())
	}
	if n.party(2).copier.Whole() {
		t.Error("it passes for whole")
	}
	n.meddle = nil
	n.pass(time.Minute)
	n.create("new")
}
