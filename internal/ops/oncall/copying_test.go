package oncall_test

import (
	"strings"
	"testing"

	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/status"
)

func TestNoDiskMayGoWhileItsSignaturesMayBeOnNoOther(t *testing.T) {
	copying := func(from ...int) func(*status.Cell) {
		return func(c *status.Cell) { c.Parties[0].Storage.CopyingFrom = from }
	}
	old := func(seconds ...float64) func(*status.Cell) {
		return func(c *status.Cell) {
			for i := range c.Parties {
				c.Parties[i].Storage = status.Storage{UncopyableSeconds: seconds[i], RetentionTargetSeconds: 86400}
			}
		}
	}
	for name, c := range map[string]struct {
		party int
		harm  func(*status.Cell)
		want  string
	}{
		"any party":             {0, copying(3), "party 1 is still copying signatures from parties [3]"},
		"its source":            {3, copying(3), "party 1 is still copying"},
		"another party":         {2, copying(3), "party 1 is still copying"},
		"the party that copies": {1, copying(2, 3), ""},
		"a source that is down": {3, func(c *status.Cell) {
			copying(3)(c)
			c.Parties = c.Parties[:2]
		}, ""},
		"every party has old signatures":  {0, old(80000, 80000, 80000), ""},
		"just a threshold have them":      {0, old(0, 80000, 80000), "only parties [2 3] have signatures from before the upgrade"},
		"a party that has none":           {1, old(0, 80000, 80000), ""},
		"they are about to expire at all": {0, old(0, 60, 300), ""},
	} {
		cluster := healthy()
		c.harm(&cluster.Cells[0])
		got := strings.Join(oncall.Obstacles(cluster, c.party), "; ")
		if (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAPartyThatIsGoneForGoodIsNotWaitedFor(t *testing.T) {
	cluster := healthy()
	cluster.Cells[0].Parties[0].Storage.CopyingFrom = []int{3}
	cluster.Cells[0].Parties[0].LaneNonces = 1
	if got := strings.Join(oncall.Obstacles(cluster, 2, 3), "; "); strings.Contains(got, "copying") {
		t.Errorf("got %q", got)
	}
}
