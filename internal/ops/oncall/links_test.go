package oncall

import (
	"strings"
	"testing"

	"keelway.example/oncesig/internal/protocol/status"
)

func TestStatusNamesLinksOnTCP(t *testing.T) {
	for size, want := range map[int]bool{0: true, 1452: false} {
		var out strings.Builder
		party := status.Party{Party: 1, Links: []status.Link{{Party: 2, Alive: true, DatagramBytes: size}}}
		err := Print(&out, &status.Cluster{Parties: 2, Cells: []status.Cell{{Parties: []status.Party{party}}}})
		if got := out.String(); err != nil || strings.Contains(got, "use TCP") != want || strings.Contains(got, "from party 1 to parties [2]") != want {
			t.Errorf("with datagrams of %d bytes: %v\n%s", size, err, got)
		}
	}
}
