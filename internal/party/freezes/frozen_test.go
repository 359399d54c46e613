package freezes

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/trust/freeze"
)

func TestOnlyAnInformedPartySaysWhatIsFrozen(t *testing.T) {
	says := func(n *node) (frozen []bool) {
		n.Frozen([]string{"a", "a", "b"}, []freeze.Target{{Path: "1"}, {Path: "2"}, {Path: "1"}}, func(got []bool, err error) {
			if err == nil {
				frozen = got
			}
		})
		return frozen
	}
	c := newCell(t)
	c.make(c.freezing(1))
	c.revise(1)
	added := c.startFour(1)
	if got := says(added[0]); got != nil {
		t.Errorf("before it has heard a peer, it says %v", got)
	}
	c.nodes = append(c.nodes, added...)
	c.gossip()
	if got := says(added[0]); !slices.Equal(got, []bool{true, false, false}) {
		t.Errorf("it says %v", got)
	}
	c.revise()
	if got := says(added[0]); got != nil {
		t.Errorf("once its cell is removed, it says %v", got)
	}
}
