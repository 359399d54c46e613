package oncall_test

import (
	"strings"
	"syscall"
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
		}, "party 3's disk may have the only copy"},
		"a party that is down, and may have old signatures": {3, func(c *status.Cell) {
			old(0, 80000, 80000)(c)
			c.Parties = c.Parties[:2]
		}, "only parties [2 3] have signatures from before the upgrade"},
		"every party has old signatures":  {0, old(80000, 80000, 80000), ""},
		"just a threshold have them":      {0, old(0, 80000, 80000), "only parties [2 3] have signatures from before the upgrade"},
		"a party that has none":           {1, old(0, 80000, 80000), ""},
		"they are about to expire at all": {0, old(0, 60, 300), ""},
	} {
		cluster := healthy()
		c.harm(&cluster.Cells[0])
		got := strings.Join(oncall.Obstacles(cluster, oncall.Restart{Party: c.party}), "; ")
		if (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAPartyThatIsGoneForGoodIsNotWaitedFor(t *testing.T) {
	cluster := healthy()
	cluster.Cells[0].Parties[0].Storage.CopyingFrom = []int{3}
	cluster.Cells[0].Parties[0].LaneNonces = 1
	if got := strings.Join(oncall.Obstacles(cluster, oncall.Restart{Party: 2, Gone: []int{3}}), "; "); strings.Contains(got, "copying") {
		t.Errorf("got %q", got)
	}
}

func TestAPartyThatIsDownMayStartIfThatCostsNoDisk(t *testing.T) {
	cluster := healthy()
	cell := &cluster.Cells[0]
	cell.Parties[0].Storage.CopyingFrom = []int{3}
	start := oncall.Restart{Party: 3, DiskSettled: true}
	if len(oncall.Obstacles(cluster, start)) == 0 {
		t.Error("a party may restart while it is being copied from")
	}
	cell.Parties = cell.Parties[:2]
	if got := oncall.Obstacles(cluster, start); len(got) > 0 {
		t.Errorf("once it is down: got %q", got)
	}
	cell.Parties[0].Storage.CopyingFrom = []int{2, 3}
	if got := strings.Join(oncall.Obstacles(cluster, start), "; "); !strings.Contains(got, "from parties [2]") {
		t.Errorf("with another source: got %q", got)
	}
}

func TestADiskThatCannotBeReadMayBeGivenUpWhileItsPartyRuns(t *testing.T) {
	cluster := healthy()
	cluster.Cells[0].Parties[0].Storage.CopyingFrom = []int{3}
	cluster.Cells[0].Parties[2].Unstored = status.Unread(status.Signatures, syscall.EIO)
	if got := strings.Join(oncall.Obstacles(cluster, oncall.Restart{Party: 3}), "; "); !strings.Contains(got, "--disk lost") {
		t.Errorf("got %q", got)
	}
	cluster.Cells[0].Parties[0].Storage.CopyingFrom = []int{2, 3}
	cluster.Cells[0].Parties[1].Unstored = status.Unread(status.Signatures, syscall.EIO) // and neither waits for the other
	if got := oncall.Obstacles(cluster, oncall.Restart{Party: 3, DiskSettled: true}); len(got) > 0 {
		t.Errorf("once it is given up: got %q", got)
	}
}

func TestCopiesThatWereLeftOutKeepDisksButNoProcess(t *testing.T) {
	cluster := healthy()
	cluster.Cells[0].Parties[0].Unstored = []status.Gap{{Of: status.Signatures, State: status.LeftOut, From: []int{3}, Cause: "it has no room"}}
	for _, kept := range []bool{false, true} {
		if got := oncall.Obstacles(cluster, oncall.Restart{Party: 2, DiskSettled: kept}); (len(got) == 0) != kept {
			t.Errorf("with the disk kept: %v, got %q", kept, got)
		}
	}
}
