package oncall_test

import (
	"fmt"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/status"
)

func healthy() *status.Cluster {
	cell := status.Cell{Coordinator: status.Coordinator{Ready: true, Lanes: 3}}
	for number := 1; number <= 3; number++ {
		p := status.Party{Party: number, Incarnation: fmt.Sprint("run", number), Ready: true, Pool: 9000, Reserve: status.Reserve{Witnesses: 2, Whole: true}}
		for other := 1; other <= 3; other++ {
			if other != number {
				p.Links = append(p.Links, status.Link{Party: other, Incarnation: fmt.Sprint("run", other), Alive: true, DatagramBytes: 1452})
			}
		}
		cell.Parties = append(cell.Parties, p)
	}
	return &status.Cluster{Threshold: 2, Parties: 3, Cells: []status.Cell{cell}}
}

func TestObstacles(t *testing.T) {
	for _, c := range []struct {
		party int
		harm  func(*status.Cell)
		want  string
	}{
		{0, func(*status.Cell) {}, ""},
		{0, func(c *status.Cell) { c.Coordinator.Ready = false }, "cannot sign"},
		{1, func(c *status.Cell) { c.Coordinator.Unseated = []int{2} }, "party 2 has no seat yet"},
		{2, func(c *status.Cell) { c.Coordinator.Unseated = []int{2} }, ""},
		{0, func(c *status.Cell) { c.Parties = c.Parties[:2] }, "party 3 does not answer"},
		{1, func(c *status.Cell) { c.Parties = c.Parties[:2] }, "party 3 does not answer"},
		{3, func(c *status.Cell) { c.Parties = c.Parties[:2] }, ""},
		{3, func(c *status.Cell) {
			c.Parties = c.Parties[:2]
			c.Parties[0].Reserve.Whole = false // only the absent party's seat is missing
		}, ""},
		{0, func(c *status.Cell) { c.Parties[1].Draining = true }, "party 2 is draining"},
		{2, func(c *status.Cell) { c.Parties[1].Draining = true }, ""},
		{2, func(c *status.Cell) { c.Parties[0].LostTranscripts = 3 }, "party 1 has lost 3 key transcripts"},
		{2, func(c *status.Cell) { c.Parties[1].LostTranscripts = 3 }, "party 2 has lost 3 key transcripts"},
		{0, func(c *status.Cell) { c.Parties[1].Ready = false }, "party 2 is not ready"},
		{0, func(c *status.Cell) { c.Parties[0].Reserve.Whole = false }, "party 1 has not yet moved"},
		{0, func(c *status.Cell) { c.Parties[0].Reserve.Unconfirmed = 1 }, "party 1 is still having"},
		{0, func(c *status.Cell) { c.Parties = append(c.Parties, c.Parties[0]) }, "party 1 is forked"},
		{0, func(c *status.Cell) {
			c.Parties[0].Links = append(c.Parties[0].Links, status.Link{Party: 3, Incarnation: "clone", Alive: true})
		}, "party 1 hears 2 incarnations of party 3"},
		{0, func(c *status.Cell) { c.Parties[2].Incarnation = "just restarted" }, "party 1 does not hear from party 3"},
	} {
		cluster := healthy()
		c.harm(&cluster.Cells[0])
		got := strings.Join(oncall.Obstacles(cluster, oncall.Restart{Party: c.party}), "; ")
		if (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("party %d: got %q, want %q", c.party, got, c.want)
		}
	}
}

func TestRestartWithAPartyGoneForGood(t *testing.T) {
	cluster := healthy()
	for i := range cluster.Cells[0].Parties {
		p := &cluster.Cells[0].Parties[i]
		p.Reserve.Whole, p.LaneNonces = false, 1
	}
	cluster.Parties = 4
	if got := oncall.Obstacles(cluster, oncall.Restart{Gone: []int{4}}); len(got) > 0 || len(oncall.Obstacles(cluster, oncall.Restart{})) == 0 {
		t.Errorf("with one to spare: got %q", got)
	}
	if got := oncall.Obstacles(cluster, oncall.Restart{Gone: []int{3, 4}}); len(got) != 1 || !strings.Contains(got[0], "only 1 parties would be left") {
		t.Errorf("with none to spare: got %q", got)
	}
}

func TestPrint(t *testing.T) {
	cluster := healthy()
	cell := &cluster.Cells[0]
	cell.Parties = cell.Parties[:2]
	cell.Parties[0].NoncesPerSecond, cell.Parties[0].PolicyVersion = 100, 7
	cell.Parties[0].Alarms = []status.Alarm{{Kind: status.Forked, Party: 3, Detail: "old", AgeSeconds: 70}}
	cell.Parties[1].Alarms = []status.Alarm{{Kind: status.Forked, Party: 3, Detail: "\x1b[2J\nNo alarms.", AgeSeconds: 5}}
	cell.Parties[0].Version, cell.Parties[1].Version, cell.Coordinator.Version = "v1", "v2", "v3"
	cell.Parties[0].Storage.RetentionSeconds = 3600
	var out strings.Builder
	if err := oncall.Print(&out, cluster); err != nil {
		t.Fatal(err)
	}
	const want = `Cell 0 can sign: 2 of 3 parties ready (2 needed), 3 lanes usable; coordinator version v3

PARTY  INCARNATION  UP  KEYS  LANES  POOL   LASTS  RESERVE  DISK  KEEPS   POLICY  VERSION  STATE
1      run1         0s  0     0      9,000  1m30s  0        0 B   1h0m0s  7       v1       ready
2      run2         0s  0     0      9,000  idle   0        0 B   0s      0       v2       ready
3      -            -   -     -      -      -      -        -     -       -       -        NO ANSWER

These links are BROKEN:
  the coordinator does not hear parties [3]

Cell 0 can make no key:
  that takes all 3 parties, and [3] did not answer

ALARM forked: party 3, 5s ago: "\x1b[2J\nNo alarms." (seen by p1, p2)
`
	if out.String() != want {
		t.Errorf("got\n%s\nwant\n%s", &out, want)
	}
}
